package exe

import (
	"cmp"
	"slices"

	"lodestar/internal/patch/match"
	"lodestar/internal/patch/offheap"
)

// References are the fields of the executables in a buffer.
type References struct {
	data []byte
	size int32
	// extent is size plus the positions given to sections without bytes.
	extent  int64
	fields  []field // in order of position
	anchors []anchor
	claimed *rankSet
	// targets holds the position of every target and origin; count is how many.
	targets *rankSet
	count   int32
}

// maxFields bounds memory. Any further fields are ignored.
const maxFields = 8 << 20

// collect finds the fields, in no order. It returns nil if data holds no executable.
func collect(arena, temporary *offheap.Arena, data []byte, sizes []int) *References {
	r := &References{data: data, size: int32(len(data)), extent: int64(len(data)), anchors: make([]anchor, 1)}
	room, start := 0, 0
	for _, size := range sizes {
		if Is(data[start : start+size]) {
			room += size / 5
		}
		start += size
	}
	if room == 0 {
		return nil
	}
	r.fields, r.claimed = offheap.Make[field](temporary, min(room, maxFields))[:0], newRankSet(arena, r.extent)
	start = 0
	for _, size := range sizes {
		r.scan(data[start:start+size], start)
		start += size
	}
	return r
}

// Blank erases, in a copy of data, everything that depends on an address. Its arguments are otherwise Scan's.
func Blank(out, data []byte, sizes []int) {
	var arena offheap.Arena
	defer arena.Free()
	if r := collect(&arena, &arena, data, sizes); r != nil {
		r.Blank(out)
	}
}

// Scan finds the references in data, which is normalized files of these sizes,
// end to end. It returns nil if none is an executable.
func Scan(arena *offheap.Arena, data []byte, sizes []int) *References {
	var temporary offheap.Arena
	defer temporary.Free()
	r := collect(arena, &temporary, data, sizes)
	if r == nil {
		return nil
	}
	found := r.fields
	r.fields = offheap.Make[field](arena, int(r.claimed.seal()))
	for _, f := range found {
		r.fields[r.claimed.rank(f.at)] = f
	}
	temporary.Free()
	r.targets = newRankSet(arena, r.extent)
	for _, f := range r.fields {
		r.targets.add(f.target)
	}
	for _, a := range r.anchors {
		r.targets.add(max(a.origin, 0))
	}
	r.count = r.targets.seal()
	for i := range r.fields {
		r.fields[i].target = r.targets.rank(r.fields[i].target)
	}
	return r
}

// Blank erases, in a copy of the scanned data, everything that depends on an address.
func (r *References) Blank(data []byte) {
	for i := range r.fields {
		r.fields[i].blank(data[r.fields[i].at:])
	}
}

// within returns the indexes of the first field from start on, and of the first not wholly before end.
func (r *References) within(start, end int32) (first, last int32) {
	first, last = r.claimed.rank(start), r.claimed.rank(end)
	for last > first && r.fields[last-1].at+r.fields[last-1].width() > end {
		last--
	}
	return first, last
}

// Moves says how far every target has moved between the source and the target of a patch.
type Moves struct {
	*References
	shifts []int32 // per target
	// origins is, per anchor, the shift of its origin plus its drift.
	origins []int32
}

// Follow assumes that everything moved with the longest segment that copies
// it, and that what no segment copies moved like what precedes it.
func (r *References) Follow(arena *offheap.Arena, segments []match.Segment) *Moves {
	const unknown = -1 << 31
	m := &Moves{References: r, shifts: offheap.Make[int32](arena, int(r.count))}
	for i := range m.shifts {
		m.shifts[i] = unknown
	}
	segments = slices.DeleteFunc(slices.Clone(segments), func(s match.Segment) bool { return s.From >= r.size })
	slices.SortStableFunc(segments, func(a, b match.Segment) int { return cmp.Compare(a.Len, b.Len) })
	for _, s := range segments {
		covered := m.shifts[r.targets.rank(s.From):r.targets.rank(s.From+s.Len)]
		for i := range covered {
			covered[i] = s.At - s.From
		}
	}
	stored, previous := r.targets.rank(r.size), r.size
	for i, shift := range m.shifts[:stored] {
		if shift != unknown {
			previous = shift
		}
		m.shifts[i] = previous
	}
	clear(m.shifts[stored:])
	m.origins = make([]int32, len(r.anchors))
	for i, a := range r.anchors {
		if a.origin != ownPosition {
			m.origins[i] = m.shifts[r.targets.rank(a.origin)]
		}
	}
	return m
}

