package inflate_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/inflate"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/release"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/kube"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// words is text that compresses, but not to nothing.
func words(seed uint64, count int) string {
	var text strings.Builder
	for random := rand.New(rand.NewPCG(seed, 0)); count > 0; count-- {
		fmt.Fprintf(&text, "word%d ", random.IntN(5000))
	}
	return text.String()
}

func web(version string) it.Image {
	return it.Image{Name: "web:1", Config: oci.ImageConfig{Cmd: []string{"/app"}}, Layers: [][]byte{
		it.Layer(it.File("base", words(1, 100_000))),
		it.Layer(it.File("version", version), it.File("app", words(2, 100_000))),
	}}
}

// open reads a directory into store, and returns its release as given and as inflated.
func open(t *testing.T, store release.Store, runtime spec.Runtime, dir string) (given, inflated *release.Manifest) {
	t.Helper()
	given = must(release.Read(t.Context(), dir, store))
	return given, must(inflate.Images(t.Context(), runtime, given, store))
}

func newStore(t *testing.T) release.Store {
	spool := must(release.NewSpool(t.TempDir()))
	t.Cleanup(func() { spool.Close() })
	return spool
}

func gzipped(i it.Image) it.Files {
	files := i.Docker()
	for name, data := range files {
		if strings.HasSuffix(name, ".tar") {
			files[name] = it.Gzip(data)
		}
	}
	return files
}

func TestAnUpgradeCostsItsFilesWhoeverCompressedThem(t *testing.T) {
	store, writers := newStore(t), map[string]func(it.Image) it.Files{"zstd": func(i it.Image) it.Files { return it.Layout(i) }, "gzip": gzipped}
	for from, writeOld := range writers {
		for to, writeNew := range writers {
			given, old := open(t, store, spec.Container, writeOld(web("1")).Write(t.TempDir()))
			_, target := open(t, store, spec.Container, writeNew(web("2")).Write(t.TempDir()))
			for stored, base := range map[string]*release.Manifest{"inflated": old, "as given": given} {
				var made bytes.Buffer
				must(patch.Make(t.Context(), &made, target, store, patch.MakeOptions{Base: base}))
				if made.Len() > 2000 {
					t.Errorf("from %s, stored %s, to %s takes %d bytes", from, stored, to, made.Len())
				}
			}
		}
	}
}

func TestOnlyCompressedImagesThatARuntimeReadsAreChanged(t *testing.T) {
	damaged := gzipped(web("1"))
	damaged["1/layer.tar"] = it.Gzip(web("2").Layers[1])
	for name, c := range map[string]struct {
		runtime spec.Runtime
		files   it.Files
	}{
		"a process's files":      {spec.Process, it.Layout(web("1"))},
		"plain layers":           {spec.Container, web("1").Docker()},
		"not an image":           {spec.Container, it.Files{"a": []byte("a")}},
		"a layer that's changed": {spec.Container, damaged},
	} {
		if given, inflated := open(t, newStore(t), c.runtime, c.files.Write(t.TempDir())); inflated != given {
			t.Errorf("%s: the release was changed", name)
		}
	}
	store := newStore(t)
	carrying := must(release.Read(t.Context(), it.Files{"seed.tar": it.Layout(web("1")).Tar(), "config.yaml": []byte("port: 80")}.Write(t.TempDir()), store))
	if runtime := inflate.Guess(carrying, store); runtime != spec.Process {
		t.Errorf("a program that carries an image is taken for %s", runtime)
	}
}

func TestInflatingAgainChangesNothing(t *testing.T) {
	store, files := newStore(t), gzipped(web("1"))
	files["README"] = []byte("kept")
	_, once := open(t, store, spec.Container, files.Write(t.TempDir()))
	dir := filepath.Join(t.TempDir(), "written")
	must(0, release.Write(t.Context(), dir, once, store))
	if _, twice := open(t, store, spec.Container, dir); twice.ID() != once.ID() {
		t.Error("it is another release")
	}
	if _, kept := once.Find("README"); !kept || once.Size() > int64(len(slices.Concat(web("1").Layers...)))+2000 {
		t.Errorf("it has %d bytes; README is kept: %v", once.Size(), kept)
	}
}

func TestPinnedAndNamedImagesOfAKubernetesReleaseCanBePulled(t *testing.T) {
	unnamed := web("2")
	unnamed.Name = ""
	layout := it.Layout(web("1"))
	var index oci.Index
	must(0, json.Unmarshal(layout[oci.ImageIndexFile], &index))
	list := layout.Blob(oci.MediaTypeImageIndex, layout[oci.ImageIndexFile])
	layout[oci.ImageIndexFile] = must(json.Marshal(oci.Index{Manifests: []oci.Descriptor{list}}))
	other := web("3")
	other.Name = "other:3"
	dir := it.Files{
		"pinned.tar": layout.Tar(), "worker.tar": it.Layout(unnamed).Tar(),
		"worker/map.yaml": []byte("{apiVersion: v1, kind: ConfigMap, metadata: {name: a}}"),
	}.Write(t.TempDir())
	gzipped(other).Write(filepath.Join(dir, "images", "other"))
	must(0, os.Link(filepath.Join(dir, "worker.tar"), filepath.Join(dir, "worker.txt")))

	store := newStore(t)
	given, inflated := open(t, store, spec.Kubernetes, dir)
	app := spec.App{Runtime: inflate.Guess(given, store)}
	must(inspect.Release(app, inflated, store, new(image.Learnt)))
	opened := must(kube.Open(filetree.Release(inflated, store)))
	if len(opened.Manifests) != 1 || slices.ContainsFunc(opened.Images, (*image.Image).IsCompressed) {
		t.Fatalf("it opens as %+v", opened)
	}
	server := httptest.NewServer(image.Registry(func() []*image.Image { return opened.Images }))
	defer server.Close()
	for name, version := range map[string]string{
		"web@" + index.Manifests[0].Digest.String(): "1", "example.org/web:1@" + list.Digest.String(): "1", "worker": "2", "other:3": "3",
	} {
		found := must(opened.Find(name, "amd64"))
		if found == nil {
			t.Fatalf("%s is not found", name)
		}
		copied, root := t.TempDir(), filepath.Join(t.TempDir(), "root")
		from := fmt.Sprintf("docker://%s/app@%s", server.Listener.Addr(), found.Digests[0])
		if said, err := exec.CommandContext(t.Context(), tooltest.Path(t, "skopeo"), "--insecure-policy", "copy", "--src-tls-verify=false", from, "oci:"+copied).CombinedOutput(); err != nil {
			t.Fatalf("%s: %s", name, said)
		}
		must(0, must(image.Read(must(filetree.Dir(copied))))[0].Unpack(root))
		if got := string(must(os.ReadFile(filepath.Join(root, "version")))); got != version {
			t.Errorf("%s gives version %s", name, got)
		}
	}
}
