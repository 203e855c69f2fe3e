package scratch

import (
	"errors"
	"os"
	"slices"
	"testing"
	"testing/iotest"

	"lodestar/internal/content/patch/patchtest"
)

func TestBlobsSpillToANamelessFile(t *testing.T) {
	dir := t.TempDir()
	store := New(dir, 1<<30)
	defer store.Close()
	_, err := store.Keep(make([]byte, memoryBudget-extentSize))
	patchtest.Must(t, err)
	data, w := patchtest.Random(1, 2*extentSize+5), store.NewWriter()
	for piece := range slices.Chunk(data, 100_001) {
		_, err := w.Write(piece)
		patchtest.Must(t, err)
	}
	blob, err := w.Blob()
	patchtest.Must(t, err)
	got := make([]byte, len(data)-7)
	if n, err := blob.ReadAt(got, 7); n != len(got) || err != nil || !slices.Equal(got, data[7:]) {
		t.Fatalf("read %d bytes, or wrong ones: %v", n, err)
	}
	if names, err := os.ReadDir(dir); len(names) > 0 || err != nil || store.stored == 0 {
		t.Fatalf("%d bytes are in the file, and %v in the directory: %v", store.stored, names, err)
	}
}

func TestJoinedBlobsReadAsOne(t *testing.T) {
	store := New(t.TempDir(), 12)
	defer store.Close()
	var parts []Blob
	for _, text := range []string{"", "hello", "", ", ", "world", ""} {
		part, err := store.Keep([]byte(text))
		patchtest.Must(t, err)
		parts = append(parts, part)
	}
	patchtest.Must(t, iotest.TestReader(Reader(Join(parts...)), []byte("hello, world")))
	if _, err := store.Keep([]byte("!")); !errors.Is(err, ErrFull) {
		t.Fatalf("past the limit: %v", err)
	}
}
