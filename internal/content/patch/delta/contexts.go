package delta

import (
	"encoding/binary"

	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/mix"
)

// From version.Second on, the models have the further contexts and guesses in this file.

const kinds = int(exe.Kinds)

var (
	literalShape = mix.Shape{Contexts: 19, Guesses: 5, Coarse: kinds, Fine: kinds * 32, Selectors: [3]int{256, 64, 4 * 64}, Orders: 5}
	flagShape    = mix.Shape{Contexts: 12, Guesses: 4, Coarse: kinds * 4, Fine: 64, Selectors: [3]int{256, 128, 256}, Orders: 12}
	valueShape   = mix.Shape{Contexts: 11, Guesses: 5, Coarse: kinds * 2, Fine: 64, Selectors: [3]int{256, 64, 256}, Orders: 11}
	// A replacement has a literal's contexts, and then its own.
	replacementShape = mix.Shape{Contexts: 25, Guesses: 7, Coarse: kinds * 2, Fine: kinds * 32, Selectors: [3]int{256, 64, 256}, Orders: 5}
)

// An echo follows the bytes that a neighbouring segment's alignment would give.
type echo struct {
	alignment int
	matched   int // a bit for each recent byte
}

func (b *lane) hear(e echo, at, distance int) mix.Guess {
	if e.alignment == 0 || !b.sees(at+e.alignment) {
		return mix.Guess{}
	}
	return mix.Guess{Value: b.data[at+e.alignment], Trust: uint8(1 + e.matched&15 + 16*min(distance, 2))}
}

func (e *echo) score(guess mix.Guess, actual byte) {
	e.matched <<= 1
	if guess.Value == actual {
		e.matched |= 1
	}
}

// back returns the byte some way before a position, which is within a guard.
func (b *lane) back(at, distance int) uint64 {
	return uint64(b.data[max(at-distance, 0)]) * uint64(min(at/distance, 1))
}

// widenLiteral adds to the contexts that fillLiteral set.
func (b *lane) widenLiteral(m *mix.Model, at, left int, old, next mix.Guess) {
	c, past := m.Contexts[13:19], b.before(at)
	longest := b.guess(2, at)
	m.Guesses[3], m.Guesses[4] = longest, next
	short, long := m.Guesses[0], m.Guesses[1]
	follows := &b.literals.followers[uint16(past)]
	c[5] = uint64(*follows)&0xffff | past&0xff<<16
	c[4] = uint64(long.Value) | uint64(min(long.Trust, 1))<<8 | uint64(short.Value)<<16 | uint64(old.Value)<<24
	switch b.kind {
	case exe.X86Code:
		t := &b.x86
		c[0] = mix.Hash(m.Contexts[7], uint64(t.previous>>16))
		c[1] = mix.Hash(m.Contexts[7], t.opcodes&0xffffff)
		c[2] = mix.Hash(m.Contexts[7], uint64(short.Value))
		c[3] = uint64(next.Value) | uint64(min(left, 8))<<8
		if isJump(t.Next) {
			t.expectLabels(b.data, c[:3])
			for i, guess := range [...]int{3, 1} {
				// No finder has these levels of trust.
				m.Guesses[guess] = mix.Guess{Value: byte(c[i]), Trust: uint8(c[i]>>32) * (61 + min(byte(c[i]>>8)&3, 2))}
			}
		}
	case exe.ARMCode:
		if b.tables != nil {
			b.fillTurned(m, at)
			break
		}
		role := (at - b.origin) & 3
		word, earlier := m.Contexts[6], b.before(at-role)
		c[0] = mix.Hash(word, earlier>>16&0xffff)
		c[1] = mix.Hash(word, earlier>>32)
		c[2] = mix.Hash(word, earlier&0xff000000ff|b.back(at-role, 9)<<16)
		c[3] = mix.Hash(word, earlier>>24&0xff|earlier>>56<<8|earlier>>16&3<<16)
	case exe.Table:
		// Its rows are likely to be words.
		column := (at - b.origin) & 3
		word := past&(1<<(8*column)-1) | uint64(column)<<24
		earlier := func(n int) uint64 { return b.before(at-column-4*(n-1)) & 0xffffffff << 32 }
		c[0] = word | b.back(at, 16)<<32 | b.back(at, 32)<<40
		c[1] = b.back(at, 24) | b.back(at, 48)<<8 | uint64(at-b.origin)&7<<16
		c[2] = word | earlier(2)
		c[3] = word | earlier(4)
		m.Contexts[8] = word | earlier(1)
		m.Contexts[6] = word | uint64(at-b.origin)&15<<32
		m.Fine = int(b.kind)*32 + 8 + (at-b.origin)&15
	case exe.Varints:
	default:
		c[0] = past
		c[1] = mix.Hash(m.Contexts[7], b.earlierWord(at))
		c[2] = past>>8&0xff | past>>16&0xff0000
		c[3] = uint64(next.Value) | uint64(min(left, 8))<<8
	}
	for i := range c {
		c[i] += uint64(b.kind) << 60
	}
	m.Selectors = [3]int{int(past & 0xff), int(max(short.Trust, long.Trust)), int(old.Trust) + 64*min(left-1, 3)}
}

// earlierWord hashes the word before the last whole one.
func (b *lane) earlierWord(at int) (word uint64) {
	p, limit := at-1, max(at-guardSize, 0)
	for range 2 {
		for p >= limit && byteClass[b.data[p]] == letter {
			p--
		}
		for p >= limit && byteClass[b.data[p]] != letter {
			p--
		}
	}
	for ; p >= limit && byteClass[b.data[p]] == letter; p-- {
		word = word*773 + uint64(b.data[p])
	}
	return word
}

