package delta

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/content/patch/derive"
	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/urgency"
)

// job is the coding of one unit, in either direction.
type job struct {
	ctx             context.Context
	urgency         *urgency.Job
	arena           *offheap.Arena
	version         version.Number
	data            []byte
	targetAt        int
	flags           byte
	tableBits       int
	lanes           []*lane
	moves           *exe.Moves // nil without executables in the source
	decodedSegments atomic.Int32
	sourceRegions   regionList
	fileEnds        []int // of the targets
	fixes           []fix
	mostFixes       int
	tables          *derive.Tables // nil unless they are derived

	// Only an encoder uses these.
	targetRegions regionList
	bulk          map[int]bool
}

func newJob(ctx context.Context, arena *offheap.Arena, u Unit, flags byte, tableBits int) *job {
	return &job{ctx: ctx, urgency: urgency.Of(ctx), arena: arena, version: u.Version, data: u.Data, targetAt: u.targetAt(), flags: flags, tableBits: tableBits, fileEnds: u.fileEnds(), mostFixes: u.mostFixes()}
}

const (
	maxLanes = 8
	// guardSize bytes before each later lane travel as they are. No context
	// looks further back, so no lane reads what another is writing.
	guardSize = 64
)

// maxTableBits shares one allowance of memory among the lanes.
func maxTableBits(v version.Number, lanes int) int {
	if v < version.Second {
		return mix.MaxTableBits - 1 - min(bits.Len(uint(lanes-1)), 2)
	}
	return mix.MaxTableBits - bits.Len(uint(lanes-1))
}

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
	walk     offheap.Walk

	kind    exe.Kind // of the bytes being coded
	file    int      // the index of the target that holds them
	origin  int      // the position from which their alignment counts
	x86     x86Tracker
	varints varintTracker
	repeats []repeatFinder
	// The finders know the target up to recalledTo, and the source from sourceAt to foreseenTo.
	recalledTo, sourceAt, foreseenTo int
	literals                         literalModel
	edits                            editModel

	// stored is the literals that bypass the models. A decoder reads them through storedReader.
	stored       []byte
	storedReader io.Reader

	// Only an encoder uses these.
	tally     tally
	guard     []byte // as it was before any tables were put back
	expected  []byte
	allowance int  // how many more literals it may model
	overspent bool // it has stored bytes that could be compressed
}

func (j *job) addLane(r match.Range, coder *mix.Coder) *lane {
	l := &lane{job: j, origin: j.targetAt, Range: r, walk: offheap.NewWalk(j.arena.Disk, j.data), coder: coder.For(j.version), numbers: coder.NewNumbers(numberKinds)}
	l.guard = slices.Clone(j.data[max(r.Start-guardSize, 0):r.Start])
	orders := []int{5, 12}
	if j.version >= version.Second {
		orders = []int{3, 6, 16}
	}
	for _, order := range orders {
		l.repeats = append(l.repeats, repeatFinder{repeatTable: newRepeatTable(j.arena, order, j.tableBits-5)})
	}
	j.lanes = append(j.lanes, l)
	return l
}

// code writes, or reads, every lane. A decoder passes no segments or corrections.
func (j *job) code(segments []match.Segment, references *exe.References, corrections exe.Corrections) error {
	for _, l := range j.lanes {
		n := sort.Search(len(segments), func(i int) bool { return segments[i].At >= l.End })
		l.segments, segments = segments[:n:n], segments[n:]
	}
	if err := j.eachLane((*lane).codeSegments); err != nil {
		return err
	}
	if err := j.codeFixes(j.lanes[0].coder, j.lanes[0].numbers); err != nil {
		return err
	}
	var all []match.Segment
	if references != nil || j.tables != nil {
		for _, l := range j.lanes {
			all = offheap.Append(j.arena, all, l.segments...)
		}
	}
	if references != nil {
		j.moves = references.Follow(j.arena, all)
		if err := codeCorrections(j.lanes[0].coder, j.lanes[0].numbers, j.moves, corrections); err != nil {
			return err
		}
	}
	if err := j.eachLane((*lane).codeBytes); err != nil || j.tables == nil {
		return err
	}
	first := j.lanes[0]
	first.coder.Forget()
	return j.tables.Code(first.coder, all, first.check, func(end int) { first.charge(max(end-1, j.targetAt), end) })
}

func (j *job) eachLane(work func(*lane) error) error {
	errs := make([]error, len(j.lanes))
	offheap.Each(len(j.lanes), func(i int) { errs[i] = work(j.lanes[i]) })
	return cmp.Or(errs...)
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
	if !b.coder.Decoding() && len(b.segments) > 0 {
		longest := slices.MaxFunc(b.segments, func(x, y match.Segment) int { return x.Len - y.Len })
		b.expected = offheap.Spill[byte](b.arena, longest.Len)
	}
	at, alignment := b.Start, -b.targetAt
	for _, s := range b.segments {
		if err := b.codeLiterals(at, s.At, alignment, s.From-s.At); err != nil {
			return err
		}
		if err := b.codeSegment(s); err != nil {
			return err
		}
		b.charge(s.At, s.End())
		at, alignment = s.End(), s.From-s.At
	}
	if err := b.codeLiterals(at, b.End, alignment, 0); err != nil {
		return err
	}
	return b.check()
}

// enter goes on to the file that holds a position.
func (b *lane) enter(at int) {
	for ; b.fileEnds[b.file] <= at; b.file++ {
		if b.version >= version.Third {
			b.origin = b.fileEnds[b.file]
		}
	}
}

// check reports why coding must stop, if it must.
func (b *lane) check() error {
	if b.coder.Overrun() {
		return errTruncated
	}
	b.urgency.Yield(b.ctx)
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

// indexAt tells apart the regions of one file, by the first that ends after a position.
func (l regionList) indexAt(at int) int {
	return sort.Search(len(l), func(i int) bool { return l[i].End > at })
}

// kindAt also returns where that kind may end.
func (l regionList) kindAt(at int) (kind exe.Kind, end int) {
	i := l.indexAt(at)
	switch {
	case i == len(l):
		return exe.Plain, 1 << 48
	case l[i].Start > at:
		return exe.Plain, l[i].Start
	default:
		return l[i].Kind, l[i].End
	}
}
