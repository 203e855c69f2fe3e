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
// has its segments, then (in the first) corrections to the moves that all
// segments imply, then its bytes.
package delta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/cursor"
	"lodestar/internal/patch/exe"
	"lodestar/internal/patch/mix"
	"lodestar/internal/patch/offheap"
)

// ErrMalformed is returned for a delta that no encoder wrote.
var ErrMalformed = errors.New("malformed delta")

// Unit is the files that one delta works on.
type Unit struct {
	// Data holds the sources, then the targets, end to end.
	Data []byte
	// Sources and Targets are the files' sizes.
	Sources, Targets []int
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
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range u.files(start, sizes) {
		if exe.Is(file) {
			group.Go(func() error {
				visit(file)
				return nil
			})
		}
	}
	_ = group.Wait() // the goroutines return no errors
}

func (u Unit) regions(start int, sizes []int) (regions regionList) {
	for at, file := range u.files(start, sizes) {
		for _, r := range exe.Regions(file) {
			r.Start, r.End = r.Start+at, r.End+at
			regions = append(regions, r)
		}
	}
	return regions
}

// Demand estimates the memory that Decode needs, the unit's and the delta's
// included, and says whether it has much to model and so will be slow.
func Demand(delta []byte, sourceSize, targetSize int) (memory int, slow bool) {
	if memory = len(delta) + sourceSize + targetSize; len(delta) < 2 {
		return memory, false
	}
	lanes, tableBits := 1+int(delta[1]>>5), min(int(delta[1]&31), mix.MaxTableBits)
	memory += lanes * 3 << tableBits / 2
	if delta[0]&flagExecutables != 0 {
		memory += sourceSize
	}
	if delta[0]&flagZstd != 0 {
		memory += min(targetSize, lanes*zstdWindow)
	}
	return memory, tableBits == maxTableBits(lanes)
}

// Decode fills in u's targets. It may change the sources. Its memory and time
// are bounded by the size of u, whatever the delta.
func Decode(ctx context.Context, u Unit, delta []byte) error {
	var arena offheap.Arena
	defer arena.Free()
	job, err := parse(ctx, &arena, u, delta)
	if err != nil {
		return err
	}
	var references *exe.References
	if job.flags&flagExecutables != 0 {
		u.eachFile(0, u.Sources, exe.Normalize)
		references = exe.Scan(&arena, u.Data[:job.targetAt], u.Sources)
	}
	job.sourceRegions = u.regions(0, u.Sources)
	if err := job.code(nil, references, exe.Corrections{}); err != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", ErrMalformed, err))
	}
	if job.flags&flagExecutables != 0 {
		u.eachFile(job.targetAt, u.Targets, exe.Restore)
	}
	return nil
}

// parse reads a delta's framing, and readies its lanes.
func parse(ctx context.Context, arena *offheap.Arena, u Unit, delta []byte) (*job, error) {
	if len(delta) < 2 {
		return nil, ErrMalformed
	}
	tableBits, lanes := int(delta[1]&31), 1+int(delta[1]>>5)
	if tableBits < mix.MinTableBits || tableBits > maxTableBits(lanes) {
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
