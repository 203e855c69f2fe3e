package custody

import (
	"math"
	"slices"
	"sort"
)

// span is the numbers from lo up to, but not including, hi.
type span struct{ lo, hi int }

// spans is a set of piece or custody numbers. Its spans are in order, and
// neither touch nor are empty.
type spans []span

func whole(count int) spans { return spans{{0, count}} }

// run reports whether i is in the set, and the next number for which that changes.
func (s spans) run(i int) (in bool, end int) {
	k := sort.Search(len(s), func(k int) bool { return s[k].hi > i })
	switch {
	case k == len(s):
		return false, math.MaxInt
	case s[k].lo <= i:
		return true, s[k].hi
	default:
		return false, s[k].lo
	}
}

func (s spans) has(i int) bool {
	in, _ := s.run(i)
	return in
}

func (s spans) count() (total int) {
	for _, r := range s {
		total += r.hi - r.lo
	}
	return total
}

// add changes the set in place.
func (s *spans) add(lo, hi int) {
	set := *s
	first := sort.Search(len(set), func(k int) bool { return set[k].hi >= lo })
	last := first
	for ; last < len(set) && set[last].lo <= hi; last++ {
		lo, hi = min(lo, set[last].lo), max(hi, set[last].hi)
	}
	*s = slices.Replace(set, first, last, span{lo, hi})
}

func (s spans) without(i int) spans { return s.minus(spans{{i, i + 1}}) }

// minus returns a new set.
func (s spans) minus(other spans) (rest spans) {
	k := 0
	for _, r := range s {
		for k < len(other) && other[k].hi <= r.lo {
			k++
		}
		for j := k; j < len(other) && other[j].lo < r.hi; j++ {
			if other[j].lo > r.lo {
				rest = append(rest, span{r.lo, other[j].lo})
			}
			r.lo = other[j].hi
		}
		if r.lo < r.hi {
			rest = append(rest, r)
		}
	}
	return rest
}

// and returns a new set.
func (s spans) and(other spans) (both spans) {
	for len(s) > 0 && len(other) > 0 {
		if lo, hi := max(s[0].lo, other[0].lo), min(s[0].hi, other[0].hi); lo < hi {
			both = append(both, span{lo, hi})
		}
		if s[0].hi < other[0].hi {
			s = s[1:]
		} else {
			other = other[1:]
		}
	}
	return both
}

// or returns a new set.
func (s spans) or(other spans) spans {
	both := make(spans, 0, max(len(s), len(other)))
	for len(s)+len(other) > 0 {
		if len(s) == 0 || len(other) > 0 && other[0].lo < s[0].lo {
			s, other = other, s
		}
		if last := len(both) - 1; last >= 0 && s[0].lo <= both[last].hi {
			both[last].hi = max(both[last].hi, s[0].hi)
		} else {
			both = append(both, s[0])
		}
		s = s[1:]
	}
	return both
}

// runs is the stored and transmitted form of spans: the lengths of the
// stretches that are out, in, out, in, and so on.
type runs []uint32

func (s spans) runs() (lengths runs) {
	at := 0
	for _, r := range s {
		lengths, at = append(lengths, uint32(r.lo-at), uint32(r.hi-r.lo)), r.hi
	}
	return lengths
}

func (lengths runs) spans() (s spans) {
	at := 0
	for k := 0; k+1 < len(lengths); k += 2 {
		lo := at + int(lengths[k])
		if at = lo + int(lengths[k+1]); at > lo {
			s.add(lo, at)
		}
	}
	return s
}

// first returns the lowest numbers of the set, at most count of them.
func (s spans) first(count int) (some spans) {
	for _, r := range s {
		if count <= 0 {
			break
		}
		r.hi = r.lo + min(r.hi-r.lo, count)
		some, count = append(some, r), count-(r.hi-r.lo)
	}
	return some
}
