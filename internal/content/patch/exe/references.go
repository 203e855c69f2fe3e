package exe

import (
	"math/bits"
	"slices"

	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

// References are the fields of the executables in a buffer.
type References struct {
	Reader
	data []byte
	size int
	// extent is size plus the positions given to sections without bytes.
	extent  int64
	fields  []field // in order of position
	anchors []anchor
	claimed *rankSet
	// targets holds the position of every target and origin; count is how many.
	targets *rankSet
	count   int32
}

const (
	// firstFields is how many version.First finds. It ignores any more.
	firstFields = 8 << 20
	// maxPosition is as far as the 32-bit offsets in an executable reach.
	maxPosition = 1<<32 - 64
)

// collect finds the fields, in no order. It returns nil if data holds no executable.
func (rd Reader) collect(arena, temporary *offheap.Arena, data []byte, sizes []int) *References {
	r := &References{Reader: rd, data: data, size: len(data), extent: int64(len(data)), anchors: make([]anchor, 1)}
	room, start := 0, 0
	for _, size := range sizes {
		if r.Is(data[start : start+size]) {
			room += size / 5
		}
		start += size
	}
	if room == 0 {
		return nil
	} else if r.Version < version.Second {
		room = min(room, firstFields)
	}
	r.fields, r.claimed = offheap.Spill[field](temporary, min(room, maxPosition/5))[:0], newRankSet(arena, min(r.extent, maxPosition))
	start = 0
	for _, size := range sizes {
		r.scan(data[start:start+size], start)
		start += size
	}
	return r
}

// Blank erases, in a copy of data, everything that depends on an address. Its arguments are otherwise Scan's.
func (rd Reader) Blank(out, data []byte, sizes []int) {
	arena := offheap.Arena{Disk: rd.Disk}
	defer arena.Free()
	if r := rd.collect(&arena, &arena, data, sizes); r != nil {
		r.BlankCopy(out)
	}
}

// Scan finds the references in data, which is normalized files of these sizes,
// end to end. It returns nil if none is an executable.
func (rd Reader) Scan(arena *offheap.Arena, data []byte, sizes []int) *References {
	temporary := offheap.Arena{Disk: rd.Disk}
	defer temporary.Free()
	r := rd.collect(arena, &temporary, data, sizes)
	if r == nil {
		return nil
	}
	found := r.fields
	r.fields = offheap.Spill[field](arena, int(r.claimed.seal()))
	r.targets = newRankSet(arena, min(r.extent, maxPosition))
	walk := offheap.NewWalk(r.Disk, found)
	for i, f := range found {
		walk.At(i)
		r.targets.add(int(f.target))
	}
	for _, a := range r.anchors {
		r.targets.add(min(max(a.origin, 0), maxPosition))
	}
	r.count = r.targets.seal()
	for i, f := range found {
		walk.At(i)
		f.target = uint32(r.targets.rank(int(f.target)))
		r.fields[r.claimed.rank(int(f.at))] = f
	}
	return r
}

// BlankCopy erases, in a copy of the scanned data, everything that depends on an address.
func (r *References) BlankCopy(data []byte) {
	walk, bytesWalk := offheap.NewWalk(r.Disk, r.fields), offheap.NewWalk(r.Disk, data)
	for i := range r.fields {
		walk.At(i)
		bytesWalk.At(int(r.fields[i].at))
		r.blank(&r.fields[i], data[r.fields[i].at:])
	}
}

// within returns the indexes of the first field from start on, and of the first not wholly before end.
func (r *References) within(start, end int) (first, last int32) {
	first, last = r.claimed.rank(start), r.claimed.rank(end)
	for last > first && r.fields[last-1].end() > end {
		last--
	}
	return first, last
}

// Moves says how far every target has moved between the source and the target of a patch.
// Fields have at most 32 bits, so that is all that a shift needs.
type Moves struct {
	*References
	shifts []int32 // per target
	// origins is, per anchor, the shift of its origin plus its drift.
	origins []int32
}

// fromSource lists the indexes of the segments that copy the source, in order of a key.
func (r *References) fromSource(segments []match.Segment, key func(match.Segment) int) (order []int32) {
	// Sorting plain numbers, each a key above an index, is several times as fast.
	width, keyed := bits.Len(uint(len(segments))), make([]uint64, 0, len(segments))
	for i, s := range segments {
		if s.From < r.size {
			keyed = append(keyed, uint64(key(s))<<width|uint64(i))
		}
	}
	slices.Sort(keyed)
	order = make([]int32, len(keyed))
	for i, k := range keyed {
		order[i] = int32(k & (1<<width - 1))
	}
	return order
}

// Follow assumes that everything moved with the longest segment that copies
// it, and that what no segment copies moved like what precedes it.
func (r *References) Follow(arena *offheap.Arena, segments []match.Segment) *Moves {
	const unknown = -1 << 31
	m := &Moves{References: r, shifts: hot[int32](arena, int(r.count))}
	for i := range m.shifts {
		m.shifts[i] = unknown
	}
	for _, index := range r.fromSource(segments, func(s match.Segment) int { return s.Len }) {
		s := segments[index]
		covered := m.shifts[r.targets.rank(s.From):r.targets.rank(s.From+s.Len)]
		for i := range covered {
			covered[i] = int32(s.At - s.From)
		}
	}
	stored, previous := r.targets.rank(r.size), int32(r.size)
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
			m.origins[i] = m.shifts[r.targets.rank(min(a.origin, maxPosition))]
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
	own := int32(s.At - s.From)
	first, last := m.within(s.From, s.From+s.Len)
	low, high := m.targets.rank(s.From), m.targets.rank(s.From+s.Len)
	walk := offheap.NewWalk(m.Disk, m.fields[first:last])
	for i := first; i < last; i++ {
		walk.At(int(i - first))
		f := &m.fields[i]
		var change int32
		switch a := &m.anchors[f.anchor]; {
		case f.form == length:
			change = m.shifts[f.target] - m.shifts[m.fields[max(i-1, 0)].target]
		case a.origin == ownPosition && a.bias == 0 && low <= int32(f.target) && int32(f.target) < high:
			// It travels with its target, even if another copy of the two is longer.
		default:
			change = m.shifts[f.target] - m.origin(f, own)
			if max(change, -change) > 16<<10 && a.origin == ownPosition && m.Version >= version.Second && m.isLocal(f, m.data) {
				change = 0 // it is in a copy of its function, which has its own target
			}
		}
		if change != 0 && f.end() <= s.From+s.Len {
			m.move(f, out[int(f.at)-s.From:], m.data[f.at:], change)
		}
	}
}

// Rewrite updates every field in a copy of the source, as if each part of it
// moved with the longest segment that copies it.
func (m *Moves) Rewrite(out []byte, segments []match.Segment) {
	var done, own int
	rewrite := func(end int) {
		if end > done {
			m.Disk.Want(out[done:end])
			m.Disk.Want(m.data[done:end])
			m.Predict(out[done:end], match.Segment{At: done + own, From: done, Len: end - done})
			done = end
		}
	}
	for _, index := range m.fromSource(segments, func(s match.Segment) int { return s.From }) {
		s := segments[index]
		rewrite(s.From)
		if s.From+s.Len > done {
			own = s.At - s.From
			rewrite(s.From + s.Len)
		}
	}
	rewrite(m.size)
}

// FieldsBefore counts the fields that start before a position.
func (r *References) FieldsBefore(position int) int32 { return r.claimed.rank(position) }

// Field describes the i'th field. Fields of one kind behave alike. Past the last, at is past the source.
func (r *References) Field(i int32) (at, width, kind int) {
	if int(i) >= len(r.fields) {
		return 1 << 48, 0, 0
	}
	f := &r.fields[i]
	kind = 1 + 2*int(f.form)
	if r.anchors[f.anchor].origin == ownPosition {
		kind++
	}
	return int(f.at), f.width(), kind
}
