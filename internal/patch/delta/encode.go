package delta

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/patch/exe"
	"lodestar/internal/patch/match"
	"lodestar/internal/patch/mix"
	"lodestar/internal/patch/offheap"
)

const (
	zstdWindow = 16 << 20
	// Bytes learnt from, and flags coded in each lane, that each take about half a second.
	primingWork, flagWork = 1 << 20, 3 << 20
	randomStride          = 16
)

// Options steer Encode. The decoder needs none of them.
type Options struct {
	// Hints pair the starts of targets with the starts of their likely sources.
	Hints []match.Hint
	// Thorough spends more time on the search.
	Thorough bool
	// Modelled is how many new bytes may go through the slow, strong coder. The rest go through zstd.
	Modelled int
	// Cores is how many the decoder can be expected to give this unit.
	Cores int
}

// Encode returns the delta from u's sources to its targets. It may change both.
func Encode(ctx context.Context, u Unit, o Options) ([]byte, error) {
	var arena offheap.Arena
	defer arena.Free()
	var flags byte
	if normalize(u) {
		flags |= flagExecutables
	}
	a := align(&arena, u, flags != 0, o)

	targetAt, work := u.targetAt(), a.work
	// Learning from the source takes time that only a small delta can spare.
	modelled := min(work.literals, a.modelled)
	priming := min(bits.Len(uint(min(a.modelled, primingWork)/(work.literals+work.edits+1))), maxPriming)
	flags |= byte(priming) << primingShift
	size := 32*len(a.segments) + 4*work.edits + modelled + min(modelled<<priming, targetAt)
	// So does a flag for each of many bytes after an edit.
	patience := len(patiences) - 1
	for patience > 0 && min(work.bursts*patiences[patience], len(u.Data)-targetAt) > min(o.Modelled*2, flagWork)*len(a.lanes) {
		patience--
	}
	flags |= byte(patience) << patienceShift
	tableBits := min(max(bits.Len(uint(size))+4, mix.MinTableBits), maxTableBits(len(a.lanes)))
	if tableBits == mix.MaxTableBits && work.literals+work.edits < 1<<18 {
		tableBits-- // it would gain under 1% for 20 MB
	}

	j := newJob(ctx, &arena, u, flags, tableBits)
	j.sourceRegions, j.targetRegions = u.regions(0, u.Sources), u.regions(targetAt, u.Targets)
	j.bulk = a.bulk
	for _, r := range a.lanes {
		l := j.addLane(r, mix.NewEncoder(&arena, tableBits))
		l.allowance, l.stored = a.modelled/len(a.lanes), offheap.Make[byte](&arena, r.End-r.Start)[:0]
	}
	if err := j.code(a.segments, a.references, a.corrections); err != nil {
		return nil, err
	}
	// Differences hold few long matches, and zstd's best search is slow to find that out.
	return j.frame(o.Thorough && a.bulkSize < 4<<20)
}

// frame puts together what the lanes wrote.
func (j *job) frame(thorough bool) ([]byte, error) {
	for _, l := range j.lanes {
		if len(l.stored) > 0 {
			j.flags |= flagStored
		}
		if l.overspent {
			j.flags |= flagZstd
		}
	}
	if j.flags&flagZstd != 0 {
		if err := j.eachLane(func(l *lane) (err error) {
			l.stored, err = compress(l.stored, thorough)
			return err
		}); err != nil {
			return nil, err
		}
	}
	out := []byte{j.flags, byte(j.tableBits | (len(j.lanes)-1)<<5)}
	for i, l := range j.lanes[1:] {
		out = append(binary.AppendUvarint(out, uint64(l.Start-j.lanes[i].Start)), j.data[l.Start-guardSize:l.Start]...)
	}
	for i, l := range j.lanes {
		code := l.coder.Finish()
		if j.flags&flagStored != 0 {
			out = append(binary.AppendUvarint(slices.Grow(out, len(l.stored)+len(code)+16), uint64(len(l.stored))), l.stored...)
		}
		if i < len(j.lanes)-1 {
			out = binary.AppendUvarint(out, uint64(len(code)))
		}
		out = append(out, code...)
	}
	return out, nil
}

// A zstd encoder takes up to 50 MB, so the whole process shares a few.
var (
	compressing = make(chan struct{}, 4)
	compressors = map[bool]*sync.Pool{false: {}, true: {}}
)

func compress(data []byte, thorough bool) (_ []byte, err error) {
	compressing <- struct{}{}
	defer func() { <-compressing }()
	z, ok := compressors[thorough].Get().(*zstd.Encoder)
	if !ok {
		level := zstd.SpeedDefault
		if thorough {
			level = zstd.SpeedBestCompression
		}
		z, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(zstdWindow),
			zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false), zstd.WithSingleSegment(false))
		if err != nil {
			return nil, err
		}
	}
	defer compressors[thorough].Put(z)
	return z.EncodeAll(data, nil), nil
}

// normalize normalizes every executable in u, unless there is no target among
// them or one would not be restored.
func normalize(u Unit) bool {
	var arena offheap.Arena
	defer arena.Free()
	targetAt := u.targetAt()
	var found, spoilt atomic.Bool
	u.eachFile(targetAt, u.Targets, func(file []byte) {
		found.Store(true)
		trial := offheap.Clone(&arena, file)
		exe.Normalize(trial)
		if exe.Restore(trial); !bytes.Equal(trial, file) {
			spoilt.Store(true)
		}
	})
	if !found.Load() || spoilt.Load() {
		return false
	}
	u.eachFile(0, slices.Concat(u.Sources, u.Targets), exe.Normalize)
	return true
}

// LooksRandom reports whether data is too evenly spread to compress: its bytes
// coincide about as seldom as chance has them do.
func LooksRandom(data []byte) bool {
	const least = 32
	var counts [256]int
	for _, b := range data {
		counts[b]++
	}
	pairs := 0
	for _, n := range counts {
		pairs += n * (n - 1) / 2
	}
	expected := len(data) * (len(data) - 1) / 512
	// The standard deviation is a little under len(data)/22.
	return len(data) >= least && pairs <= expected+expected/32+len(data)/5
}
