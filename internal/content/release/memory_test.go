package release_test

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"lodestar/internal/content/release"
	"lodestar/internal/content/store"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // what earlier tests left in a sync.Pool outlives one
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A controller holds the manifests of a patch's base and of its target in memory at once,
// and the index of their chunks. This measures an eighth of the largest that is accepted for it, and scales that up.
func TestTheLargestReleasesManifestsFitAControllersMemory(t *testing.T) {
	const memory, scale = 512 << 20, 8
	accepted := release.EntriesWithin(memory, release.ControllerBytesPerEntry)
	chunks, err := store.Open(t.TempDir(), func() {})
	if err != nil {
		t.Fatal(err)
	}
	defer chunks.Close()
	before := liveBytes()
	var both [2]*release.Manifest
	for version := range both {
		entries := make([]release.Entry, accepted/scale)
		for i := range entries {
			text := fmt.Append(nil, i)
			entries[i] = release.Entry{Path: fmt.Sprintf("as-long-as-a-path-in-node_modules-%012d.js", i), Chunks: []release.Chunk{release.ChunkOf(text)}}
			err = errors.Join(err, chunks.Put(entries[i].Chunks[0], text))
		}
		if err == nil {
			both[version], err = release.New(entries)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	taken := scale * (liveBytes() - before)
	runtime.KeepAlive(both)
	if accepted == 0 || taken > memory {
		t.Errorf("two releases of %d files take at least %d MB", accepted, taken>>20)
	}
}
