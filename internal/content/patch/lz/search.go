package lz

import "slices"

// A choice is a match that the compressor may have weighed.
type choice struct {
	token
	repeat int
	// worth is roughly the bits that it saves.
	worth int
	// rank counts the longer ones that the finder gave, plus one; nearer is the length of the one before it.
	rank, nearer int
	outlook
}

var noChoice = choice{worth: -8}

// longest bounds the lengths by which choices are compared.
const longest = 273

// A front is what the finder gave for a position.
type front struct {
	after int // the position plus one
	count int
	found [maxFound]found
}

func (l *lane) reach(at int) int { return min(at-l.span.Floor, int(l.span.Window)) }

func (l *lane) front(at int) []found {
	if l.finder == nil {
		return nil
	}
	f := &l.fronts[at%len(l.fronts)]
	if f.after != at+1 {
		f.after = at + 1
		f.count = len(l.finder.nearest(f.found[:0], &l.window, at, l.reach(at), l.least, min(l.room(at), longest), int(l.depth)))
	}
	return f.found[:f.count]
}

func worth(t token, repeat int) int {
	if repeat > 0 {
		return 5*t.length - 3 - repeat
	}
	return 5*t.length - 7 - width(t.distance)
}

// list gives the choices here, likeliest first: the repeats, the nearest match of each length, and the base's.
func (l *lane) list(old *recalled) []choice {
	out, front, nearer := l.choices[:0], l.front(l.at), 0
	for i, f := range front {
		out = append(out, choice{token: token{int(f.length), int(f.distance)}, rank: len(front) - i, nearer: nearer})
		nearer = int(f.length)
	}
	limit, offered := min(l.room(l.at), longest), l.repeats.Offered(l.span.Dialect, l.afterLiteral)
next:
	for i, distance := range [...]int{int(offered[0]), int(offered[1]), int(offered[2]), int(offered[3]), old.distance} {
		repeat := (i + 1) % 5
		for k := range out {
			if c := &out[k]; c.distance == distance {
				if c.repeat == 0 {
					c.repeat = repeat
				}
				continue next
			}
		}
		if n := l.extent(l.at, distance, limit); n >= l.least || n == 1 && repeat == 1 && l.span.Dialect == LZMA {
			out = append(out, choice{token: token{n, distance}, repeat: repeat})
		}
	}
	for i := range out {
		c := out[i]
		c.worth = worth(c.token, c.repeat)
		for ; i > 0 && out[i-1].worth < c.worth; i-- {
			out[i] = out[i-1]
		}
		out[i] = c
	}
	l.choices = out
	return out
}

// best returns the likeliest match at a later position.
func (l *lane) best(at int, offered Repeats) choice {
	best := noChoice
	if at >= l.span.End {
		return best
	}
	weigh := func(t token, repeat int) {
		if w := worth(t, repeat); w > best.worth {
			best = choice{token: t, repeat: repeat, worth: w}
		}
	}
	for _, f := range l.front(at) {
		weigh(token{int(f.length), int(f.distance)}, 0)
	}
	for i, distance := range offered {
		if n := l.extent(at, int(distance), min(l.room(at), longest)); n >= l.least {
			weigh(token{n, int(distance)}, i+1)
		}
	}
	return best
}

func (c *choice) shape() int {
	return key3(rough(c.length), c.repeat, width(c.distance)*bit(c.repeat == 0))
}

func (c *choice) repeats() int { return bit(c.repeat > 0) }

// passed tells whether a match could have started earlier, in which case the compressor has turned it down once.
func (l *lane) passed(distance int) int {
	here := l.at - l.window.base
	if distance == 0 || distance >= here || l.window.text[here-1] != l.window.text[here-1-distance] {
		return 0
	}
	return 1 + bit(l.afterLiteral)
}

// resumes counts how far a match's distance serves again after one literal.
func (l *lane) resumes(c *choice) int {
	at := l.at + c.length + 1
	return rough(l.extent(at, c.distance, min(l.span.End-at, 32)))
}

