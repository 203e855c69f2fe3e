package guess

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math/bits"
	"slices"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/release"
)

const (
	// A window is a run of the target's bytes that is looked for in the base.
	windowSize, windowsPerPlace = 64, 32
	// Every gram of a window is indexed, so the base need be probed only once in a gram's length.
	gramSize = 8
	// switchCost is how many more equal bytes justify another alignment.
	switchCost = 16
)

// place is some windows, spread evenly over a part of one chunk.
type place struct {
	file *file
	// ratio is what compression leaves of it.
	ratio   float64
	span    int
	floats  bool
	windows [windowsPerPlace][windowSize]byte
	fit
}

// fit is what a search of the base has found for a place.
type fit struct {
	// alignments say, for each way to lay the place on the base, how many bytes of each window are equal.
	alignments [][windowsPerPlace]uint8
	// best is the most for each window so far.
	best [windowsPerPlace]uint8
	// tried are the starts at which it has been laid on the chunk at hand.
	tried []int
}

func (p *place) offset(window int) int { return max(0, p.span-windowSize) * window / windowsPerPlace }

// grams finds the windows' grams. An entry is one more than a gram's offset among all the
// windows, and above that some bits of its hash, which spare most looks at the windows.
type grams struct {
	entries []uint32
	shift   int
}

const offsetBits = 22

func (g grams) slot(gram []byte) (entry *uint32, tag uint32) {
	hash := binary.LittleEndian.Uint64(gram) * 0x9E3779B97F4A7C15
	return &g.entries[hash>>(g.shift&63)], uint32(hash>>32) << offsetBits
}

func gramsOf(places []*place) grams {
	shift := bits.LeadingZeros64(uint64(len(places)) * windowsPerPlace * windowSize)
	g := grams{make([]uint32, 1<<(64-shift)), shift}
	for i, p := range places {
		for w := range p.windows {
			for at := 0; at+gramSize <= windowSize; at++ {
				entry, tag := g.slot(p.windows[w][at:])
				*entry = tag | uint32((i*windowsPerPlace+w)*windowSize+at+1)
			}
		}
	}
	return g
}

// align finds the places' alignments in some chunks. The goroutines take them in turn, since those of one file may be much slower to search than others.
func align(ctx context.Context, places []*place, chunks []release.Chunk, source release.Source) error {
	if len(chunks) == 0 || len(places) == 0 {
		return nil
	}
	table, stripes := gramsOf(places), make([][]fit, workers)
	group, ctx := errgroup.WithContext(ctx)
	for i := range stripes {
		stripes[i] = make([]fit, len(places))
		group.Go(offheap.Guarded(func() (err error) {
			var data []byte
			for at := i; at < len(chunks); at += workers {
				if data, err = source.Append(data[:0], chunks[at]); err != nil || ctx.Err() != nil {
					return cmp.Or(err, ctx.Err())
				}
				table.search(data, places, stripes[i])
			}
			return nil
		}))
	}
	err := group.Wait()
	for _, fits := range stripes {
		for i, p := range places {
			p.alignments = append(p.alignments, fits[i].alignments...)
			for w, equal := range fits[i].best {
				p.best[w] = max(p.best[w], equal)
			}
		}
	}
	return err
}

// search adds what one chunk has of each place to its fit.
func (g grams) search(data []byte, places []*place, fits []fit) {
	for at := 0; at+gramSize <= len(data); at += gramSize {
		entry, tag := g.slot(data[at:])
		offset := (*entry ^ tag) - 1
		if offset >= 1<<offsetBits-1 {
			continue
		}
		i, w, own := offset/windowSize/windowsPerPlace, int(offset/windowSize%windowsPerPlace), int(offset%windowSize)
		if p := places[i]; fits[i].best[w] < windowSize && bytes.Equal(p.windows[w][own:own+gramSize], data[at:at+gramSize]) {
			fits[i].meet(p, w, data, at-own-p.offset(w))
		}
	}
	for i := range fits {
		fits[i].tried = fits[i].tried[:0]
	}
}

// meet lays a place on data from some start, if that improves on one of its windows.
// Its other windows are then compared there too, since tables of addresses have no gram left.
func (f *fit) meet(p *place, window int, data []byte, start int) {
	if equal := p.equal(window, data, start); equal <= f.best[window] || equal < windowSize/2 || slices.Contains(f.tried, start) {
		return
	}
	var alignment [windowsPerPlace]uint8
	for w := range alignment {
		alignment[w] = p.equal(w, data, start)
		f.best[w] = max(f.best[w], alignment[w])
	}
	f.alignments, f.tried = append(f.alignments, alignment), append(f.tried, start)
}

// equal gives what lies beyond the chunk's ends the benefit of the doubt, if that is not most.
func (p *place) equal(window int, data []byte, start int) uint8 {
	start += p.offset(window)
	from, to := max(0, -start), min(windowSize, len(data)-start)
	if to-from < windowSize/2 {
		return 0
	}
	return uint8(windowSize - unequal(p.windows[window][from:to], data[start+from:]))
}

// unequal counts the bytes of a that differ from b's.
func unequal(a, b []byte) (count int) {
	const low7 = 0x7f7f7f7f7f7f7f7f
	at := 0
	for ; at+8 <= len(a); at += 8 {
		x := binary.LittleEndian.Uint64(a[at:]) ^ binary.LittleEndian.Uint64(b[at:])
		count += bits.OnesCount64((x&low7 + low7 | x) &^ low7)
	}
	for ; at < len(a); at++ {
		if a[at] != b[at] {
			count++
		}
	}
	return count
}

// edits counts how often the best run of alignments changes from one to another.
func (p *place) edits() int {
	type run struct{ score, edits int }
	runs, best := make([]run, len(p.alignments)), run{}
	for w := range windowsPerPlace {
		switched := run{best.score - switchCost, best.edits + 1}
		for a, alignment := range p.alignments {
			if runs[a].score < switched.score {
				runs[a] = switched
			}
			runs[a].score += int(alignment[w])
			if runs[a].score > best.score {
				best = runs[a]
			}
		}
	}
	return best.edits
}

// isTable reports whether a window looks like records of addresses, which all
// change when code moves, and which a patch predicts.
func isTable(window []byte) bool {
	for _, size := range []int{4, 8, 12, 24} {
		equal := 0
		for i := size; i < len(window); i++ {
			if window[i] == window[i-size] {
				equal++
			}
		}
		if 5*equal >= 2*(len(window)-size) {
			return true
		}
	}
	return false
}
