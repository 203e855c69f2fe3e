package lz

import (
	"errors"
	"io"
	"math/bits"

	"lodestar/internal/content/patch/mix"
)

// The kinds of decision. A number takes two.
const (
	kindLayout = 2 * iota
	kindNextPage
	kindState
	kindAsBefore
	kindLiteral
	kindLoneLiteral
	kindChoice
	kindFullLength
	kindShorter
	kindOldLength
	kindLength
	kindStrayLikeBest
	kindStrayLikeOld
	kindStrayLength
	kindListed
	kindOccurrence
	kindDistance
	kindRepeat
)

// state is what the tokens before a position leave to those after it.
type state struct {
	at           int
	repeats      Repeats
	afterLiteral bool
}

// enter goes into a span at its start.
func (s *state) enter(span Span) {
	s.afterLiteral = false
	if span.Reset {
		s.repeats = FirstRepeats(span.Dialect)
	}
}

// replay moves past some matches, and on to a position.
func (s *state) replay(spans []Span, matches []Match, to int) {
	for i := spanAt(spans, s.at); s.at < to; i++ {
		if i == 0 && s.at == 0 || i > 0 && s.at == spans[i-1].End {
			s.enter(spans[i])
		}
		for ; len(matches) > 0 && matches[0].At < spans[i].End; matches = matches[1:] {
			m := matches[0]
			s.repeats.Use(spans[i].Dialect, s.afterLiteral || m.At > s.at, m.Distance, m.Repeat)
			s.at, s.afterLiteral = m.End(), false
		}
		if end := min(spans[i].End, to); s.at < end {
			s.at, s.afterLiteral = end, true
		}
	}
}

// A lane codes the tokens that start in one segment of each round.
type lane struct {
	*job
	model    *mix.Linear
	from, to int
	guide    guide
	stretch  int     // in the guide
	matches  []Match // given to an encoder, and made by a decoder
	state
	span Span
	// least and most bound the length of a match in the span's dialect.
	least, most int

	prices prices
	recent int // of the situation
	run    int
	// kinds has two bits for each of the latest tokens, and hits one, for whether it was as before.
	kinds, hits int
	streak      int
	// familiar counts the text whose tokens were as before, or which the guide holds.
	familiar int

	choices []choice
	listed  []int
	fronts  [128]front
	distant [8]line
	err     error
}

func newLane(j *job) *lane {
	return &lane{job: j, model: mix.NewLinear(min(bits.Len(uint(j.size))+2, 17)), listed: make([]int, 0, 2*j.depth)}
}

// A token is a match, or a literal if it is zero.
type token struct{ length, distance int }

func (l *lane) codeSegment() error {
	m := l.model
	if l.from > 0 {
		l.at = l.from + m.Number(kindState, l.at-l.from, 0, 0)
		l.afterLiteral = m.Flag(kindState, l.afterLiteral, 0)
		for i, distance := range l.repeats {
			l.repeats[i] = uint32(m.Number(kindState, int(distance), 1, 0))
		}
	}
	l.stretch = 0
	given := l.matches
	for i := spanAt(l.spans, l.at); l.at < l.to && l.err == nil; i++ {
		l.span, l.least, l.most = l.spans[i], 2, 273
		if l.span.Dialect == Zstd {
			l.least, l.most = 3, maxMatch
		}
		if i == 0 && l.at == 0 || i > 0 && l.at == l.spans[i-1].End {
			l.enter(l.span)
			if l.span.Reset {
				l.prices, l.recent = prices{}, 0
			}
		}
		l.prices.zstd = l.span.Dialect == Zstd
		if l.span.Dialect == Stored {
			l.at = l.span.End
		}
		for end := min(l.span.End, l.to); l.at < end && l.err == nil; {
			var want Match
			if l.in == nil && len(given) > 0 && given[0].At == l.at {
				want, given = given[0], given[1:]
			}
			l.codeToken(want)
		}
	}
	return l.err
}

// calm is how many tokens in a row must have been as before for the next to be taken on trust, with no search.
const calm = 24