// follow notes what came after the two bytes before it.
func (b *lane) follow(at int) {
	follows := &b.literals.followers[uint16(b.before(at))]
	*follows = *follows<<8 | uint16(b.data[at])
}

// widenFlag keeps those of version.First's contexts that tell, and adds others.
func (b *lane) widenFlag(sp *span, i int, first *[15]uint64) {
	e, at := &b.edits, sp.At+i
	m := e.flag
	var window [8]byte
	copy(window[:], sp.expected[i:])
	ahead, recent := binary.LittleEndian.Uint64(window[:]), e.changed&7
	for k := 1; k < 3; k++ {
		m.Guesses[k] = b.guess(k, at)
		m.Guesses[k].Value -= byte(ahead)
	}
	e.registers = b.registerFields(at)
	renamed, trust := e.renaming.guess(e.registers, byte(ahead))
	m.Guesses[3] = mix.Guess{Value: renamed - byte(ahead), Trust: uint8(len(e.registers))<<4 | trust}
	*(*[12]uint64)(m.Contexts) = [12]uint64{
		first[1], first[4], first[5], first[6], first[9], first[11], first[13],
		mix.Hash(ahead, recent),
		ahead>>8&(1<<48-1) | recent<<48,
		e.local | ahead&0xf0 | e.wasExpected&0xff<<8 | e.changed&1<<16,
		uint64(e.replacements[uint8(ahead)]) | recent<<16 | uint64(e.role)<<24 | uint64(min(len(sp.expected)-i, i+1, 4))<<32,
		e.changed>>7&1 | e.changed>>14&2 | e.changed>>21&4 | e.changed>>28&8 | e.changed>>43&16 | e.changed<<5&0x60 | uint64(e.role)<<8 | uint64(e.place)<<16,
	}
	m.Selectors = [3]int{int(e.changed & 0xff), int(e.repeat.Trust)*2 + int(min(e.repeat.Value, 1)), e.quiet}
}

// widenValue does the same for a difference.
func (b *lane) widenValue(sp *span, i int, first *[14]uint64) {
	e := &b.edits
	m, old := e.value, e.ahead&0xff
	m.Guesses[2], m.Guesses[3] = e.flag.Guesses[2], mix.Guess{Value: e.lastChange[old], Trust: 1 + e.replacements[old]&15}
	m.Guesses[4] = e.flag.Guesses[3]
	// Where entries were put in a table, an index changes by an amount that depends on its size.
	index := e.local | e.wasExpected&0xff<<8 | e.changed&1<<16
	*(*[11]uint64)(m.Contexts) = [11]uint64{
		first[1], first[2], first[4], first[7], first[9], first[11], first[13],
		index | old>>2,
		index | old>>6,
		mix.Hash(uint64(sp.At), uint64(e.role)<<1|e.changed&1),
		(b.back(sp.At+i, 4)-old)&0xff | (b.back(sp.At+i, 8)-old)&0xff<<8,
	}
	m.Selectors = [3]int{int(e.changed & 0xff), int(e.repeat.Trust), e.place & 255}
}

// codeEdit codes an edited byte either as a difference, which suits numbers, or as
// itself, which suits text and opcodes. Both models learn, and the one that has been doing better codes.
func (b *lane) codeEdit(sp *span, i int) (change byte) {
	e, at := &b.edits, sp.At+i
	old := sp.expected[i]
	b.prepareReplacement(sp, i)
	run := int(e.changed & 1)
	lead := &e.leads[b.kind][e.role][min(e.place, 1)][run][e.winners&7]
	var asDifference, asItself int32
	if *lead > 0 {
		var actual uint32
		asItself = b.coder.Spend(func() { actual = e.replacement.Symbol(uint32(b.data[at]), 8) })
		change = byte(actual) - old
		asDifference = b.coder.Rehearse(func() { e.value.Symbol(uint32(change), 8) })
	} else {
		asDifference = b.coder.Spend(func() { change = byte(e.value.Symbol(uint32(b.data[at]-old), 8)) })
		asItself = b.coder.Rehearse(func() { e.replacement.Symbol(uint32(old+change), 8) })
	}
	*lead += asDifference - asItself - *lead>>6
	e.winners <<= 1
	if asItself < asDifference {
		e.winners |= 1
	}
	e.lastChange[old] = change
	return change
}

func (b *lane) prepareReplacement(sp *span, i int) {
	e, at := &b.edits, sp.At+i
	if e.replacement == nil {
		e.replacement = b.coder.NewModel(replacementShape)
		e.replacement.Share(b.literalModel())
	}
	m, old, run := e.replacement, e.ahead&0xff, e.changed&1
	was := mix.Guess{Value: byte(old), Trust: 1}
	b.fillLiteral(m, at, was)
	b.widenLiteral(m, at, 1, was, mix.Guess{Value: byte(old + e.changes), Trust: uint8(1 + run)})
	m.Guesses[5] = mix.Guess{Value: byte(old) + e.lastChange[old], Trust: 1 + e.replacements[old]&15}
	m.Guesses[6] = e.flag.Guesses[3]
	m.Guesses[6].Value += byte(old)
	c, past := m.Contexts[19:25], b.before(at)
	c[0] = old | uint64(e.role)<<8
	c[1] = e.ahead&0xffff | run<<16
	c[2] = e.ahead >> 8
	c[3] = old | e.wasExpected&0xff<<8 | past&0xff<<16
	c[4] = e.instruction | old<<40
	c[5] = mix.Hash(uint64(sp.At), old)
	m.Coarse, m.Selectors[2] = int(b.kind)*2+int(run), int(e.changed&0xff)
}
