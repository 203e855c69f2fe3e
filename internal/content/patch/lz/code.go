package lz

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/platform/urgency"
)

// The text is coded in rounds of up to four segments, each on a lane of its own.
// The lanes work at once, share the finder, and pool what they have learnt after each round.
//
// The code is a series of sections, each after its length: the depth and the
// spans; then for each round the pages of its guides, and each segment's tokens.
const (
	segmentSize = 512 << 10
	lanes       = 4
	roundSize   = lanes * segmentSize
	// lookahead is how far past a round the finder is filled.
	lookahead = 1 << 10
)

// Depth is how many links of a chain the finder follows. Without a finder, coding is quick but only the base's tokens help.
// From Thorough on, choices are also weighed by their prices in the stream.
type Depth int

// The depths that are worth using.
const (
	NoFinder Depth = 0
	Shallow  Depth = 6
	Thorough Depth = 32
	maxDepth Depth = 64
)

// Options are for coding a trace.
type Options struct {
	// Base is a trace that both ends have, or nil.
	Base *Trace
	// Depth is for Encode only.
	Depth Depth
	// Reserve, unless it is nil, waits until there is memory.
	Reserve func(ctx context.Context, size int64) (giveBack func(), err error)
}

// job is the coding of one trace, in either direction.
type job struct {
	spans []Span
	size  int
	depth Depth
	base  *Trace // or nil

	window window
	// marks says, for each byte of the window, where in its token it lies.
	marks  []byte
	finder *finder // or nil
	moves  moves
	lanes  []*lane
	// roundAt is where the round starts.
	roundAt int

	// An encoder has the first four, and a decoder the others.
	out       io.Writer
	reader    matchReader
	landmarks *landmarks
	state     state
	in        *bufio.Reader
	writer    matchWriter
}

// Encode writes a trace's spans and tokens, for a reader that has its text.
// It returns how many bytes of the text are like nothing in the base.
func Encode(ctx context.Context, w io.Writer, t *Trace, o Options) (novel int, err error) {
	j := &job{spans: slices.Clone(t.Spans), size: int(t.Text.Size()), depth: o.Depth, base: o.Base, window: window{blob: t.Text}, out: w}
	j.reader.seek(t, 0)
	if err := j.run(ctx, o); err != nil {
		return 0, err
	}
	novel = j.size
	for _, l := range j.lanes {
		novel -= l.familiar
	}
	return novel, j.reader.err
}

// Decode reads what Encode wrote, and no more.
func Decode(ctx context.Context, store *scratch.Store, code *bufio.Reader, text scratch.Blob, o Options) (*Trace, error) {
	j := &job{size: int(text.Size()), base: o.Base, window: window{blob: text}, in: code, writer: newMatchWriter(store)}
	if err := j.run(ctx, o); err != nil {
		return nil, err
	}
	return j.writer.finish(text, j.spans)
}

// begin starts a section.
func (j *job) begin(model *mix.Linear) error {
	// No token takes more than a few hundred bits, and no real one near that.
	const mostBytes = 16 * segmentSize
	var arena offheap.Arena // the smallest tables are on the heap, so there is nothing to free
	if j.in == nil {
		model.Coder = mix.NewEncoder(&arena, mix.MinTableBits)
		return nil
	}
	length, err := binary.ReadUvarint(j.in)
	if err != nil || length > mostBytes {
		return errors.Join(ErrRecipe, err)
	}
	section := make([]byte, length)
	_, err = io.ReadFull(j.in, section)
	model.Coder = mix.NewDecoder(&arena, mix.MinTableBits, section)
	return err
}

// end ends a section.
func (j *job) end(model *mix.Linear) error {
	if j.in != nil {
		if model.Coder.Overrun() {
			return ErrRecipe
		}
		return nil
	}
	section := model.Coder.Finish()
	_, err := j.out.Write(append(binary.AppendUvarint(nil, uint64(len(section))), section...))
	return err
}

