package exe

import (
	"math/bits"

	"lodestar/internal/content/patch/offheap"
)

// rankSet is a set of positions that, once sealed, tells how many members precede one.
type rankSet struct {
	words  []uint64
	before []int32
}

func newRankSet(arena *offheap.Arena, size int64) *rankSet {
	return &rankSet{hot[uint64](arena, int(size/64+2)), hot[int32](arena, int(size/64+2))}
}

// hot allocates a table that is used at random. It goes to disk only if it is too long for memory.
func hot[T any](arena *offheap.Arena, n int) []T {
	if n > 3<<20 {
		return offheap.Spill[T](arena, n)
	}
	return offheap.Make[T](arena, n)
}

// add reports whether p is new.
func (s *rankSet) add(p int) bool {
	w, bit := &s.words[p>>6], uint64(1)<<(p&63)
	fresh := *w&bit == 0
	*w |= bit
	return fresh
}

// seal returns the number of members.
func (s *rankSet) seal() int32 {
	count := int32(0)
	for i, w := range s.words {
		s.before[i] = count
		count += int32(bits.OnesCount64(w))
	}
	return count
}

// rank takes any position that is not negative.
func (s *rankSet) rank(p int) int32 {
	p = min(p, 64*len(s.words)-1)
	return s.before[p>>6] + int32(bits.OnesCount64(s.words[p>>6]&(1<<(p&63)-1)))
}
