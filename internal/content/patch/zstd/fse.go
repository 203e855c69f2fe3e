package zstd

import "math/bits"

// An fse is a table of finite state entropy.
type fse struct {
	log int
	// shares has each symbol's number of states. -1 is one state, for a symbol that is rarer than that.
	shares []int
	cells  []cell
	// states lists each symbol's states in order, from first[symbol] on.
	states []uint16
	first  []int
}

// A cell is a state: its symbol, and the next state as a base plus some bits.
type cell struct {
	base         uint16
	symbol, bits uint8
}

func width(v int) int { return bits.Len(uint(v)) }

func statesOf(share int) int { return max(share, -share) }

// newFSE returns nil unless the shares add up.
func newFSE(log int, shares []int) *fse {
	size := 1 << log
	t := &fse{log: log, shares: shares, cells: make([]cell, size), states: make([]uint16, size), first: make([]int, len(shares)+1)}
	for symbol, share := range shares {
		t.first[symbol+1] = t.first[symbol] + statesOf(share)
		if share < -1 || share > size {
			return nil
		}
	}
	if t.first[len(shares)] != size {
		return nil
	}
	free := size
	for symbol, share := range shares {
		if share < 0 {
			free--
			t.cells[free].symbol = uint8(symbol)
		}
	}
	at := 0
	for symbol, share := range shares {
		for range share {
			t.cells[at].symbol = uint8(symbol)
			for first := true; first || at >= free; first = false {
				at = (at + size>>1 + size>>3 + 3) & (size - 1)
			}
		}
	}
	seen := make([]int, len(shares))
	for state := range t.cells {
		c := &t.cells[state]
		n := statesOf(shares[c.symbol]) + seen[c.symbol]
		c.bits = uint8(log + 1 - width(n))
		c.base = uint16(n<<c.bits - size)
		t.states[t.first[c.symbol]+seen[c.symbol]] = uint16(state)
		seen[c.symbol]++
	}
	return t
}

// single returns the table of a symbol that is the only one.
func single(symbol int) *fse {
	shares := make([]int, symbol+1)
	shares[symbol] = 1
	return newFSE(0, shares)
}

func (t *fse) next(state int, r *backward) int {
	c := t.cells[state]
	return int(c.base) + r.read(int(c.bits))
}

// rank counts the earlier states of a state's symbol.
func (t *fse) rank(state int) int {
	c := t.cells[state]
	return (int(c.base)+len(t.cells))>>c.bits - statesOf(t.shares[c.symbol])
}

// state is the inverse of rank. It returns -1 if there is no such state.
func (t *fse) state(symbol, rank int) int {
	if symbol >= len(t.shares) || rank < 0 || rank >= statesOf(t.shares[symbol]) {
		return -1
	}
	return int(t.states[t.first[symbol]+rank])
}

// previous returns the state of a symbol that leads to another, and writes the bits that it takes. It keeps a failure, -1.
func (t *fse) previous(symbol, next int, w *bitWriter) int {
	if next < 0 || t.state(symbol, 0) < 0 {
		return -1
	}
	share, x := statesOf(t.shares[symbol]), next+len(t.cells)
	n := t.log + 1 - width(share)
	if x>>n < share {
		n--
	}
	w.write(x, n)
	return int(t.states[t.first[symbol]+x>>n-share])
}

const minLog = 5

// shareCode says how a share plus one is written when some states are left: in n bits, or one fewer if it is below short.
func shareCode(left int) (n, short int) {
	n = width(left + 1)
	return n, 1<<n - 2 - left
}

// readFSE returns the table described at the start of data, or nil, and what follows it.
func readFSE(data []byte, maxLog, symbols int) (*fse, []byte) {
	log, at := minLog+int(bitsAt(data, 0, 4)), 4
	if log > maxLog {
		return nil, nil
	}
	var shares []int
	for left := 1 << log; left > 0 && len(shares) <= symbols; {
		n, short := shareCode(left)
		v := int(bitsAt(data, at, n-1))
		at += n - 1
		if v >= short {
			v += int(bitsAt(data, at, 1)) * (1<<(n-1) - short)
			at++
		}
		shares, left = append(shares, v-1), left-statesOf(v-1)
		for more := 3; v == 1 && more == 3 && len(shares) <= symbols; at += 2 {
			more = int(bitsAt(data, at, 2))
			shares = append(shares, make([]int, more)...)
		}
	}
	if len(shares) > symbols || at > 8*len(data) {
		return nil, nil
	}
	return newFSE(log, shares), data[(at+7)/8:]
}

func (t *fse) appendTo(out []byte) []byte {
	w := bitWriter{out: out}
	w.write(t.log-minLog, 4)
	for symbol, left := 0, len(t.cells); left > 0; {
		v := t.shares[symbol] + 1
		switch n, short := shareCode(left); {
		case v < short:
			w.write(v, n-1)
		case v < 1<<(n-1):
			w.write(v, n)
		default:
			w.write(v+short, n)
		}
		symbol, left = symbol+1, left-statesOf(v-1)
		for more := 3; v == 1 && more == 3; symbol += more {
			for more = 0; more < 3 && t.shares[symbol+more] == 0; {
				more++
			}
			w.write(more, 2)
		}
	}
	return w.flush()
}
