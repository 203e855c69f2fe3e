package delta

import (
	"context"
	"encoding/binary"
	"io"
	"math/bits"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/content/patch/derive"
	"lodestar/internal/content/patch/lzma"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/cores"
)

const (
	zstdWindow = 16 << 20
	// Bytes learnt from, and flags coded in each lane, that each take about half a second.
	primingWork, flagWork = 1 << 20, 3 << 20
	// mostFlags is for a delta that saves so much that it has time to spare.
	mostFlags    = 32 << 20
	randomStride = 16
	// cachedTableBits keeps the models within a core's own cache.
	cachedTableBits = 19
)

// Unlimited is a value for Options.Modelled.
const Unlimited = 1 << 40

// Options steer Encode. The decoder needs none of them.
type Options struct {
	// Hints pair the starts of targets with the starts of their likely sources.
	Hints []match.Hint
	// Thorough spends more time on the search.
	Thorough bool
	// Rough uses the swift coder. Where that cannot be, it searches sparsely, and keeps nearly all edits from the models.
	Rough bool
	// Dense has the swift coder use LZMA, and not zstd. It needs version.Fourth.
	Dense bool
	// Raw takes executables for any other bytes, and floats too unless it uses the swift coder.
	Raw bool
	// Modelled is how many new bytes may go through the slow, strong coder. The rest go through zstd.
	Modelled int
	// Cores is the most that the decoder can be expected to give this unit.
	Cores int
	// Windows is as in match.Options. Each takes the tables of EncodeDemand.
	Windows int
}

// EncodeDemand estimates the memory that Encode needs: for its tables, and
// for all that can go to a Disk, the unit included.
func EncodeDemand(sourceSize, targetSize int, o Options) (tables, bulk int) {
	size, models := sourceSize+targetSize, min(64*targetSize, 96<<20)
	if o.Rough {
		models = min(models, zstdWindow)
	}
	if o.Raw {
		return models, 2 * size
	} else if o.Dense {
		return min(targetSize/streamBlock+1, cores.Count()) * min(lzma.CompressMemory, 1<<20+24*targetSize), 2*size + size/2
	}
	// The search is over before the models are made. It works on a copy, beside the source's addresses.
	return max(match.Demand(size, o.stride(size)), models), 2*size + size/2
}

// Encode writes the delta from u's sources to its targets, and says what each target cost. It may change u's data.
func Encode(ctx context.Context, w io.Writer, u Unit, o Options) (costs []Cost, err error) {
	err = offheap.Guard(func() error {
		costs, err = encode(ctx, w, u, o)
		return err
	})
	return costs, err
}

func encode(ctx context.Context, w io.Writer, u Unit, o Options) ([]Cost, error) {
	if swiftly := o.swift(u.Version, len(u.Data)); (!o.Raw || swiftly) && u.suitsFloats(o) {
		return u.encodeFloats(w, swiftly)
	} else if swiftly {
		return encodeSwift(ctx, w, u, o)
	}
	arena := u.arena()
	defer arena.Free()
	var flags byte
	var fixes []fix
	executables := false
	u.derives = u.Version >= version.Third && o.Thorough && (u.targetAt() > 0 || len(u.Data) <= 2*o.Modelled)
	if !o.Raw {
		fixes, executables = normalize(u)
	}
	if executables {
		flags |= flagExecutables
	}
	var tables *derive.Tables
	if executables && u.derives {
		tables = derive.New(u.reader(), u.Data, u.Sources, u.Targets)
		tables.Withhold(arena)
	}
	a := align(ctx, arena, u, executables, o)
	if err := ctx.Err(); err != nil {
		return nil, err
	}

	targetAt, work := u.targetAt(), a.work
	// Learning from the source takes time that only a small delta can spare.
	modelled := min(work.literals, a.modelled)
	priming := min(bits.Len(uint(min(a.modelled, primingWork)/(work.literals+work.edits+1))), maxPriming)
	flags |= byte(priming) << primingShift
	size := 32*len(a.segments) + 4*work.edits + modelled + min(modelled<<priming, targetAt)
	// So does a flag for each of many bytes after an edit.
	patience, flagsAllowed := len(patiences)-1, min(o.Modelled*2, flagWork)*len(a.lanes)
	if o.Modelled == Unlimited {
		flagsAllowed = max(flagsAllowed, min(work.saved(u)/2, mostFlags))
	}
	for patience > 0 && min(work.bursts*patiences[patience], len(u.Data)-targetAt) > flagsAllowed {
		patience--
	}
	flags |= byte(patience) << patienceShift
	tableBits := chooseTableBits(u, size, len(a.lanes), work)
	if o.Rough {
		tableBits = min(tableBits, cachedTableBits)
	}

	j := newJob(ctx, arena, u, flags, tableBits)
	j.sourceRegions, j.targetRegions = u.regions(0, u.Sources), u.regions(targetAt, u.Targets)
	j.bulk, j.fixes, j.tables = a.bulk, fixes, tables
	for _, r := range a.lanes {
		l := j.addLane(r, mix.NewEncoder(arena, tableBits))
		l.allowance = a.modelled / len(a.lanes)
	}
	if err := j.code(a.segments, a.references, a.corrections); err != nil {
		return nil, err
	}
	// Differences hold few long matches, and zstd's best search is slow to find that out.
	level := zstd.SpeedDefault
	if o.Thorough && a.bulkSize < 4<<20 {
		level = zstd.SpeedBestCompression
	}
	err := j.frame(w, level)
	return j.costs(), err
}

// chooseTableBits takes about how many bytes the models will see.
func chooseTableBits(u Unit, size, lanes int, work workload) int {
	wanted, most := bits.Len(uint(size))+4, maxTableBits(u.Version, lanes)
	if u.Version >= version.Second {
		wanted++
	}
	// A large source needs the memory for its addresses. With little to code, the last doubling gains under 1%.
	if u.Version >= version.Second && u.targetAt() > 100<<20 || lanes == 1 && work.literals+work.edits < 1<<18 {
		most--
	}
	return min(max(wanted, mix.MinTableBits), most)
}

// frame puts together what the lanes wrote.
func (j *job) frame(w io.Writer, level zstd.EncoderLevel) error {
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
			l.stored, err = compress(j.arena, l.stored, level, zstdWindow)
			return err
		}); err != nil {
			return err
		}
	}
	out := []byte{j.flags, byte(j.tableBits | (len(j.lanes)-1)<<5)}
	if j.tables != nil {
		out[1] -= derivedBits
	}
	for i, l := range j.lanes[1:] {
		out = append(binary.AppendUvarint(out, uint64(l.Start-j.lanes[i].Start)), l.guard...)
	}
	parts := [][]byte{out}
	length := func(part []byte) []byte { return binary.AppendUvarint(nil, uint64(len(part))) }
	for i, l := range j.lanes {
		code := l.coder.Finish()
		if j.flags&flagStored != 0 {
			parts = append(parts, length(l.stored), l.stored)
		}
		if i < len(j.lanes)-1 {
			parts = append(parts, length(code))
		}
		parts = append(parts, code)
	}
	for _, part := range parts {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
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
