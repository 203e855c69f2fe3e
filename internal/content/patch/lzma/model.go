package lzma

import (
	"encoding/binary"
	"math/bits"

	"lodestar/internal/content/patch/lz"
)

// A chance is the probability of a 0, in 1/2048, less one half. So the zero value is the first.
type chance int16

// ranger is the range coder. As in package mix, a method takes what to write and returns what was written or read.
type ranger struct {
	decoding bool
	width    uint32
	code     uint32 // decoder: the input's offset in the range
	low      uint64 // encoder: the range's start
	data     []byte
	// next is the decoder's next byte, and the encoder's first.
	next int
}

func (r *ranger) startDecoding(data []byte) bool {
	const primed = 5
	if len(data) < primed || data[0] != 0 {
		return false
	}
	*r = ranger{decoding: true, width: 1<<32 - 1, code: binary.BigEndian.Uint32(data[1:]), data: data, next: primed}
	return true
}

func (r *ranger) startEncoding(out []byte) {
	*r = ranger{width: 1<<32 - 1, data: append(out, 0), next: len(out)}
}

func (r *ranger) finish() []byte {
	for range 4 {
		r.shift()
	}
	return r.data
}

// shift moves on by a byte.
func (r *ranger) shift() {
	r.width <<= 8
	if r.decoding {
		r.code <<= 8
		if r.next < len(r.data) {
			r.code |= uint32(r.data[r.next])
		}
		r.next++
		return
	}
	for i, carry := len(r.data)-1, r.low>>32 != 0; carry && i >= r.next; i-- {
		r.data[i]++
		carry = r.data[i] == 0
	}
	r.data, r.low = append(r.data, byte(r.low>>24)), r.low&(1<<24-1)<<8
}

func (r *ranger) bit(c *chance, bit uint32) uint32 {
	p := uint32(*c + 1024)
	split := r.width >> 11 * p
	if r.decoding {
		bit = uint32((uint64(r.code)-uint64(split))>>63) ^ 1
	}
	// No branches: the bits are as good as random.
	one := -bit
	r.code, r.low = r.code-split&one, r.low+uint64(split&one)
	r.width = split&^one | (r.width-split)&one
	*c += chance((2048-p)>>5&^one - p>>5&one)
	if r.width < 1<<24 {
		r.shift()
	}
	return bit
}

func (r *ranger) flag(c *chance, yes bool) bool {
	var bit uint32
	if yes {
		bit = 1
	}
	return r.bit(c, bit) != 0
}

// direct codes n bits at even odds, highest first.
func (r *ranger) direct(v uint32, n int) (got uint32) {
	for n--; n >= 0; n-- {
		r.width >>= 1
		bit := v >> n & 1
		if r.decoding {
			bit = uint32((uint64(r.code)-uint64(r.width))>>63) ^ 1
		}
		r.code, r.low, got = r.code-r.width&-bit, r.low+uint64(r.width&-bit), got<<1|bit
		if r.width < 1<<24 {
			r.shift()
		}
	}
	return got
}

// tree codes n bits, highest first, each by the chance for those before it.
func (r *ranger) tree(chances []chance, v uint32, n int) uint32 {
	node := uint32(1)
	for i := n - 1; i >= 0; i-- {
		node = node<<1 | r.bit(&chances[node], v>>(i&31)&1)
	}
	return node - 1<<n
}

// reversed is tree with the lowest bit first.
func (r *ranger) reversed(chances []chance, v uint32, n int) uint32 {
	return bits.Reverse32(r.tree(chances, bits.Reverse32(v)>>(32-n), n)) >> (32 - n)
}

const (
	states    = 12
	phases    = 16
	minLength = 2
	alignBits = 4
	// States from firstMatchState on follow a match.
	firstMatchState = 7
)

type lengths struct {
	notShort, long chance
	short, middle  [phases][8]chance
	longs          [256]chance
}

type chances struct {
	isMatch, isLong                      [states][phases]chance
	isRepeat, notFirst, notSecond, isOld [states]chance
	fresh, repeated                      lengths
	slots                                [4][64]chance
	footers                              [14][32]chance
	align                                [16]chance
	literals                             [16][0x300]chance
}

// model is the state of an LZMA coder.
type model struct {
	ranger
	*chances
	// state stands for the kinds of the last few tokens.
	state   uint8
	repeats lz.Repeats
	// contextBits of the last byte and literalMask of the position pick a literal's chances, and phaseMask others'.
	contextBits, literalMask, phaseMask int
}

