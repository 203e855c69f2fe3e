package lzma

import (
	"math/bits"
)

// A price is in 64ths of a bit.
type price uint32

const (
	bitPrice = 64
	// repriceEvery is how much text is parsed by one set of prices for lengths and distances.
	repriceEvery = 4 << 10
	// nearDistances have footers that are modelled whole.
	nearDistances = 128
)

// chancePrices has the price of each probability, in 512ths. It is counted in whole numbers, so that every processor makes the same block.
var chancePrices = func() (prices [512]uint16) {
	for i := range prices {
		p, log := uint64(2*i+1), 0
		for range bits.Len(bitPrice - 1) {
			p, log = p*p, 2*log
			for ; p >= 1<<31; p >>= 1 {
				log++
			}
		}
		prices[i] = uint16(10*bitPrice - log - bits.Len64(p) + 1)
	}
	return prices
}()

func (c chance) price(bit uint32) price {
	return price(chancePrices[(uint32(c+1024)^-bit)>>2&511])
}

func treePrice(chances []chance, v uint32, n int) (total price) {
	for node := v | 1<<n; node > 1; node >>= 1 {
		total += chances[node>>1].price(node & 1)
	}
	return total
}

func reversedPrice(chances []chance, v uint32, n int) price {
	return treePrice(chances, bits.Reverse32(v)>>(32-n), n)
}

// prices are those that take too long to work out for each token.
type prices struct {
	fresh, repeated [maxLength + 1]price
	slots           [4][64]price
	near            [4][nearDistances]price
	align           [16]price
}

func (l *lengths) fill(prices *[maxLength + 1]price) {
	for n := range uint32(maxLength + 1 - minLength) {
		switch at := &prices[minLength+n]; {
		case n < 8:
			*at = l.notShort.price(0) + treePrice(l.short[0][:], n, 3)
		case n < 16:
			*at = l.notShort.price(1) + l.long.price(0) + treePrice(l.middle[0][:], n-8, 3)
		default:
			*at = l.notShort.price(1) + l.long.price(1) + treePrice(l.longs[:], n-16, 8)
		}
	}
}

func (p *prices) update(m *model) {
	m.fresh.fill(&p.fresh)
	m.repeated.fill(&p.repeated)
	for kind := range p.slots {
		for slot := range uint32(2 * (positionBits + 1)) {
			p.slots[kind][slot] = treePrice(m.slots[kind][:], slot, 6)
			if int(slot) >= len(m.footers) {
				p.slots[kind][slot] += price(slot>>1-1-alignBits) * bitPrice
			}
		}
	}
	for d := range uint32(nearDistances) {
		var footer price
		slot := slotOf(d)
		if slot >= 4 {
			footer = reversedPrice(m.footers[slot][:], d, int(slot>>1-1))
		}
		for kind := range p.near {
			p.near[kind][d] = p.slots[kind][slot] + footer
		}
	}
	for low := range p.align {
		p.align[low] = reversedPrice(m.align[:], uint32(low), alignBits)
	}
}

func (p *prices) distance(length, distance int32) price {
	kind, d := min(length-minLength, 3), uint32(distance-1)
	if d < nearDistances {
		return p.near[kind][d]
	}
	return p.slots[kind][slotOf(d)] + p.align[d&15]
}

// literalPrice is for the byte at a position, in a state whose latest distance is given.
func (m *model) literalPrice(text []byte, at int, state uint8, distance uint32) price {
	var previous, agreeing, guide uint32
	if at > 0 {
		previous = uint32(text[at-1])
	}
	if state >= firstMatchState {
		agreeing, guide = 0x100, uint32(text[at-int(distance)])
	}
	set, total := &m.literals[previous>>(8-blockProps)], m.isMatch[state][0].price(0)
	for want := uint32(text[at]) | 0x100; want < 0x10000; want <<= 1 {
		guide <<= 1
		total += set[agreeing+guide&agreeing+want>>8].price(want >> 7 & 1)
		agreeing &^= guide ^ want<<1
	}
	return total
}

// repeatPrice is for naming one of the latest distances, counted from 0, up to the flag for a single byte or the length.
func (m *model) repeatPrice(state uint8, which int) price {
	total := m.isMatch[state][0].price(1) + m.isRepeat[state].price(1)
	switch which {
	case 0:
		return total + m.notFirst[state].price(0)
	case 1:
		return total + m.notFirst[state].price(1) + m.notSecond[state].price(0)
	}
	return total + m.notFirst[state].price(1) + m.notSecond[state].price(1) + m.isOld[state].price(uint32(which-2))
}
