package lzma

import (
	"math"
	"slices"

	"lodestar/internal/content/patch/lz"
)

const (
	// horizon bounds the text that one parse weighs.
	horizon = 2 << 10
	// A match of niceLength is taken at once.
	niceLength = 64
)

// A step is the cheapest way known to a position: a token, and perhaps after that a literal and a
// repeat of the token's distance, which is how code differs from like code. A token of no length is absent.
type step struct {
	price    price
	distance uint32
	length   int16
	// tail is the length after the literal, or -1 if there is no literal.
	tail   int16
	repeat uint8
	// state and repeats are the coder's after the step. They are set once the parse gets there.
	state   uint8
	repeats lz.Repeats
}

func (s *step) size() int { return int(s.length + s.tail + 1) }

// parser picks the tokens that cost the fewest bits, as the shortest path through the text ahead.
type parser struct {
	*model
	finder *finder
	prices prices
	text   []byte
	// steps count from start, and are good up to reach.
	steps        [horizon + 2*maxLength + 2]step
	start, reach int
	tokens       []lz.Match
}

// parse returns the tokens from a position up to the next through which all paths lead.
func (p *parser) parse(start int) []lz.Match {
	p.start, p.reach = start, 0
	p.steps[0] = step{state: p.state, repeats: p.repeats}
	for i := 0; ; i++ {
		if length := p.leave(i); length > 0 {
			return p.path(i + length)
		} else if i+1 == p.reach || i+1 == horizon {
			return p.path(i + 1)
		}
		p.arrive(i + 1)
	}
}

// arrive works out the coder's state at a position.
func (p *parser) arrive(i int) {
	s := &p.steps[i]
	from := &p.steps[i-s.size()]
	s.state, s.repeats = from.state, from.repeats
	if s.length > 0 {
		s.state = stateAfter(s.state, s.repeat, int32(s.length))
		s.repeats.Use(lz.LZMA, false, s.distance, s.repeat)
	}
	if s.tail >= 0 {
		s.state = afterLiteral[s.state]
	}
	if s.tail > 0 {
		s.state = stateAfter(s.state, 1, int32(s.tail))
	}
}

func (p *parser) path(end int) []lz.Match {
	tokens := p.tokens[:0]
	for i := end; i > 0; i -= p.steps[i].size() {
		s := &p.steps[i]
		if s.tail > 0 {
			tokens = append(tokens, lz.Match{Length: int32(s.tail), Repeat: 1})
		}
		if s.tail >= 0 {
			tokens = append(tokens, lz.Match{})
		}
		if s.length > 0 {
			tokens = append(tokens, lz.Match{Length: int32(s.length), Distance: s.distance, Repeat: s.repeat})
		}
	}
	slices.Reverse(tokens)
	p.tokens = tokens
	return tokens
}

func (p *parser) extend(end int) {
	for ; p.reach < end; p.reach++ {
		p.steps[p.reach+1].price = math.MaxUint32
	}
}

// offer keeps a step from a position if it is the cheapest to its end, which is within reach.
func (p *parser) offer(i int, total price, length, tail int, distance uint32, repeat uint8) {
	if s := &p.steps[i+length+tail+1]; total < s.price {
		s.price, s.length, s.tail, s.distance, s.repeat = total, int16(length), int16(tail), distance, repeat
	}
}

// leave offers the steps from a position. If one is too long to doubt, it returns that length.
func (p *parser) leave(i int) (taken int) {
	at, here := p.start+i, &p.steps[i]
	ahead, state := p.text[at:min(at+maxLength, len(p.text))], here.state
	var repeated [len(here.repeats)]int
	longest := step{tail: -1}
	for which, distance := range here.repeats {
		if from := at - int(distance); from >= 0 && p.text[from] == ahead[0] {
			repeated[which] = common(p.text[from:], ahead)
		}
		if repeated[which] > int(longest.length) {
			longest.length, longest.distance, longest.repeat = int16(repeated[which]), distance, uint8(which+1)
		}
	}
	var matches []found
	if longest.length < niceLength {
		matches = p.finder.find(at)
	}
	if last := len(matches) - 1; last >= 0 && matches[last].length >= niceLength {
		longest.length, longest.distance, longest.repeat = int16(matches[last].length), uint32(matches[last].distance), 0
	}
	if longest.length >= niceLength {
		p.steps[i+longest.size()] = longest
		return longest.size()
	}

	p.extend(i + max(1, int(longest.length)))
	// Most positions lie within a match, where the next is so cheap that no literal can do better.
	if next := p.steps[i+1].price; next > here.price {
		p.offer(i, here.price+p.literalPrice(p.text, at, state, here.repeats[0]), 0, 0, 0, 0)
	}
	if repeated[0] > 0 {
		p.offer(i, here.price+p.repeatPrice(state, 0)+p.isLong[state][0].price(0), 1, -1, here.repeats[0], 1)
	} else if p.steps[i+1].length > 0 || p.steps[i+1].tail > 0 {
		p.offerTail(i, here.price, 0, here.repeats[0], 0)
	}
	for which, length := range repeated {
		if length >= minLength {
			p.offerRepeat(i, which, length)
		}
	}
	p.offerMatches(i, matches, max(repeated[0]+1, minLength))
	return 0
}

func (p *parser) offerRepeat(i, which, length int) {
	here := &p.steps[i]
	base, distance := here.price+p.repeatPrice(here.state, which), here.repeats[which]
	if which == 0 {
		base += p.isLong[here.state][0].price(1)
	}
	for n := minLength; n <= length; n++ {
		p.offer(i, base+p.prices.repeated[n], n, -1, distance, uint8(which+1))
	}
	p.offerTail(i, base+p.prices.repeated[length], length, distance, uint8(which+1))
}

// offerMatches offers each length from n on, at the nearest distance that has it.
func (p *parser) offerMatches(i int, matches []found, n int) {
	here := &p.steps[i]
	base := here.price + p.isMatch[here.state][0].price(1) + p.isRepeat[here.state].price(0)
	for _, match := range matches {
		if int(match.length) < n {
			continue
		}
		p.extend(i + int(match.length))
		distance := base + p.prices.distance(int32(n), match.distance)
		for ; n <= int(match.length); n++ {
			if n <= minLength+3 {
				distance = base + p.prices.distance(int32(n), match.distance)
			}
			p.offer(i, distance+p.prices.fresh[n], n, -1, uint32(match.distance), 0)
		}
		p.offerTail(i, distance+p.prices.fresh[n-1], n-1, uint32(match.distance), 0)
	}
}

// offerTail offers a token, which has cost total, with a literal and a repeat after it.
func (p *parser) offerTail(i int, total price, length int, distance uint32, repeat uint8) {
	at := p.start + i + length
	from := at + 1 - int(distance)
	if from < 1 || at+1+minLength > len(p.text) || le.Uint16(p.text[from:]) != le.Uint16(p.text[at+1:]) {
		return
	}
	tail, state := common(p.text[from:], p.text[at+1:min(at+1+niceLength, len(p.text))]), p.steps[i].state
	if length > 0 {
		state = stateAfter(state, repeat, int32(length))
	}
	end, after := i+length+1+tail, afterLiteral[state]
	p.extend(end)
	total += p.repeatPrice(after, 0) + p.isLong[after][0].price(1) + p.prices.repeated[tail]
	if total < p.steps[end].price {
		p.offer(i, total+p.literalPrice(p.text, at, state, distance), length, tail, distance, repeat)
	}
}
