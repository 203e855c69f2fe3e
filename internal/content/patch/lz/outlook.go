package lz

// An outlook is how far a token and the likeliest ones after it get, and at what price.
type outlook struct{ reach, price int }

const byteWorth = 4 * priceUnit

func (o outlook) value() int { return o.reach*byteWorth - o.price }

// against gives two features for how much better one outlook is than another.
func (o outlook) against(other outlook) (value, detail int) {
	if other.reach == 0 || o.reach == 0 {
		return 100, 100
	}
	return clamp((o.value()-other.value())>>3, 40), key(clamp(o.reach-other.reach, 4), clamp((o.price-other.price)>>3, 24))
}

// foresee takes a token, then the most valuable one at each step until it passes a position.
func (l *lane) foresee(t token, repeat, horizon, steps int) (o outlook) {
	s := l.situation()
	o.price = l.prices.of(&s, &l.window, t, repeat)
	for s.move(l.span.Dialect, t, repeat); steps > 0 && s.at < min(horizon, l.span.End); steps-- {
		best, bestRepeat, price := token{}, 0, l.prices.literal(&s, &l.window)
		weigh := func(t token, repeat int) {
			if p := l.prices.match(&s, t, repeat); t.length*byteWorth-p > max(best.length, 1)*byteWorth-price {
				best, bestRepeat, price = t, repeat, p
			}
		}
		front := l.front(s.at)
		for _, f := range front[max(len(front)-2, 0):] {
			weigh(token{int(f.length), int(f.distance)}, 0)
		}
		for i, distance := range s.repeats.Offered(l.span.Dialect, s.afterLiteral()) {
			if n := l.extent(s.at, int(distance), min(l.room(s.at), longest)); n >= l.least || n == 1 && i == 0 && !l.prices.zstd {
				weigh(token{n, int(distance)}, i+1)
			}
		}
		o.price += price
		s.move(l.span.Dialect, best, bestRepeat)
	}
	o.reach = s.at - l.at
	return o
}

// weigh works out the outlooks of the likeliest choices and puts them in order. It returns that of a literal.
func (l *lane) weigh(choices []choice) outlook {
	const mostWeighed = 3
	if len(choices) == 0 || l.depth < Thorough {
		return outlook{}
	}
	choices = choices[:min(len(choices), mostWeighed)]
	horizon := l.at + choices[0].length + 1
	for i := range choices {
		c := choices[i]
		c.outlook = l.foresee(c.token, c.repeat, horizon, 2)
		if i == 0 {
			horizon = l.at + c.reach
		}
		for ; i > 0 && choices[i-1].value() < c.value(); i-- {
			choices[i] = choices[i-1]
		}
		choices[i] = c
	}
	return l.foresee(token{}, 0, horizon, 3)
}
