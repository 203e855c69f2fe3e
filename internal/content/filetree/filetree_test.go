package filetree_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lodestar/internal/content/filetree"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestEverySourceGivesTheSameBytes(t *testing.T) {
	data := make([]byte, 8*release.MaxChunk)
	must(rand.NewChaCha8([32]byte{}).Read(data))
	archive := it.Layer(it.File("./d/big", string(data)), it.Symlink("soft", "d/big"), it.Link("hard", "d/big"), it.Symlink("out", "../a.tar"), it.Symlink("loop", "loop"))
	dir := it.Files{"a.tar": archive}.Write(t.TempDir())
	artifact, outer := must(release.Open(t.Context(), filepath.Join(dir, "a.tar"))), must(release.Open(t.Context(), dir))
	defer artifact.Close()
	defer outer.Close()
	must(0, release.Write(t.Context(), filepath.Join(dir, "files"), artifact.Manifest, artifact))
	for name, tree := range map[string]filetree.Tree{
		"directory":        must(filetree.Dir(filepath.Join(dir, "files"))),
		"release":          filetree.Release(artifact.Manifest, artifact),
		"tar in a release": must(filetree.Tar(filetree.Release(outer.Manifest, outer)["a.tar"])),
	} {
		if got := tree.Names(); !slices.Equal(got, []string{"d/big", "hard", "soft"}) || !bytes.Equal(must(tree["hard"].ReadAll(int64(len(data)))), data) {
			t.Fatalf("%s has %v", name, got)
		}
		reader, random := must(tree["soft"].Open()), rand.New(rand.NewPCG(1, 1))
		for range 100 {
			at, got := random.IntN(len(data)), make([]byte, random.IntN(2*release.MaxChunk))
			if n, _ := reader.ReadAt(got, int64(at)); !bytes.Equal(got[:n], data[at:min(len(data), at+len(got))]) {
				t.Fatalf("%s: wrong bytes at %d", name, at)
			}
		}
		must(0, reader.Close())
	}
	if _, err := filetree.Dir(filepath.Join(dir, "absent")); !os.IsNotExist(err) {
		t.Error(err)
	}
}
