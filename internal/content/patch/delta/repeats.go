package delta

import (
	"encoding/binary"
	"math/bits"

	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

// repeatTable holds the last position that came after each string of order bytes.
type repeatTable struct {
	order     int
	positions []uint32
	// A hash leaves out drop bits of the last eight bytes, and a slot shift bits of the hash.
	drop, shift uint8
}

const longestOrder = 16

func newRepeatTable(arena *offheap.Arena, order, width int) repeatTable {
	return repeatTable{order, offheap.Make[uint32](arena, 1<<width), uint8(64 - 8*min(order, 8)), uint8(64 - width)}
}

func (t *repeatTable) slot(data []byte, at int) *uint32 {
	h := binary.LittleEndian.Uint64(data[at-8:at]) >> (t.drop & 63)
	if t.order > 8 {
		h ^= bits.RotateLeft64(binary.LittleEndian.Uint64(data[at-t.order:at])*0x9e3779b97f4a7c15, 32)
	}
	return &t.positions[h*0xbf58476d1ce4e5b9>>(t.shift&63)]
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

// foresee starts to load what the finders' guesses at a position will read, so that their waits for memory overlap.
func (b *lane) foresee(at int) {
	if at < longestOrder {
		return
	}
	var slots [3]*uint32
	for i := range b.repeats {
		slots[i] = b.repeats[i].slot(b.data, at)
		offheap.Prefetch(slots[i])
	}
	for i := range b.repeats {
		if candidate := at - int(uint32(at)-*slots[i]); candidate > 0 && b.repeats[i].length < confident {
			offheap.Prefetch(&b.data[candidate-1])
		}
	}
}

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
		r.length, r.misses = commonSuffix(data, at, at+r.offset), 1
		if r.length < 2 {
			r.offset = 0
		}
	case data[r.at] == data[r.at+r.offset]:
		r.length++
	default:
		r.length, r.misses = 0, r.misses+1
		if r.misses > maxMisses {
			r.offset = 0
		}
	}
	r.at = at
	slot := r.slot(data, at)
	if candidate := at - int(uint32(at)-*slot); b.sees(candidate) && b.near(candidate, at) {
		r.consider(data, at, candidate, r.order)
	}
	*slot = uint32(at)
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

// recall shows the finders what has been copied since they last looked, and
// what follows in the source. The more new bytes are coming, the further they look.
func (b *lane) recall(at, alignment, coming int) {
	const near, far, farStride, leastAhead, mostAhead = 4 << 10, 256 << 10, 8, 256, 32 << 10
	if b.version < version.Second {
		return
	}
	from := max(b.recalledTo, b.Start)
	ahead := min(leastAhead+32*coming+(at-from)/2, mostAhead)
	b.note(b.repeats[1:], max(from, at-far), at-near, farStride)
	b.note(b.repeats, max(from, at-near), at, 1)
	b.recalledTo, b.sourceAt = at, at+alignment
	if b.foreseenTo < b.sourceAt || b.foreseenTo > b.sourceAt+mostAhead {
		b.foreseenTo = b.sourceAt
	}
	if end := min(b.sourceAt+ahead, b.targetAt); end > b.foreseenTo {
		b.note(b.repeats, b.foreseenTo, end, 1)
		b.foreseenTo = end
	}
}

// near reports whether a position is close to the lane's in the target or in the source.
// Only those are read in a large unit, which may be on disk.
func (b *lane) near(position, at int) bool {
	const large, reach = 256 << 20, 8 << 20
	return len(b.data) <= large || at-position < reach || max(position-b.sourceAt, b.sourceAt-position) < reach
}

func (b *lane) note(finders []repeatFinder, from, to, stride int) {
	for i := range finders {
		table, data := finders[i].repeatTable, b.data // the copies stay in registers
		for p := max(from, longestOrder); p < to; p += stride {
			*table.slot(data, p) = uint32(p)
		}
	}
}
