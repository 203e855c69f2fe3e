package delta

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"lodestar/internal/patch/exe"
	"lodestar/internal/patch/match"
	"lodestar/internal/patch/mix"
	"lodestar/internal/patch/offheap"
)

// job is the coding of one unit, in either direction.
type job struct {
	ctx             context.Context
	arena           *offheap.Arena
	data            []byte
	targetAt        int
	flags           byte
	tableBits       int
	lanes           []*lane
	moves           *exe.Moves // nil without executables in the source
	decodedSegments atomic.Int32
	sourceRegions   regionList
	fileEnds        []int // of the targets

	// Only an encoder uses these.
	targetRegions regionList
	bulk          map[int32]bool
}

func newJob(ctx context.Context, arena *offheap.Arena, u Unit, flags byte, tableBits int) *job {
	j := &job{ctx: ctx, arena: arena, data: u.Data, targetAt: u.targetAt(), flags: flags, tableBits: tableBits}
	for at, file := range u.files(j.targetAt, u.Targets) {
		j.fileEnds = append(j.fileEnds, at+len(file))
	}
	return j
}

const (
	maxLanes = 8
	// guardSize bytes before each later lane travel as they are. No context
	// looks further back, so no lane reads what another is writing.
	guardSize = 64
)

// maxTableBits shares one allowance of memory among the lanes.
func maxTableBits(lanes int) int { return mix.MaxTableBits - min(bits.Len(uint(lanes-1)), 2) }

func laneRanges(starts []int, end int) []match.Range {
	ranges := make([]match.Range, len(starts))
	for i, start := range slices.Backward(starts) {
		ranges[i], end = match.Range{Start: start, End: end}, start-guardSize
	}
	return ranges
}

// lane codes a range of the target in order. In a decoder, data beyond the current position is not yet right.
type lane struct {
	*job
	match.Range
	coder    *mix.Coder
	numbers  *mix.Numbers
	segments []match.Segment

	kind     exe.Kind // of the bytes being coded
	file     int      // the index of the target that holds them
	x86      x86Tracker
	repeats  [2]repeatFinder
	literals literalModel
	edits    editModel

	// stored is the literals that bypass the models. A decoder reads them through storedReader.
	stored       []byte
	storedReader io.Reader

	// Only an encoder uses these.
	expected  []byte
	allowance int  // how many more literals it may model
	overspent bool // it has stored bytes that could be compressed
}

func (j *job) addLane(r match.Range, coder *mix.Coder) *lane {
	l := &lane{job: j, Range: r, coder: coder, numbers: coder.NewNumbers(numberKinds)}
	for i, order := range [...]int{5, 12} {
		l.repeats[i].repeatTable = newRepeatTable(j.arena, order, j.tableBits-5)
	}
	j.lanes = append(j.lanes, l)
	return l
}

// code writes, or reads, every lane. A decoder passes no segments or corrections.
func (j *job) code(segments []match.Segment, references *exe.References, corrections exe.Corrections) error {
	for _, l := range j.lanes {
		n := sort.Search(len(segments), func(i int) bool { return int(segments[i].At) >= l.End })
		l.segments, segments = segments[:n:n], segments[n:]
	}
	if err := j.eachLane((*lane).codeSegments); err != nil {
		return err
	}
	if references != nil {
		var all []match.Segment
		for _, l := range j.lanes {
			all = append(all, l.segments...)
		}
		j.moves = references.Follow(j.arena, all)
		if err := codeCorrections(j.lanes[0].coder, j.lanes[0].numbers, j.moves, corrections); err != nil {
			return err
		}
	}
	return j.eachLane((*lane).codeBytes)
}

func (j *job) eachLane(work func(*lane) error) error {
	var group errgroup.Group
	for _, l := range j.lanes {
		group.Go(func() error { return work(l) })
	}
	return group.Wait()
}

func (b *lane) codeBytes() error {
	b.storedReader = bytes.NewReader(b.stored)
	if b.coder.Decoding() && b.flags&flagZstd != 0 {
		z, err := zstd.NewReader(b.storedReader, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true),
			zstd.WithDecoderMaxWindow(uint64(min(2*(b.End-b.Start)+zstd.MinWindowSize, zstdWindow))))
		if err != nil {
			return err
		}
		defer z.Close()
		b.storedReader = z
	}
	at, alignment := b.Start, -b.targetAt
	for _, s := range b.segments {
		if err := b.codeLiterals(at, int(s.At), alignment); err != nil {
			return err
		}
		if err := b.codeSegment(s); err != nil {
			return err
		}
		at, alignment = int(s.End()), int(s.From-s.At)
	}
	if err := b.codeLiterals(at, b.End, alignment); err != nil {
		return err
	}
	return b.check()
}

// check reports why coding must stop, if it must.
func (b *lane) check() error {
	if b.coder.Overrun() {
		return errTruncated
	}
	return b.ctx.Err()
}

// sees reports whether the lane may read an earlier position, and the half of a guard before it.
func (b *lane) sees(at int) bool {
	return at >= 0 && (at < b.targetAt || at >= b.Start-guardSize/2 || b.Start == b.targetAt)
}

var errTruncated = errors.New("it ends too soon")

// before returns the eight bytes before a position, the nearest lowest.
func (b *lane) before(at int) uint64 {
	if at < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(b.data[at-8:])
}

// regionList is in order of position.
type regionList []exe.Region

// kindAt also returns where that kind may end.
func (l regionList) kindAt(at int) (kind exe.Kind, end int) {
	i := sort.Search(len(l), func(i int) bool { return l[i].End > at })
	switch {
	case i == len(l):
		return exe.Plain, 1 << 31
	case l[i].Start > at:
		return exe.Plain, l[i].Start
	default:
		return l[i].Kind, l[i].End
	}
}

// x86Tracker knows where the target stands within an instruction.
type x86Tracker struct {
	exe.X86
	at int
	// previous holds a byte's summary of each of the last instructions.
	previous uint32
}

// advance moves to a position. After a leap it starts a little earlier, since x86 code resynchronizes quickly.
func (t *x86Tracker) advance(data []byte, at int) {
	const runUp = 48
	if at-t.at > runUp || at < t.at {
		*t = x86Tracker{at: max(at-runUp, 0)}
	}
	for ; t.at < at; t.at++ {
		was := t.X86
		if t.Step(data[t.at]); t.X86 == (exe.X86{}) {
			if was.Next <= exe.Escaped {
				was.Op = data[t.at]
			} else if was.Next == exe.ModRM {
				was.Operand = data[t.at]
			}
			t.previous = t.previous<<16 | uint32(was.Op)<<8 | uint32(was.Operand)
		}
	}
}

// role is a small number for the part of the instruction that comes next.
func (t *x86Tracker) role() int {
	if t.Next >= exe.LongJump {
		return 8 + 4*int(t.Next-exe.LongJump) + int(t.Left&3)
	}
	if t.Next >= exe.Displacement && t.Left != 1 && t.Left != 4 {
		return 20 + int(t.Next-exe.Displacement)
	}
	return int(t.Next)
}

// instruction is all that is known of the current instruction.
func (t *x86Tracker) instruction() uint64 {
	return uint64(t.Next) | uint64(t.Left)<<4 | uint64(t.Op)<<8 | uint64(t.Operand)<<16 | uint64(t.Prefix)<<24 | uint64(t.Map)<<32
}
