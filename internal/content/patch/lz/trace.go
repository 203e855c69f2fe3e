package lz

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sort"

	"lodestar/internal/content/patch/scratch"
)

// A Trace is the text of some streams, end to end, and the tokens that they hold. Most of it is in scratch space.
type Trace struct {
	Text  scratch.Blob
	Spans []Span
	// matches has three varints for each: the literals before it, its length and repeat, and its distance.
	// One of no length only moves on.
	matches scratch.Blob
	marks   []mark
}

// A mark is a place where reading matches can start.
type mark struct{ at, offset int }

const markEvery = 16 << 10

// Join returns traces end to end.
func Join(traces []*Trace) (*Trace, error) {
	all := &Trace{}
	var texts, matches []scratch.Blob
	at, offset := 0, 0
	for _, t := range traces {
		for _, s := range t.Spans {
			s.End, s.Floor = s.End+at, s.Floor+at
			all.Spans = append(all.Spans, s)
		}
		for _, m := range t.marks {
			all.marks = append(all.marks, mark{m.at + at, m.offset + offset})
		}
		texts, matches = append(texts, t.Text), append(matches, t.matches)
		at, offset = at+int(t.Text.Size()), offset+int(t.matches.Size())
	}
	all.Text, all.matches = scratch.Join(texts...), scratch.Join(matches...)
	if len(all.Spans) > maxSpans {
		return nil, errSpans
	}
	return all, nil
}

const errSpans = Refusal("it has too many blocks")

// spanAt returns the index of the span that holds a position.
func spanAt(spans []Span, at int) int {
	return sort.Search(len(spans), func(i int) bool { return spans[i].End > at })
}

type matchWriter struct {
	out     *scratch.Writer
	pending []byte
	marks   []mark
	end     int
}

func newMatchWriter(store *scratch.Store) matchWriter {
	return matchWriter{out: store.NewWriter(), marks: []mark{{}}}
}

func (w *matchWriter) add(m Match) {
	if w.end-w.marks[len(w.marks)-1].at >= markEvery {
		_, _ = w.out.Write(w.pending) // finish reports a failure
		w.pending, w.marks = w.pending[:0], append(w.marks, mark{w.end, int(w.out.Size())})
	}
	w.pending = binary.AppendUvarint(w.pending, uint64(m.At-w.end))
	w.pending = binary.AppendUvarint(w.pending, uint64(m.Length)<<3|uint64(m.Repeat))
	w.pending = binary.AppendUvarint(w.pending, uint64(m.Distance))
	w.end = m.End()
}

func (w *matchWriter) finish(text scratch.Blob, spans []Span) (*Trace, error) {
	w.add(Match{At: int(text.Size())})
	_, _ = w.out.Write(w.pending)
	matches, err := w.out.Blob()
	return &Trace{Text: text, Spans: spans, matches: matches, marks: w.marks}, err
}

// matchReader reads a trace's matches in order. Past the last, next starts at the largest int.
type matchReader struct {
	in   *bufio.Reader
	held []byte
	next Match
	err  error
}

// seek goes to the first match that ends after a position.
func (r *matchReader) seek(t *Trace, at int) {
	from := t.marks[sort.Search(len(t.marks), func(i int) bool { return t.marks[i].at > at })-1]
	if r.in == nil {
		r.in = bufio.NewReaderSize(nil, 16<<10)
	}
	r.in.Reset(io.NewSectionReader(t.matches, int64(from.offset), t.matches.Size()-int64(from.offset)))
	for r.held, r.next = nil, (Match{At: from.at}); r.next.End() <= at; {
		r.advance()
	}
}

