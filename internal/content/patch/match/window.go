package match

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"lodestar/internal/content/patch/offheap"
)

// A buffer that is too large to index is searched a slab of the target at a
// time, in a window that also holds the blocks which that slab has most in common with.

// Sizes are those of the search in windows. Window is at most mostIndexed.
type Sizes struct{ Block, Slab, Window int }

// DefaultSizes take about 400 MB.
var DefaultSizes = Sizes{Block: 512 << 10, Slab: 32 << 20, Window: mostIndexed}

// ballot counts the strings that a slab has in common with each earlier block.
type ballot map[int]int

// vote samples strings by their content, and lets each slab's vote for the block where they first occur.
func (f *Finder) vote() []ballot {
	const tableBits, positionBits = 23, 40
	var arena offheap.Arena
	defer arena.Free()
	table := offheap.Make[uint64](&arena, 1<<tableBits)
	sparseness := max(bits.Len(uint(len(f.data)>>(tableBits-1))), 5)
	ballots := make([]ballot, (len(f.data)-f.targetAt)/f.Slab+1)
	for i := range ballots {
		ballots[i] = ballot{}
	}
	// Blocks are sampled side by side, a round at a time, and their samples then vote in order.
	const round = 64
	samples := make([][]sample, round)
	for first := 0; first < len(f.data); first += round * f.Block {
		count := min(round, (len(f.data)-first+f.Block-1)/f.Block)
		offheap.Each(count, func(i int) { samples[i] = f.sampleBlock(samples[i][:0], first+i*f.Block, sparseness) })
		for _, block := range samples[:count] {
			for i, s := range block {
				offheap.Prefetch(&table[block[min(i+8, len(block)-1)].hash>>(64-tableBits)])
				entry, check := &table[s.hash>>(64-tableBits)], s.hash>>16<<positionBits
				switch first := *entry ^ check; {
				case first < 1<<positionBits && s.at >= f.targetAt:
					ballots[(s.at-f.targetAt)/f.Slab][int(first)/f.Block]++
				case *entry == 0 && (s.at < f.targetAt || !f.SourceOnly):
					*entry = check | uint64(s.at)
				}
			}
		}
	}
	return ballots
}

// sample is a string's place, and its hash.
type sample struct {
	at   int
	hash uint64
}

// sampleBlock appends one in 1<<sparseness of a block's strings. A block that repeats one of those gives no more than a few times its share.
func (f *Finder) sampleBlock(samples []sample, start, sparseness int) []sample {
	block := f.data[start:min(start+f.Block+longKey, len(f.data))]
	if f.disk != nil {
		block = make([]byte, len(block))
		f.disk.Copy(block, f.data[start:])
	}
	limit, most := uint64(1)<<(64-sparseness), f.Block/8
	for i := 0; i < len(block)-longKey && len(samples) < most; i++ {
		if hashShort(block[i:])+golden < limit {
			samples = append(samples, sample{start + i, hashLong(block[i:])})
		}
	}
	return samples
}

// A window is some pieces of the buffer, in order and end to end.
type window struct {
	pieces []Range
	starts []int // of each piece in the window, and then its size
}

// choose fills a window for a slab, which may copy the target from floor on.
func (f *Finder) choose(slab Range, floor int, votes ballot) window {
	scores := ballot{}
	for block, n := range votes {
		// What holds only addresses has no strings of its own, but lies beside something that has.
		for distance := -4; distance <= 4; distance++ {
			if weight := n * 16 >> (4 * min(max(distance, -distance), 1)); weight >= 16 {
				scores[block+distance] += weight
			}
		}
	}
	const sure = 1 << 30
	for i := range 4 {
		scores[slab.Start/f.Block-i] = sure
	}
	for _, h := range f.hintsFor(slab) {
		scores[h.From/f.Block] += sure / 2
	}
	// A string's first occurrence may be in another table than the one that is most like this.
	if hints := f.hintsFor(slab); len(hints) > 0 {
		last := hints[len(hints)-1]
		for at := last.From - f.Slab/8; at < last.From+slab.End-last.At+f.Slab/8; at += f.Block {
			scores[at/f.Block] += 64
		}
	}
	blocks := slices.SortedFunc(maps.Keys(scores), func(a, b int) int { return cmp.Or(scores[b]-scores[a], a-b) })
	pieces, room := []Range{slab}, f.Window-f.Slab
	for _, block := range blocks {
		start, end := block*f.Block, (block+1)*f.Block
		for i, r := range []Range{{max(start, 0), min(end, f.targetAt)}, {max(start, floor), min(end, slab.Start)}} {
			if r.Start < r.End && r.End-r.Start <= room && (i == 0 || !f.SourceOnly) {
				pieces, room = append(pieces, r), room-(r.End-r.Start)
			}
		}
	}
	slices.SortFunc(pieces, func(a, b Range) int { return a.Start - b.Start })
	w := window{starts: []int{0}}
	for _, r := range pieces {
		if last := len(w.pieces) - 1; last >= 0 && w.pieces[last].End == r.Start {
			w.pieces[last].End = r.End
			w.starts[last+1] += r.End - r.Start
		} else {
			w.pieces, w.starts = append(w.pieces, r), append(w.starts, w.starts[last+1]+r.End-r.Start)
		}
	}
	return w
}

