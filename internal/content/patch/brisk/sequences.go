package brisk

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// lengthCodes divides a length into a symbol and some plain bits.
type lengthCodes struct {
	// small has the symbols of short lengths. A longer one's is its number of bits, plus large.
	small [128]uint8
	large uint8
	width [mostSymbols]uint8
}

// newLengthCodes takes how many symbols have no plain bits, and how many each further one has.
func newLengthCodes(exact int, widths ...uint8) (c lengthCodes) {
	copy(c.width[exact:], widths)
	base := 0
	for symbol, width := range c.width[:exact+len(widths)] {
		for length := base; length < min(base+1<<width, len(c.small)); length++ {
			c.small[length] = uint8(symbol)
		}
		c.large, base = uint8(symbol-bits.Len(uint(base))), base+1<<width
	}
	return c
}

func (c *lengthCodes) symbol(length uint32) uint8 {
	if length < uint32(len(c.small)) {
		return c.small[length]
	}
	return uint8(bits.Len32(length)) + c.large
}

var (
	literalCodes = newLengthCodes(16, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
	matchCodes   = newLengthCodes(32, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
)

// matchBase is the length that the format counts from.
const matchBase = 3

// sequenceCoder writes a block's sequences.
type sequenceCoder struct {
	symbols                    [blockSize / leastMatch]symbols
	literals, offsets, lengths table
}

type symbols struct{ literals, offset, length uint8 }

func (c *sequenceCoder) append(out []byte, sequences []sequence) []byte {
	const longCount = 0x7F00
	switch n := len(sequences); {
	case n == 0:
		return append(out, 0)
	case n < 0x80:
		out = append(out, byte(n))
	case n < longCount:
		out = append(out, byte(n>>8)|0x80, byte(n))
	default:
		out = binary.LittleEndian.AppendUint16(append(out, 0xFF), uint16(n-longCount))
	}
	var literals, offsets, lengths counts
	all := c.symbols[:len(sequences)]
	for i, s := range sequences {
		l, o, m := literalCodes.symbol(s.literals), uint8(bits.Len32(s.offset)-1), matchCodes.symbol(s.length-matchBase)
		all[i] = symbols{l, o, m}
		literals[l%mostSymbols]++
		offsets[o%mostSymbols]++
		lengths[m%mostSymbols]++
	}
	modes := len(out)
	out, literalMode := c.literals.fit(append(out, 0), &literals, len(all), 9)
	out, offsetMode := c.offsets.fit(out, &offsets, len(all), 8)
	out, lengthMode := c.lengths.fit(out, &lengths, len(all), 9)
	out[modes] = literalMode<<6 | offsetMode<<4 | lengthMode<<2
	return c.appendBits(out, sequences)
}

// appendBits goes backwards, since a decoder reads from the end.
func (c *sequenceCoder) appendBits(out []byte, sequences []sequence) []byte {
	const mostEach = 11
	room := slices.Grow(out, mostEach*len(sequences)+16)
	room = room[:cap(room)]
	w, all := bitWriter{at: len(out)}, c.symbols[:len(sequences)]
	last := all[len(all)-1]
	literals, offsets, lengths := c.literals.first(last.literals), c.offsets.first(last.offset), c.lengths.first(last.length)
	for i := len(all) - 1; ; {
		s, coded := &sequences[i], all[i]
		w = w.add(s.literals, literalCodes.width[coded.literals%mostSymbols])
		w = w.add(s.length-matchBase, matchCodes.width[coded.length%mostSymbols])
		w = w.add(s.offset, coded.offset).flush(room)
		if i == 0 {
			break
		}
		i--
		w, offsets = c.offsets.encode(w, offsets, all[i].offset)
		w, lengths = c.lengths.encode(w, lengths, all[i].length)
		w, literals = c.literals.encode(w, literals, all[i].literals)
		w = w.flush(room)
	}
	w = w.add(lengths, c.lengths.log).add(offsets, c.offsets.log).add(literals, c.literals.log).add(1, 1)
	return w.end(room)
}

// bitWriter is passed by value, so that it stays in registers. It takes 56 bits between flushes.
type bitWriter struct {
	pending uint64
	count   uint8
	at      int
}

// add takes the low bits of a value.
func (w bitWriter) add(value uint32, width uint8) bitWriter {
	return bitWriter{w.pending | uint64(value)&(1<<(width&63)-1)<<(w.count&63), w.count + width, w.at}
}

// flush needs eight bytes of room.
func (w bitWriter) flush(room []byte) bitWriter {
	binary.LittleEndian.PutUint64(room[w.at:], w.pending)
	return bitWriter{w.pending >> (w.count & 56), w.count & 7, w.at + int(w.count>>3)}
}

// end fills the last byte with zeros.
func (w bitWriter) end(room []byte) []byte {
	w.flush(room)
	return room[:w.at+int(w.count+7)/8]
}
