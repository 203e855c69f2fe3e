package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/digest"
	"lodestar/internal/patch/exe"
	"lodestar/internal/patch/match"
	"lodestar/internal/patch/mix"
	"lodestar/internal/patch/tune"
)

const (
	zstdWindow   = 8 << 20
	randomStride = 16
)

// Options steer Encode. The decoder needs none of them.
type Options struct {
	// Hints pair the starts of targets with the starts of their likely sources.
	Hints []match.Hint
	// Thorough spends more time on the search.
	Thorough bool
	// Modelled is how many new bytes may go through the slow, strong coder. With more, they go through zstd.
	Modelled int
}

// Encode returns the delta from u's sources to its targets. It may change both.
func Encode(u Unit, o Options) ([]byte, error) {
	targetAt := u.targetAt()
	var flags byte
	var references *exe.References
	if normalize(u) {
		flags |= flagExecutables
		references = exe.Scan(u.Data[:targetAt], u.Sources)
	}
	segments, corrections := align(u, references, o)

	work := measure(u.Data, targetAt, segments)
	modelled := work.literals <= o.Modelled
	size := work.segments * 32
	if modelled {
		size += work.literals
		// Learning from the source takes time that only a small delta can spare.
		priming := min(bits.Len(uint(min(o.Modelled, tune.Int("PRIME", 1<<20))/(work.literals+1))), maxPriming)
		flags |= byte(priming) << primingShift
		size += min(work.literals<<priming, targetAt)
		if work.literals > targetAt/tune.Int("INDEXSRC", 2000) {
			flags |= flagIndexSource
		}
	}
	if !work.random {
		size += (len(u.Data) - targetAt) / 64
	}
	tableBits := min(max(bits.Len(uint(size))+8, mix.MinTableBits), mix.MaxTableBits)

	b := newBody(u, mix.NewEncoder(tableBits), flags, tableBits)
	b.targetRegions, b.storeAll = u.regions(targetAt, u.Targets), !modelled
	if err := b.code(segments, references, corrections); err != nil {
		return nil, err
	}
	b.report()

	stored := b.bypass
	if len(stored) > 0 {
		flags |= flagStored
	}
	if !modelled {
		packed, err := compress(stored, o.Thorough)
		if err != nil {
			return nil, err
		}
		if len(packed) < len(stored) {
			stored, flags = packed, flags|flagZstd
		}
	}
	out := []byte{flags, byte(tableBits)}
	if len(stored) > 0 {
		out = binary.AppendUvarint(out, uint64(len(stored)))
	}
	return slices.Concat(out, stored, b.coder.Finish()), nil
}

func compress(data []byte, thorough bool) ([]byte, error) {
	level := zstd.SpeedDefault
	if thorough {
		level = zstd.SpeedBestCompression
	}
	z, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(zstdWindow),
		zstd.WithEncoderCRC(false), zstd.WithSingleSegment(false))
	if err != nil {
		return nil, err
	}
	return z.EncodeAll(data, nil), nil
}

// normalize normalizes every executable in u, unless there is no target among
// them or one would not be restored.
func normalize(u Unit) bool {
	var executables [][]byte
	for _, file := range u.files(u.targetAt(), u.Targets) {
		if exe.Is(file) {
			executables = append(executables, file)
		}
	}
	normalized := make([][]byte, len(executables))
	for i, file := range executables {
		normalized[i] = bytes.Clone(file)
		exe.Normalize(normalized[i])
		restored := bytes.Clone(normalized[i])
		if exe.Restore(restored); digest.Of(restored) != digest.Of(file) {
			return false
		}
	}
	for i, file := range executables {
		copy(file, normalized[i])
	}
	if len(executables) == 0 {
		return false
	}
	for _, file := range u.files(0, u.Sources) {
		exe.Normalize(file)
	}
	return true
}

// align finds the segments. For executables it first matches with all
// addresses blanked, and then against a source whose addresses have moved as
// that match implies, which also aligns the tables that hold nothing else.
func align(u Unit, references *exe.References, o Options) ([]match.Segment, exe.Corrections) {
	targetAt := u.targetAt()
	options := searchOptions(u.Data[targetAt:], len(u.Data), o)
	if targetAt == 0 && len(u.Data) > o.Modelled && options.Stride != randomStride {
		return nil, exe.Corrections{} // zstd will find what repeats
	}
	if references == nil {
		return match.Find(u.Data, targetAt, options), exe.Corrections{}
	}
	scratch := bytes.Clone(u.Data)
	var wg sync.WaitGroup
	wg.Go(func() { references.Blank(scratch) })
	if own := exe.Scan(u.Data[targetAt:], u.Targets); own != nil {
		own.Blank(scratch[targetAt:])
	}
	wg.Wait()
	first := options
	first.SourceOnly = true
	segments := match.Find(scratch, targetAt, first)
	moves := references.Follow(segments)
	corrections := moves.Learn(u.Data, segments)
	for range tune.Int("PASSES", 1) {
		copy(scratch, u.Data)
		moves.Rewrite(scratch, segments)
		segments = match.Find(scratch, targetAt, options)
		moves = references.Follow(segments)
		corrections = moves.Learn(u.Data, segments)
	}
	return segments, corrections
}

// searchOptions estimates, from samples of the target, what its bytes will cost.
func searchOptions(target []byte, total int, o Options) match.Options {
	const samples, sampleSize = 64, 512
	var random, text, taken int
	for at := 0; at < len(target); at += max(len(target)/samples, sampleSize) {
		sample := target[at:min(at+sampleSize, len(target))]
		taken++
		if LooksRandom(sample) {
			random++
		} else if bytes.IndexByte(sample, 0) < 0 {
			text++
		}
	}
	t := func(name string, def int) int32 { return int32(tune.Int(name, def)) }
	options := match.Options{
		Stride: min(1+total/tune.Int("STRIDE", 24<<20), 4), Tries: tune.Int("TRIES", 16), Hints: o.Hints,
		Literal: t("LIT", 16), Miss: t("MISS", 44), MissAgain: t("AGAIN", 22), Switch: t("SWITCH", 48),
	}
	switch {
	case random*16 >= taken*15:
		options.Stride, options.Literal, options.Miss, options.MissAgain = randomStride, 32, 100, 48
	case text*4 >= taken*3:
		options.Literal, options.Miss, options.MissAgain, options.Switch = t("TLIT", 9), t("TMISS", 60), t("TAGAIN", 24), t("TSWITCH", 48)
	}
	if !o.Thorough {
		options.Stride, options.Tries = max(options.Stride, 4), 4
	}
	return options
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

// workload is what a parse leaves to code.
type workload struct {
	segments int
	literals int // those that are worth modelling
	random   bool
}

func measure(data []byte, at int, segments []match.Segment) workload {
	w := workload{segments: len(segments)}
	all := 0
	for _, s := range append(slices.Clip(segments), match.Segment{At: int32(len(data))}) {
		for block := range slices.Chunk(data[at:s.At], literalBlock) {
			if all += len(block); !LooksRandom(block) {
				w.literals += len(block)
			}
		}
		at = int(s.End())
	}
	w.random = w.literals < all/16
	return w
}
