//go:build linux

package footprint

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"lodestar/internal/platform/footprint/pages"
	"lodestar/internal/platform/wait"
)

// A process is at rest if it allocates under restingBytes in restAfter, by the wall clock.
const (
	restAfter    = 10 * time.Second
	restingBytes = 1 << 20
)

// ShrinkWhenIdle gives an agent's machine back the memory that any bout of work
// took: starting, fetching, checking files, serving others. The machine is its apps'.
func ShrinkWhenIdle(ctx context.Context) {
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	for before, worked := uint64(0), true; wait.For(ctx, restAfter); before = allocated[0].Value.Uint64() {
		metrics.Read(allocated)
		working := allocated[0].Value.Uint64()-before > restingBytes
		if worked && !working {
			shrink()
			metrics.Read(allocated)
		}
		worked = working
	}
}

// shrink frees the spare heap, and the program's own pages.
func shrink() {
	debug.FreeOSMemory()
	debug.FreeOSMemory() // pools are emptied over two collections
	pages.Drop()
}
