package derive

import (
	"cmp"
	"slices"
	"sort"

	"lodestar/internal/content/patch/match"
)

// alignment relates positions in the targets to those that their bytes came from.
type alignment struct {
	segments []match.Segment
	last     int // the index of the segment that origin last looked at
	// bySource has, in order of From, the segments of the sources that lie within no other.
	bySource []match.Segment
}

func newAlignment(segments []match.Segment, targetAt int) alignment {
	sorted := slices.DeleteFunc(slices.Clone(segments), func(s match.Segment) bool { return s.From >= targetAt })
	slices.SortFunc(sorted, func(a, b match.Segment) int { return cmp.Or(a.From-b.From, b.Len-a.Len, a.At-b.At) })
	reach := 0
	return alignment{segments: segments, bySource: slices.DeleteFunc(sorted, func(s match.Segment) bool {
		within := s.From+s.Len <= reach
		reach = max(reach, s.From+s.Len)
		return within
	})}
}

// segmentAt returns the segment that holds a position in the targets, or else the next. Past the last it is empty.
func (a *alignment) segmentAt(at int) match.Segment {
	if s := a.segments; a.last >= len(s) || s[a.last].End() <= at || a.last > 0 && s[a.last-1].End() > at {
		a.last = sort.Search(len(s), func(i int) bool { return s[i].End() > at })
		if a.last == len(s) {
			return match.Segment{At: -none}
		}
	}
	return a.segments[a.last]
}

// origin returns where a byte of the targets came from, or none.
func (a *alignment) origin(at int) int {
	if s := a.segmentAt(at); s.At <= at {
		return at - s.At + s.From
	}
	return none
}

// nearby returns where a byte went, if a segment near a position in the targets copies it. Otherwise it returns none.
func (a *alignment) nearby(old, at int) int {
	const reach = 48
	a.segmentAt(at)
	for step := range 2 * reach {
		if i := a.last + (step+1)/2*(step&1*2-1); i >= 0 && i < len(a.segments) && uint(old-a.segments[i].From) < uint(a.segments[i].Len) {
			return old - a.segments[i].From + a.segments[i].At
		}
	}
	return none
}

// moved returns about where a byte of the sources went.
func (a *alignment) moved(at int) int {
	i := sort.Search(len(a.bySource), func(i int) bool { return a.bySource[i].From > at })
	if i == 0 {
		return at
	}
	s := a.bySource[i-1]
	if before := a.bySource[max(i-2, 0)]; before.From+before.Len > at && before.Len > s.Len {
		s = before
	}
	return at - s.From + s.At
}
