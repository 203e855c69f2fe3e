package sim

import (
	goruntime "runtime"
	"runtime/debug"

	"lodestar/internal/lab/scenario"
)

const (
	// heapPerOp is about what a run's heap grows to.
	heapPerOp = 1 << 20
	// ballast is never touched. It only makes a small run's collections rarer.
	ballast = 128 << 20
)

// TuneHeap suits the process to playing one scenario, until undo is called.
func TuneHeap(s *scenario.Scenario) (undo func()) {
	weight := make([]byte, ballast)
	// A run reads all over its heap, so it is faster on huge pages. The advice
	// outlives the slice that it is given for, whose addresses are used first.
	adviseHugePages(ballast + len(s.Ops)*heapPerOp)
	debug.FreeOSMemory()
	return func() { goruntime.KeepAlive(weight) }
}
