package mix

import (
	"math"
	"unsafe"
)

// The kernel is the work that a network does for each bit. This file defines
// it, and the assembly does the same operations in the same order, eight at a
// time. All are exact in IEEE 754. Every product is converted to float32, which
// keeps a compiler from fusing it with a sum and so rounding it differently.

const (
	// MaxWide bounds a network's contexts and guesses together.
	MaxWide = 32
	width   = 8 // numbers in a vector
	mixers  = 6

	// lnUnit turns a difference between two floats' bits into about the logarithm of their ratio.
	lnUnit  = float32(math.Ln2 / (1 << 23))
	perUnit = 1 / lnUnit
	// mostLogit bounds a mixer's opinion.
	mostLogit = 12
	// An outlook stays this far from certainty, and so from the slow floats near zero.
	doubt       = 1.0 / (1 << 14)
	outlookRate = 1.0 / 128
)

// A cell is what one context remembers about one binary decision, in a network:
//
//	bits 31..14  the probability of a 1, less one half, signed
//	bits 13..8   how many bits it has seen, up to mostSeen
//	bits  7..0   its history, as in a slot
const (
	cellShift = 14
	cellHalf  = 1 << 17
	mostSeen  = 63
)

type vector [width]float32

type kernel struct {
	// The i'th input's cell is index[i] after rows[i].
	rows  [MaxWide]*slot
	index [MaxWide]uint8
	// inputs are in groups of eight.
	count, groups int

	// A set of weights is its boost to the learning rate, then two vectors for each group.
	weights []vector
	sets    [mixers]int
	// final is the vector that blends the mixers.
	final int
	// A set learns at rate plus its boost, which falls by fade times its square.
	rate, fade float32

	cells    [MaxWide]uint32
	outlook  [MaxWide]float32
	inputs   [2 * MaxWide / width]vector
	opinions vector

	newCells    [MaxWide]uint32  //nolint:unused // The assembly's.
	newOutlook  [MaxWide]float32 //nolint:unused // The assembly's.
	corrections vector           //nolint:unused // The assembly's.

	// outlooks has, for each input, the probability of a 1 after each history.
	outlooks [MaxWide][256]float32
}

func logit(p, q float32) float32 {
	return float32(float32(int32(math.Float32bits(p)-math.Float32bits(q))) * lnUnit)
}

func logistic(x float32) float32 {
	odds := math.Float32frombits(uint32(int32(x*perUnit) + 127<<23))
	return odds / (1 + odds)
}

func (v *vector) sum() float32 {
	return ((v[0] + v[1]) + (v[2] + v[3])) + ((v[4] + v[5]) + (v[6] + v[7]))
}

func (k *kernel) cell(i int) *slot {
	return (*slot)(unsafe.Add(unsafe.Pointer(k.rows[i]), 4*int(k.index[i])))
}

// gatherInGo computes the inputs. It returns a bit for each cell that has seen nothing; those past count mean nothing.
func (k *kernel) gatherInGo() (unseen uint32) {
	for i := range k.count {
		k.cells[i] = *k.cell(i)
		k.outlook[i] = k.outlooks[i][uint8(k.cells[i])]
	}
	for i, v := range k.cells[:width*k.groups] {
		const margin = 32
		p, seen, o := int32(v)>>cellShift, float32(v>>8&mostSeen), k.outlook[i]
		k.inputs[i/width*2][i%width] = logit(float32(cellHalf+margin+p), float32(cellHalf+margin-p)) * (seen / (seen + 0.5))
		k.inputs[i/width*2+1][i%width] = logit(o, 1-o)
		if seen == 0 {
			unseen |= 1 << i
		}
	}
	return unseen
}

// blendInGo returns the logit of a 1.
func (k *kernel) blendInGo() float32 {
	for m, set := range k.sets {
		var sum vector
		for g := range 2 * k.groups {
			w, in := &k.weights[set+1+g], &k.inputs[g]
			for i := range width {
				sum[i] += float32(w[i] * in[i])
			}
		}
		k.opinions[m] = min(max(sum.sum(), -mostLogit), mostLogit)
	}
	var sum vector
	for i, w := range k.weights[k.final] {
		sum[i] = float32(w * k.opinions[i])
	}
	return sum.sum()
}

// learnInGo takes the bit, and the step for the final weights.
func (k *kernel) learnInGo(bit uint32, step float32) {
	y := float32(bit)
	for i, opinion := range k.opinions {
		k.weights[k.final][i] += float32(opinion * step)
	}
	for m, set := range k.sets {
		boost := k.weights[set][0]
		step := float32((y - logistic(k.opinions[m])) * (boost + k.rate))
		boost -= float32(float32(boost*boost) * k.fade)
		k.weights[set] = vector{boost, boost, boost, boost, boost, boost, boost, boost}
		for g := range 2 * k.groups {
			w, in := &k.weights[set+1+g], &k.inputs[g]
			for i := range width {
				w[i] += float32(in[i] * step)
			}
		}
	}
	aim := [2]float32{doubt, 1 - doubt}[bit]
	for i, v := range k.cells[:k.count] {
		*k.cell(i) = learnCell(v, bit)
		k.outlooks[i][uint8(v)] = k.outlook[i] + float32((aim-k.outlook[i])*outlookRate)
	}
}

// cellRates is the share of its error that a cell corrects, by how many bits it has seen.
var cellRates = func() (t [mostSeen + 1]float32) {
	for i := range t {
		n := float32(i)
		t[i] = 1 / ((n + 1.5) + float32(float32(n*n)*float32(n*(1.0/2048))))
	}
	return t
}()

func learnCell(v, bit uint32) uint32 {
	p, seen := int32(v)>>cellShift, v>>8&mostSeen
	p += int32(float32(int32(bit)*(2*cellHalf-1)-cellHalf-p) * cellRates[seen])
	return uint32(p)<<cellShift | min(seen+1, mostSeen)<<8 | nextHistory[bit&1][uint8(v)]
}