// prepare does what a chunk's control byte asks, and reports whether that was possible.
func (m *model) prepare(control, props byte) bool {
	if control >= setsProps {
		contextBits, positionBits, phaseBits := int(props%9), int(props/9%5), int(props/45)
		if contextBits+positionBits > 4 || phaseBits > 4 {
			return false
		}
		m.contextBits, m.literalMask, m.phaseMask = contextBits, 1<<positionBits-1, 1<<phaseBits-1
	} else if m.chances == nil {
		return false
	}
	if control >= resetsState {
		m.chances, m.state, m.repeats = new(chances), 0, lz.FirstRepeats(lz.LZMA)
	}
	return true
}

func (m *model) startsMatch(position int, yes bool) bool {
	return m.flag(&m.isMatch[m.state][position&m.phaseMask], yes)
}

func (m *model) followsMatch() bool { return m.state >= firstMatchState }

var afterLiteral = [states]uint8{0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 4, 5}

// literal codes b. After a match, the byte that would have made it longer guides the bits for as long as they agree.
func (m *model) literal(position int, previous, expected, b byte) byte {
	set := &m.literals[position&m.literalMask<<m.contextBits|int(previous)>>(8-m.contextBits)]
	var agreeing uint32
	if m.followsMatch() {
		agreeing = 0x100
	}
	node, guide, want := uint32(1), uint32(expected), uint32(b)
	for node < 0x100 {
		guide, want = guide<<1, want<<1
		bit := m.bit(&set[agreeing+guide&agreeing+node], want>>8&1)
		node, agreeing = node<<1|bit, agreeing&^(guide^bit<<8)
	}
	m.state = afterLiteral[m.state]
	return byte(node)
}

func (m *model) match(position int, t lz.Match) lz.Match {
	phase, s, single := position&m.phaseMask, m.state, false
	switch {
	case !m.flag(&m.isRepeat[s], t.Repeat > 0):
		t.Length = m.length(&m.fresh, phase, t.Length)
		t.Repeat, t.Distance = 0, m.distance(t.Length, t.Distance-1)+1
	case !m.flag(&m.notFirst[s], t.Repeat > 1):
		t.Repeat = 1
		if !m.flag(&m.isLong[s][phase], t.Length > 1) {
			t.Length, single = 1, true
		}
	case !m.flag(&m.notSecond[s], t.Repeat > 2):
		t.Repeat = 2
	case !m.flag(&m.isOld[s], t.Repeat > 3):
		t.Repeat = 3
	default:
		t.Repeat = 4
	}
	if t.Repeat > 0 {
		t.Distance = m.repeats[t.Repeat-1]
		if !single {
			t.Length = m.length(&m.repeated, phase, t.Length)
		}
	}
	m.repeats.Use(lz.LZMA, false, t.Distance, t.Repeat)
	m.state = stateAfter(s, t.Repeat, t.Length)
	return t
}

// stateAfter is the state that a match leads to.
func stateAfter(state, repeat uint8, length int32) uint8 {
	next := [2]uint8{8, 11}
	if repeat == 0 {
		next = [2]uint8{7, 10}
	} else if length == 1 {
		next[0] = 9
	}
	return next[state/firstMatchState]
}

func (m *model) length(l *lengths, phase int, length int32) int32 {
	switch n := uint32(length - minLength); {
	case !m.flag(&l.notShort, n >= 8):
		return minLength + int32(m.tree(l.short[phase][:], n, 3))
	case !m.flag(&l.long, n >= 16):
		return minLength + 8 + int32(m.tree(l.middle[phase][:], n-8, 3))
	default:
		return minLength + 16 + int32(m.tree(l.longs[:], n-16, 8))
	}
}

// slotOf stands for a number's width and second bit.
func slotOf(d uint32) uint32 {
	if width := bits.Len32(d); width > 2 {
		return uint32(2*width-2) | d>>(width-2)&1
	}
	return d
}

// distance codes a distance less one: its slot, then the rest.
func (m *model) distance(length int32, d uint32) uint32 {
	slot := m.tree(m.slots[min(length-minLength, 3)][:], slotOf(d), 6)
	if slot < 4 {
		return slot
	}
	rest := int(slot>>1 - 1)
	top := (2 | slot&1) << rest
	if int(slot) < len(m.footers) {
		return top | m.reversed(m.footers[slot][:], d, rest)
	}
	top |= m.direct(d>>alignBits, rest-alignBits) << alignBits
	return top | m.reversed(m.align[:], d, alignBits)
}
