package lz

import (
	"io"
	"math"
	"math/bits"
	"slices"
)

// A guide is the pages of the base that a segment resembles, end to end, with their tokens.
type guide struct {
	pages   []int
	text    []byte
	matches []oldMatch
	// first has, for every 16 bytes of text, the first match that ends after their start.
	first []int32
	// stretches pair the segment with text. Both ends work them out, so they cost nothing to send.
	stretches []stretch

	reader       matchReader
	heads, links []int32
}

// An oldMatch is a match of the base, placed in a guide's text.
type oldMatch struct {
	at, end  int32
	distance uint32
	repeat   uint8
}

// A stretch lasts from a place in a segment until the next one. Its bytes are like the guide's, shift later.
type stretch struct{ at, shift int }

func (g *guide) load(base *Trace) error {
	g.text, g.matches, g.first = g.text[:0], g.matches[:0], g.first[:0]
	for pages := g.pages; len(pages) > 0; {
		n := 1
		for n < len(pages) && pages[n] == pages[0]+n {
			n++
		}
		from, to, at := pages[0]*pageSize, min((pages[0]+n)*pageSize, int(base.Text.Size())), len(g.text)
		g.text, pages = slices.Grow(g.text, to-from)[:at+to-from], pages[n:]
		if _, err := io.ReadFull(io.NewSectionReader(base.Text, int64(from), int64(to-from)), g.text[at:]); err != nil {
			return err
		}
		for g.reader.seek(base, from); g.reader.next.At < to; g.reader.advance() {
			m := g.reader.next
			g.matches = append(g.matches, oldMatch{int32(max(m.At, from) - from + at), int32(min(m.End(), to) - from + at), m.Distance, m.Repeat})
		}
	}
	g.matches = append(g.matches, oldMatch{at: math.MaxInt32, end: math.MaxInt32})
	for i, m := range g.matches {
		for 16*len(g.first) < min(int(m.end), len(g.text)) {
			g.first = append(g.first, int32(i))
		}
	}
	return g.reader.err
}

// covering returns the first match that ends after a place in the text.
func (g *guide) covering(at int) *oldMatch {
	i := g.first[at>>4]
	for int(g.matches[i].end) <= at {
		i++
	}
	return &g.matches[i]
}

// origin returns the position in the base of a place in the text.
func (g *guide) origin(at int) int { return g.pages[at/pageSize]*pageSize + at%pageSize }

const seedSize, seedStride = 16, 8

func seedHash(text []byte, shift int) uint64 {
	const prime = 0x9e3779b97f4a7c15
	return (bits.RotateLeft64(le.Uint64(text)*prime, 32) + le.Uint64(text[8:])) * prime >> (shift & 63)
}

// index chains every seedStride-th string of the text, the earliest first, and returns the shift of its hash.
func (g *guide) index() int {
	width := bits.Len(uint(len(g.text)/seedStride)) + 1
	g.heads, g.links = slices.Grow(g.heads[:0], 1<<width)[:1<<width], slices.Grow(g.links[:0], len(g.text)/seedStride+1)[:len(g.text)/seedStride+1]
	clear(g.heads)
	for seed := (len(g.text) - seedSize) / seedStride; seed > 0; seed-- {
		head := &g.heads[seedHash(g.text[seed*seedStride:], 64-width)]
		g.links[seed] = *head
		if int(*head) == seed+1 {
			g.links[seed] = g.links[seed+1] // one seed does for a run of equal bytes
		}
		*head = int32(seed)
	}
	return 64 - width
}

// agreement counts the bytes from one place to another that are the same under a shift.
func (g *guide) agreement(text []byte, from, to, shift int) (n int) {
	from, to = max(from, -shift), min(to, len(text), len(g.text)-shift)
	for ; from+8 <= to; from += 8 {
		const low = 0x7f7f7f7f7f7f7f7f
		differ := le.Uint64(text[from:]) ^ le.Uint64(g.text[from+shift:])
		n += bits.OnesCount64(^((differ&low + low) | differ | low))
	}
	for ; from < to; from++ {
		n += bit(text[from] == g.text[from+shift])
	}
	return n
}

// align divides a segment's text into stretches. It keeps a shift through scattered
// changes, as in code whose addresses moved, and leaves it for one that is clearly better.
func (g *guide) align(text []byte) {
	const probe, longProbe, margin, mostTries = 96, 1024, 16, 8
	g.stretches = append(g.stretches[:0], stretch{shift: len(g.text)})
	hashShift := g.index()
	for at, doubt := 0, 0; at+seedSize <= len(text) && len(g.text) > 0; at++ {
		now := g.stretches[len(g.stretches)-1]
		if old := at + now.shift; old < 0 || old >= len(g.text) || g.text[old] != text[at] {
			doubt = 2 * seedStride
		} else {
			doubt--
			if doubt < 0 {
				at += common(text[at:], g.text[old:], min(len(text)-at, len(g.text)-old)) - 1
				continue
			}
		}
		best, bestScore, held := 0, 0, -1
		for seed, tries := int(g.heads[seedHash(text[at:], hashShift)]), 0; seed > 0 && tries < mostTries; seed, tries = int(g.links[seed]), tries+1 {
			shift := seed*seedStride - at
			if shift == now.shift || common(text[at:], g.text[at+shift:], seedSize) < seedSize {
				continue
			}
			if held < 0 {
				held = g.agreement(text, at, at+probe, now.shift)
			}
			if held > probe-margin {
				break
			}
			score := g.agreement(text, at, at+probe, shift)
			if score < max(held+margin, probe/2) {
				continue
			}
			score += g.agreement(text, at+probe, at+longProbe, shift) / 4
			if score > bestScore {
				best, bestScore = shift, score
			}
		}
		if bestScore > 0 && bestScore > held+g.agreement(text, at+probe, at+longProbe, now.shift)/4 {
			g.stretches = append(g.stretches, stretch{g.handover(text, now, at, best), best})
		}
	}
	g.stretches = append(g.stretches, stretch{at: math.MaxInt})
}

// handover finds where, up to a place, a new shift starts to do better than the stretch before.
func (g *guide) handover(text []byte, before stretch, at, shift int) int {
	const patience = 24
	for i, gain, most := at-1, 0, 0; i >= max(before.at, -shift) && gain > most-patience; i-- {
		gain += 2*bit(text[i] == g.text[i+shift]) - g.agreement(text, i, i+1, before.shift) - 1
		if gain > most {
			at, most = i, gain
		}
	}
	return at
}

// moves records how far the base's text has moved, in 32-bit arithmetic, to carry a match's source over.
// It is a ring, so what it says of distant text may be wrong.
type moves []uint32

const moveShift = 5

func newMoves(baseSize int) moves {
	return make(moves, 1<<min(bits.Len(uint(baseSize>>moveShift)), 20))
}

func (m moves) of(origin int) uint32 { return m[origin>>moveShift&(len(m)-1)] }

// note adds the stretches of the segment between two positions. The longer have the last word.
func (m moves) note(g *guide, from, to int) {
	const long = 2 << 10
	for _, wantLong := range []bool{false, true} {
		for i, s := range g.stretches[:len(g.stretches)-1] {
			end := min(g.stretches[i+1].at, to-from)
			if end-s.at >= long != wantLong {
				continue
			}
			for old := max(s.at+s.shift, 0); old < min(end+s.shift, len(g.text)); old += 1 << moveShift {
				origin := g.origin(old)
				m[origin>>moveShift&(len(m)-1)] = uint32(from + old - s.shift - origin)
			}
		}
	}
}
