package link

import "math/bits"

// codeLength is how many distinct symbols a block has: the size of the field.
const codeLength = 256

// symbolSet is a set of a block's symbol indexes. Those below the block's
// source count are its own bytes, and the rest are parity.
type symbolSet [codeLength / 64]uint64

// symbolRange is the set of count symbols from first on.
func symbolRange(first, count int) (s symbolSet) {
	below := func(n int) uint64 { return 1<<max(n, 0) - 1 }
	for word := first / 64; word < len(s) && word*64 < first+count; word++ {
		s[word] = below(first+count-word*64) &^ below(first-word*64)
	}
	return s
}

func (s symbolSet) with(other symbolSet) symbolSet {
	return symbolSet{s[0] | other[0], s[1] | other[1], s[2] | other[2], s[3] | other[3]}
}

func (s symbolSet) without(other symbolSet) symbolSet {
	return symbolSet{s[0] &^ other[0], s[1] &^ other[1], s[2] &^ other[2], s[3] &^ other[3]}
}

func (s symbolSet) has(index int) bool { return s[index/64]>>(index%64)&1 != 0 }

func (s symbolSet) count() int {
	return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) + bits.OnesCount64(s[2]) + bits.OnesCount64(s[3])
}

// lowest is the least member, or codeLength if there is none.
func (s symbolSet) lowest() int {
	for word, members := range s {
		if members != 0 {
			return word*64 + bits.TrailingZeros64(members)
		}
	}
	return codeLength
}

// firstRange finds the lowest stretch of consecutive members.
func (s symbolSet) firstRange() (first, count int) {
	first = s.lowest()
	return first, symbolRange(first, codeLength).without(s).lowest() - first
}

// lowestN keeps the n least members.
func (s symbolSet) lowestN(n int) (kept symbolSet) {
	for n > 0 && s != (symbolSet{}) {
		first, count := s.firstRange()
		taken := symbolRange(first, min(count, n))
		kept, s, n = kept.with(taken), s.without(taken), n-count
	}
	return kept
}