// Corrections are what Follow gets wrong.
type Corrections struct {
	// Drifts has, for each anchor, how much further it moved.
	Drifts    []int32
	Overrides []Override
}

// Override gives the true shift of Count targets from the First on.
type Override struct{ First, Count, Shift int32 }

// Anchors is the length of Corrections.Drifts.
func (r *References) Anchors() int { return len(r.anchors) }

// Targets is how many targets an Override can name.
func (r *References) Targets() int32 { return r.count }

// Shift is how far the i'th target moved.
func (m *Moves) Shift(i int32) int32 { return m.shifts[i] }

// Correct applies corrections, which must be in range.
func (m *Moves) Correct(c Corrections) {
	for i, drift := range c.Drifts {
		m.origins[i] += drift
	}
	for _, o := range c.Overrides {
		for i := range o.Count {
			m.shifts[o.First+i] = o.Shift
		}
	}
}

// origin is how far what a field counts from has moved, if the field itself moved by own.
func (m *Moves) origin(f *field, own int32) int32 {
	if m.anchors[f.anchor].origin == ownPosition {
		return own + m.origins[f.anchor]
	}
	return m.origins[f.anchor]
}

// Predict updates the fields in out, which is a copy of what s takes from the source.
func (m *Moves) Predict(out []byte, s match.Segment) {
	own := s.At - s.From
	first, last := m.within(s.From, s.From+s.Len)
	low, high := m.targets.rank(s.From), m.targets.rank(s.From+s.Len)
	for i := first; i < last; i++ {
		f := &m.fields[i]
		var change int32
		switch a := &m.anchors[f.anchor]; {
		case f.form == length:
			change = m.shifts[f.target] - m.shifts[m.fields[max(i-1, 0)].target]
		case a.origin == ownPosition && a.bias == 0 && low <= f.target && f.target < high:
			// It travels with its target, even if another copy of the two is longer.
		default:
			change = m.shifts[f.target] - m.origin(f, own)
		}
		if change != 0 && f.at+f.width() <= s.From+s.Len {
			f.move(out[f.at-s.From:], m.data[f.at:], change)
		}
	}
}

// Rewrite updates every field in a copy of the source, as if each part of it
// moved with the longest segment that copies it.
func (m *Moves) Rewrite(out []byte, segments []match.Segment) {
	segments = slices.DeleteFunc(slices.Clone(segments), func(s match.Segment) bool { return s.From >= m.size })
	slices.SortStableFunc(segments, func(a, b match.Segment) int { return cmp.Compare(a.From, b.From) })
	var done, own int32
	rewrite := func(end int32) {
		if end > done {
			m.Predict(out[done:end], match.Segment{At: done + own, From: done, Len: end - done})
			done = end
		}
	}
	for _, s := range segments {
		rewrite(s.From)
		if s.From+s.Len > done {
			own = s.At - s.From
			rewrite(s.From + s.Len)
		}
	}
	rewrite(m.size)
}

// FieldsBefore counts the fields that start before a position.
func (r *References) FieldsBefore(position int32) int32 { return r.claimed.rank(position) }

// Field describes the i'th field. Fields of one kind behave alike. Past the last, at is past the source.
func (r *References) Field(i int32) (at, width int32, kind int) {
	if int(i) >= len(r.fields) {
		return 1<<31 - 1, 0, 0
	}
	f := &r.fields[i]
	kind = 1 + 2*int(f.form)
	if r.anchors[f.anchor].origin == ownPosition {
		kind++
	}
	return f.at, f.width(), kind
}
