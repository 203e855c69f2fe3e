package release

import (
	"hash/maphash"
	"iter"
)

// Table finds values by a chunk that each leads to. It keeps no copy of the chunks, and so takes a fifth
// of a map's memory, which counts in a release of millions. A value's chunk must not change.
type Table[T comparable] struct {
	chunkOf func(T) *Chunk
	// slots has the zero value where it is free.
	slots []T
	count int
}

// Sums may be made up, by whoever would have them all collide.
var tableSeed = maphash.MakeSeed()

// NewTable is for values that are never zero.
func NewTable[T comparable](chunkOf func(T) *Chunk) *Table[T] {
	return &Table[T]{chunkOf: chunkOf, slots: make([]T, 8)}
}

// slot is where a chunk's value is, or would go.
func (t *Table[T]) slot(chunk *Chunk) *T {
	var free T
	for i := maphash.Bytes(tableSeed, chunk.Sum[:]); ; i++ {
		if slot := &t.slots[i&uint64(len(t.slots)-1)]; *slot == free || *t.chunkOf(*slot) == *chunk {
			return slot
		}
	}
}

// Find returns the first value that was added for a chunk.
func (t *Table[T]) Find(chunk Chunk) (value T, ok bool) {
	var free T
	value = *t.slot(&chunk)
	return value, value != free
}

// Has reports whether a chunk has a value.
func (t *Table[T]) Has(chunk Chunk) bool {
	_, ok := t.Find(chunk)
	return ok
}

// Add reports whether the value's chunk is new. If not, it changes nothing.
func (t *Table[T]) Add(value T) bool {
	var free T
	slot := t.slot(t.chunkOf(value))
	if *slot != free {
		return false
	}
	*slot, t.count = value, t.count+1
	if 3*t.count > 2*len(t.slots) {
		values := t.All()
		t.slots = make([]T, 2*len(t.slots))
		for value := range values {
			*t.slot(t.chunkOf(value)) = value
		}
	}
	return true
}

// All yields the values that it has now, in no order.
func (t *Table[T]) All() iter.Seq[T] {
	slots := t.slots
	return func(yield func(T) bool) {
		var free T
		for _, value := range slots {
			if value != free && !yield(value) {
				return
			}
		}
	}
}

// Set is some chunks, which stay where they are.
type Set = Table[*Chunk]

// SetOf has the chunks in some lists.
func SetOf(lists ...[]Chunk) *Set {
	set := NewTable(func(chunk *Chunk) *Chunk { return chunk })
	for _, chunks := range lists {
		for i := range chunks {
			set.Add(&chunks[i])
		}
	}
	return set
}

// ChunksOf has the chunks of some releases.
func ChunksOf(releases ...*Manifest) *Set {
	var lists [][]Chunk
	for _, m := range releases {
		lists = append(lists, m.chunks)
	}
	return SetOf(lists...)
}

// AddNew adds chunks to a set, and returns a list of the caller's own with those that were new.
func AddNew(set *Set, chunks []Chunk) (added []Chunk) {
	for i := range chunks {
		if set.Add(&chunks[i]) {
			added = append(added, chunks[i])
		}
	}
	return added
}
