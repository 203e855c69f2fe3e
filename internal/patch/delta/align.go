package delta

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"lodestar/internal/patch/exe"
	"lodestar/internal/patch/match"
	"lodestar/internal/patch/offheap"
	"lodestar/internal/patch/tune"
)

// alignment is all that an encoder decides before it codes.
type alignment struct {
	lanes       []match.Range
	segments    []match.Segment
	references  *exe.References
	corrections exe.Corrections
	work        workload
}

func align(arena *offheap.Arena, u Unit, executables bool, o Options) (a alignment) {
	targetAt := u.targetAt()
	a.lanes = []match.Range{{Start: targetAt, End: len(u.Data)}}
	options := searchOptions(u.Data[targetAt:], len(u.Data), o)
	if targetAt == 0 && len(u.Data) > o.Modelled && options.Stride != randomStride {
		a.work = measure(u.Data, targetAt, nil)
		return a // zstd will find what repeats
	}
	var temporary offheap.Arena
	defer temporary.Free()
	if executables && a.alignExecutables(arena, u, options, o) {
		return a
	}
	finder := match.NewFinder(&temporary, u.Data, targetAt, options)
	a.find(finder, u.Data)
	if a.divide(u.Data, o); len(a.lanes) > 1 {
		a.find(finder, u.Data)
	}
	return a
}

// alignExecutables first matches with all addresses blanked, and then against
// a source whose addresses have moved as that match implies, which also aligns
// the tables that hold nothing else. It fails if the source has no executable.
func (a *alignment) alignExecutables(arena *offheap.Arena, u Unit, options match.Options, o Options) bool {
	var temporary, pass offheap.Arena
	defer temporary.Free()
	defer pass.Free()
	targetAt, view := u.targetAt(), offheap.Clone(&temporary, u.Data)
	var wg sync.WaitGroup
	wg.Go(func() { exe.Blank(view[targetAt:], u.Data[targetAt:], u.Targets) })
	if a.references = exe.Scan(arena, u.Data[:targetAt], u.Sources); a.references != nil {
		a.references.Blank(view)
	}
	if wg.Wait(); a.references == nil {
		return false
	}
	rough := options
	rough.SourceOnly, rough.Tries, rough.Stride = true, min(options.Tries, tune.Int("TRIES1", 8)), max(options.Stride, 4)
	a.find(match.NewFinder(&pass, view, targetAt, rough), view)
	a.divide(view, o)
	for passes := tune.Int("PASSES", 1); ; passes-- {
		pass.Free()
		moves := a.references.Follow(&pass, a.segments)
		if a.corrections = moves.Learn(u.Data, a.segments); passes == 0 {
			return true
		}
		copy(view, u.Data)
		moves.Rewrite(view, a.segments)
		a.find(match.NewFinder(&pass, view, targetAt, options), view)
	}
}

// find keeps the longest segments, if there are too many.
func (a *alignment) find(finder *match.Finder, data []byte) {
	if a.segments = finder.Find(a.lanes); len(a.segments) > maxSegments {
		slices.SortStableFunc(a.segments, func(x, y match.Segment) int { return cmp.Compare(y.Len, x.Len) })
		a.segments = a.segments[:maxSegments]
		slices.SortFunc(a.segments, func(x, y match.Segment) int { return cmp.Compare(x.At, y.At) })
	}
	a.work = measure(data, a.lanes[0].Start, a.segments)
}

// divide makes lanes of equal work, if there is enough of it. A small unit
// gets one lane, because others will be keeping the cores busy.
func (a *alignment) divide(data []byte, o Options) {
	const laneSize = 6 << 20
	laneWork := tune.Int("LANEWORK", 1<<20)
	whole := a.lanes[0]
	total := a.work
	cost := func(w workload) int {
		if total.literals > o.Modelled {
			w.literals /= 8
		}
		return w.literals + 3*w.edits
	}
	count := min(1+cost(total)/laneWork, 1+len(data)/laneSize/2, maxLanes)
	if count == 1 {
		return
	}
	starts := []int{whole.Start}
	var done workload
	eachStretch(data, whole.Start, a.segments, func(end int, w workload) {
		done.literals, done.edits = done.literals+w.literals, done.edits+w.edits
		if len(starts) < count && cost(done) >= len(starts)*cost(total)/count && end-starts[len(starts)-1] > guardSize {
			starts = append(starts, end)
		}
	})
	a.lanes = laneRanges(starts, whole.End)
}

// workload is what a parse leaves to code.
type workload struct {
	literals int // those that are worth modelling
	edits    int
}

// eachStretch visits the target from at on, in short stretches. It counts an edit wherever a segment differs from its source.
func eachStretch(data []byte, at int, segments []match.Segment, visit func(end int, w workload)) {
	for _, s := range append(slices.Clip(segments), match.Segment{At: int32(len(data))}) {
		for block := range slices.Chunk(data[at:s.At], literalBlock) {
			if at += len(block); !LooksRandom(block) {
				visit(at, workload{literals: len(block)})
			}
		}
		for offset := int(s.From - s.At); at < int(s.End()); {
			var w workload
			for end := min(at+literalBlock, int(s.End())); at < end; {
				if at += match.CommonPrefix(data[at+offset:], data[at:end]); at < end {
					at, w.edits = at+1, w.edits+1
				}
			}
			visit(at, w)
		}
	}
}

func measure(data []byte, at int, segments []match.Segment) (total workload) {
	eachStretch(data, at, segments, func(_ int, w workload) {
		total.literals, total.edits = total.literals+w.literals, total.edits+w.edits
	})
	return total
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
		Literal: t("LIT", 16), Miss: t("MISS", 36), MissAgain: t("AGAIN", 22), Switch: t("SWITCH", 64),
	}
	switch {
	case random*16 >= taken*15:
		options.Stride, options.Literal, options.Miss, options.MissAgain = randomStride, 32, 100, 48
	case text*4 >= taken*3:
		options.Literal, options.Miss, options.MissAgain, options.Switch = t("TLIT", 8), t("TMISS", 46), t("TAGAIN", 20), t("TSWITCH", 64)
	}
	if !o.Thorough {
		options.Stride, options.Tries = max(options.Stride, 4), 4
	}
	return options
}
