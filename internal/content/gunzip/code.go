package gunzip

import "math/bits"

const (
	longestCode = 15
	// quickBits is the longest code that one look in a table decodes.
	quickBits = 11
)

// meaning is what a code stands for:
//
//	value(16) kind(2) extra bits(6) length of the code(8)
//
// A table has zero where it takes a longer code to tell.
type meaning uint32

const (
	isLiteral meaning = 1 << 15
	isEnd     meaning = 1 << 14
	// invalid is of symbols that have codes, and may not be used.
	invalid = isLiteral | isEnd
	kinds   = invalid
)

func (m meaning) length() uint { return uint(m & 63) }
func (m meaning) extra() uint  { return uint(m >> 8 & 63) }
func (m meaning) value() int   { return int(m >> 16) }

// The meanings of the symbols of RFC 1951's three alphabets.
var literalMeanings, distanceMeanings, lengthMeanings = func() (literals [288]meaning, distances [32]meaning, lengths [19]meaning) {
	for symbol := range 256 {
		literals[symbol] = meaning(symbol)<<16 | isLiteral
	}
	ranges := func(into []meaning, first, perStep int) {
		for symbol := range into {
			extra := max(symbol/perStep-1, 0)
			into[symbol], first = meaning(first<<16|extra<<8), first+1<<extra
		}
	}
	ranges(literals[257:285], 3, 4)
	ranges(distances[:30], 1, 2)
	literals[256], literals[285], literals[286], literals[287], distances[30], distances[31] = isEnd, 258<<16, invalid, invalid, invalid, invalid
	copy(lengths[:], literals[:])
	return literals, distances, lengths
}()

// code is a canonical Huffman code.
type code struct {
	quick [1 << quickBits]meaning
	// counts are by length, and sorted has the meanings in the order of their codes.
	counts [longestCode + 1]int
	sorted [len(literalMeanings)]meaning
}

// set reports whether some lengths make a code. As in zlib, that must be complete, or have one symbol at most.
func (c *code) set(lengths []uint8, meanings []meaning) bool {
	c.counts = [longestCode + 1]int{}
	for _, length := range lengths {
		c.counts[length]++
	}
	var next, place [longestCode + 2]int
	for length := 1; length <= longestCode; length++ {
		next[length+1], place[length+1] = (next[length]+c.counts[length])<<1, place[length]+c.counts[length]
	}
	symbols := place[longestCode+1]
	if next[longestCode+1] != 2<<longestCode {
		if symbols > 1 || symbols != c.counts[1] {
			return false
		}
	}
	clear(c.quick[:])
	for symbol, length := range lengths {
		if length == 0 {
			continue
		}
		m := meanings[symbol] | meaning(length)
		c.sorted[place[length]] = m
		if length <= quickBits {
			for at := int(bits.Reverse16(uint16(next[length])) >> (16 - length)); at < len(c.quick); at += 1 << length {
				c.quick[at] = m
			}
		}
		next[length]++
		place[length]++
	}
	return true
}

// decodeLong takes the stream's next bits, the first lowest.
func (c *code) decodeLong(ahead uint64) meaning {
	read, first, place := 0, 0, 0
	for _, count := range c.counts[1:] {
		read, ahead = read|int(ahead&1), ahead>>1
		if read-first < count {
			return c.sorted[place+read-first]
		}
		read, first, place = read<<1, (first+count)<<1, place+count
	}
	return invalid
}