// search codes a token as a literal, as one of the choices, or in full.
func (l *lane) search(t token, old *recalled) token {
	choices := l.list(old)
	fate := key(old.fate, bit(old.refused))
	trust := key3(fate, l.hits&3, min(l.streak, 4))
	if l.codeLiteral(t.length == 0, l.weigh(choices), choices, old, fate, trust) {
		return token{}
	}
	oldRank := slices.IndexFunc(choices, func(c choice) bool { return c.distance == old.distance })
	for i := range choices {
		c, rival, left := &choices[i], &noChoice, min(len(choices)-i-1, 3)
		if left > 0 {
			rival = &choices[i+1]
		}
		isOld := bit(oldRank == i) + 2*bit(oldRank > i)
		after, overlap := l.sequel(c)
		source := l.at - c.distance
		value, detail := c.against(rival.outlook)
		if l.model.Flag(kindChoice, t.distance == c.distance,
			value, detail, key(value>>2, isOld),
			key(trust, isOld),
			key4(fate, isOld, clamp(c.length-old.length, 3), c.repeat),
			key4(fate, isOld, l.seam(old, c.length), l.seam(old, rival.length)),
			key4(min(i, 4), left, c.repeat, min(c.rank, 3)),
			key3(clamp(c.worth-rival.worth, 30), c.repeats(), rival.repeats()),
			key4(clamp(c.length-rival.length, 8), c.repeat, rival.repeat, min(left, 1)),
			key(c.shape(), min(left, 1)),
			key(rival.shape(), c.repeats()),
			key4(l.mark(source), l.mark(source+1), min(c.length, 9), c.repeats()),
			key3(l.resumes(c), l.resumes(rival), min(left, 1)),
			key4(l.kinds&15, c.repeat, min(i, 2), left),
			key4(l.passed(c.distance), l.passed(rival.distance), left, c.repeats()),
			key3(clamp(overlap-c.length+rival.length, 4), clamp(c.worth-5*c.length-rival.worth+5*rival.length, 14), min(left, 1)),
			key4(rough(after.length), after.repeats(), min(overlap, 4), left),
		) {
			return token{l.codeLength(t.length, c, old, trust, &after, overlap), c.distance}
		}
	}
	return l.codeStray(t, choices, old)
}

func (l *lane) codeLiteral(yes bool, own outlook, choices []choice, old *recalled, fate, trust int) bool {
	if len(choices) == 0 {
		return l.model.Flag(kindLoneLiteral, yes, trust, key(fate, old.same), key(rough(l.run), l.kinds&15))
	}
	text := l.window.text
	here := l.at - l.window.base
	best, next := &choices[0], l.best(l.at+1, l.repeats)
	var later choice // the best repeat after two literals
	for i, distance := range l.repeats {
		if n := l.extent(l.at+2, int(distance), min(l.span.End-l.at-2, 32)); n > later.length {
			later.length, later.repeat = n, i+1
		}
	}
	brief := key(min(best.length, 4), best.repeats())
	lead := key3(clamp(next.length-best.length, 6), next.repeats(), best.repeats())
	source := l.at - best.distance
	value, detail := own.against(best.outlook)
	direct := 0
	if s := l.situation(); l.depth >= Thorough {
		direct = clamp((l.prices.literal(&s, &l.window)*min(best.length, 3)-l.prices.match(&s, best.token, best.repeat))>>3, 32)
	}
	return l.model.Flag(kindLiteral, yes,
		value, detail, key(value>>2, fate), key(direct, min(best.length, 4)),
		key(trust, bit(best.distance == old.distance)),
		key(fate, old.same),
		key3(fate, rough(old.length), clamp(best.length-old.length, 3)),
		key4(fate, l.seam(old, 1), l.seam(old, best.length), min(best.length, 3)),
		key(fate, lead),
		best.shape(),
		key(lead, min(best.length, 8)),
		key3(clamp(next.worth-best.worth, 24), next.repeats(), best.repeats()),
		key(next.shape(), brief),
		key(l.kinds&63, brief),
		key(int(text[here]), brief),
		key3(int(text[here]), int(text[max(here-1, 0)]), min(best.length, 3)),
		key(int(text[min(here+1, len(text)-1)]), brief),
		key3(clamp(later.length+2-best.length, 8), later.repeat, brief),
		key4(l.mark(source), l.mark(source+1), min(best.length, 9), best.repeats()),
		key4(l.passed(best.distance), rough(best.length), best.repeats(), min(l.run, 3)),
		key3(l.at&3, min(best.length, 3), best.repeat),
	)
}

// sequel returns the likeliest match after a choice, and how far back into the choice that could start.
func (l *lane) sequel(c *choice) (after choice, overlap int) {
	if l.finder == nil || c.length == longest {
		return noChoice, 0
	}
	repeats := l.repeats
	repeats.Use(l.span.Dialect, l.afterLiteral, uint32(c.distance), uint8(c.repeat))
	after = l.best(l.at+c.length, repeats.Offered(l.span.Dialect, false))
	text, last := l.window.text, l.at+c.length-1-l.window.base
	for after.distance > 0 && overlap < c.length && last-overlap >= after.distance && text[last-overlap] == text[last-overlap-after.distance] {
		overlap++
	}
	return after, overlap
}

