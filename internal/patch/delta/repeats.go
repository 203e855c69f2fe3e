package delta

import (
	"encoding/binary"
	"math/bits"

	"lodestar/internal/patch/mix"
	"lodestar/internal/patch/offheap"
)

// repeatTable holds the last position that came after each string of order bytes.
type repeatTable struct {
	order, shift int
	positions    []int32
}

const longestOrder = 16

func newRepeatTable(arena *offheap.Arena, order, width int) repeatTable {
	return repeatTable{order, 64 - width, offheap.Make[int32](arena, 1<<width)}
}

func (t *repeatTable) slot(data []byte, at int) *int32 {
	h := binary.LittleEndian.Uint64(data[at-8:]) >> (64 - 8*min(t.order, 8))
	if t.order > 8 {
		h ^= bits.RotateLeft64(binary.LittleEndian.Uint64(data[at-t.order:])*0x9e3779b97f4a7c15, 32)
	}
	return &t.positions[h*0xbf58476d1ce4e5b9>>t.shift]
}

// repeatFinder predicts a byte from an earlier place where the bytes before it occurred.
type repeatFinder struct {
	repeatTable
	offset int // from a position to that place, or zero
	length int // how many bytes have matched since the last miss
	misses int
	at     int // the position that it last predicted
}

const confident = guardSize / 2

// guess predicts data[at] with the i'th finder, and notes its position for later.
func (b *lane) guess(i, at int) mix.Guess {
	const maxMisses = 8
	r, data := &b.repeats[i], b.data
	switch {
	case at < longestOrder:
		return mix.Guess{}
	case r.offset == 0 || at == r.at:
	case !b.sees(at + r.offset):
		r.offset = 0
	case at != r.at+1:
		if r.length, r.misses = commonSuffix(data, at, at+r.offset), 1; r.length < 2 {
			r.offset = 0
		}
	case data[r.at] == data[r.at+r.offset]:
		r.length++
	default:
		if r.length, r.misses = 0, r.misses+1; r.misses > maxMisses {
			r.offset = 0
		}
	}
	r.at = at
	slot := r.slot(data, at)
	r.consider(data, at, int(*slot), r.order)
	*slot = int32(at)
	if r.offset == 0 {
		return mix.Guess{}
	}
	trust := min(r.length, 8) + min(r.length, 48)/8
	return mix.Guess{Value: data[at+r.offset], Trust: uint8(1 + trust + 15*min(r.misses, 3))}
}

func (r *repeatFinder) consider(data []byte, at, candidate, least int) {
	if candidate > 0 && candidate < at && candidate != at+r.offset && (r.offset == 0 || r.length < confident) {
		if n := commonSuffix(data, at, candidate); n >= least && (n > r.length || r.offset == 0) {
			r.offset, r.length, r.misses = candidate-at, n, 0
		}
	}
}

// commonSuffix counts the equal bytes before two positions, in steps of eight up to confident.
func commonSuffix(data []byte, a, b int) (n int) {
	for ; n < confident && n+8 <= min(a, b); n += 8 {
		if diff := binary.LittleEndian.Uint64(data[a-n-8:]) ^ binary.LittleEndian.Uint64(data[b-n-8:]); diff != 0 {
			return n + bits.LeadingZeros64(diff)/8
		}
	}
	return n
}
