package inflate_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/opencontainers/go-digest"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/inflate"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/protocol/spec"
)

var errRead = errors.New("a layer was read")

// barred refuses some chunks.
type barred struct {
	release.Store
	chunks []release.Chunk
}

func (b barred) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	if slices.Contains(b.chunks, chunk) {
		return buf, errRead
	}
	return b.Store.Append(buf, chunk)
}

func opened(t *testing.T, files it.Files) *release.Artifact {
	artifact := must(release.Open(t.Context(), files.Write(t.TempDir())))
	t.Cleanup(func() { artifact.Close() })
	return artifact
}

func knownAs(content, bytes []byte) (image.Known, error) {
	store := &releasetest.Memory{}
	return image.Know(digest.FromBytes(content), filetree.OfChunks(must(release.Split(bytes, store)), store), new(image.Learnt))
}

func answering(known ...image.Known) inflate.Ask {
	return func(context.Context, []digest.Digest) []image.Known { return known }
}

var (
	lower, upper = it.Layer(it.File("etc/passwd", "app:x:7:7::/home/app:/bin/sh\n")), it.Layer(it.File("app", "1"))
	twoLayers    = it.Layout(it.Image{Layers: [][]byte{lower, upper}})
)

func TestALayerIsReadOnceToInflateAndInspectIt(t *testing.T) {
	artifact, memory := opened(t, twoLayers), new(image.Learnt)
	m := must(inflate.New(artifact, memory).Images(t.Context(), spec.Container, artifact.Manifest))
	files := filetree.Release(m, barred{artifact, []release.Chunk{release.ChunkOf(lower), release.ChunkOf(upper)}})
	if images, err := image.Check(files, []string{"app"}, memory); err != nil || len(images[0].Accounts) != 1 {
		t.Errorf("%+v: %v", images, err)
	}
	if _, err := image.Check(files, []string{"app"}, new(image.Learnt)); !errors.Is(err, errRead) {
		t.Errorf("with no memory of them: %v", err)
	}
}

func TestABorrowedLayerIsReadOnlyIfItsChunksAreWanted(t *testing.T) {
	whole, known := opened(t, twoLayers), must(knownAs(lower, lower))
	want := must(inflate.Images(t.Context(), spec.Container, whole.Manifest, whole)).ID()

	artifact := opened(t, twoLayers)
	if got := must(inflate.Borrowing(artifact, new(image.Learnt), answering(known)).Images(t.Context(), spec.Container, artifact.Manifest)); got.ID() != want {
		t.Error("it makes another release")
	}
	if data, err := artifact.Append(nil, known.Chunks[0]); err != nil || !slices.Equal(data, lower) {
		t.Errorf("a replica that has lost the layer cannot have it: %v", err)
	}

	artifact, memory := opened(t, twoLayers), new(image.Learnt)
	files := filetree.Release(artifact.Manifest, barred{artifact, []release.Chunk{release.ChunkOf(it.Zstd(lower))}})
	m := must(inflate.Borrowing(artifact, memory, answering(known)).Layout(t.Context(), files))
	if images, err := image.Check(filetree.Release(m, artifact), []string{"app"}, memory); err != nil || m.ID() != want || len(images[0].Accounts) != 1 {
		t.Errorf("with the layer out of reach: %v", err)
	}
}

func TestAFalseClaimOfALayerIsFoundByWhoeverReadsIt(t *testing.T) {
	forged := it.Layer(it.File("etc/passwd", "app:x:0:0::/home/app:/bin/sh\n"))
	if _, err := knownAs(lower, forged); err == nil {
		t.Error("a layer is known under another's digest")
	}
	artifact, ground := opened(t, twoLayers), new(image.Learnt)
	must(knownAs(lower, lower)).Teach(ground)
	must(knownAs(forged, forged)).Teach(ground)
	claim := image.Known{Content: digest.FromBytes(lower), Chunks: must(release.Split(forged, artifact))}
	m := must(inflate.Borrowing(artifact, new(image.Learnt), answering(claim)).Images(t.Context(), spec.Container, artifact.Manifest))
	if _, err := image.Check(filetree.Release(m, artifact), []string{"app"}, ground); err == nil {
		t.Error("the ground took it for a layer that it knows")
	}
	if must(image.Read(filetree.Release(m, artifact)))[0].Unpack(t.TempDir()+"/root") == nil {
		t.Error("a machine unpacked it")
	}
}

func TestOnlyTheBuildsForSomeProcessorsAreKept(t *testing.T) {
	var builds []it.Image
	for _, name := range []string{"386", "arm64", "riscv64"} {
		builds = append(builds, it.Image{Name: "web:1", Architecture: name, Layers: [][]byte{lower, it.Layer(it.File("app", name))}})
	}
	artifact := opened(t, it.Layout(builds...))
	for _, c := range []struct{ has, want []string }{
		{[]string{"arm64"}, []string{"arm64"}},
		{[]string{"amd64", "riscv64", "s390x"}, []string{"386", "riscv64"}},
		{[]string{"amd64", "arm64", "riscv64"}, nil},
		{[]string{"s390x"}, nil},
		{nil, nil},
	} {
		m := must(inflate.OnlyFor(c.has, artifact.Manifest, artifact))
		if (m == artifact.Manifest) != (c.want == nil) {
			t.Fatalf("for %v, the release has %v", c.has, m.Entries())
		} else if c.want == nil {
			continue
		}
		if _, kept := m.Find(must(image.BlobPath(digest.FromBytes(it.Zstd(builds[1].Layers[1]))))); kept != slices.Contains(c.want, "arm64") {
			t.Errorf("for %v, arm64's layer is kept: %v", c.has, kept)
		}
		for _, form := range []*release.Manifest{m, must(inflate.Images(t.Context(), spec.Container, m, artifact))} {
			if images, err := image.Check(filetree.Release(form, artifact), []string{"app"}, new(image.Learnt)); err != nil || !slices.Equal(image.Architectures(images), c.want) {
				t.Errorf("for %v, it has %v: %v", c.has, image.Architectures(images), err)
			}
		}
	}
}
