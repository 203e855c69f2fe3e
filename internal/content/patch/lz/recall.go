package lz

// recalled is the base's token at the place that is like this one, carried over to the new text.
type recalled struct {
	token
	fate   int
	repeat int
	// at is the place in the guide, and same how much of the text there is the same, up to 32.
	at, same int
	moved    bool // the distance is not what it was
	refused  bool // it is known not to be the token
}

// What became of the base's token.
const (
	unknown = iota
	literal
	broken  // its source is gone
	intact  // it is as long as it was, and can be no longer
	clipped // it could be longer, as it could before
	grown   // it was as long as it could be, which is now longer
	shrunk
	// midway is added to the last four if the match started earlier.
	midway = 4
)

// settled reports whether nothing has changed around the token.
func (r *recalled) settled() bool {
	return r.fate == literal && r.same >= 8 || (r.fate == intact || r.fate == clipped) && r.same >= min(r.length+2, 32)
}

func (l *lane) recall() (r recalled) {
	g := &l.guide
	if len(g.text) == 0 {
		return r
	}
	for g.stretches[l.stretch+1].at <= l.at-l.from {
		l.stretch++
	}
	r.at = l.at - l.from + g.stretches[l.stretch].shift
	if r.at < 0 || r.at >= len(g.text) {
		return recalled{}
	}
	r.same = common(g.text[r.at:], l.window.text[l.at-l.window.base:], min(32, len(g.text)-r.at, l.size-l.at))
	old := g.covering(r.at)
	if int(old.at) > r.at {
		r.fate = literal
		return r
	}
	was, room := int(old.end)-r.at, l.room(l.at)
	source, offered := g.origin(r.at)-int(old.distance), l.repeats.Offered(l.span.Dialect, l.afterLiteral)
	guesses := [...]uint32{uint32(l.at-source) - l.moves.of(source), old.distance, uint32(l.at-source) - l.moves.of(source+1<<moveShift), 0}
	r.repeat = int(old.repeat)
	if r.repeat > 0 {
		guesses[0], guesses[3] = offered[r.repeat-1], guesses[0]
	}
	for _, distance := range guesses {
		if n := l.extent(l.at, int(distance), min(room, was+lookahead)); n > r.length {
			r.token = (token{n, int(distance)})
			if n >= was {
				break
			}
		}
	}
	end := int(old.end)
	switch r.moved = r.distance != int(old.distance); {
	case r.length < was:
		r.fate = shrunk
	case r.length == was:
		r.fate = intact
	case end < len(g.text) && r.length-was < lookahead && was < l.most && g.text[end] == l.window.text[l.at+was-l.window.base] && end%pageSize != 0:
		r.fate, r.length = clipped, was
	default:
		r.fate = grown
	}
	if r.length < l.least && (r.length == 0 || l.span.Dialect != LZMA || r.distance != int(offered[0])) {
		r.fate, r.token = broken, token{}
	} else if int(old.at) < r.at {
		r.fate += midway
	}
	return r
}

// seam tells what the base's stream did n bytes on: unknown, in a match, starting one, or a literal.
func (l *lane) seam(r *recalled, n int) int {
	if r.fate == unknown || r.at+n >= len(l.guide.text) {
		return 0
	}
	return 2 + clamp(int(l.guide.covering(r.at+n).at)-r.at-n, 1)
}
