// Package match aligns new bytes with old ones. It tolerates mismatches inside
// an alignment, as bsdiff does, because a recompiled function differs from its
// old self in a few scattered bytes.
package match

import (
	"runtime"

	"golang.org/x/sync/errgroup"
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

// Find covers as much of the target, data[targetAt:], as is worthwhile with
// segments from the source, data[:targetAt], and from the earlier target.
func Find(data []byte, targetAt int, o Options) []Segment {
	indexed := data
	if o.SourceOnly {
		indexed = data[:targetAt]
	}
	x := newIndex(indexed, o.Stride)
	parts := make([][]Segment, (len(data)-targetAt+sliceSize-1)/sliceSize)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range parts {
		group.Go(func() error {
			start := targetAt + i*sliceSize
			p := parser{Options: o, data: data, index: x, targetAt: int32(targetAt)}
			parts[i] = p.parse(int32(start), int32(min(start+sliceSize, len(data))))
			return nil
		})
	}
	_ = group.Wait() // the goroutines return no errors

	var joined []Segment
	for _, part := range parts {
		if len(joined) > 0 && len(part) > 0 {
			part = join(data, int32(targetAt), &joined[len(joined)-1], part)
		}
		joined = append(joined, part...)
	}
	segments := make([]Segment, 0, len(joined))
	for _, s := range joined {
		segments = appendLegal(segments, data, int32(targetAt), s)
	}
	return segments
}

// join mends the seam between two slices: last takes over the leading
// segments of next for as long as its own alignment fits them exactly.
func join(data []byte, targetAt int32, last *Segment, next []Segment) []Segment {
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

// appendLegal appends s, cut up as far as Segment's rules demand.
func appendLegal(segments []Segment, data []byte, targetAt int32, s Segment) []Segment {
	if n := targetAt - s.From; n > 0 && n < s.Len {
		segments = append(segments, Segment{s.At, s.From, n})
		s = Segment{s.At + n, targetAt, s.Len - n}
	}
	if !s.Overlaps() {
		return append(segments, s)
	}
	const (
		minExact    = 32
		minDistance = 256
	)
	distance := s.At - s.From
	for at := s.At; at < s.End(); {
		n := int32(CommonPrefix(data[at-distance:], data[at:s.End()]))
		if distance >= minDistance {
			n = max(n, min(distance, s.End()-at))
		}
		if n >= minExact {
			segments = append(segments, Segment{at, at - distance, n})
		}
		at += max(n, 1)
	}
	return segments
}
