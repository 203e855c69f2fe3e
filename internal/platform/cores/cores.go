// Package cores says how many processors a process has for heavy work.
package cores

import (
	"runtime"
	"sync/atomic"
)

// threadsEach is how many threads may run for each core, after Oversubscribe.
const threadsEach = 4

// counted is zero until Oversubscribe.
var counted atomic.Int64

// Count is how many goroutines can work at once.
func Count() int {
	if count := counted.Load(); count > 0 {
		return int(count)
	}
	return runtime.GOMAXPROCS(0)
}

// Oversubscribe leaves the sharing of the cores to the kernel, in a process that must answer promptly beside heavy work.
// Go queues a goroutine that wakes behind all the busy ones, for 10 ms each, and the kernel runs it almost at once.
// Heavy work must then size itself by Count. See journal/builders.md.
func Oversubscribe() {
	if counted.CompareAndSwap(0, int64(runtime.GOMAXPROCS(0))) {
		runtime.GOMAXPROCS(threadsEach * (Count() + 1))
	}
}

// Moderate takes back most of Oversubscribe, in a process whose collections last for seconds.
// The collector runs on every thread that it may, and the loop would get only a quarter of a core meanwhile.
func Moderate() {
	if counted.Load() > 0 {
		runtime.GOMAXPROCS(Count() + 1)
	}
}
