package lz

import "math/bits"

// A price is a number of bits, in sixteenths.
const priceUnit = 16

// An odds is the probability of a 0 in 1/2048, less one half.
type odds int16

// bitPrices has the price of a bit by its probability in 1/128.
var bitPrices = func() (t [128]int) {
	for i := range t {
		// The logarithm, a bit at a time, by squaring.
		v, log := uint64(2*i+1), 0
		whole := bits.Len64(v) - 1
		v <<= 30 - whole
		for range 4 {
			v, log = v*v>>30, log<<1
			if v >= 2<<30 {
				v, log = v>>1, log+1
			}
		}
		t[i] = (8-whole)*priceUnit - log
	}
	return t
}()

type lengthOdds struct {
	notShort, long odds
	short, middle  [4][8]odds
	longs          [256]odds
}

// prices follows what tokens cost in the stream, as a compressor that seeks the cheapest
// parse does. It is close to LZMA's own model at the usual settings, and roughly zstd's.
type prices struct {
	zstd     bool
	learning bool

	isMatch, isLong [12][4]odds
	repeat          [12][4]odds
	lengths         [2]lengthOdds
	slots           [4][64]odds
	align           [16]odds
	literals        [8][0x300]odds
}

// situation is what a token's price depends on, besides the text.
type situation struct {
	at int
	// recent stands for the kinds of the last few tokens, as LZMA's state does.
	recent  int
	repeats Repeats
}

func (s *situation) afterLiteral() bool { return s.recent < 7 }

func (s *situation) move(d Dialect, t token, repeat int) {
	s.at += max(t.length, 1)
	if t.length == 0 {
		s.recent = int([...]uint8{0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 4, 5}[s.recent])
		return
	}
	s.repeats.Use(d, s.afterLiteral(), uint32(t.distance), uint8(repeat))
	if isRepeat := bit(repeat > 0); s.afterLiteral() {
		s.recent = 7 + isRepeat + bit(t.length == 1)
	} else {
		s.recent = 10 + isRepeat
	}
}

func (p *prices) bit(o *odds, one int) int {
	zero := int(*o) + 1024
	if p.learning {
		rate := 5 + 2*bit(p.zstd)
		*o += odds((2048-zero)>>rate&(one-1) - zero>>rate&-one)
	}
	return bitPrices[(zero^-one)>>4&127]
}

func (p *prices) tree(all []odds, v, n int) (price int) {
	for v |= 1 << n; v > 1; v >>= 1 {
		price += p.bit(&all[v>>1], v&1)
	}
	return price
}

func (p *prices) phase(s *situation) int { return s.at & 3 * bit(!p.zstd) }

func (p *prices) literal(s *situation, w *window) int {
	here := s.at - w.base
	price, b := p.bit(&p.isMatch[s.recent][p.phase(s)], 0), int(w.text[here])
	if p.zstd || here == 0 {
		return price + p.tree(p.literals[0][:], b, 8)
	}
	set, source := &p.literals[w.text[here-1]>>5], here-int(s.repeats[0])
	if s.afterLiteral() || source < 0 {
		return price + p.tree(set[:], b, 8)
	}
	expected, agreeing := int(w.text[source]), 0x100
	for b |= 0x100; b < 0x10000; {
		expected <<= 1
		price += p.bit(&set[agreeing+expected&agreeing+b>>8], b>>7&1)
		b <<= 1
		agreeing &^= expected ^ b
	}
	return price
}

func (p *prices) length(s *situation, length, repeat int) int {
	l, n := &p.lengths[bit(repeat > 0 && !p.zstd)], length-2
	switch {
	case n < 0:
		return 0
	case n < 8:
		return p.bit(&l.notShort, 0) + p.tree(l.short[p.phase(s)][:], n, 3)
	case n < 16:
		return p.bit(&l.notShort, 1) + p.bit(&l.long, 0) + p.tree(l.middle[p.phase(s)][:], n-8, 3)
	}
	return p.bit(&l.notShort, 1) + p.bit(&l.long, 1) + p.tree(l.longs[:], min(n-16, 255), 8)
}

func (p *prices) match(s *situation, t token, repeat int) int {
	price := p.bit(&p.isMatch[s.recent][p.phase(s)], 1) + p.length(s, t.length, repeat)
	for i := range min(repeat+1, 4) {
		price += p.bit(&p.repeat[s.recent][i], bit(repeat > i))
	}
	switch {
	case repeat == 1 && !p.zstd:
		return price + p.bit(&p.isLong[s.recent][p.phase(s)], bit(t.length > 1))
	case repeat > 0:
		return price
	case p.zstd:
		extra := min(width(t.distance+3)-1, 31)
		return price + p.tree(p.slots[0][:], extra, 5) + extra*priceUnit
	}
	d := t.distance - 1
	slot, extra := d, max(width(d)-2, 0)
	if extra > 0 {
		slot = 2*extra + 2 + d>>extra&1
	}
	price += p.tree(p.slots[min(t.length-2, 3)&3][:], slot&63, 6)
	if extra < 6 {
		return price + extra*priceUnit
	}
	return price + (extra-4)*priceUnit + p.tree(p.align[:], int(bits.Reverse8(uint8(d))>>4), 4)
}

// of returns the price of any token.
func (p *prices) of(s *situation, w *window, t token, repeat int) int {
	if t.length == 0 {
		return p.literal(s, w)
	}
	return p.match(s, t, repeat)
}

func (p *prices) learn(s *situation, w *window, t token, repeat int) {
	p.learning = true
	p.of(s, w, t, repeat)
	p.learning = false
}
