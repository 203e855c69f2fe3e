// Package match aligns new bytes with old ones. It tolerates mismatches inside
// an alignment, as bsdiff does, because a recompiled function differs from its
// old self in a few scattered bytes.
package match

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/patch/offheap"
)

// Segment says that data[At:At+Len] resembles data[From:From+Len]. From is
// below At. A segment lies wholly in the source or wholly in the target, and
// one that overlaps what it copies is exact.
type Segment struct{ At, From, Len int32 }

// End is the position after the segment.
func (s Segment) End() int32 { return s.At + s.Len }

// Overlaps reports whether the segment copies some of its own bytes.
func (s Segment) Overlaps() bool { return s.From+s.Len > s.At }

// Hint proposes that the target at At continues like the source at From.
type Hint struct{ At, From int32 }

// Options tune a search. Costs are in quarters of a bit.
type Options struct {
	// Stride is the distance between indexed positions. Every match of 7+Stride bytes can be found.
	Stride int
	// Tries is how many positions to try on each side of the expected one.
	Tries int
	// Leap is the length from which an exact match is taken without looking for a better one.
	Leap int32
	// Literal is the cost of a byte outside any segment.
	Literal int32
	// Miss and MissAgain are the costs of the first and the later bytes of a run of mismatches.
	Miss, MissAgain int32
	// Switch is the cost of starting a segment, without that of its position.
	Switch int32
	// SourceOnly leaves the target out of the index.
	SourceOnly bool
	// Hints are sorted by At.
	Hints []Hint
}

// sliceSize is how much of the target one goroutine parses. It is fixed, so
// the result does not depend on the number of cores.
const sliceSize = 1 << 20

// Finder searches one buffer: a source, then from targetAt on a target.
type Finder struct {
	Options
	data     []byte
	targetAt int32
	index    *index
}

// NewFinder indexes data, in memory from arena.
func NewFinder(arena *offheap.Arena, data []byte, targetAt int, o Options) *Finder {
	indexed := data
	if o.SourceOnly {
		indexed = data[:targetAt]
	}
	return &Finder{o, data, int32(targetAt), newIndex(arena, indexed, o.Stride)}
}

// Range is a stretch of the target.
type Range struct{ Start, End int }

// Find covers as much of the ranges, which are in order, as is worthwhile. A
// segment copies from the source, or from earlier in its own range.
func (f *Finder) Find(ranges []Range) (segments []Segment) {
	parts := make([][][]Segment, len(ranges))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, r := range ranges {
		parts[i] = make([][]Segment, (r.End-r.Start+sliceSize-1)/sliceSize)
		for j := range parts[i] {
			group.Go(func() error {
				p, start := parser{Finder: f, Options: f.Options, floor: int32(r.Start)}, r.Start+j*sliceSize
				parts[i][j] = p.parse(int32(start), int32(min(start+sliceSize, r.End)))
				return nil
			})
		}
	}
	_ = group.Wait() // the goroutines return no errors

	for i, r := range ranges {
		var joined []Segment
		for _, part := range parts[i] {
			if len(joined) > 0 {
				part = f.join(&joined[len(joined)-1], part)
			}
			joined = append(joined, part...)
		}
		for _, s := range joined {
			segments = f.appendLegal(segments, s, int32(r.Start))
		}
	}
	return segments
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
		if !continues && CommonPrefix(data[from:], data[last.End():s.End()]) < int(grown) {
			break
		}
		last.Len += grown
		next = next[1:]
	}
	return next
}

// appendLegal appends s, cut up as far as the rules demand. It may copy the target only from floor on.
func (f *Finder) appendLegal(segments []Segment, s Segment, floor int32) []Segment {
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
		n := max(int32(CommonPrefix(f.data[s.From:], f.data[s.At:s.End()])), distance)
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
		n := int32(CommonPrefix(data[at-distance:], data[at:s.End()]))
		if n >= least {
			segments = append(segments, Segment{at, at - distance, n})
		}
		at += n
	}
	return segments
}
