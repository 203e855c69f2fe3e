package exe

import (
	"math/bits"

	"lodestar/internal/patch/offheap"
)

// rankSet is a set of positions that, once sealed, tells how many members precede one.
type rankSet struct {
	words  []uint64
	before []int32
}

func newRankSet(arena *offheap.Arena, size int64) *rankSet {
	return &rankSet{offheap.Make[uint64](arena, int(size/64+1)), offheap.Make[int32](arena, int(size/64+1))}
}

// add reports whether p is new.
func (s *rankSet) add(p int32) bool {
	w, bit := &s.words[p/64], uint64(1)<<(p%64)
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

func (s *rankSet) rank(p int32) int32 {
	return s.before[p/64] + int32(bits.OnesCount64(s.words[p/64]&(1<<(p%64)-1)))
}
