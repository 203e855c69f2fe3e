// Package match aligns new bytes with old ones. It tolerates mismatches inside
// an alignment, as bsdiff does, because a recompiled function differs from its
// old self in a few scattered bytes.
package match

import (
	"cmp"

	"lodestar/internal/content/patch/offheap"
)

// Segment says that data[At:At+Len] resembles data[From:From+Len]. From is
// below At. A segment lies wholly in the source or wholly in the target, and
// one that overlaps what it copies is exact.
type Segment struct{ At, From, Len int }

// End is the position after the segment.
func (s Segment) End() int { return s.At + s.Len }

// Overlaps reports whether the segment copies some of its own bytes.
func (s Segment) Overlaps() bool { return s.From+s.Len > s.At }

// Hint proposes that the target at At continues like the source at From.
type Hint struct{ At, From int }

// Prices are in quarters of a bit.
type Prices struct {
	// Literal is that of a byte outside any segment.
	Literal int
	// Miss and MissAgain are those of the first and the later bytes of a run of mismatches.
	Miss, MissAgain int
	// Switch is that of starting a segment, without that of its position.
	Switch int
}

// Options tune a search.
type Options struct {
	// Stride is the distance between indexed positions. Every match of 7+Stride bytes can be found.
	Stride int
	// Tries is how many positions to try on each side of the expected one.
	Tries int
	// Leap is the length from which an exact match is taken without looking for a better one.
	Leap int
	// Prices hold everywhere, unless PricesAt gives those from a position on, and where they end.
	Prices
	PricesAt func(at int) (Prices, int)
	// Random bytes match at length or not at all, so a long run of new ones is searched sparsely.
	Random bool
	// SourceOnly leaves the target out of the index.
	SourceOnly bool
	// Hints are sorted by At.
	Hints []Hint
	// Pause, if set, is called before each slice is parsed. If it fails, nothing is found in that slice.
	Pause func() error
	// Windows is how many of them may be searched at once, in a buffer that needs several. It does not affect the result.
	Windows int
	// Sizes, if zero, are DefaultSizes.
	Sizes
}

// sliceSize is how much of the target one goroutine parses. It is fixed, so
// the result does not depend on the number of cores.
const sliceSize = 1 << 20

// Finder searches one buffer: a source, then from targetAt on a target.
type Finder struct {
	Options
	data     []byte
	targetAt int
	index    *index
	// A buffer that is larger than a window has these instead of an index.
	disk    *offheap.Disk
	ballots []ballot
}

// NewFinder readies data for searching, in memory from arena.
func NewFinder(arena *offheap.Arena, data []byte, targetAt int, o Options) *Finder {
	o.Sizes = cmp.Or(o.Sizes, DefaultSizes)
	if len(data) <= o.Window {
		return indexed(arena, data, targetAt, o)
	}
	f := &Finder{Options: o, data: data, targetAt: targetAt, disk: arena.Disk}
	f.ballots = f.vote()
	return f
}

func indexed(arena *offheap.Arena, data []byte, targetAt int, o Options) *Finder {
	searched := data
	if o.SourceOnly {
		searched = data[:targetAt]
	}
	return &Finder{Options: o, data: data, targetAt: targetAt, index: newIndex(arena, searched, o.Stride)}
}

// Range is a stretch of the target.
type Range struct{ Start, End int }

// A slice is the part of a range that one goroutine parses.
type slice struct {
	Range
	floor    int // the target before this cannot be copied
	segments []Segment
}

// Find covers as much of the ranges, which are in order, as is worthwhile. A
// segment copies from the source, or from earlier in its own range.
func (f *Finder) Find(ranges []Range) (segments []Segment) {
	var jobs []*slice
	ends := make([]int, len(ranges))
	for i, r := range ranges {
		for start := r.Start; start < r.End; start += sliceSize {
			jobs = append(jobs, &slice{Range: Range{start, min(start+sliceSize, r.End)}, floor: r.Start})
		}
		ends[i] = len(jobs)
	}
	if f.index != nil {
		f.parseAll(jobs)
	} else {
		f.parseInWindows(jobs)
	}
	next := 0
	for i, r := range ranges {
		var last Segment
		for ; next < ends[i]; next++ {
			part := jobs[next].segments
			jobs[next] = nil
			if last.Len > 0 {
				part = f.join(&last, part)
			}
			for _, s := range part {
				segments, last = f.appendLegal(segments, last, r.Start), s
			}
		}
		segments = f.appendLegal(segments, last, r.Start)
	}
	return segments
}

func (f *Finder) parseAll(jobs []*slice) {
	offheap.Each(len(jobs), func(i int) {
		if f.Pause != nil && f.Pause() != nil {
			return
		}
		p := parser{Finder: f, Options: f.Options, floor: jobs[i].floor}
		jobs[i].segments = p.parse(jobs[i].Start, jobs[i].End)
	})
}

// join mends the seam between two slices: last takes over the leading
// segments of next for as long as its own alignment fits them exactly.
func (f *Finder) join(last *Segment, next []Segment) []Segment {
	data, targetAt := f.data, f.targetAt
	for len(next) > 0 {
		s := next[0]
		from := last.From + last.Len
		grown := s.End() - last.End()
		if last.From < targetAt && from+grown > targetAt {
			break
		}
		continues := s.At == last.End() && s.From == from
		if !continues && CommonPrefix(data[from:], data[last.End():s.End()]) < grown {
			break
		}
		last.Len += grown
		next = next[1:]
	}
	return next
}

// appendLegal appends s, cut up as far as the rules demand. It may copy the target only from floor on.
func (f *Finder) appendLegal(segments []Segment, s Segment, floor int) []Segment {
	if n := min(f.targetAt-s.From, s.Len); n > 0 {
		segments = append(segments, Segment{s.At, s.From, n})
		s = Segment{s.At + n, s.From + n, s.Len - n}
	}
	if n := floor - s.From; n > 0 {
		s = Segment{s.At + n, floor, s.Len - n}
	}
	if s.Len <= 0 {
		return segments
	}
	// A far copy can be taken one period at a time. A near one has to be exact.
	const far = 256
	distance := s.At - s.From
	for s.Overlaps() && distance >= far {
		n := max(CommonPrefix(f.data[s.From:], f.data[s.At:s.End()]), distance)
		if n == s.Len {
			break
		}
		segments = append(segments, Segment{s.At, s.From, n})
		s = Segment{s.At + n, s.From + n, s.Len - n}
	}
	if s.Overlaps() {
		return s.appendExact(segments, f.data)
	}
	return append(segments, s)
}

// appendExact appends the longer stretches of s that match exactly.
func (s Segment) appendExact(segments []Segment, data []byte) []Segment {
	const least = 32
	for at, distance := s.At, s.At-s.From; at < s.End(); at++ {
		n := CommonPrefix(data[at-distance:], data[at:s.End()])
		if n >= least {
			segments = append(segments, Segment{at, at - distance, n})
		}
		at += n
	}
	return segments
}
