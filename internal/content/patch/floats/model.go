package floats

import (
	"math/bits"

	"lodestar/internal/content/patch/mix"
)

// Magnitudes are compared as logarithms, which a float's own bits approximate.
const (
	// octave is a factor of two in a scale's units, and step the same in a logarithm's.
	octave, step = 1 << 12, 16
	// phases divide an octave, since the odds of each exponent depend on where in one the scale lies.
	phases = 8
	trends = 5 * 3
	// ranks is how many exponents near the expected one have a code of their own.
	ranks = 14
	// contexts tell apart the expected sizes of a change, in quarter octaves.
	contexts = 12 * 4
	// edges tell apart how near a change comes to a power of two, and from which side.
	edges = 11
	lift  = 32
)

// pulls is how far a magnitude moves a scale, by their ratio in steps from four
// octaves below to three above. It is 2^ratio - 1, so a scale settles at the mean
// magnitude, of which that is a far steadier measure than the mean logarithm.
var pulls = func() (p [7*step + 1]int32) {
	for i := range p {
		p[i] = (step+int32(i%step))<<(i/step)*octave/step>>4 - octave
	}
	return p
}()

// scale follows the size of recent magnitudes at three speeds. Weights keep one
// size along a row, and jump at its end.
type scale struct{ fast, steady, slow int32 }

func (s *scale) observe(logarithm int32) {
	follow := func(at *int32, patience int) {
		ratio := logarithm - *at/(octave/step)
		switch {
		case ratio > 8*step:
			*at += (ratio - 4*step) * (octave / step)
		case ratio < -8*step: // only the start of smaller numbers stays this low
			*at -= octave >> (patience - 2)
		default:
			*at += pulls[min(max(ratio+4*step, 0), 7*step)] >> patience
		}
		*at = max(*at, 0)
	}
	follow(&s.fast, 2)
	follow(&s.steady, 4)
	follow(&s.slow, 6)
}

// expect gives the scale's exponent, its phase, and a context for how it is moving.
func (s *scale) expect() (exponent, phase, trend int) {
	rising, high := int(s.fast-s.steady)*2/octave, int(s.steady-s.slow)*3/octave
	at := int(s.steady)
	if high == 0 {
		at = int(s.steady+s.slow) / 2
	}
	return at / octave, at % octave / (octave / phases), (min(max(rising, -2), 2)+2)*3 + min(max(high, -1), 1) + 1
}

// model is the statistics of one format.
type model struct {
	*coder
	format format
	zeros  int

	size      scale
	signs     [8]mix.Frequency
	history   uint32 // of signs
	exponents [trends + 1][phases][ranks + 1]mix.Frequency
	tops      [phases][ranks][4]mix.Frequency
	wasZero   bool

	// change is kept lift octaves up, so that it is never negative.
	change scale
	small  [3][phases]struct {
		flipped   mix.Frequency
		exponents [2][ranks + 1]mix.Frequency
		tops      [ranks][4]mix.Frequency
	}
	changed [2][contexts]mix.Frequency
	wasSame bool
	grows   [contexts]mix.Frequency
	lengths [edges][trends][contexts][ranks + 1]mix.Frequency
	seconds [edges][contexts / 2][ranks][8]mix.Frequency
}

// near codes a number by its rank among those around an expected one: that, one
// below, one above, two below and so on. ok is false if it is too far for that.
func (c *coder) near(odds *[ranks + 1]mix.Frequency, value, expected int) (_, rank int, ok bool) {
	for rank = range ranks {
		if candidate := expected + int(order[rank]); c.flag(&odds[rank], value == candidate) {
			return candidate, rank, true
		}
	}
	return 0, ranks - 1, false
}

// order leans downwards, as the exponents of any bell curve do.
var order = [ranks]int8{0, -1, 1, -2, -3, -4, 2, -5, -6, -7, -8, 3, -9, -10}

func (m *model) logarithm(magnitude uint32) int32 {
	return int32(magnitude >> (mantissas[m.format] - 4))
}

// alone codes a number by the size of those before it.
func (m *model) alone(value uint32) uint32 {
	signBit := m.format.signBit()
	sign := m.Counted(&m.signs[m.history&7], value/signBit)
	m.history = m.history<<1 | sign
	expected, phase, trend := m.size.expect()
	if m.wasZero {
		trend = trends
	}
	magnitude := m.magnitude(value&(signBit-1), expected, &m.exponents[trend][phase], &m.tops[phase])
	m.wasZero = magnitude == 0
	if !m.wasZero {
		m.size.observe(m.logarithm(magnitude))
	}
	return sign*signBit | magnitude
}

