package floats

import (
	"math"
	"math/bits"
)

// Only the encoder looks, so nothing here is part of the format.

const (
	// worthwhile is the most bits a byte that numbers may be expected to take.
	worthwhile = 7.4
	samples    = 192
)

// Likely reports whether most of data looks like numbers that vary in their last
// bits, as weights do and as text, code and tables do not.
func Likely(data []byte) bool {
	const probes = 32
	if len(data) < 4*blockSize {
		return false
	}
	found := 0
	for probe := range probes {
		if probe == probes/4 && found == 0 {
			return false
		}
		// In this order, the first few are spread over all of it.
		at := (len(data) - blockSize) / probes * (probe * 13 % probes)
		if b := recognise(data, at, block{}); b.format != plainBytes {
			found++
		}
	}
	return found > probes/2
}

// cost estimates the bits a byte of data as numbers, from the spread of their exponents.
func (f format) cost(data []byte) float64 {
	width, mantissa := widths[f], mantissas[f]
	exponents, sum := make([]int, 0, 2*samples), 0
	var tops [32]bool
	var set uint32
	step := width * max(1, len(data)/width/samples|1)
	for at := 0; at+width <= len(data); at += step {
		if magnitude := f.load(data[at:]) & (f.signBit() - 1); magnitude != 0 {
			exponents, sum = append(exponents, int(magnitude>>mantissa)), sum+int(magnitude>>mantissa)
			tops[magnitude>>(mantissa-5)&31], set = true, set|magnitude
		}
	}
	distinct := 0
	for _, seen := range tops {
		distinct += count(seen)
	}
	if distinct < 20 {
		return 8
	}
	mean, spread := float64(sum)/float64(len(exponents)), 0.0
	for _, exponent := range exponents {
		spread += math.Abs(float64(exponent) - mean)
	}
	spread /= float64(len(exponents))
	// Read as bfloat16, a float16's exponent is eight times as spread and costs the same.
	if mantissa != mantissas[half16] && (spread > 5 || mean < 64 || mean > 160) || spread > 4 && f == half16 {
		return 8
	}
	return (float64(1+mantissa-min(bits.TrailingZeros32(set), mantissa)) + max(math.Log2(spread+0.01)+2.3, 1)) / float64(width)
}

// recognise picks the format and alignment of the block at a place.
func recognise(target []byte, at int, last block) block {
	cost := func(b block) float64 {
		start, end := b.span(at, len(target))
		return b.format.cost(target[start:end])
	}
	// Changing costs a header and what the models have learnt.
	best, least := block{format: last.format}, worthwhile
	if last.format != plainBytes && last.format != half16 && cost(best) < worthwhile {
		return best
	}
	best = block{}
	for f := brain16; f < formats; f++ {
		for lead := range widths[f] {
			if c := cost(block{format: f, lead: lead}); c < least {
				best, least = block{format: f, lead: lead}, c
			}
		}
	}
	return best
}

// finder locates a block's earlier self by the signs of its numbers, which
// training seldom flips and which are as good as random.
type finder struct {
	source []byte
	// places gives the byte that holds the first of 32 signs, for each width.
	places [5]map[uint32]int
}

// indexEvery is well under a block, so that each has several chances.
const indexEvery = 1020

func (f *finder) plan(target []byte, at int, last block) block {
	b := recognise(target, at, last)
	start, end := b.span(at, len(target))
	b.shift = last.shift
	if b.format == plainBytes && last.format != plainBytes {
		// Zeros and constants among weights, which are cheap as either.
		if from, to := (block{format: last.format}).span(at, len(target)); to > from && f.resembles(target, from, to, last.shift, last.format) {
			b.format, start, end = last.format, from, to
		}
	}
	b.based = f.resembles(target, start, end, b.shift, b.format)
	if !b.based && b.format != plainBytes {
		if shift, found := f.search(target, start, end, b.format); found {
			b.based, b.shift = true, shift
		}
	}
	if b.format != plainBytes {
		var set uint32
		for i := start; i < end && set&1 == 0; i += widths[b.format] {
			set |= b.format.load(target[i:])
			if b.based {
				set |= b.format.load(f.source[i+b.shift:])
			}
		}
		b.zeros = min(bits.TrailingZeros32(set), mantissas[b.format])
	}
	return b
}

// resembles reports whether most numbers kept their sign and about their size.
func (f *finder) resembles(target []byte, start, end, shift int, format format) bool {
	if start+shift < 0 || end+shift > len(f.source) {
		return false
	}
	width, alike, all := widths[format], 0, 0
	for at := start + width - 1; at < end; at += 7 * width {
		now, was := target[at], f.source[at+shift]
		if format == half16 {
			now, was = now>>3, was>>3
		}
		alike, all = alike+count(now == was), all+1
	}
	if format == plainBytes {
		return 2*alike > all
	}
	signs := 0
	for at := start + width - 1; at < end; at += 7 * width {
		signs += count((target[at]^f.source[at+shift])>>7 == 0)
	}
	return 2*alike > all && 5*signs > 4*all
}

func (f *finder) search(target []byte, start, end int, format format) (shift int, found bool) {
	width := widths[format]
	if f.places[width] == nil {
		f.index(width)
	}
	if len(f.places[width]) == 0 {
		return 0, false
	}
	var signs uint32
	for at := start + width - 1; at < end; at += width {
		signs = signs<<1 | uint32(target[at]>>7)
		if place, ok := f.places[width][signs]; ok {
			shift = place - (at - 31*width)
			if shift == int(int32(shift)) && f.resembles(target, start, end, shift, format) {
				return shift, true
			}
		}
	}
	return 0, false
}

func (f *finder) index(width int) {
	f.places[width] = map[uint32]int{}
	for at := 0; at+33*width <= len(f.source); at += indexEvery {
		for place := at; place < at+width; place++ {
			var signs uint32
			for i := range 32 {
				signs = signs<<1 | uint32(f.source[place+i*width]>>7)
			}
			if signs != 0 && signs != math.MaxUint32 {
				f.places[width][signs] = place
			}
		}
	}
}
