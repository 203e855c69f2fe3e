package delta

import (
	"cmp"
	"context"
	"slices"

	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/platform/urgency"
)

// alignment is all that an encoder decides before it codes.
type alignment struct {
	disk        *offheap.Disk
	lanes       []match.Range
	segments    []match.Segment
	bulk        map[int]bool // the segments, by At, whose edits bypass the models
	bulkSize    int
	references  *exe.References
	corrections exe.Corrections
	work        workload
	modelled    int // how many literals may be
	// Edits and segments take time at both ends, so there is a limit on each.
	maxEdits, maxSegments int
}

// align gives nothing of use once ctx has ended.
func align(ctx context.Context, arena *offheap.Arena, u Unit, executables bool, o Options) (a alignment) {
	targetAt := u.targetAt()
	a.disk = u.Disk
	a.lanes, a.modelled = []match.Range{{Start: targetAt, End: len(u.Data)}}, o.Modelled
	a.maxEdits = max(o.Modelled/8, (len(u.Data)-targetAt)/96, 1<<14)
	a.maxSegments = min(a.maxEdits/3, maxSegments(u.Version, len(u.Data)-targetAt))
	if o.Rough {
		a.maxEdits = (len(u.Data)-targetAt)/2048 + 1<<10
	}
	options := searchOptions(u, o)
	options.Pause = func() error { return urgency.Yield(ctx) }
	if targetAt == 0 && len(u.Data) > 2*o.Modelled && !options.Random {
		a.modelled = 0
		return a // it all goes through zstd, which finds what repeats
	}
	temporary := u.arena()
	defer temporary.Free()
	if executables && a.alignExecutables(arena, u, options, o) {
		return a
	}
	finder := match.NewFinder(temporary, u.Data, targetAt, options)
	a.find(finder, u.Data)
	undivided := a
	a.divide(u, u.Data, o)
	a.widen(u, u.Data, o)
	if len(a.lanes) > 1 {
		a.find(finder, u.Data)
		if o.Modelled == Unlimited && undivided.beats(a, u) {
			return undivided
		}
	}
	return a
}

// beats reports whether one lane is better than several. Where files repeat each other's changes, each
// lane pays for them again. One is better if several add more than a twelfth to the work, and if it takes
// no longer than a link of 1 Mbit/s would for half of what it saves over zstd.
func (a *alignment) beats(divided alignment, u Unit) bool {
	one := a.work.cost()
	return divided.work.cost() > one+one/12 && one < min(a.work.saved(u), mostLaneWork)
}

// alignExecutables first matches with all addresses blanked, and then against
// a source whose addresses have moved as that match implies, which also aligns
// the tables that hold nothing else. It fails if the source has no executable.
func (a *alignment) alignExecutables(arena *offheap.Arena, u Unit, options match.Options, o Options) bool {
	temporary, pass := u.arena(), u.arena()
	defer temporary.Free()
	defer pass.Free()
	targetAt := u.targetAt()
	references, view := u.blanked(arena, temporary)
	a.references = references
	if references == nil {
		return false
	} else if options.Pause() != nil {
		return true
	}
	rough := options
	rough.SourceOnly, rough.Tries, rough.Stride = true, min(options.Tries, 8), max(options.Stride, 4)
	a.find(match.NewFinder(pass, view, targetAt, rough), view)
	if options.Pause() != nil {
		return true
	}
	a.divide(u, view, o)
	pass.Free()
	moves := a.references.Follow(pass, a.segments)
	moves.Learn(u.Data, a.segments)
	u.Disk.Copy(view, u.Data)
	moves.Rewrite(view, a.segments)
	a.widen(u, view, o)
	pass.Free()
	if options.Pause() != nil {
		return true
	}
	finder := match.NewFinder(pass, view, targetAt, options)
	a.find(finder, view)
	if o.Modelled == Unlimited && len(a.lanes) > 1 && len(u.Targets) > 1 {
		undivided := *a
		undivided.lanes = []match.Range{{Start: targetAt, End: len(u.Data)}}
		undivided.find(finder, view)
		if undivided.beats(*a, u) {
			*a = undivided
		}
	}
	a.corrections = a.references.Follow(pass, a.segments).Learn(u.Data, a.segments)
	return true
}

// blanked finds the sources' addresses, if they have any, and gives a temporary copy of the unit without either side's.
func (u Unit) blanked(arena, temporary *offheap.Arena) (references *exe.References, view []byte) {
	targetAt, view := u.targetAt(), offheap.Clone(temporary, u.Data)
	offheap.Together(func() { u.reader().Blank(view[targetAt:], u.Data[targetAt:], u.Targets) }, func() {
		references = u.reader().Scan(arena, u.Data[:targetAt], u.Sources)
		if references != nil {
			references.BlankCopy(view)
		}
	})
	return references, view
}