// codeLength asks of each length in turn, from the longest, since a match is seldom cut by much.
func (l *lane) codeLength(want int, c *choice, old *recalled, trust int, after *choice, overlap int) int {
	const mostAsked = 32
	full, least, isOld := c.length, l.least-bit(c.repeat == 1 && l.span.Dialect == LZMA), bit(c.distance == old.distance)
	if full == longest {
		full = l.extent(l.at, c.distance, l.room(l.at))
	}
	// What each cut costs, if the sequel makes up for it.
	var costs [mostAsked + 1]int
	s := l.situation()
	cuts := min(overlap, full-least, mostAsked) * bit(full < longest && l.depth >= Thorough)
	for cut := 0; cut <= cuts && cuts > 0; cut++ {
		next := situation{at: l.at + full - cut, recent: 7 + c.repeats()}
		costs[cut] = l.prices.match(&s, token{full - cut, c.distance}, c.repeat) + l.prices.match(&next, token{min(after.length+cut, longest), after.distance}, after.repeat)
	}
	for n := full; n > least; n-- {
		cut := full - n
		if cut == 1 && isOld == 1 && old.length < n-4 && l.model.Flag(kindOldLength, want == old.length, trust) {
			return old.length
		} else if cut == mostAsked {
			return least + l.model.Number(kindLength, want-least, width(n), 0)
		}
		kind, spare := kindShorter, clamp(overlap-cut, 3)
		if cut == 0 {
			kind = kindFullLength
		}
		saving := 100
		if cut < cuts {
			saving = clamp((slices.Min(costs[cut+1:cuts+1])-costs[cut])>>2, 24)
		}
		if l.model.Flag(kind, want == n,
			saving, key3(saving>>2, isOld, l.seam(old, n)),
			key3(trust, isOld, clamp(n-old.length, 1)),
			key4(l.seam(old, n), old.fate, isOld, spare),
			key3(cut, spare, after.repeats()),
			key3(min(n, 20), c.repeats(), spare),
			key3(clamp(n-c.nearer, 3), c.repeats(), spare),
			key3(min(after.length+cut, 20), after.repeats(), spare),
			key(int(l.window.text[l.at+n-1-l.window.base]), bit(spare > 0)),
			key3((l.at+n)&3, min(n-least, 3), bit(spare > 0)),
			key4(min(n, 20), min(after.length+cut, 20), bit(spare > 0), 2*c.repeats()+after.repeats()),
		) {
			return n
		}
	}
	return least
}

// codeStray codes a match that is none of the choices: its length, then which occurrence of that text it copies.
func (l *lane) codeStray(t token, choices []choice, old *recalled) token {
	m, best := l.model, &noChoice
	if len(choices) > 0 {
		best = &choices[0]
	}
	switch {
	case best.length >= l.least && m.Flag(kindStrayLikeBest, t.length == best.length,
		rough(best.length), best.repeats(), key3(old.fate, bit(old.length == best.length), l.seam(old, best.length))):
		t.length = best.length
	case old.length >= l.least && m.Flag(kindStrayLikeOld, t.length == old.length, old.fate, clamp(old.length-best.length, 2)):
		t.length = old.length
	default:
		t.length = max(m.Number(kindStrayLength, t.length, rough(best.length), l.seam(old, best.length)), 1)
	}
	if t.length > l.room(l.at) {
		return t
	}
	listed := l.listed[:0]
	if l.finder != nil {
		listed = slices.DeleteFunc(l.finder.occurrences(listed, &l.window, l.at, l.reach(l.at), t.length), func(distance int) bool {
			return slices.ContainsFunc(choices, func(c choice) bool { return c.distance == distance })
		})
	}
	if len(listed) == 0 || !m.Flag(kindListed, slices.Contains(listed, t.distance), rough(t.length), rough(len(listed)), bit(t.length > best.length)) {
		t.distance = m.Number(kindDistance, t.distance, rough(t.length), 0)
		return t
	}
	for i, distance := range listed[:len(listed)-1] {
		source := l.at - distance
		goesOn := l.extent(l.at+t.length, distance, min(l.span.End-l.at-t.length, 1))
		if m.Flag(kindOccurrence, t.distance == distance, key(rough(i), rough(len(listed)-i)),
			key4(l.mark(source), l.mark(source+1), l.mark(source+2), goesOn), key3(l.passed(distance), goesOn, min(t.length, 9)), key(width(distance), l.mark(source))) {
			return token{t.length, distance}
		}
	}
	return token{t.length, listed[len(listed)-1]}
}
