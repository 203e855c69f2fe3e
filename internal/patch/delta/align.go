package delta

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"lodestar/internal/patch/exe"
	"lodestar/internal/patch/match"
	"lodestar/internal/patch/offheap"
)

// alignment is all that an encoder decides before it codes.
type alignment struct {
	lanes       []match.Range
	segments    []match.Segment
	bulk        map[int32]bool // the segments, by At, whose edits bypass the models
	bulkSize    int
	references  *exe.References
	corrections exe.Corrections
	work        workload
	modelled    int // how many literals may be
	// Edits and segments take time at both ends, so there is a limit on each.
	maxEdits, maxSegments int
}

func align(arena *offheap.Arena, u Unit, executables bool, o Options) (a alignment) {
	targetAt := u.targetAt()
	a.lanes, a.modelled = []match.Range{{Start: targetAt, End: len(u.Data)}}, o.Modelled
	a.maxEdits = max(o.Modelled/8, (len(u.Data)-targetAt)/96, 1<<14)
	a.maxSegments = min(a.maxEdits/3, maxSegments)
	options := searchOptions(u.Data[targetAt:], len(u.Data), o)
	if targetAt == 0 && len(u.Data) > 2*o.Modelled && options.Stride != randomStride {
		a.modelled = 0
		return a // it all goes through zstd, which finds what repeats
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
	rough.SourceOnly, rough.Tries, rough.Stride = true, min(options.Tries, 8), max(options.Stride, 4)
	a.find(match.NewFinder(&pass, view, targetAt, rough), view)
	a.divide(view, o)
	pass.Free()
	moves := a.references.Follow(&pass, a.segments)
	moves.Learn(u.Data, a.segments)
	copy(view, u.Data)
	moves.Rewrite(view, a.segments)
	pass.Free()
	a.find(match.NewFinder(&pass, view, targetAt, options), view)
	a.corrections = a.references.Follow(&pass, a.segments).Learn(u.Data, a.segments)
	return true
}

// find parses data, within the limits on segments and on edits.
func (a *alignment) find(finder *match.Finder, data []byte) {
	if a.segments = finder.Find(a.lanes); len(a.segments) > a.maxSegments {
		slices.SortStableFunc(a.segments, func(x, y match.Segment) int { return cmp.Compare(y.Len, x.Len) })
		a.segments = a.segments[:a.maxSegments]
		slices.SortFunc(a.segments, func(x, y match.Segment) int { return cmp.Compare(x.At, y.At) })
	}
	a.work, a.bulk, a.bulkSize = measure(data, a.lanes[0].Start, len(data), a.segments), map[int32]bool{}, 0
	if a.work.edits > a.maxEdits {
		a.chooseBulk(data)
	}
}

// chooseBulk spares the models the most heavily edited segments. Data that
// changed all over, such as retrained weights, would keep them busy for every byte.
func (a *alignment) chooseBulk(data []byte) {
	type scored struct {
		match.Segment
		workload
	}
	all := make([]scored, len(a.segments))
	for i, s := range a.segments {
		all[i] = scored{s, measure(data, int(s.At), int(s.End()), a.segments[i:i+1])}
	}
	slices.SortStableFunc(all, func(x, y scored) int { return cmp.Compare(y.edits*int(x.Len), x.edits*int(y.Len)) })
	for ; a.work.edits > a.maxEdits; all = all[1:] {
		a.bulk[all[0].At], a.bulkSize = true, a.bulkSize+int(all[0].Len)
		a.work.add(workload{edits: -all[0].edits, bursts: -all[0].bursts})
	}
}

// divide makes lanes of equal work, if there is enough of it.
func (a *alignment) divide(data []byte, o Options) {
	// Each further lane costs about 1%, so a unit that has time to spare takes fewer.
	laneWork := min(max(o.Modelled/12, 1<<18), 1<<20)
	whole := a.lanes[0]
	total := a.work
	modelled := min(total.literals, o.Modelled) + 1
	cost := func(w workload) int { return w.literals*modelled/(total.literals+1) + 3*w.edits + 8*w.segments }
	count := min(1+cost(total)/laneWork, o.Cores, maxLanes)
	if count <= 1 {
		return
	}
	starts := []int{whole.Start}
	var done workload
	eachStretch(data, whole.Start, whole.End, a.segments, func(s match.Segment, end int, w workload) {
		if a.bulk[s.At] {
			w.edits = 0
		}
		done.add(w)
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
	segments int
	bursts   int // groups of edits with only short gaps
}

func (w *workload) add(more workload) {
	*w = workload{w.literals + more.literals, w.edits + more.edits, w.segments + more.segments, w.bursts + more.bursts}
}

// eachStretch visits data[at:end] in short stretches. It counts an edit wherever a segment differs from its source.
func eachStretch(data []byte, at, end int, segments []match.Segment, visit func(s match.Segment, end int, w workload)) {
	for _, s := range append(slices.Clip(segments), match.Segment{At: int32(end)}) {
		for block := range slices.Chunk(data[at:s.At], literalBlock) {
			if at += len(block); !LooksRandom(block) {
				visit(s, at, workload{literals: len(block)})
			}
		}
		for offset, w := int(s.From-s.At), (workload{segments: 1}); at < int(s.End()); w = (workload{}) {
			for end := min(at+literalBlock, int(s.End())); at < end; {
				same := match.CommonPrefix(data[at+offset:], data[at:end])
				if at += same; at < end {
					at, w.edits, w.bursts = at+1, w.edits+1, w.bursts+min(same/32, 1)
				}
			}
			visit(s, at, w)
		}
	}
}

func measure(data []byte, at, end int, segments []match.Segment) (total workload) {
	eachStretch(data, at, end, segments, func(_ match.Segment, _ int, w workload) {
		total.add(w)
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
	options := match.Options{
		Stride: min(1+total/(24<<20), 4), Tries: 16, Leap: 128, Hints: o.Hints,
		Literal: 16, Miss: 28, MissAgain: 22, Switch: 150,
	}
	switch {
	case random*16 >= taken*15:
		options.Stride, options.Literal, options.Miss, options.MissAgain, options.Switch = randomStride, 32, 100, 48, 64
	case text*4 >= taken*3:
		options.Literal, options.Miss, options.MissAgain, options.Switch = 8, 35, 20, 220
	}
	if !o.Thorough {
		options.Stride, options.Tries, options.Leap = max(options.Stride, 4), 4, 24
	}
	return options
}
