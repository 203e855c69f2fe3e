package shim

import (
	"io"
	"runtime"
	"runtime/metrics"
	"sync"
)

// frugal is a shim's environment. Go's first collection costs more memory than a quiet shim ever
// allocates, and one is forced every two minutes. So they are off, short of a limit, and left to collect.
func frugal() []string { return []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=32MiB"} }

// mostGarbage is how many bytes a shim allocates between collections.
const mostGarbage = 768 << 10

var heap struct {
	sync.Mutex
	allocated [1]metrics.Sample
	collected uint64
}

// collect collects the garbage, if there may be enough. Every loop of a shim calls it.
func collect() {
	heap.Lock()
	defer heap.Unlock()
	heap.allocated[0].Name = "/gc/heap/allocs:bytes"
	metrics.Read(heap.allocated[:])
	if heap.allocated[0].Value.Uint64() > heap.collected+mostGarbage {
		heap.collected = heap.allocated[0].Value.Uint64()
		runtime.GC()
	}
}

// collecting is a reader that collects before each read.
type collecting struct{ io.Reader }

func (c collecting) Read(data []byte) (int, error) {
	collect()
	return c.Reader.Read(data)
}
