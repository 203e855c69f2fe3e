// Package span is sets of piece or custody numbers, kept as ranges.
package span

import (
	"math"
	"slices"
	"sort"
)

// Span is the numbers from lo up to, but not including, hi.
type Span struct{ Lo, Hi int }

// Set is a set of piece or custody numbers. Its spans are in order, and
// neither touch nor are empty.
type Set []Span

// Whole is the numbers below count.
func Whole(count int) Set { return Set{{0, count}} }

// run reports whether i is in the set, and the next number for which that changes.
func (s Set) run(i int) (in bool, end int) {
	k := sort.Search(len(s), func(k int) bool { return s[k].Hi > i })
	switch {
	case k == len(s):
		return false, math.MaxInt
	case s[k].Lo <= i:
		return true, s[k].Hi
	default:
		return false, s[k].Lo
	}
}

func (s Set) Has(i int) bool {
	in, _ := s.run(i)
	return in
}

func (s Set) Count() (total int) {
	for _, r := range s {
		total += r.Hi - r.Lo
	}
	return total
}

// Add changes the set in place.
func (s *Set) Add(lo, hi int) {
	set := *s
	first := sort.Search(len(set), func(k int) bool { return set[k].Hi >= lo })
	last := first
	for ; last < len(set) && set[last].Lo <= hi; last++ {
		lo, hi = min(lo, set[last].Lo), max(hi, set[last].Hi)
	}
	*s = slices.Replace(set, first, last, Span{lo, hi})
}

func (s Set) Without(i int) Set { return s.Minus(One(i)) }

// Minus returns a new set.
func (s Set) Minus(other Set) (rest Set) {
	k := 0
	for _, r := range s {
		for k < len(other) && other[k].Hi <= r.Lo {
			k++
		}
		for j := k; j < len(other) && other[j].Lo < r.Hi; j++ {
			if other[j].Lo > r.Lo {
				rest = append(rest, Span{r.Lo, other[j].Lo})
			}
			r.Lo = other[j].Hi
		}
		if r.Lo < r.Hi {
			rest = append(rest, r)
		}
	}
	return rest
}

// And returns a new set.
func (s Set) And(other Set) (both Set) {
	for len(s) > 0 && len(other) > 0 {
		if lo, hi := max(s[0].Lo, other[0].Lo), min(s[0].Hi, other[0].Hi); lo < hi {
			both = append(both, Span{lo, hi})
		}
		if s[0].Hi < other[0].Hi {
			s = s[1:]
		} else {
			other = other[1:]
		}
	}
	return both
}

// Or returns a new set.
func (s Set) Or(other Set) Set {
	both := make(Set, 0, max(len(s), len(other)))
	for len(s)+len(other) > 0 {
		if len(s) == 0 || len(other) > 0 && other[0].Lo < s[0].Lo {
			s, other = other, s
		}
		if last := len(both) - 1; last >= 0 && s[0].Lo <= both[last].Hi {
			both[last].Hi = max(both[last].Hi, s[0].Hi)
		} else {
			both = append(both, s[0])
		}
		s = s[1:]
	}
	return both
}

// Runs is the stored and transmitted form of spans: the lengths of the
// stretches that are out, in, out, in, and so on.
type Runs []uint32

func (s Set) Runs() (lengths Runs) {
	at := 0
	for _, r := range s {
		lengths, at = append(lengths, uint32(r.Lo-at), uint32(r.Hi-r.Lo)), r.Hi
	}
	return lengths
}

func (lengths Runs) Set() (s Set) {
	at := 0
	for k := 0; k+1 < len(lengths); k += 2 {
		lo := at + int(lengths[k])
		at = lo + int(lengths[k+1])
		if at > lo {
			s.Add(lo, at)
		}
	}
	return s
}

// First returns the lowest numbers of the set, at most count of them.
func (s Set) First(count int) (some Set) {
	for _, r := range s {
		if count <= 0 {
			break
		}
		r.Hi = r.Lo + min(r.Hi-r.Lo, count)
		some, count = append(some, r), count-(r.Hi-r.Lo)
	}
	return some
}

// One is the set of one number.
func One(i int) Set { return Set{{i, i + 1}} }

// All yields the numbers in order.
func (s Set) All(yield func(int) bool) {
	for _, r := range s {
		for i := r.Lo; i < r.Hi; i++ {
			if !yield(i) {
				return
			}
		}
	}
}
