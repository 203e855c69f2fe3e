package image_test

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/tooltest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func read(t *testing.T, files it.Files) ([]*image.Image, error) {
	return image.Read(must(filetree.Dir(files.Write(t.TempDir()))))
}

// unpack unpacks beside a directory that must stay as it is, and lists the result.
func unpack(t *testing.T, files it.Files) (map[string]string, error) {
	t.Helper()
	images, err := read(t, files)
	if err != nil {
		return nil, err
	}
	dir := it.Files{"outside/kept": []byte("kept")}.Write(t.TempDir())
	t.Cleanup(func() { _ = release.Remove(dir) })
	err = images[0].Unpack(filepath.Join(dir, "root"))
	if left := list(filepath.Join(dir, "outside")); !maps.Equal(left, map[string]string{"kept": "kept"}) || len(must(os.ReadDir(dir))) != 2 {
		t.Fatalf("it wrote outside its root: %v", list(dir))
	}
	return list(filepath.Join(dir, "root")), err
}

func list(dir string) map[string]string {
	found := map[string]string{}
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type() == fs.ModeSymlink {
			found[name] = "-> " + must(os.Readlink(filepath.Join(dir, name)))
		} else if err == nil && entry.Type().IsRegular() {
			text, _ := os.ReadFile(filepath.Join(dir, name))
			found[name] = string(text)
		}
		return nil
	})
	return found
}

func layers(entries ...[]it.Entry) it.Image {
	built := it.Image{Name: "web:1"}
	for _, layer := range entries {
		built.Layers = append(built.Layers, it.Layer(layer...))
	}
	return built
}

