// Package offheap allocates large tables outside the Go heap.
//
// The collector lets as much garbage pile up as is live, which would double a
// patch's peak memory. Tables that are read at random run markedly faster on
// huge pages, which have to be asked for. And what does not fit in memory can
// be mapped from a temporary file, whose pages the kernel takes back at need.
package offheap

import (
	"fmt"
	"sync"
	"unsafe"
)

// Arena owns allocations until Free. It is safe for concurrent use, and its zero value is ready.
type Arena struct {
	// Disk, unless it is nil, takes what Spill allocates.
	Disk *Disk

	mu     sync.Mutex
	mapped [][]byte
}

// least is the size from which a mapping beats the heap.
const least = 1 << 20

// Make returns n zero values. T must hold no pointers. If memory has run out it panics: see Guard.
func Make[T any](a *Arena, n int) []T {
	size := n * int(unsafe.Sizeof(*new(T)))
	if size < least {
		return make([]T, n)
	}
	mapped, err := mapMemory(size)
	if err != nil {
		panic(failure{fmt.Errorf("allocating %d bytes: %w", size, err)})
	}
	useHugePages(mapped)
	return own[T](a, mapped, n)
}

// Spill is Make for what is used mostly in order. It goes to the arena's Disk, if there is one.
func Spill[T any](a *Arena, n int) []T {
	size := n * int(unsafe.Sizeof(*new(T)))
	if a.Disk == nil || size < least {
		return Make[T](a, n)
	}
	mapped, err := a.Disk.mapFile(size)
	if err != nil {
		panic(failure{fmt.Errorf("taking %d bytes of temporary space: %w", size, err)})
	}
	return own[T](a, mapped, n)
}

func own[T any](a *Arena, mapped []byte, n int) []T {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.mapped = append(a.mapped, mapped)
	return unsafe.Slice((*T)(unsafe.Pointer(&mapped[0])), n)
}

// Clone is Spill and Copy.
func Clone(a *Arena, s []byte) []byte {
	clone := Spill[byte](a, len(s))
	a.Disk.Copy(clone, s)
	return clone
}

// Append is append, but grows on the arena's Disk if there is one.
func Append[T any](a *Arena, s []T, more ...T) []T {
	if len(s)+len(more) > cap(s) && a.Disk != nil {
		s = append(Spill[T](a, 2*(len(s)+len(more)))[:0], s...)
	}
	return append(s, more...)
}

// Free gives back all that the arena owns, which must not be touched again.
func (a *Arena) Free() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, mapped := range a.mapped {
		a.Disk.forget(mapped)
		if err := unmap(mapped); err != nil {
			panic("offheap: " + err.Error())
		}
	}
	a.mapped = nil
}
