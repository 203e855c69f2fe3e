package mix

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// network is how a Model blends its inputs from version.Second on. Six mixers
// each pick a set of weights in their own way, and a seventh blends their opinions.
type network struct {
	kernel
	// starts has, for each mixer, where each of its sets is in kernel.weights. It is 0 until first used.
	starts [mixers][]int32
	finals int // where the final weights start
	orders uint32
}

const (
	// A set of weights learns at lastRate+firstRate, and half of firstRate is gone after halfRate uses.
	firstRate, lastRate, halfRate = 0.02, 0.004, 1500
	finalRate                     = 0.0015
	// Each half of a new set of weights has about this sum.
	startingWeight = 1.2
)

func newNetwork(s Shape) *network {
	w := &network{orders: 1<<s.Orders - 1}
	w.count = s.Contexts + s.Guesses
	w.groups = (w.count + width - 1) / width
	w.rate, w.fade = lastRate, 1/(firstRate*halfRate)
	for i := range w.outlook {
		w.outlook[i] = 0.5
	}
	for i := range w.count {
		for h, o := range firstOutlook {
			w.outlooks[i][h] = float32(max(o, 1<<10)) / (1 << 22)
		}
	}
	for i, size := range [mixers]int{max(s.Coarse, 1) << s.Guesses, max(s.Fine, 1) << 3, 1 + s.Orders, s.Selectors[0], s.Selectors[1], s.Selectors[2]} {
		w.starts[i] = make([]int32, max(size, 1))
	}
	w.weights = make([]vector, 1+2*w.groups, 64)
	for i := range w.count {
		weight := startingWeight / float32(w.count+1)
		w.weights[1+i/width*2][i%width], w.weights[2+i/width*2][i%width] = weight, weight
	}
	w.finals = len(w.weights)
	for range max(s.Coarse, 1) {
		const share = 1.0 / mixers
		w.weights = append(w.weights, vector{share, share, share, share, share, share})
	}
	return w
}

// choose gives a mixer one of its sets of weights.
func (w *network) choose(mixer, set int) {
	if w.starts[mixer][set] == 0 {
		w.addSet(mixer, set)
	}
	w.sets[mixer] = int(w.starts[mixer][set])
}

// addSet copies the starting weights, which come first.
func (w *network) addSet(mixer, set int) {
	w.starts[mixer][set] = int32(len(w.weights))
	w.weights = append(w.weights, vector{firstRate, firstRate, firstRate, firstRate, firstRate, firstRate, firstRate, firstRate})
	w.weights = append(w.weights, w.weights[1:1+2*w.groups]...)
}

// prepare sets what holds for all the bits of a value.
func (w *network) prepare(m *Model) {
	w.final = w.finals + m.Coarse
	for i, set := range m.Selectors {
		w.choose(3+i, set)
	}
}

// point makes every input use the node'th cell of its row.
func (w *network) point(node uint32) {
	for i := 0; i < MaxWide; i += 8 {
		binary.LittleEndian.PutUint64(w.index[i:], uint64(node)*0x0101010101010101)
	}
}

// code predicts a bit from the cells, codes it, and learns from it.
func (w *network) code(c *Coder, bit uint32, coarse, fine int) uint32 {
	w.choose(0, coarse)
	w.choose(1, fine)
	var x float32
	if vectorized {
		w.choose(2, bits.OnesCount32(gather(&w.kernel)&w.orders))
		x = blend(&w.kernel)
	} else {
		w.choose(2, bits.OnesCount32(w.gatherInGo()&w.orders))
		x = w.blendInGo()
	}
	p := logistic(min(max(x, -mostLogit), mostLogit))
	chance := min(max(int32(p*65536), 1), 65535)
	if !c.rehearsing {
		bit = c.bit(bit, chance)
	}
	if bit == 0 {
		chance = 65536 - chance
	}
	c.spent += int32(math.Float32bits(65536)-math.Float32bits(float32(chance))) >> 15
	if step := (float32(bit) - p) * finalRate; vectorized {
		train(&w.kernel, bit, step)
	} else {
		w.learnInGo(bit, step)
	}
	return bit
}

// flag is Model.Flag, once the rows are found.
func (w *network) flag(m *Model, bit uint32) uint32 {
	n := len(m.Contexts)
	if m.coder.training {
		for _, cell := range w.rows[:n] {
			*cell = learnCell(*cell, bit)
		}
		return bit
	}
	w.prepare(m)
	w.point(0)
	agreeing := 0
	for i, g := range m.Guesses {
		w.rows[n+i] = &m.guessed[i][g.Trust][min(g.Value, 1)]
		agreeing |= int(min(g.Value, g.Trust, 1)) << i
	}
	return w.code(m.coder, bit, m.Coarse<<len(m.Guesses)|agreeing, m.Fine)
}

// symbol is Model.Symbol.
func (w *network) symbol(m *Model, v uint32, size int) uint32 {
	if m.coder.training {
		return m.show(v, size)
	}
	var buckets [MaxWide]*bucket
	var ahead lookup
	n := len(m.Contexts)
	w.prepare(m)
	for i, g := range m.Guesses {
		w.rows[n+i] = &m.guessed[i][g.Trust][0]
	}
	prefix, node := uint32(1), uint32(16)
	for shift := size - 1; shift >= 0; shift-- {
		if node >= 16 {
			m.findBuckets(&buckets, &ahead, prefix)
			if known := !m.coder.decoding || m.coder.rehearsing; known && shift >= 4 {
				m.foresee(&ahead, prefix<<4|v>>(shift-3)&15)
			}
			for i, b := range buckets[:n] {
				w.rows[i] = &b[0]
			}
			node = 1
		}
		w.point(node)
		agreeing := 0
		for i, g := range m.Guesses {
			state := uint8(2)
			if expected := (uint32(g.Value) | 1<<size) >> shift; expected>>1 == prefix && g.Trust > 0 {
				state, agreeing = uint8(expected&1), agreeing|1<<i
			}
			w.index[n+i] = state
		}
		bit := w.code(m.coder, v>>shift&1, m.Coarse<<len(m.Guesses)|agreeing, m.Fine<<3|min(size-1-shift, 7))
		prefix, node = prefix<<1|bit, node<<1|bit
	}
	return prefix - 1<<size
}

// show teaches a symbol to the contexts alone.
func (m *Model) show(v uint32, size int) uint32 {
	var buckets [MaxWide]*bucket
	var ahead lookup
	v &= 1<<size - 1
	for left := size; left > 0; left -= 4 {
		m.findBuckets(&buckets, &ahead, (v|1<<size)>>left)
		if left > 4 {
			m.foresee(&ahead, (v|1<<size)>>(left-4))
		}
		for shift, node := left-1, uint32(1); shift >= max(left-4, 0); shift-- {
			bit := v >> shift & 1
			for _, b := range buckets[:len(m.Contexts)] {
				b[node&15] = learnCell(b[node&15], bit)
			}
			node = node<<1 | bit
		}
	}
	return v
}
