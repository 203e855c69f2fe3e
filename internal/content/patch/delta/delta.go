// Package delta codes some files as their difference from others, in memory.
//
// The target is divided into lanes, usually one, whose bytes are coded side by side. A delta is:
//
//	flags, table bits + 32 × (lanes - 1)   one byte each
//	for each lane after the first          the distance from the last one's start, and the bytes before its own
//	for each lane                          its stored bytes (if flagged), and its arithmetic code
//
// Each of those but the very last has its length in front. Stored bytes are
// literals that bypass the models, perhaps as a zstd frame. A lane's code
// has its segments, then (in the first) fixes and the corrections to the moves
// that all segments imply, then its bytes, then (in the first) what package derive codes.
// Or a delta is floatsHead and a code of package floats, or is swift.
package delta

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"lodestar/internal/content/patch/derive"
	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/floats"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/cursor"
)

// ErrMalformed is returned for a delta that no encoder wrote.
var ErrMalformed = errors.New("malformed delta")

// Unit is the files that one delta works on.
type Unit struct {
	Version version.Number
	// Data holds the sources, then the targets, end to end.
	Data []byte
	// Sources and Targets are the files' sizes.
	Sources, Targets []int
	// Disk holds Data, if that is too large for memory, and takes the tables that grow with it.
	Disk *offheap.Disk

	// derives is set if the executables' tables are coded after the rest, by package derive.
	derives bool
}

const (
	flagExecutables = 1 << iota // both sides were normalized, and addresses are predicted
	flagStored
	flagZstd
	primingShift  = iota // three bits
	patienceShift = primingShift + 3
)

func (u Unit) targetAt() (at int) {
	for _, size := range u.Sources {
		at += size
	}
	return at
}

func (u Unit) fileEnds() (ends []int) {
	for at, file := range u.files(u.targetAt(), u.Targets) {
		ends = append(ends, at+len(file))
	}
	return ends
}

// files yields each file's position and bytes, the first being at start.
func (u Unit) files(start int, sizes []int) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		at := start
		for _, size := range sizes {
			if !yield(at, u.Data[at:at+size:at+size]) {
				return
			}
			at += size
		}
	}
}

// eachFile visits the executables among some files, in parallel.
func (u Unit) eachFile(start int, sizes []int, visit func(file []byte)) {
	var executables [][]byte
	for _, file := range u.files(start, sizes) {
		if u.reader().Is(file) {
			executables = append(executables, file)
		}
	}
	offheap.Each(len(executables), func(i int) { visit(executables[i]) })
}

func (u Unit) reader() exe.Reader {
	return exe.Reader{Version: u.Version, Disk: u.Disk, Derives: u.derives}
}

func (u Unit) arena() *offheap.Arena { return &offheap.Arena{Disk: u.Disk} }

func (u Unit) regions(start int, sizes []int) (regions regionList) {
	for at, file := range u.files(start, sizes) {
		for _, r := range u.reader().Regions(file) {
			r.Start, r.End = r.Start+at, r.End+at
			regions = append(regions, r)
		}
	}
	return regions
}

// derivedBits is taken from the table bits of a delta whose tables are derived. That leaves fewer than any other has, and more than a swift one.
const derivedBits = 12

func tableBitsOf(b byte) (tableBits int, derives bool) {
	tableBits = int(b & 31)
	if tableBits < mix.MinTableBits && tableBits+derivedBits >= mix.MinTableBits {
		return tableBits + derivedBits, true
	}
	return tableBits, false
}

// HeadSize is how much of a delta DecodeDemand needs.
const HeadSize = 2

