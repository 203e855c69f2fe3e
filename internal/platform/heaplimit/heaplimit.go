// Package heaplimit bounds the garbage in a large heap. Left alone, the collector
// lets as much pile up as is live, which doubles the memory for a large release.
package heaplimit

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"lodestar/internal/platform/cores"
)

// The garbage allowed is the usual up to allowance, and never under leastPercent
// of what is live, which bounds the extra collecting.
const (
	allowance    = 64 << 20
	leastPercent = 15
)

// slowToRead is a heap, counting only what holds pointers, that takes about a second to collect.
const slowToRead = 2 << 30

// Start bounds the garbage for good, unless GOGC says how to collect.
func Start() {
	if os.Getenv("GOGC") == "" {
		started.Do(func() { adjust(struct{}{}) })
	}
}

var (
	started sync.Once
	extra   atomic.Uint64
)

// Allow adds to the allowance, for a heap that is large with lasting records. Each collection
// reads all of those, so they would otherwise take a third of the processor.
func Allow(bytes uint64) { extra.Store(bytes) }

// adjust runs again after each collection.
func adjust(struct{}) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(percentFor(live[0].Value.Uint64()))
	if live[1].Value.Uint64() > slowToRead {
		cores.Moderate()
	}
	runtime.AddCleanup(new(*byte), adjust, struct{}{})
}

func percentFor(live uint64) int {
	allowed := allowance + extra.Load()
	return int(max(100*allowed/max(live, allowed), leastPercent))
}
