package brisk

import (
	"math/bits"
	"slices"
)

const (
	mostSymbols = 64
	// A table has 1<<log states.
	leastLog, mostLog = 5, 9
)

type counts [mostSymbols]int32

// table codes one kind of symbol by finite-state entropy. A state is its number, plus how many there are.
type table struct {
	log uint8
	// next has the states of each symbol in turn.
	next  [1 << mostLog]uint16
	steps [mostSymbols]step
}

// step, added to a state, gives how many of its bits to write, and with the rest of them a place in table.next.
type step struct{ width, next uint32 }

func (t *table) first(symbol uint8) uint32 {
	s := t.steps[symbol%mostSymbols]
	width := (s.width + 1<<15) >> 16
	return uint32(t.next[((width<<16-s.width)>>width+s.next)%(1<<mostLog)])
}

func (t *table) encode(w bitWriter, state uint32, symbol uint8) (bitWriter, uint32) {
	s := t.steps[symbol%mostSymbols]
	width := (state + s.width) >> 16
	return w.add(state, uint8(width)), uint32(t.next[(state>>(width&31)+s.next)%(1<<mostLog)])
}

// fit makes the table for a block's symbols, and appends its description, which is of the kind that it returns.
func (t *table) fit(out []byte, seen *counts, total, largestLog int) (_ []byte, kind byte) {
	if only := slices.Index(seen[:], int32(total)); only >= 0 {
		*t = table{}
		return append(out, byte(only)), kindRun
	}
	distinct := 0
	for _, count := range seen {
		distinct += int(min(count, 1))
	}
	t.log = uint8(min(max(bits.Len(uint(total))-2, bits.Len(uint(distinct))+1, leastLog), largestLog))
	shares := seen.scaled(int32(total), 1<<t.log)
	t.build(&shares)
	return shares.describe(out, t.log), kindCompressed
}

// scaled shares out some states, with one at least for each symbol that was seen.
func (c *counts) scaled(total, states int32) (shares counts) {
	left := states
	for symbol, count := range c {
		shares[symbol] = max((count*states+total/2)/total, min(count, 1))
		left -= shares[symbol]
	}
	// A state is worth to a symbol about its count over its share. Each goes where that is most, or from where it is least.
	for left != 0 {
		change, best := max(min(left, 1), -1), -1
		for symbol, count := range c {
			if count > 0 && shares[symbol]+change > 0 && (best < 0 || change*count*(2*shares[best]+change) > change*c[best]*(2*shares[symbol]+change)) {
				best = symbol
			}
		}
		shares[best], left = shares[best]+change, left-change
	}
	return shares
}

func (t *table) build(shares *counts) {
	var owners [1 << mostLog]uint8
	var starts counts
	size, at, before := int32(1)<<t.log, int32(0), int32(0)
	for symbol, share := range shares {
		for range share {
			owners[at], at = uint8(symbol), (at+size>>1+size>>3+3)&(size-1)
		}
		width := uint32(t.log) + 1 - uint32(max(bits.Len32(uint32(share-1)), 1))
		t.steps[symbol] = step{width<<16 - uint32(share)<<width, uint32(before - share)}
		starts[symbol], before = before, before+share
	}
	for state, symbol := range owners[:size] {
		t.next[starts[symbol]] = uint16(int(size) + state)
		starts[symbol]++
	}
}

// describe writes shares as section 4.1.1 of the RFC has them.
func (c *counts) describe(out []byte, log uint8) []byte {
	room := slices.Grow(out, 2*mostSymbols+16)
	room = room[:cap(room)]
	w := bitWriter{at: len(out)}.add(uint32(log-leastLog), 4)
	for symbol, left := 0, uint32(1)<<log; left > 0; symbol++ {
		value, width := uint32(c[symbol])+1, uint8(bits.Len32(left+1))
		switch spare := 1<<width - 2 - left; {
		case value < spare:
			width--
		case value >= 1<<(width-1):
			value += spare
		}
		w, left = w.add(value, width), left-uint32(c[symbol])
		if c[symbol] == 0 {
			zeros := slices.IndexFunc(c[symbol+1:], func(share int32) bool { return share > 0 })
			for symbol += zeros; zeros >= 0; zeros -= 3 {
				w = w.add(uint32(min(zeros, 3)), 2).flush(room)
			}
		}
		w = w.flush(room)
	}
	return w.end(room)
}