func (j *job) section(model *mix.Linear, code func(*mix.Linear) error) error {
	if err := j.begin(model); err != nil {
		return err
	}
	return errors.Join(code(model), j.end(model))
}

func (j *job) run(ctx context.Context, o Options) (err error) {
	layout := mix.NewLinear(14)
	if err := j.section(layout, j.codeSpans); err != nil {
		return err
	}
	reach, start := 0, 0
	for _, s := range j.spans {
		if s.Dialect != Stored {
			reach = max(reach, min(int(s.Window), s.End-s.Floor, maxReach), 1)
		}
		start = s.End
	}
	if reach == 0 {
		return nil
	}
	held := min(reach+roundSize+maxMatch+lookahead, start)
	need := 2*held + 12*min(j.size, roundSize) + 4<<20 + finderMemory(reach, j.size)*bit(j.depth > 0)
	if o.Reserve != nil {
		giveBack, err := o.Reserve(ctx, int64(need))
		if err != nil {
			return err
		}
		defer giveBack()
	}
	var arena offheap.Arena
	defer arena.Free()
	j.window.text, j.marks = offheap.Make[byte](&arena, held)[:0], offheap.Make[byte](&arena, held)
	if j.depth > 0 {
		j.finder = newFinder(&arena, reach, j.size)
	}
	if j.base != nil {
		j.moves = newMoves(int(j.base.Text.Size()))
		if j.in == nil {
			if j.landmarks, err = findLandmarks(j.base.Text); err != nil {
				return err
			}
		}
	}
	for at := 0; at < min(j.size, roundSize); at += segmentSize {
		j.lanes = append(j.lanes, newLane(j))
	}
	for j.roundAt = 0; j.roundAt < j.size && err == nil; j.roundAt += roundSize {
		err = errors.Join(j.round(layout, reach), urgency.Yield(ctx))
	}
	return err
}

func (j *job) codeSpans(m *mix.Linear) error {
	j.depth = Depth(m.Number(kindLayout, int(j.depth), 0, 0))
	last, lastSize, usual := Span{}, 0, 0
	for i := 0; last.End < j.size; i++ {
		if j.in != nil {
			j.spans = append(j.spans, Span{End: last.End + 1})
		}
		s := &j.spans[i]
		const fresh, reset, widened, whole, final = 4, 8, 16, 32, 64
		size := s.End - last.End
		kind := int(s.Dialect) | fresh*bit(s.Floor != last.Floor) | reset*bit(s.Reset) | widened*bit(s.Window != last.Window) |
			whole*bit(size == usual) | final*bit(s.End == j.size)
		kind = m.Number(kindLayout, kind, 1, 1+int(last.Dialect)+4*bit(lastSize == usual))
		s.Dialect, s.Reset, s.Floor = Dialect(kind&3), kind&reset != 0, last.Floor
		if kind&fresh != 0 {
			s.Floor = last.End
		}
		if kind&widened != 0 {
			last.Window = uint32(m.Number(kindLayout, int(s.Window), 2, 0))
		}
		switch {
		case kind&final != 0:
			size = j.size - last.End
		case kind&whole != 0:
			size = usual
		default:
			size = m.Number(kindLayout, size, 3, kind)
		}
		if size&(size-1) == 0 && size > usual || size == lastSize {
			usual = size
		}
		s.End, s.Window = last.End+size, last.Window
		if size == 0 || s.End > j.size || s.Dialect >= dialects || s.Dialect != Stored && size > MaxSpan || i == maxSpans || m.Coder.Overrun() {
			return ErrRecipe
		}
		last, lastSize = *s, size
	}
	if j.depth > maxDepth {
		return ErrRecipe
	}
	return nil
}

func eachLane(all []*lane, visit func(*lane) error) error {
	var group errgroup.Group
	for _, l := range all {
		group.Go(offheap.Guarded(func() error { return visit(l) }))
	}
	return group.Wait()
}