// hintsFor returns the hints that bear on a slab, with none before its start.
func (f *Finder) hintsFor(slab Range) (hints []Hint) {
	for i, h := range f.Hints {
		passed := max(slab.Start-h.At, 0)
		if h.At < slab.End && h.From+passed < f.targetAt && (i+1 == len(f.Hints) || f.Hints[i+1].At > slab.Start) {
			hints = append(hints, Hint{h.At + passed, h.From + passed})
		}
	}
	return hints
}

// inside gives a position's place in the window, or that of the next one that it holds.
func (w window) inside(at int) int {
	i := sort.Search(len(w.pieces), func(i int) bool { return w.pieces[i].End > at })
	if i == len(w.pieces) {
		return w.starts[i]
	}
	return w.starts[i] + max(at-w.pieces[i].Start, 0)
}

// outside turns segments of the window into those of the buffer.
func (w window) outside(segments []Segment) (out []Segment) {
	last := len(w.pieces) - 1
	for _, s := range segments {
		s.At += w.pieces[last].Start - w.starts[last]
		for i := sort.SearchInts(w.starts, s.From+1) - 1; s.Len > 0; i++ {
			n := min(s.Len, w.starts[i+1]-s.From)
			out = append(out, Segment{s.At, w.pieces[i].Start + s.From - w.starts[i], n})
			s = Segment{s.At + n, s.From + n, s.Len - n}
		}
	}
	return out
}

// parseInWindows is parseAll for a buffer that has no index.
func (f *Finder) parseInWindows(jobs []*slice) {
	var slabs [][]*slice
	for len(jobs) > 0 {
		n := sort.Search(len(jobs), func(i int) bool { return f.slabOf(jobs[i]) > f.slabOf(jobs[0]) })
		slabs, jobs = append(slabs, jobs[:n]), jobs[n:]
	}
	// A few slices have most of a slab's work, so one slab leaves cores idle.
	var next atomic.Int64
	offheap.Each(max(f.Windows, 1), func(int) {
		for i := int(next.Add(1)); i <= len(slabs); i = int(next.Add(1)) {
			f.parseSlab(slabs[i-1], f.ballots[f.slabOf(slabs[i-1][0])])
		}
	})
}

func (f *Finder) slabOf(s *slice) int { return (s.Start - f.targetAt) / f.Slab }

func (f *Finder) parseSlab(jobs []*slice, votes ballot) {
	var arena offheap.Arena
	defer arena.Free()
	slab := Range{jobs[0].Start, jobs[len(jobs)-1].End}
	w := f.choose(slab, jobs[0].floor, votes)
	data := offheap.Make[byte](&arena, w.starts[len(w.pieces)])
	offheap.Each(len(w.pieces), func(i int) { f.disk.Copy(data[w.starts[i]:w.starts[i+1]], f.data[w.pieces[i].Start:]) })
	o := f.Options
	if shift := slab.Start - w.inside(slab.Start); f.PricesAt != nil {
		o.PricesAt = func(at int) (Prices, int) {
			prices, end := f.PricesAt(at + shift)
			return prices, end - shift
		}
	}
	o.Hints = f.hintsFor(slab)
	for i, h := range o.Hints {
		o.Hints[i] = Hint{w.inside(h.At), w.inside(h.From)}
	}
	o.Hints = slices.DeleteFunc(o.Hints, func(h Hint) bool { return h.From >= h.At })
	for _, j := range jobs {
		j.Range, j.floor = Range{w.inside(j.Start), w.inside(j.End)}, w.inside(j.floor)
	}
	indexed(&arena, data, w.inside(f.targetAt), o).parseAll(jobs)
	for _, j := range jobs {
		j.segments = w.outside(j.segments)
	}
}
