package mix

import "math/bits"

// Linear is logistic regression on hashed features: each value of each feature
// has a weight, and their sum is the logit of a yes. It suits decisions that
// many weak signs bear on, and takes a fraction of a Model's time for each.
type Linear struct {
	// Coder may be replaced between decisions. What was learnt stays.
	Coder *Coder
	cells []cell
	shift uint8
}

// MaxFeatures bounds the features of one decision.
const MaxFeatures = 24

// A cell's weight is a logit, and its errors the sum of the squared errors that it has seen, both in 1/65536.
type cell struct{ weight, errors int32 }

const (
	errorsShift = 12
	mostErrors  = len(steps)<<errorsShift - 1
	mostWeight  = 16 << 16
)

// steps is 4096/sqrt(errors), so that a weight moves less the more it has had to.
var steps = func() (t [4096]int32) {
	for i := range t {
		t[i] = int32(1 << 22 / squareRoot(uint64(i+5)<<16))
	}
	return t
}()

// shares divides the learning rate, in 1/256, among a decision's features.
var shares = func() (t [MaxFeatures + 1]int32) {
	for n := 1; n < len(t); n++ {
		t[n] = int32(linearRate << 8 / squareRoot(uint64(n)<<16))
	}
	return t
}()

const linearRate = 270

func squareRoot(v uint64) (root uint64) {
	for bit := uint64(1) << 31; bit > 0; bit >>= 1 {
		if next := root | bit; next*next <= v {
			root = next
		}
	}
	return root
}

// NewLinear returns a model of 8 × 2^tableBits bytes that has learnt nothing.
func NewLinear(tableBits int) *Linear {
	return &Linear{cells: make([]cell, 1<<tableBits), shift: uint8(64 - tableBits)}
}

// Flag codes a yes or no. Each kind of decision has weights of its own.
func (l *Linear) Flag(kind int, yes bool, features ...int) bool {
	var used [MaxFeatures]*cell
	var sum int32
	salt := kind << 5
	for i, feature := range features {
		c := &l.cells[uint64(feature<<12+salt+i)*0x9e3779b97f4a7c15>>(l.shift&63)]
		used[i] = c
		sum += c.weight
	}
	p := squashed[min(max(sum>>8, -maxLogit), maxLogit)+maxLogit]
	var bit uint32
	if yes {
		bit = 1
	}
	bit = l.Coder.bit(bit, p)
	if miss := int32(bit<<16) - p; miss > 8 || miss < -8 {
		squared, step := (miss>>1)*(miss>>1)>>14, miss*shares[len(features)]>>8
		for _, c := range used[:len(features)] {
			c.errors = min(c.errors+squared, int32(mostErrors))
			c.weight = min(max(c.weight+(step*steps[c.errors>>errorsShift&4095]+1<<11)>>12, -mostWeight), mostWeight)
		}
	}
	return bit != 0
}

// Number codes v, which is below 2^47 and may depend on a and b. So is the result. It uses kind and kind+1.
func (l *Linear) Number(kind, v, a, b int) int {
	const widthBits, mostWidth, modelledDigits = 6, 47, 6
	node, want := 1, bits.Len(uint(v))
	for i := widthBits - 1; i >= 0; i-- {
		yes := l.Flag(kind, want>>i&1 != 0, node, a<<8+node, b<<8+node, (a*1021+b)<<8+node)
		node <<= 1
		if yes {
			node++
		}
	}
	width := min(node-1<<widthBits, mostWidth)
	got := min(width, 1)
	for i := width - 2; i >= 0; i-- {
		known := i<<6 | width
		if got < 1<<modelledDigits {
			known |= got << 12
		}
		yes := l.Flag(kind+1, v>>i&1 != 0, known, a<<20+known, b<<20+known)
		got <<= 1
		if yes {
			got++
		}
	}
	return got
}

// Pool leaves each of several models, which are of one size, with what all have learnt.
// A weight counts for as much as the errors that it has learnt from.
func Pool(models []*Linear) {
	for i := range models[0].cells {
		var weighted, total int64
		var most int32
		for _, l := range models {
			c := l.cells[i]
			weighted, total, most = weighted+int64(c.weight)*int64(c.errors+1), total+int64(c.errors+1), max(most, c.errors)
		}
		if weighted != 0 {
			pooled := cell{int32(weighted / total), most}
			for _, l := range models {
				l.cells[i] = pooled
			}
		}
	}
}