// DecodeDemand estimates the memory that Decode needs: for its models, and
// for all that can go to a Disk, the unit and the delta included.
func DecodeDemand(head []byte, deltaSize, sourceSize, targetSize int) (models, bulk int) {
	bulk = deltaSize + sourceSize + targetSize
	if len(head) < 2 {
		return 0, bulk
	}
	if string(head[:2]) == swiftFloatsHead {
		return targetSize + targetSize/8, bulk // Its streams are on the heap.
	} else if isSwift(head) {
		// Each segment takes 24 bytes, and has at least three in the streams.
		room := min(roomOf(head[0]), mostRoom(sourceSize+targetSize))
		models, bulk = min(8*room, 24*targetSize/leastSegment), bulk+room
		if head[1] == swiftExecutables {
			models, bulk = models+min(sourceSize/3, 64<<20), bulk+sourceSize/2
		}
		return models, bulk
	}
	lanes := 1 + int(head[1]>>5)
	tableBits, derives := tableBitsOf(head[1])
	models = lanes * 13 << min(tableBits, mix.MaxTableBits) / 8
	if derives {
		models += derive.Demand(sourceSize, targetSize)
	}
	if head[0]&flagExecutables != 0 {
		models, bulk = models+min(sourceSize/3, 64<<20), bulk+sourceSize/2
	}
	if head[0]&flagZstd != 0 {
		models += min(targetSize, lanes*zstdWindow)
	}
	return models, bulk
}

// Decode fills in u's targets. It may change the sources. Its memory and time
// are bounded by the size of u, whatever the delta.
func Decode(ctx context.Context, u Unit, delta []byte) error {
	return offheap.Guard(func() error { return decode(ctx, u, delta) })
}

func decode(ctx context.Context, u Unit, delta []byte) error {
	if code, ok := bytes.CutPrefix(delta, []byte(floatsHead)); ok && u.Version >= version.Second {
		return cmp.Or(u.decodeFloats(code, floats.Decode), ctx.Err())
	}
	if code, ok := bytes.CutPrefix(delta, []byte(swiftFloatsHead)); ok && u.Version >= version.Third {
		return cmp.Or(u.decodeFloats(code, floats.DecodeSwift), ctx.Err())
	}
	if isSwift(delta) && u.Version >= version.Third {
		return decodeSwift(ctx, u, delta)
	}
	arena := u.arena()
	defer arena.Free()
	if len(delta) >= HeadSize && u.Version >= version.Third {
		_, u.derives = tableBitsOf(delta[1])
	}
	job, err := parse(ctx, arena, u, delta)
	if err != nil {
		return err
	}
	var references *exe.References
	if job.flags&flagExecutables != 0 {
		u.eachFile(0, u.Sources, u.reader().Normalize)
		if u.derives {
			job.tables = derive.New(u.reader(), u.Data, u.Sources, u.Targets)
		}
		references = u.reader().Scan(arena, u.Data[:job.targetAt], u.Sources)
	}
	job.sourceRegions = u.regions(0, u.Sources)
	if err := job.code(nil, references, exe.Corrections{}); err != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", ErrMalformed, err))
	}
	if job.flags&flagExecutables != 0 {
		u.eachFile(job.targetAt, u.Targets, u.reader().Restore)
	}
	for _, f := range job.fixes {
		u.Data[f.at] = f.value
	}
	return nil
}

// parse reads a delta's framing, and readies its lanes.
func parse(ctx context.Context, arena *offheap.Arena, u Unit, delta []byte) (*job, error) {
	if len(delta) < 2 {
		return nil, ErrMalformed
	}
	tableBits, lanes := int(delta[1]&31), 1+int(delta[1]>>5)
	if u.derives {
		tableBits += derivedBits
	}
	if tableBits < mix.MinTableBits || tableBits > maxTableBits(u.Version, lanes) {
		return nil, ErrMalformed
	}
	j, in := newJob(ctx, arena, u, delta[0], tableBits), cursor.Over(delta[2:])
	starts := []int{j.targetAt}
	for range lanes - 1 {
		last := starts[len(starts)-1]
		start := last + in.Count(len(u.Data)-last)
		if start-last < guardSize {
			return nil, ErrMalformed
		}
		copy(u.Data[start-guardSize:], in.Take(guardSize))
		starts = append(starts, start)
	}
	for i, r := range laneRanges(starts, len(u.Data)) {
		var stored []byte
		if j.flags&flagStored != 0 {
			stored = in.Take(in.Count(in.Len()))
		}
		code := in.Rest()
		if i < lanes-1 {
			code = in.Take(in.Count(in.Len()))
		}
		j.addLane(r, mix.NewDecoder(arena, tableBits, code)).stored = stored
	}
	if in.Failed() {
		return nil, ErrMalformed
	}
	return j, nil
}