func (r *matchReader) advance() {
	for first := true; first || r.next.Length == 0; first = false {
		if len(r.held) < 3*binary.MaxVarintLen64 {
			_, _ = r.in.Discard(r.in.Buffered() - len(r.held))
			var err error
			if r.held, err = r.in.Peek(r.in.Size()); err != nil && !errors.Is(err, io.EOF) {
				r.held, r.err = nil, err
			}
			if len(r.held) == 0 {
				r.next = Match{At: math.MaxInt}
				return
			}
		}
		literals, a := binary.Uvarint(r.held)
		length, b := binary.Uvarint(r.held[a:])
		distance, c := binary.Uvarint(r.held[a+b:])
		r.held = r.held[a+b+c:]
		r.next = Match{At: r.next.End() + int(literals), Length: int32(length >> 3), Repeat: uint8(length & 7), Distance: uint32(distance)}
	}
}

// appendBefore reads the matches that start before a position.
func (r *matchReader) appendBefore(out []Match, end int) []Match {
	for ; r.next.At < end; r.advance() {
		out = append(out, r.next)
	}
	return out
}

// nearby is how much earlier text a Recorder or a Player keeps in memory, at least.
// Few matches reach further, and they read from scratch space, so any window fits.
const nearby = 2 << 20

// A Recorder makes a Trace from the tokens of a stream as it is decoded. Its first error stays, for EndSpan to return.
type Recorder struct {
	store   *scratch.Store
	limit   int
	text    []byte // the latest of it
	base    int    // the position of text[0]
	kept    []scratch.Blob
	keptAll scratch.Blob
	keptEnd int
	floor   int
	spans   []Span
	matches matchWriter
	err     error
}

// NewRecorder returns a Recorder for up to limit bytes of text.
func NewRecorder(store *scratch.Store, limit int64) *Recorder {
	return &Recorder{store: store, limit: int(limit), matches: newMatchWriter(store)}
}

// Size counts the text so far.
func (r *Recorder) Size() int { return r.base + len(r.text) }

// Forget puts the text so far out of the reach of matches.
func (r *Recorder) Forget() { r.floor = r.Size() }

// Reach counts the bytes that a match may go back.
func (r *Recorder) Reach() int { return r.Size() - r.floor }

// Literal adds one byte.
func (r *Recorder) Literal(b byte) { r.text = append(r.text, b) }

// Literals adds bytes.
func (r *Recorder) Literals(text []byte) { r.text = append(r.text, text...) }

// Back returns an earlier byte, or 0 for one out of reach.
func (r *Recorder) Back(distance int) byte {
	switch {
	case distance > r.Reach():
		return 0
	case distance <= len(r.text):
		return r.text[len(r.text)-distance]
	}
	var b [1]byte
	r.readKept(b[:], r.Size()-distance)
	return b[0]
}

func (r *Recorder) readKept(p []byte, at int) {
	if r.err == nil {
		_, r.err = r.keptAll.ReadAt(p, int64(at))
	}
}

// Copy adds a match, and reports whether its source is in reach.
func (r *Recorder) Copy(length int, distance uint32, repeat uint8) bool {
	d, at := int(distance), len(r.text)
	if d == 0 || d > r.Reach() || length > maxMatch {
		return false
	}
	r.matches.add(Match{At: r.Size(), Length: int32(length), Distance: distance, Repeat: repeat})
	r.text = slices.Grow(r.text, length)[:at+length]
	if d > at { // then d is past nearby, and all of the source has been kept
		r.readKept(r.text[at:], r.base+at-d)
		return true
	}
	for from := at - d; at < len(r.text); {
		at += copy(r.text[at:], r.text[from:at])
	}
	return true
}

// EndSpan ends a span, unless it would be empty.
func (r *Recorder) EndSpan(d Dialect, window uint32, reset bool) error {
	span, last := Span{End: r.Size(), Floor: r.floor, Window: window, Dialect: d, Reset: reset}, Span{Dialect: LZMA}
	if len(r.spans) > 0 {
		last = r.spans[len(r.spans)-1]
	}
	switch {
	case r.err != nil, span.End == last.End:
	case span.End > r.limit:
		r.err = ErrExpansion
	case d == Stored && last.Dialect == Stored && (span.Floor == last.Floor || window == 0):
		r.spans[len(r.spans)-1].End = span.End
	case len(r.spans) == maxSpans:
		r.err = errSpans
	default:
		r.spans = append(r.spans, span)
	}
	if len(r.text) >= 2*nearby {
		r.keep()
		r.base = r.Size() - nearby
		r.text = r.text[:copy(r.text, r.text[len(r.text)-nearby:])]
	}
	return r.err
}