func TestLayersApplyInOrder(t *testing.T) {
	built := layers([]it.Entry{
		it.File("gone", "1"), it.File("tree/a/b", "1"), it.File("opaque/old", "1"), it.File("opaque/deep/old", "1"), it.File("was-dir/x", "1"),
		it.File("was-file", "1"), it.Dir("usr/lib", 0o755), it.Symlink("lib", "/usr/lib"), it.File("first", "1"), it.Link("second", "first"),
	}, []it.Entry{
		it.File(".wh.gone", ""), it.File(".wh.tree", ""), it.File("opaque/deep/new", "2"), it.File("opaque/.wh..wh..opq", ""),
		it.File("was-dir", "2"), it.Dir("was-file", 0o755), it.File("was-file/x", "2"), it.File("./lib/c.so", "2"), it.File("first", "2"),
		it.File("same", "2"), it.File(".wh.same", ""), {Header: tar.Header{Name: "dev/sda", Typeflag: tar.TypeBlock, Devmajor: 8}},
	})
	want := map[string]string{
		"opaque/deep/new": "2", "was-dir": "2", "was-file/x": "2", "lib": "-> /usr/lib", "usr/lib/c.so": "2", "first": "2", "second": "1", "same": "2",
	}
	packed := built.Docker()
	packed["0/layer.tar"], packed["1/layer.tar"] = it.Gzip(built.Layers[0]), it.Zstd(built.Layers[1])
	for name, files := range map[string]it.Files{"OCI": it.Layout(built), "docker": built.Docker(), "compressed docker": packed} {
		if got, err := unpack(t, files); err != nil || !maps.Equal(got, want) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

var escapes = map[string][]it.Entry{
	"a parent path":                {it.File("../outside/kept", "x")},
	"through a link":               {it.Symlink("out", "../outside"), it.File("out/kept", "x")},
	"over a link":                  {it.Symlink("out", "../outside/kept"), it.File("out", "x")},
	"a hard link":                  {it.Link("out", "../outside/kept")},
	"a hard link through a link":   {it.Symlink("out", "../outside"), it.Link("in", "out/kept")},
	"a whiteout through a link":    {it.Symlink("out", "../outside"), it.File("out/.wh.kept", ""), it.File("out/.wh..wh..opq", "")},
	"a whiteout of the parent":     {it.File(".wh...", "")},
	"a link in place of the root":  {it.Symlink(".", "../outside"), it.File("kept", "x")},
	"a parent that becomes a link": {it.File("a/b/c", ""), it.Symlink("a", "../outside"), it.File("a/b/c", ""), it.File("a/kept", "x")},
}

func TestNoLayerReachesOutsideItsRoot(t *testing.T) {
	for name, entries := range escapes {
		t.Run(name, func(t *testing.T) {
			got, _ := unpack(t, layers(entries).Docker())
			for file, text := range got {
				if text == "kept" {
					t.Errorf("%s is the file outside", file)
				}
			}
		})
	}
}

func FuzzUnpack(f *testing.F) {
	for _, entries := range escapes {
		f.Add(it.Layer(entries...))
	}
	f.Fuzz(func(t *testing.T, layer []byte) {
		_, _ = unpack(t, it.Image{Layers: [][]byte{layer, layer}}.Docker())
	})
}

func TestDamageToAnyFileIsFound(t *testing.T) {
	built := layers([]it.Entry{it.File("a", strings.Repeat("a", 2000))})
	for _, whole := range []it.Files{it.Layout(built), built.Docker()} {
		for name, data := range whole {
			if !strings.Contains(name, "/") {
				continue // nothing gives its digest
			}
			files := maps.Clone(whole)
			for _, damaged := range [][]byte{data[:len(data)-1], append(bytes.Clone(data[:len(data)-1]), data[len(data)-1]^1)} {
				files[name] = damaged
				if _, err := unpack(t, files); err == nil {
					t.Errorf("damage to %s was not found", name)
				}
				if images, err := read(t, files); err == nil && images[0].Verify(new(image.Learnt)) == nil {
					t.Errorf("damage to %s was verified", name)
				}
			}
			delete(files, name)
			if _, err := read(t, files); err == nil || !strings.Contains(err.Error(), "lacks "+name) {
				t.Errorf("without %s: %v", name, err)
			}
		}
	}
}

func TestThePlatformIsChosen(t *testing.T) {
	files := it.Layout(it.Image{Architecture: "arm64"}, it.Image{Architecture: "amd64"})
	var inner oci.Index
	must(0, json.Unmarshal(files["index.json"], &inner))
	inner.Manifests = append(inner.Manifests, it.Files{}.Blob(oci.MediaTypeImageManifest, []byte("a platform that was not saved")))
	files["index.json"] = must(json.Marshal(oci.Index{Manifests: []oci.Descriptor{files.Blob(oci.MediaTypeImageIndex, must(json.Marshal(inner)))}}))
	images := must(read(t, files))
	if got := must(image.Only(images, "amd64")); got.Config.Architecture != "amd64" {
		t.Errorf("got %+v", got.Config)
	}
	if _, err := image.Only(images, "riscv64"); err == nil || !strings.Contains(err.Error(), "is for linux/arm64") {
		t.Error(err)
	}
	if _, err := image.Only(must(read(t, it.Layout(layers(nil), layers(nil, nil)))), must(read(t, layers().Docker()))[0].Config.Architecture); err == nil {
		t.Error("one of two images was chosen")
	}
}

func FuzzRead(f *testing.F) {
	f.Add(it.Layout(layers(nil)).Tar())
	f.Add(layers(nil).Docker().Tar())
	f.Fuzz(func(t *testing.T, archive []byte) {
		files, _ := filetree.Tar(must(filetree.Dir(it.Files{"a": archive}.Write(t.TempDir())))["a"])
		if images, err := image.Read(files); err == nil {
			_ = images[0].Verify(new(image.Learnt))
		}
	})
}

func TestSkopeoPullsFromTheRegistryAndItsArchivesAreRead(t *testing.T) {
	skopeo, built := tooltest.Path(t, "skopeo"), layers([]it.Entry{it.File("a", "1")}, []it.Entry{it.File("a", "1")}, []it.Entry{it.File("b", "2")})
	// skopeo puts no zstd layer in a docker archive.
	for _, c := range []struct {
		files   it.Files
		formats []string
	}{{it.Layout(built), []string{"oci-archive"}}, {built.Docker(), []string{"docker-archive", "oci-archive"}}} {
		images := must(read(t, c.files))
		server := httptest.NewServer(image.Registry(func() []*image.Image { return images }))
		defer server.Close()
		for _, format := range c.formats {
			source, saved := "docker://"+server.Listener.Addr().String()+"/web@"+images[0].Digests[0].String(), filepath.Join(t.TempDir(), "saved.tar")
			if output, err := exec.Command(skopeo, "--insecure-policy", "copy", "--src-tls-verify=false", source, format+":"+saved+":web:1").CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			artifact := must(release.Open(t.Context(), saved))
			defer artifact.Close()
			root := filepath.Join(t.TempDir(), "root")
			must(0, must(image.Read(filetree.Release(artifact.Manifest, artifact)))[0].Unpack(root))
			if got := list(root); !maps.Equal(got, map[string]string{"a": "1", "b": "2"}) {
				t.Errorf("%s: got %v", format, got)
			}
		}
		for line, want := range map[string]int{"PUT /v2/web/manifests/1": 405, "GET /v2/web/manifests/1": 404, "GET /v2/_catalog": 404, "GET /v2/web/blobs/..": 404} {
			method, path, _ := strings.Cut(line, " ")
			response, err := server.Client().Do(must(http.NewRequest(method, server.URL+path, nil)))
			if must(0, err); response.Body.Close() != nil || response.StatusCode != want {
				t.Errorf("%s answered %d", line, response.StatusCode)
			}
		}
	}
}

func TestAnImagePastTheLimitIsFoundBeforeItIsUnpacked(t *testing.T) {
	sparse := func(name string) []byte {
		// The tar writer drops a sparse file's records, so they go in under other names.
		hole := it.File(name, "")
		hole.PAXRecords = map[string]string{"GNU_sparse.size": fmt.Sprint(image.MaxSize/2 + 1), "GNU_sparse.numblocks": "1", "GNU_sparse.map": "0,0"}
		return bytes.ReplaceAll(it.Layer(hole), []byte("GNU_sparse"), []byte("GNU.sparse"))
	}
	for count, fits := range map[int]bool{1: true, 2: false} {
		err := must(read(t, it.Layout(it.Image{Layers: [][]byte{sparse("a"), sparse("b")}[:count]})))[0].Verify(new(image.Learnt))
		if fits != (err == nil) || !fits && !strings.Contains(err.Error(), "64 GiB") {
			t.Errorf("with %d layers: %v", count, err)
		}
	}
}
