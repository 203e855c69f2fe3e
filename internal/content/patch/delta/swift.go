package delta

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"sort"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/content/patch/brisk"
	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/lzma"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/urgency"
)

// A swift delta predicts addresses as the others do, but has no models. It is:
//
//	room    one byte, for roomOf
//	kind    swiftPlain or swiftExecutables, which are too few bits for a table
//	streams as streams.write lays them out
const swiftPlain, swiftExecutables = 1, 2

const (
	// leastSegment bounds the segments, by their mean length.
	leastSegment = 16
	// A segment of settledLength moves the offset from which later ones count, and a shorter one is a detour.
	settledLength = 256
	// leastBrisk is the shortest stream for package brisk, which spends some bytes on tables in every block.
	leastBrisk = 256 << 10
)

// mostSwift bounds a swift delta's sources and targets together.
func mostSwift(v version.Number) int {
	if v < version.Fourth {
		return 512 << 20
	}
	return match.MostGreedy
}

func isSwift(delta []byte) bool {
	return len(delta) >= 2 && (delta[1] == swiftPlain || delta[1] == swiftExecutables)
}

// mostRoom bounds the streams of a unit of some size. An edit takes two bytes, and an address that moved up to 15.
func mostRoom(size int) int { return min(4*size+1<<10, math.MaxInt32) }

// swift reports whether Encode uses the swift coder on a unit, unless it is floats.
func (o Options) swift(v version.Number, size int) bool {
	return o.Rough && v >= version.Third && size <= mostSwift(v)
}

// swift is the work on one swift delta, at either end.
type swift struct {
	Unit
	memory   *offheap.Arena
	pause    func()
	segments []match.Segment
	fixes    []fix
	// moves is nil unless the sources have addresses to predict.
	moves       *exe.Moves
	corrections exe.Corrections
}

func newSwift(ctx context.Context, u Unit) *swift {
	return &swift{Unit: u, memory: u.arena(), pause: func() { urgency.Of(ctx).Yield(ctx) }}
}