// Write adds text that holds no tokens, and that no match refers to.
func (r *Recorder) Write(p []byte) (int, error) {
	r.Forget()
	r.Literals(p)
	return len(p), r.EndSpan(Stored, 0, false)
}

func (r *Recorder) keep() {
	if r.err == nil {
		var blob scratch.Blob
		blob, r.err = r.store.Keep(r.text[r.keptEnd-r.base:])
		if r.err == nil {
			r.kept, r.keptEnd = append(r.kept, blob), r.Size()
			r.keptAll = scratch.Join(r.kept...)
		}
	}
}

// Trace ends the Recorder.
func (r *Recorder) Trace() (*Trace, error) {
	r.keep()
	if r.err != nil {
		return nil, r.err
	}
	return r.matches.finish(r.keptAll, r.spans)
}

// window holds a stretch of a text that moves forward.
type window struct {
	blob scratch.Blob
	text []byte
	base int
}

// cover makes the window hold the text between two positions. Neither may be less than the last time.
func (w *window) cover(from, to int) error {
	w.text = w.text[:copy(w.text, w.text[min(from-w.base, len(w.text)):])]
	have := len(w.text)
	w.base, w.text = from, slices.Grow(w.text, to-from-have)[:to-from]
	_, err := io.ReadFull(io.NewSectionReader(w.blob, int64(from+have), int64(to-from-have)), w.text[have:])
	return err
}

// A Player gives out some of a trace, a span at a time.
type Player struct {
	trace     *Trace
	window    window
	reader    matchReader
	matches   []Match
	at, end   int
	floor     int
	readError error
}

// Play returns a Player for the text between two positions.
func (t *Trace) Play(from, to int) *Player {
	p := &Player{trace: t, window: window{blob: t.Text, base: from}, at: from, end: to}
	p.reader.seek(t, from)
	return p
}

// Position is where the next span starts.
func (p *Player) Position() int { return p.at }

// Finish fails unless all was played.
func (p *Player) Finish() error {
	if p.at != p.end {
		return ErrRecipe
	}
	return errors.Join(p.readError, p.reader.err)
}

// Stored returns the next n bytes, at most MaxSpan. They are good until the next call.
func (p *Player) Stored(n int) ([]byte, error) {
	w := &p.window
	if n > min(p.end-p.at, MaxSpan) || p.reader.next.At < p.at+n {
		return nil, errors.Join(ErrRecipe, p.reader.err)
	}
	p.at += n
	if p.at > w.base+len(w.text) {
		if err := w.cover(max(p.at-n-nearby, w.base), min(max(p.at, p.at-n+nearby), p.end)); err != nil {
			return nil, err
		}
	}
	return w.text[p.at-n-w.base : p.at-w.base], nil
}

// Next returns the text and the matches of the next span, which must be of a dialect. They are good until the next call.
func (p *Player) Next(d Dialect) ([]byte, []Match, error) {
	i := spanAt(p.trace.Spans, p.at)
	if i == len(p.trace.Spans) || p.trace.Spans[i].Dialect != d {
		return nil, nil, ErrRecipe
	}
	span := p.trace.Spans[i]
	p.floor, p.matches = span.Floor, p.reader.appendBefore(p.matches[:0], span.End)
	if len(p.matches) > 0 && p.matches[0].At < p.at {
		return nil, nil, ErrRecipe
	}
	text, err := p.Stored(span.End - p.at)
	return text, p.matches, err
}

// Byte returns the text at a position no later than the last span's end, or 0 if that is out of the span's reach.
func (p *Player) Byte(at int) byte {
	switch {
	case at < p.floor:
		return 0
	case at >= p.window.base:
		return p.window.text[at-p.window.base]
	}
	var b [1]byte
	if _, err := p.trace.Text.ReadAt(b[:], int64(at)); err != nil {
		p.readError = err
	}
	return b[0]
}
