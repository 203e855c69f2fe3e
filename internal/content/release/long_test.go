package release_test

import (
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
)

func TestPathsAtTheLimitAreInstalledUnderAnyDirectory(t *testing.T) {
	var source releasetest.Memory
	chunks, err := release.Split([]byte("content"), &source)
	if err != nil {
		t.Fatal(err)
	}
	var entries []release.Entry
	path := ""
	for len(path)+100 < release.MaxPath {
		entries = append(entries, release.Entry{Path: path + strings.Repeat("d", 99), Kind: release.Dir, Mode: 0o755})
		path = entries[len(entries)-1].Path + "/"
	}
	name := func(letter string) string { return path + strings.Repeat(letter, 100) }
	m, err := release.New(append(entries, release.Entry{Path: name("f"), Mode: 0o644, Chunks: chunks},
		release.Entry{Path: name("h"), Kind: release.HardLink, Link: name("f")}, release.Entry{Path: name("s"), Kind: release.Symlink, Link: "/elsewhere"}))
	if err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join(t.TempDir(), strings.Repeat("x", 200))
	if err := release.Write(t.Context(), dir, m, &source); err != nil {
		t.Fatal(err)
	}
	if extra, err := release.Verify(t.Context(), dir, m, release.Chunk.Is); err != nil || len(extra) > 0 {
		t.Fatalf("%d extra names: %.200v", len(extra), err)
	}
	if err := release.Remove(dir); err != nil {
		t.Fatal(err)
	}
}