func encodeSwift(ctx context.Context, w io.Writer, u Unit, o Options) ([]Cost, error) {
	s, kind, level := newSwift(ctx, u), byte(swiftPlain), zstd.SpeedDefault
	defer s.memory.Free()
	if !o.Raw {
		var executables bool
		s.fixes, executables = normalize(u)
		if executables {
			kind = swiftExecutables
		}
		level = zstd.SpeedBetterCompression
	}
	if kind != swiftExecutables || !s.alignExecutables(o.Hints) {
		s.segments = match.Greedy(u.Data, u.targetAt(), o.Hints, o.Raw, s.pause)
	}
	out, counts := s.split()
	room := 0
	for stream, data := range out {
		if stream != streamLiterals || len(s.segments) > 0 {
			room += len(data)
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	} else if _, err := w.Write([]byte{roomFor(room), kind}); err != nil {
		return nil, err
	}
	sizes, err := out.write(w, func(raw []byte) ([]byte, error) {
		if err := urgency.Yield(ctx); err != nil {
			return nil, err
		} else if o.Dense && !allRandom(raw) {
			return lzma.Compress(offheap.Spill[byte](s.memory, len(raw))[:0], raw, s.pause), nil
		} else if o.Raw && len(raw) >= leastBrisk {
			return brisk.Compress(offheap.Spill[byte](s.memory, brisk.Bound(len(raw)))[:0], raw), nil
		}
		return compress(s.memory, raw, level, streamBlock)
	})
	return costsOf(counts, &out, sizes), err
}

// alignExecutables matches twice, as alignment.alignExecutables does.
func (s *swift) alignExecutables(hints []match.Hint) bool {
	targetAt, temporary := s.targetAt(), s.arena()
	defer temporary.Free()
	if targetAt == 0 {
		return false
	}
	references, view := s.blanked(s.memory, temporary)
	if references == nil {
		return false
	}
	segments := match.Greedy(view, targetAt, hints, false, s.pause)
	moves := references.Follow(temporary, segments)
	moves.Learn(s.Data, segments)
	s.pause()
	s.Disk.Copy(view, s.Data)
	moves.Rewrite(view, segments)
	s.segments = match.Greedy(view, targetAt, hints, false, s.pause)
	s.moves = references.Follow(s.memory, s.segments)
	s.corrections = s.moves.Learn(s.Data, s.segments)
	return true
}

// predict fills the segments' places in out, which stands for the targets.
func (s *swift) predict(out []byte) {
	const batch = 1 << 20
	targetAt := s.targetAt()
	offheap.Each((len(out)+batch-1)/batch, func(i int) {
		s.pause()
		first := sort.Search(len(s.segments), func(k int) bool { return s.segments[k].At >= targetAt+i*batch })
		for _, segment := range s.segments[first:] {
			if segment.At >= targetAt+(i+1)*batch {
				break
			}
			place := out[segment.At-targetAt:][:segment.Len]
			s.Disk.Copy(place, s.Data[segment.From:])
			if s.moves != nil {
				s.moves.Predict(place, segment)
			}
		}
	})
}

// count is how much of the streams is one target's.
type count struct{ literals, random, others int }

// split deals the targets out to the streams.
func (s *swift) split() (out streams, counts []count) {
	targetAt, ends := s.targetAt(), s.fileEnds()
	target, counts := s.Data[targetAt:], make([]count, len(ends))
	out[streamPrologue] = s.prologue()
	file := 0
	countAt := func(at int) *count {
		for ends[file] <= at {
			file++
		}
		return &counts[file]
	}
	countLiterals := func(at, end int) {
		for at < end {
			c := countAt(at)
			part := s.Data[at:min(end, ends[file], at+1<<20)]
			c.literals, at = c.literals+len(part), at+len(part)
			if len(part) >= 256 && LooksRandom(part[:min(len(part), 4<<10)]) {
				c.random += len(part)
			}
		}
	}
	if len(s.segments) == 0 {
		countLiterals(targetAt, len(s.Data))
		out[streamLiterals] = target
		return out, counts
	}
	// The literals gather at the front of the predictions, behind those that are yet to be read.
	predicted := offheap.Spill[byte](s.memory, len(target))
	s.predict(predicted)
	literals, at, offset, skipped := predicted[:0], targetAt, -targetAt, 0
	for _, segment := range s.segments {
		countLiterals(at, segment.At)
		literals = append(literals, s.Data[at:segment.At]...)
		out[streamGaps] = appendNumbers(out[streamGaps], segment.At-at)
		out[streamOffsets] = appendNumbers(out[streamOffsets], segment.From-segment.At-offset)
		out[streamLengths] = appendNumbers(out[streamLengths], segment.Len)
		countAt(segment.At).others += 4
		expected, actual := predicted[segment.At-targetAt:][:segment.Len], s.Data[segment.At:segment.End()]
		for i := 0; i < len(actual); i++ {
			if expected[i] == actual[i] {
				same := match.CommonPrefix(expected[i:], actual[i:])
				i, skipped = i+same-1, skipped+same
				continue
			}
			out[streamSkips] = binary.AppendUvarint(out[streamSkips], uint64(skipped))
			out[streamEdits], skipped = append(out[streamEdits], actual[i]-expected[i]), 0
			countAt(segment.At+i).others++
		}
		at = segment.End()
		if segment.Len >= settledLength {
			offset = segment.From - segment.At
		}
	}
	countLiterals(at, len(s.Data))
	out[streamLiterals] = append(literals, s.Data[at:]...)
	return out, counts
}

func costsOf(counts []count, out *streams, sizes [streamCount]int) []Cost {
	others, otherBytes := 1, 0
	for _, c := range counts {
		others += c.others
	}
	for _, size := range sizes[:streamLiterals] {
		otherBytes += size
	}
	random := 0
	for _, c := range counts {
		random += c.random
	}
	ratio := float64(max(sizes[streamLiterals]-random, 0)) / float64(max(len(out[streamLiterals])-random, 1))
	costs := make([]Cost, len(counts))
	for i, c := range counts {
		hurried := int(ratio*float64(c.literals-c.random)) + c.others*otherBytes/others
		costs[i] = Cost{Bytes: hurried + c.random, Random: c.random, Hurried: hurried}
	}
	return costs
}

func (s *swift) prologue() (out []byte) {
	out = appendNumbers(out, len(s.segments), len(s.fixes))
	at := s.targetAt()
	for _, f := range s.fixes {
		out, at = appendNumbers(out, f.at-at, int(f.value)), f.at
	}
	if s.moves == nil {
		return out
	}
	for _, drift := range s.corrections.Drifts {
		out = appendNumbers(out, int(drift))
	}
	// Each column of the overrides compresses better by itself.
	var gaps, counts, shifts []byte
	var last exe.Override
	for _, o := range s.corrections.Overrides {
		gaps, counts = appendNumbers(gaps, int(o.First-last.First-last.Count)), appendNumbers(counts, int(o.Count))
		shifts, last = appendNumbers(shifts, int(o.Shift-last.Shift)), o
	}
	return slices.Concat(appendNumbers(out, len(s.corrections.Overrides)), gaps, counts, shifts)
}