func (l *lane) codeToken(want Match) {
	t, old := token{int(want.Length), int(want.Distance)}, l.recall()
	trusted := old.settled() && l.streak >= calm || l.finder == nil && old.fate != unknown && old.fate != broken
	if !trusted || !l.codeAsBefore(t == old.token, &old) {
		old.refused = trusted
		t = l.search(t, &old)
	} else {
		t = old.token
	}
	hit := bit(t == old.token && old.fate != unknown)
	l.hits, l.streak = l.hits<<1|hit, (l.streak+1)*hit
	if old.same >= 8 {
		l.familiar += max(t.length, 1)
	}
	marks := l.marks[l.at-l.window.base : l.to-l.window.base]
	if t.length == 0 {
		marks[0] = markLiteral
		l.learn(t, 0)
		l.at, l.run, l.kinds, l.afterLiteral = l.at+1, l.run+1, l.kinds<<2, true
		return
	}
	repeat := l.codeRepeat(t, want.Repeat, &old)
	if t.length > l.room(l.at) || t.length < l.least && (l.span.Dialect != LZMA || repeat != 1) ||
		t.distance < 1 || t.distance > min(l.at-l.span.Floor, MaxDistance) {
		l.err = ErrRecipe
		return
	}
	if l.in != nil {
		l.matches = append(l.matches, Match{At: l.at, Length: int32(t.length), Distance: uint32(t.distance), Repeat: repeat})
	}
	if t.length <= len(marks) {
		marks[t.length-1], marks[max(t.length-2, 0)] = markLast, markLastButOne
		marks[min(2, t.length-1)], marks[min(1, t.length-1)], marks[0] = markThird, markSecond, markFirst
	}
	l.learn(t, int(repeat))
	l.repeats.Use(l.span.Dialect, l.afterLiteral, uint32(t.distance), repeat)
	l.at, l.run, l.afterLiteral = l.at+t.length, 0, false
	l.kinds = l.kinds<<2 | (1 + bit(repeat > 0) + bit(t.length == 1))
}

func (l *lane) situation() situation { return situation{l.at, l.recent, l.repeats} }

func (l *lane) learn(t token, repeat int) {
	if s := l.situation(); l.depth >= Thorough {
		l.prices.learn(&s, &l.window, t, repeat)
		s.move(l.span.Dialect, t, repeat)
		l.recent = s.recent
	}
}

// Quick compressors index only the positions near the ends of tokens, so these tell which sources they could find.
const (
	markInside = iota
	markLiteral
	markFirst
	markSecond
	markThird
	markLastButOne
	markLast
	markUnknown
)

// mark returns the mark at a position. Those that other lanes are writing must not be read.
func (l *lane) mark(at int) int {
	if at < l.window.base || at >= l.at || at >= l.roundAt && at < l.from {
		return markUnknown
	}
	return int(l.marks[at-l.window.base])
}

func (l *lane) codeAsBefore(yes bool, old *recalled) bool {
	fate := old.fate
	return l.model.Flag(kindAsBefore, yes, key(fate, rough(l.streak)), key3(fate, rough(old.length), old.repeat), key(fate, old.same),
		key3(width(old.distance), width(l.streak), bit(old.moved)), key(fate, bits.OnesCount64(uint64(l.hits))), key(fate, l.kinds&63))
}

// codeRepeat codes whether a match names its distance as a repeat, where it could.
func (l *lane) codeRepeat(t token, want uint8, old *recalled) uint8 {
	for i, distance := range l.repeats.Offered(l.span.Dialect, l.afterLiteral) {
		if int(distance) == t.distance && l.model.Flag(kindRepeat, int(want) == i+1,
			key3(i, bit(l.afterLiteral), rough(t.length)), key3(i, old.repeat, bit(t == old.token)), key(i, rough(l.run))) {
			return uint8(i + 1)
		}
	}
	return 0
}

// room bounds the length of a match at a position.
func (l *lane) room(at int) int { return min(l.span.End-at, l.most) }

// A line is some text from before the window.
type line struct {
	at   int
	text []byte
}

// extent counts how much of the text at a position, up to limit, is a copy from a distance.
func (l *lane) extent(at, distance, limit int) int {
	w := &l.window
	if distance <= 0 || distance > at-l.span.Floor || limit <= 0 {
		return 0
	}
	if here := at - w.base; distance <= here {
		return common(w.text[here-distance:], w.text[here:], limit)
	}
	const lineSize = 1 << 10
	n := 0
	for n < limit {
		source := at + n - distance
		c := &l.distant[source/lineSize%len(l.distant)]
		if start := source - source%lineSize; c.text == nil || c.at != start {
			c.at, c.text = start, append(c.text[:0], make([]byte, lineSize)...)
			if _, err := w.blob.ReadAt(c.text, int64(start)); err != nil && !errors.Is(err, io.EOF) {
				l.err = err
			}
		}
		most := min(limit-n, c.at+lineSize-source)
		same := common(c.text[source-c.at:], w.text[at+n-w.base:], most)
		n += same
		if same < most {
			break
		}
	}
	return n
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}

func key(a, b int) int        { return a*1021 + b }
func key3(a, b, c int) int    { return key(key(a, b), c) }
func key4(a, b, c, d int) int { return key(key3(a, b, c), d) }
func clamp(v, most int) int   { return min(max(v, -most), most) }
func width(v int) int         { return bits.Len(uint(v)) }

// rough tells small numbers apart, and large ones by their width.
func rough(v int) int { return min(v, 8+width(v)) }