func (j *job) round(layout *mix.Linear, reach int) error {
	end, w := min(j.roundAt+roundSize, j.size), &j.window
	from := max(j.roundAt-reach, 0)
	copy(j.marks, j.marks[from-w.base:])
	if err := w.cover(from, min(end+maxMatch+lookahead, j.size)); err != nil {
		return err
	}
	clear(j.marks[j.roundAt-from:])
	active := j.lanes[:(end-j.roundAt+segmentSize-1)/segmentSize]
	for i, l := range active {
		l.from = j.roundAt + i*segmentSize
		l.to = min(l.from+segmentSize, end)
	}

	var filling errgroup.Group
	if f := j.finder; f != nil {
		from, to := f.filled, max(min(end+lookahead, j.size-longGram), 0)
		for i := range f.chains {
			filling.Go(offheap.Guarded(func() error { f.chains[i].fill(w, from, to); return nil }))
		}
		f.filled = to
	}
	if err := errors.Join(j.loadGuides(layout, active), filling.Wait()); err != nil {
		return err
	}

	models := make([]*mix.Linear, len(active))
	for i, l := range active {
		models[i], l.matches = l.model, l.matches[:0]
		if j.in == nil {
			l.state, l.matches = j.state, j.reader.appendBefore(l.matches, l.to)
			j.state.replay(j.spans, l.matches, l.to)
		}
		if err := j.begin(l.model); err != nil {
			return err
		}
	}
	if err := eachLane(active, (*lane).codeSegment); err != nil {
		return err
	}
	for _, l := range active {
		if err := j.end(l.model); err != nil {
			return err
		} else if j.in == nil {
			continue
		}
		for _, m := range l.matches {
			if m.At < j.writer.end {
				return ErrRecipe
			}
			j.writer.add(m)
		}
	}
	if end < j.size {
		mix.Pool(models)
	}
	return nil
}

func (j *job) loadGuides(layout *mix.Linear, active []*lane) error {
	if j.base == nil {
		return nil
	}
	text := func(l *lane) []byte { return j.window.text[l.from-j.window.base : l.to-j.window.base] }
	near := 0
	if pages := j.lanes[len(j.lanes)-1].guide.pages; len(pages) > 0 {
		near = pages[len(pages)/2]
	}
	if j.in == nil {
		_ = eachLane(active, func(l *lane) error {
			l.guide.pages = j.landmarks.resembling(text(l), near+(l.from-j.roundAt)/pageSize)
			return nil
		})
	}
	if err := j.section(layout, func(m *mix.Linear) (err error) {
		for _, l := range active {
			if l.guide.pages, err = j.codePages(m, l.guide.pages, near); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	if err := eachLane(active, func(l *lane) error {
		err := l.guide.load(j.base)
		if err == nil {
			l.guide.align(text(l))
		}
		return err
	}); err != nil {
		return err
	}
	for _, l := range active {
		j.moves.note(&l.guide, l.from, l.to)
	}
	return nil
}

// codePages codes a rising list, whose first is expected near a page.
func (j *job) codePages(m *mix.Linear, pages []int, near int) ([]int, error) {
	count := m.Number(kindLayout, len(pages)*bit(j.in == nil), 4, 0)
	if count > maxPages {
		return nil, ErrRecipe
	}
	pages = slices.Grow(pages[:0], count)[:count]
	for i, gap := 0, 0; i < count; i++ {
		switch {
		case i > 0 && m.Flag(kindNextPage, pages[i] == pages[i-1]+1, min(gap, 2)):
			gap, pages[i] = 0, pages[i-1]+1
		case i > 0:
			gap = m.Number(kindLayout, pages[i]-pages[i-1]-1, 5, 0)
			pages[i] = pages[i-1] + 1 + gap
		case m.Flag(kindNextPage, pages[i] < near, 3):
			pages[i] = near - m.Number(kindLayout, near-pages[i], 6, 0)
		default:
			pages[i] = near + m.Number(kindLayout, pages[i]-near, 7, 0)
		}
		if pages[i] < 0 || pages[i] >= (int(j.base.Text.Size())+pageSize-1)/pageSize {
			return nil, ErrRecipe
		}
	}
	return pages, nil
}
