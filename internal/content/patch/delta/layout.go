package delta

import (
	"errors"
	"math/bits"

	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

// The kinds of number in a delta.
const (
	numberGap = iota
	numberRecent
	numberResumes
	numberOffset
	numberFarOffset
	numberLength
	numberDrift
	numberOverrides
	numberOverrideGap
	numberOverrideCount
	numberShiftRecent
	numberShift
	numberLiteralKind
	numberLiteralLength
	numberEvent
	numberDistance
	numberFields
	numberKinds
)

var errRange = errors.New("a position is out of range")

func magnitude(n int) int { return bits.Len(uint(max(n, -n))) }

// recents remembers values that tend to come back, or to come back nearly.
type recents[T any] struct{ entries [32]T }

// promote moves an entry to the front with a new value. A value that has little to do with it leaves it in place.
func (r *recents[T]) promote(i int, value T, distance int) {
	const near = 256
	if max(distance, -distance) > near {
		i = len(r.entries) - 1
	}
	copy(r.entries[1:i+1], r.entries[:i])
	r.entries[0] = value
}

// nearest picks the entry that is cheapest to name and to correct.
func (r *recents[T]) nearest(distance func(T) int) (best int) {
	least := 1 << 30
	for i, entry := range r.entries {
		if cost := 2*magnitude(distance(entry)) + 3*magnitude(i); cost < least {
			best, least = i, cost
		}
	}
	return best
}

// codeSegments codes the lane's segments. Each is the gap
// before it, its source as a distance from where a recent segment would have
// gone on, and its length.
func (b *lane) codeSegments() error {
	c, n, start, end := b.coder, b.numbers, b.Start, b.End
	var recent recents[match.Segment]
	for i := range recent.entries {
		recent.entries[i].At = b.targetAt
	}
	var gap, index, distance, length int
	for i, at := 0, start; at < end; i++ {
		s := match.Segment{At: end}
		if i < len(b.segments) {
			s = b.segments[i]
		}
		lastGap := gap
		n.Around = b.sourceRegions.indexAt(at + recent.entries[0].From - recent.entries[0].At)
		gap = n.Uint(numberGap, s.At-at, gap, magnitude(length)<<8|min(index, 2))
		at += gap
		if at == end {
			break
		}
		// After a replacement the alignment holds. After an insertion the source resumes where it stopped.
		held := func(r match.Segment) int { return s.From - (at + (r.From - r.At)) }
		resumed := func(r match.Segment) int { return s.From - (r.From + r.Len) }
		resumes := func(r match.Segment) bool { return magnitude(resumed(r)) < magnitude(held(r)) }
		wanted := 0
		if !c.Decoding() {
			wanted = recent.nearest(func(r match.Segment) int { return min(max(held(r), -held(r)), max(resumed(r), -resumed(r))) })
		}
		index = n.Uint(numberRecent, wanted, index<<8|magnitude(distance), magnitude(gap)<<8|magnitude(length)) % len(recent.entries)
		r := recent.entries[index]
		from, mode := at+(r.From-r.At), 0
		if r.End() != at && n.Flag(numberResumes, resumes(r), index<<8|magnitude(gap), magnitude(at-r.End())) {
			from, mode = r.From+r.Len, 1
		}
		distance = n.Int(numberOffset+min(index, 1), s.From-from, distance, gap<<2|mode<<1|min(lastGap, 1))
		from += distance
		n.Around = b.sourceRegions.indexAt(from)
		length = 1 + n.Uint(numberLength, s.Len-1, length, min(index, 3)<<8|magnitude(distance))
		if from < 0 || from >= at || from < start && from+length > b.targetAt || at+length > end || c.Overrun() {
			return errRange
		}
		s = match.Segment{At: at, From: from, Len: length}
		if c.Decoding() {
			if b.decodedSegments.Add(1) > int32(maxSegments(b.version, len(b.data)-b.targetAt)) {
				return errors.New("too many segments")
			}
			b.segments = offheap.Append(b.arena, b.segments, s)
		}
		recent.promote(index, s, distance)
		b.charge(at, at+1)
		at += length
	}
	return nil
}

// maxSegments bounds the space that a decoder needs for a target of some size.
func maxSegments(v version.Number, size int) int {
	if v < version.Second {
		return 1 << 20
	}
	return min(size/32+1<<16, 1<<30)
}

// codeCorrections codes what it takes to get from the moves that the segments imply to the true ones.
func codeCorrections(c *mix.Coder, n *mix.Numbers, moves *exe.Moves, known exe.Corrections) error {
	if c.Decoding() {
		known.Drifts = make([]int32, moves.Anchors())
	}
	previous, nonzero := 0, 0
	for i, drift := range known.Drifts {
		previous = n.Int(numberDrift, int(drift), nonzero, previous)
		known.Drifts[i] = int32(previous)
		if previous != 0 {
			nonzero = previous
		}
	}
	count := n.Uint(numberOverrides, len(known.Overrides), 0, 0)
	if count > int(moves.Targets()) {
		return errRange
	}
	if c.Decoding() {
		known.Overrides = make([]exe.Override, count)
	}
	var recent recents[int32]
	var next, gap, length, index, distance int
	for i, o := range known.Overrides {
		gap = n.Uint(numberOverrideGap, int(o.First)-next, magnitude(gap), magnitude(length))
		length = 1 + n.Uint(numberOverrideCount, int(o.Count)-1, magnitude(length), magnitude(gap))
		first := next + gap
		next = first + length
		if next > int(moves.Targets()) || c.Overrun() {
			return errRange
		}
		// The shifts around a run are likely ones for it.
		choices := recent
		choices.promote(0, moves.Shift(int32(min(next, int(moves.Targets())-1))), 1<<30)
		choices.promote(0, moves.Shift(int32(first)), 1<<30)
		wanted := choices.nearest(func(shift int32) int { return int(o.Shift - shift) })
		index = n.Uint(numberShiftRecent, wanted, index, magnitude(gap)<<8|magnitude(length)) % len(choices.entries)
		distance = n.Int(numberShift, int(o.Shift-choices.entries[index]), distance, min(index, 3))
		shift := choices.entries[index] + int32(distance)
		if index < 2 {
			recent.promote(0, shift, 1<<30)
		} else {
			recent.promote(index-2, shift, distance)
		}
		known.Overrides[i] = exe.Override{First: int32(first), Count: int32(length), Shift: shift}
	}
	moves.Correct(known)
	return nil
}
