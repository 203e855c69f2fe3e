package delta

import (
	"context"
	"encoding/binary"
	"math"

	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/match"
)

func decodeSwift(ctx context.Context, u Unit, delta []byte) error {
	s, executables := newSwift(ctx, u), delta[1] == swiftExecutables
	defer s.memory.Free()
	if len(u.Data) > mostSwift(u.Version) {
		return ErrMalformed
	}
	targetAt := u.targetAt()
	in, err := readStreams(u.Version, delta[2:], s.memory, min(roomOf(delta[0]), mostRoom(len(u.Data))), u.Data[targetAt:], s.pause)
	if err != nil {
		return err
	}
	prologue := &numbers{data: in[streamPrologue]}
	if !s.readSegments(&in, prologue.next(0, min(len(in[streamLengths]), (len(u.Data)-targetAt)/leastSegment))) {
		return ErrMalformed
	}
	s.readFixes(prologue)
	if executables && targetAt > 0 {
		u.eachFile(0, u.Sources, u.reader().Normalize)
		s.pause()
		if references := u.reader().Scan(s.memory, u.Data[:targetAt], u.Sources); references != nil {
			s.moves = references.Follow(s.memory, s.segments)
			s.moves.Correct(readCorrections(prologue, references))
		}
	}
	if prologue.failed {
		return ErrMalformed
	}
	s.predict(u.Data[targetAt:])
	if !s.merge(&in) {
		return ErrMalformed
	}
	s.pause()
	if executables {
		u.eachFile(targetAt, u.Targets, u.reader().Restore)
	}
	for _, f := range s.fixes {
		u.Data[f.at] = f.value
	}
	return ctx.Err()
}

// readSegments reports whether they lie in order within the unit, and leave just as many bytes as there are literals.
func (s *swift) readSegments(in *streams, count int) bool {
	gaps, offsets, lengths := &numbers{data: in[streamGaps]}, &numbers{data: in[streamOffsets]}, &numbers{data: in[streamLengths]}
	targetAt := s.targetAt()
	at, offset, literals := targetAt, -targetAt, len(s.Data)-targetAt
	s.segments = make([]match.Segment, count)
	for i := range s.segments {
		segment := &s.segments[i]
		segment.At = at + gaps.next(0, len(s.Data)-at)
		from := segment.At + offset
		segment.From = from + offsets.next(-from, targetAt-from)
		segment.Len = lengths.next(1, min(targetAt-segment.From, len(s.Data)-segment.At))
		if gaps.failed || offsets.failed || lengths.failed {
			return false
		}
		at, literals = segment.End(), literals-segment.Len
		if segment.Len >= settledLength {
			offset = segment.From - segment.At
		}
	}
	return literals == len(in[streamLiterals])
}

func (s *swift) readFixes(in *numbers) {
	s.fixes = make([]fix, in.next(0, min(s.mostFixes(), len(in.data))))
	at := s.targetAt()
	for i := range s.fixes {
		at += in.next(0, len(s.Data)-1-at)
		s.fixes[i] = fix{at, byte(in.next(0, math.MaxUint8))}
	}
}

func readCorrections(in *numbers, references *exe.References) (c exe.Corrections) {
	signed := func() int32 { return int32(in.next(math.MinInt32, math.MaxInt32)) }
	c.Drifts = make([]int32, references.Anchors())
	for i := range c.Drifts {
		c.Drifts[i] = signed()
	}
	targets := int(references.Targets())
	c.Overrides = make([]exe.Override, in.next(0, min(targets, len(in.data))))
	for i := range c.Overrides {
		c.Overrides[i].First = int32(in.next(0, targets))
	}
	end, shift := 0, int32(0)
	for i := range c.Overrides {
		o := &c.Overrides[i]
		first := end + int(o.First)
		if first > targets {
			in.failed, first = true, targets
		}
		end = first + in.next(0, targets-first)
		o.First, o.Count = int32(first), int32(end-first)
	}
	for i := range c.Overrides {
		shift += signed()
		c.Overrides[i].Shift = shift
	}
	return c
}

// merge puts in the literals and the edits, and reports whether it had a place for each.
func (s *swift) merge(in *streams) bool {
	skips, edits, literals := in[streamSkips], in[streamEdits], in[streamLiterals]
	if len(s.segments) == 0 {
		return len(edits) == 0 // The literals were inflated in place.
	}
	// nextSkip is past the end once there are no more edits, or their stream is damaged.
	nextSkip := func() int {
		skip, size := binary.Uvarint(skips)
		if size <= 0 || len(edits) == 0 || skip > match.MostGreedy {
			return match.MostGreedy
		}
		skips = skips[size:]
		return int(skip)
	}
	at, skip := s.targetAt(), nextSkip()
	for _, segment := range s.segments {
		literals = literals[copy(s.Data[at:segment.At], literals):]
		rest := s.Data[segment.At:segment.End()]
		for skip < len(rest) {
			rest[skip] += edits[0]
			rest, edits = rest[skip+1:], edits[1:]
			skip = nextSkip()
		}
		at, skip = segment.End(), skip-len(rest)
	}
	copy(s.Data[at:], literals)
	return len(edits) == 0
}
