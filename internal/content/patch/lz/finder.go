package lz

import (
	"math/bits"

	"lodestar/internal/content/patch/offheap"
)

// A chain links each position to the last one that starts with the same gram bytes, by their hash.
type chain struct {
	gram, reach int
	heads       []uint32
	// links is a ring of size distances, three bytes each. The lap that is being filled starts at position lap.
	links     []byte
	size, lap int
}

// finder lists the matches that a compressor had to choose from. Short ones are only worth having nearby.
type finder struct {
	chains [len(grams)]chain
	filled int
}

var grams = [...]int{2, 3, 4, 7}

// levels maps a length to the chain with the longest gram that is no longer.
var levels = func() (t [longGram + 1]uint8) {
	for level, gram := range grams {
		for n := gram; n < len(t); n++ {
			t[n] = uint8(level)
		}
	}
	return t
}()

const (
	longGram = 8
	maxReach = 8 << 20
)

func chainShape(level, reach, size int) (c chain, headBits int) {
	c.gram, c.reach = grams[level], reach
	if level < 2 {
		c.reach = min(reach, 64<<10<<(3*level))
	}
	c.size = min(c.reach+roundSize+lookahead, size+1)
	return c, min(max(bits.Len(uint(min(c.reach, size))), 10), 21)
}

func finderMemory(reach, size int) (total int) {
	for level := range grams {
		c, headBits := chainShape(level, reach, size)
		total += 3*c.size + 4<<headBits
	}
	return total
}

func newFinder(arena *offheap.Arena, reach, size int) *finder {
	f := &finder{}
	for level := range grams {
		c, headBits := chainShape(level, reach, size)
		c.heads, c.links = offheap.Make[uint32](arena, 1<<headBits), offheap.Make[byte](arena, 3*c.size+1)
		f.chains[level] = c
	}
	return f
}

// fill links the positions from one to another, which have longGram bytes of text after them.
func (c *chain) fill(w *window, from, to int) {
	const prime = 0x9e3779b97f4a7c15
	shift, drop := uint(64-bits.Len(uint(len(c.heads)-1))), uint(64-8*c.gram)
	for at := from; at < to; at++ {
		hash := le.Uint64(w.text[at-w.base:]) << (drop & 63) >> (drop & 63) * prime
		head := &c.heads[hash>>(shift&63)]
		distance := uint32(at+1) - *head
		*head = uint32(at + 1)
		if distance > uint32(c.reach) {
			distance = 0
		}
		if at-c.lap == c.size {
			c.lap = at
		}
		link := c.links[3*(at-c.lap):][:3]
		link[0], link[1], link[2] = byte(distance), byte(distance>>8), byte(distance>>16)
	}
}

// link returns how far before a position the one that it is linked to lies, or 0.
func (c *chain) link(at int) int {
	at -= c.lap
	if at < 0 {
		at += c.size
	}
	return int(le.Uint32(c.links[3*at:]) & 0xffffff)
}

// A found is a match that could start at some position.
type found struct{ distance, length int32 }

const maxFound = 12

// rarest picks, among the grams of the text of some length at a position, the one whose last
// occurrence is furthest back, and returns its position. Any copy of the text is on that one's chain.
func (f *finder) rarest(c *chain, at, length int) (best int) {
	const mostProbes = 24
	furthest := 0
	last := min(at+length-c.gram, f.filled-1)
	for gram, step := last, max((last-at)/mostProbes, 1); gram >= at; gram -= step {
		link := c.link(gram)
		if link == 0 {
			return gram
		} else if link > furthest {
			best, furthest = gram, link
		}
	}
	return best
}

// nearest appends, shortest first, the nearest match of each length from least to limit.
// It gives up on a length after depth links.
func (f *finder) nearest(out []found, w *window, at, reach, least, limit, depth int) []found {
	if at >= f.filled {
		return out
	}
	here, beyond := at-w.base, 0
	for want := least; want <= limit; {
		level := int(levels[min(want, longGram)])
		c := &f.chains[level]
		gram, distance, length, most := f.rarest(c, at, want), 0, 0, min(reach, c.reach)
		steps := depth
		for ; length < want && steps > 0; steps-- {
			link := c.link(gram - distance)
			distance += link
			if link == 0 || distance > most {
				break
			}
			if distance > beyond && w.text[here-distance+want-1] == w.text[here+want-1] {
				length = common(w.text[here-distance:], w.text[here:], limit)
			}
		}
		switch {
		case length >= want:
			out, want, beyond = append(out[:min(len(out), maxFound-1)], found{int32(distance), int32(length)}), length+1, distance
		case level+1 < len(grams) && (steps == 0 || most < reach):
			want = grams[level+1] // a longer match may lie beyond where this chain was left
		default:
			return out
		}
	}
	return out
}

// occurrences appends the distances of the text of some length at a position, nearest first, as far as out has room.
func (f *finder) occurrences(out []int, w *window, at, reach, length int) []int {
	if at >= f.filled || length < grams[0] {
		return out
	}
	c, here := &f.chains[levels[min(length, longGram)]], at-w.base
	gram := f.rarest(c, at, length)
	for steps, distance := 4*cap(out), 0; steps > 0 && len(out) < cap(out); steps-- {
		link := c.link(gram - distance)
		distance += link
		if link == 0 || distance > min(reach, c.reach) {
			break
		}
		if common(w.text[here-distance:], w.text[here:], length) == length {
			out = append(out, distance)
		}
	}
	return out
}
