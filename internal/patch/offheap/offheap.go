// Package offheap allocates large tables outside the Go heap.
//
// The collector lets as much garbage pile up as is live, which would double a
// patch's peak memory. And tables that are read at random run markedly faster
// on huge pages, which have to be asked for.
package offheap

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Arena owns allocations until Free. It is safe for concurrent use, and its zero value is ready.
type Arena struct {
	mu     sync.Mutex
	mapped [][]byte
}

// least is the size from which a mapping beats the heap.
const least = 1 << 20

// Make returns n zero values. T must hold no pointers. Like make, it panics if memory has run out.
func Make[T any](a *Arena, n int) []T {
	size := n * int(unsafe.Sizeof(*new(T)))
	if size < least {
		return make([]T, n)
	}
	mapped, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic("offheap: " + err.Error())
	}
	useHugePages(mapped)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.mapped = append(a.mapped, mapped)
	return unsafe.Slice((*T)(unsafe.Pointer(&mapped[0])), n)
}

// Clone is Make and copy.
func Clone[T any](a *Arena, s []T) []T {
	clone := Make[T](a, len(s))
	copy(clone, s)
	return clone
}

// Free gives back all that Make returned, which must not be touched again.
func (a *Arena) Free() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, mapped := range a.mapped {
		if err := unix.Munmap(mapped); err != nil {
			panic("offheap: " + err.Error())
		}
	}
	a.mapped = nil
}
