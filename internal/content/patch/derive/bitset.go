package derive

import "math/bits"

// A bitSet holds small numbers, and finds those near another. It looks no further than bitReach words.
type bitSet []uint64

const bitReach = 4096

func (s *bitSet) add(i int) {
	*s = append(*s, make([]uint64, max(i/64+1-len(*s), 0))...)
	(*s)[i/64] |= 1 << (i % 64)
}

// next returns the first member from i on, or -1.
func (s bitSet) next(i int) int {
	for end := min(len(s), i/64+bitReach); i/64 < end; i = i&^63 + 64 {
		if rest := s[i/64] >> (i % 64); rest != 0 {
			return i + bits.TrailingZeros64(rest)
		}
	}
	return -1
}

// around returns the last member before i and the first from it on, each or -1.
func (s bitSet) around(i int) [2]int {
	for k := min(i, 64*len(s)) - 1; k >= max(i-64*bitReach, 0); k = k&^63 - 1 {
		if rest := s[k/64] << (63 - k%64); rest != 0 {
			return [2]int{k - bits.LeadingZeros64(rest), s.next(i)}
		}
	}
	return [2]int{-1, s.next(i)}
}
