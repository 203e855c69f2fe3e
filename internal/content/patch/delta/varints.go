package delta

import "lodestar/internal/content/patch/mix"

// varintTracker reads the target as LEB128 numbers, which is most of the tables
// of lines, frames, locations and exception handlers.
type varintTracker struct {
	at int
	// The number being read has length bytes so far.
	value  uint32
	length uint
	last   [6]uint32 // the nearest first
	// count is of the numbers since a zero. Go's tables end with one, and are pairs of a change and a length.
	count int
	// level is the sum of those changes, and left the levels that the last great ones started from.
	level int32
	left  [2]int32
}

func (t *varintTracker) advance(data []byte, at int) {
	if at-t.at > guardSize || at < t.at {
		*t = varintTracker{at: max(at-guardSize, 0)}
	}
	for ; t.at < at; t.at++ {
		t.value |= uint32(data[t.at]&0x7f) << (7 * t.length)
		t.length++
		if data[t.at] >= 0x80 && t.length < 4 {
			continue
		}
		if change := int32(t.value>>1) ^ -int32(t.value&1); t.count&1 == 0 {
			if t.value >= 32 {
				t.left = [2]int32{t.level, t.left[0]}
			}
			t.level += change
		}
		t.count++
		if t.value == 0 && t.count > 1 {
			t.count, t.level = 0, 0
		}
		copy(t.last[1:], t.last[:])
		t.last[0], t.value, t.length = t.value, 0, 0
	}
}

func (t *varintTracker) role() int {
	return t.count&1 | int(min(t.length, 2))<<1 | min(t.count/2, 1)<<3
}

// expecting describes the next byte of a number, and whether the bytes so far are that number's.
func (t *varintTracker) expecting(number uint32) uint64 {
	rest := number >> (7 * t.length)
	carry := int(t.value) - int(number&(1<<(7*t.length)-1))
	return uint64(rest&0x7f|min(rest>>7, 1)<<7) | uint64(min(max(carry, -1), 1)+1)<<8 | uint64(t.role())<<12
}

// returning is the change that would lead back to a level.
func (t *varintTracker) returning(level int32) uint32 {
	change := level - t.level
	return uint32(change<<1 ^ change>>31)
}

// fill sets ten contexts.
func (t *varintTracker) fill(c *[10]uint64) {
	now := uint64(t.role()) | uint64(t.value)<<8
	last := func(i int) uint64 { return uint64(t.last[i]) }
	c[0] = now
	c[1] = mix.Hash(now, last(1))
	c[2] = mix.Hash(now, last(1)<<32|last(3))
	c[3] = mix.Hash(c[2], last(5))
	c[4] = t.expecting(t.returning(t.left[0]))
	c[5] = t.expecting(t.returning(t.left[1]))
	c[6] = t.expecting(t.last[3] + t.last[2])
	c[7] = t.expecting(t.last[3]) | uint64(min(t.last[1], 1)|min(t.last[0], 2)<<1)<<20
	c[8] = mix.Hash(now, uint64(uint32(t.level))<<1|uint64(t.count&1)*last(0)<<33)
	c[9] = mix.Hash(now, last(0))
}