// magnitude codes an exponent near an expected one, and a mantissa whose first
// bits depend on how near.
func (m *model) magnitude(magnitude uint32, expected int, odds *[ranks + 1]mix.Frequency, tops *[ranks][4]mix.Frequency) uint32 {
	mantissa, signBit := mantissas[m.format], m.format.signBit()
	exponent, rank, ok := m.near(odds, int(magnitude>>mantissa), expected)
	if !ok && m.flag(&odds[ranks], magnitude == 0) {
		return 0
	} else if !ok {
		exponent = int(m.raw.code(magnitude>>mantissa, bits.Len32(signBit-1)-mantissa))
	}
	modelled := min(2, mantissa-m.zeros)
	rest := mantissa - modelled
	top := m.tree(tops[rank][:], magnitude>>rest, modelled)
	return (uint32(exponent)<<mantissa | top<<rest | m.raw.code(magnitude>>m.zeros, rest-m.zeros)<<m.zeros) & (signBit - 1)
}

// afresh codes a number whose earlier self is lost in the change: so many
// octaves below it, from 0 to 2.
func (m *model) afresh(value, earlier uint32, expected, phase, below int) uint32 {
	signBit, odds := m.format.signBit(), &m.small[below][phase]
	flipped := m.Counted(&odds.flipped, (value^earlier)/signBit)
	magnitude := m.magnitude(value&(signBit-1), expected, &odds.exponents[flipped], &odds.tops)
	m.change.observe(m.logarithm(magnitude) + lift*step)
	return (earlier/signBit^flipped)*signBit | magnitude
}

// against codes a number by how many representable ones lie between it and its
// earlier self. Training moves large and small weights about equally far, so that
// count is expected to be the recent changes' size over the gap between numbers here.
func (m *model) against(value, earlier uint32) uint32 {
	mantissa, signBit := mantissas[m.format], m.format.signBit()
	from, exponent := m.ordinal(earlier), int(earlier&(signBit-1)>>mantissa)
	distance := m.ordinal(value) - from

	gap := max(exponent, 1) - mantissa + m.zeros + lift
	expected, phase, trend := m.change.expect()
	if below := expected - lift - exponent; below >= 0 && !m.wasSame {
		return m.afresh(value, earlier, expected-lift, phase, min(below, 2))
	}
	expected -= gap
	context := min(max(expected+4, 0), 11)*4 + phase/2
	m.wasSame = !m.flag(&m.changed[count(m.wasSame)][context], distance != 0)
	if m.wasSame {
		if expected >= -1 {
			m.change.observe(int32(gap-2) * step)
		} else if expected >= -2 {
			m.change.observe(int32(gap-3) * step)
		}
		return m.number(from)
	}
	away := int64(1 - 2*count(from < 0))
	grows := m.flag(&m.grows[context], distance*away > 0)
	if !grows {
		away = -away
	}
	// Numbers lie twice as close below a power of two as above it.
	room := int(earlier&(1<<mantissa-1)) >> m.zeros
	if grows {
		room = 1<<(mantissa-m.zeros) - room
	}
	edge := 0
	if within := bits.Len(uint(room)) - expected; within <= 3 {
		edge, trend = 1+2*(3-max(within, -1))+count(grows), 0
	}
	size := uint32(distance * away)
	length, rank, ok := m.near(&m.lengths[edge][trend][context], bits.Len32(size), min(max(expected+1, 1), mantissa-m.zeros+2))
	if !ok {
		length = int(m.raw.code(uint32(bits.Len32(size)-1), 5)) + 1
	}
	length = min(max(length, 1), 32)
	if length > 1 {
		modelled := min(3, length-1)
		rest := length - 1 - modelled
		size = (1<<modelled|m.tree(m.seconds[edge][context/2][rank][:], size>>rest, modelled))<<rest | m.raw.code(size, rest)
	} else {
		size = 1
	}
	value = m.number(from + int64(size)*away)
	if length <= mantissa-m.zeros && expected >= -2 || expected < -2 && (length > 1 || m.change.steady == 0) {
		m.change.observe(int32(gap+length-1)*step + int32(uint64(size)<<4>>(length-1)&15))
	} else if length > mantissa-m.zeros {
		m.change.observe(max(m.logarithm(value&(signBit-1)), m.logarithm(earlier&(signBit-1))) + lift*step)
	}
	return value
}

// ordinal numbers the representable values in order, with -0 just below 0.
func (m *model) ordinal(value uint32) int64 {
	signBit := m.format.signBit()
	magnitude := int64(value & (signBit - 1) >> m.zeros)
	if value >= signBit {
		return ^magnitude
	}
	return magnitude
}

func (m *model) number(ordinal int64) uint32 {
	signBit := m.format.signBit()
	if ordinal < 0 {
		return uint32(^ordinal)<<m.zeros&(signBit-1) | signBit
	}
	return uint32(ordinal) << m.zeros & (signBit - 1)
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