// find parses data, within the limits on segments and on edits.
func (a *alignment) find(finder *match.Finder, data []byte) {
	a.segments = finder.Find(a.lanes)
	if len(a.segments) > a.maxSegments {
		slices.SortStableFunc(a.segments, func(x, y match.Segment) int { return cmp.Compare(y.Len, x.Len) })
		a.segments = a.segments[:a.maxSegments]
		slices.SortFunc(a.segments, func(x, y match.Segment) int { return cmp.Compare(x.At, y.At) })
	}
	a.work, a.bulk, a.bulkSize = a.measure(data, a.lanes[0].Start, len(data), a.segments), map[int]bool{}, 0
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
		all[i] = scored{s, a.measure(data, s.At, s.End(), a.segments[i:i+1])}
	}
	slices.SortStableFunc(all, func(x, y scored) int { return cmp.Compare(y.edits*x.Len, x.edits*y.Len) })
	for ; a.work.edits > a.maxEdits; all = all[1:] {
		a.bulk[all[0].At], a.bulkSize = true, a.bulkSize+all[0].Len
		a.work.add(workload{edits: -all[0].edits, bursts: -all[0].bursts})
	}
}

// divide makes lanes of equal work, if there is enough of it.
func (a *alignment) divide(u Unit, data []byte, o Options) {
	// Each further lane costs about 1%, so a unit that has time to spare takes fewer.
	laneWork := min(max(o.Modelled/12, 1<<18), 1<<20)
	whole := a.lanes[0]
	total := a.work
	modelled := min(total.literals, o.Modelled) + 1
	cost := func(w workload) int {
		w.literals = int(float64(w.literals) * float64(modelled) / float64(total.literals+1))
		return w.cost()
	}
	if o.Modelled == Unlimited {
		// A unit of work takes about 4 µs, in which a link of 10 Mbit/s carries 5 bytes.
		// A lane may take half as long as the link would for what it saves over zstd.
		laneWork = min(max(total.saved(u)/10, 1<<19), mostLaneWork)
	}
	count := min(1+cost(total)/laneWork, o.Cores, maxLanes)
	if count <= 1 {
		return
	}
	starts := []int{whole.Start}
	var done workload
	a.eachStretch(data, whole.Start, whole.End, a.segments, func(s match.Segment, end int, w workload) {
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

// saved is about how much smaller a delta is than its targets would be in zstd.
func (w *workload) saved(u Unit) int {
	if u.targetAt() == 0 {
		return w.literals / 4
	}
	return (len(u.Data)-u.targetAt()-w.literals)/4 + w.literals/8
}

// mostLaneWork takes about half a minute.
const mostLaneWork = 6 << 20

// cost is in units of a literal's time.
func (w *workload) cost() int { return w.literals + 3*w.edits + 8*w.segments }

func (w *workload) add(more workload) {
	*w = workload{w.literals + more.literals, w.edits + more.edits, w.segments + more.segments, w.bursts + more.bursts}
}

// eachStretch visits data[at:end] in short stretches. It counts an edit wherever a segment differs from its source.
func (a *alignment) eachStretch(data []byte, at, end int, segments []match.Segment, visit func(s match.Segment, end int, w workload)) {
	walk, start := offheap.NewWalk(a.disk, data[at:end]), at
	for _, s := range append(slices.Clip(segments), match.Segment{At: end}) {
		for block := range slices.Chunk(data[at:s.At], literalBlock) {
			walk.At(at - start)
			at += len(block)
			if !LooksRandom(block) {
				visit(s, at, workload{literals: len(block)})
			}
		}
		sourceWalk := offheap.NewWalk(a.disk, data[s.From:][:s.Len])
		for offset, w := s.From-s.At, (workload{segments: 1}); at < s.End(); w = (workload{}) {
			walk.At(at - start)
			sourceWalk.At(at - s.At)
			for end := min(at+literalBlock, s.End()); at < end; {
				same := match.CommonPrefix(data[at+offset:], data[at:end])
				at += same
				if at < end {
					at, w.edits, w.bursts = at+1, w.edits+1, w.bursts+min(same/32, 1)
				}
			}
			visit(s, at, w)
		}
	}
}

func (a *alignment) measure(data []byte, at, end int, segments []match.Segment) (total workload) {
	a.eachStretch(data, at, end, segments, func(_ match.Segment, _ int, w workload) {
		total.add(w)
	})
	return total
}
