package derive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"lodestar/internal/platform/cursor"
)

// The places in a function's entry in .eh_frame. Its own data, which is a handler table's place or nothing, comes before its program.
const frameCommon, frameStart, frameSize, frameExtra, frameHandlers = 4, 8, 12, 16, 17

// The kinds of entry.
const functionEntry, otherEntry, noEntry = 0, 1, 2

// A frame is where a function's code starts in its file, its size, and the place of its entry in .eh_frame.
type frame struct{ start, size, place int32 }

// frameTable is a program's .eh_frame, as far as it is known.
type frameTable struct {
	*program
	section []byte
	frames  []frame
	// byStart has the indexes of frames, once they are all known.
	byStart []int32
	// tables is .gcc_except_table, and tableSizes has the size of each frame's part of it.
	tables     []byte
	tableSizes []int32
}

// entry returns the one at a place, and its kind.
func (t *frameTable) entry(place int) ([]byte, int) {
	rest := from(t.section, place)
	size := 4 + wordAt(rest, 0)
	if size <= 4 || size > len(rest) {
		return nil, noEntry
	} else if extra := at(rest, frameExtra); wordAt(rest, frameCommon) == 0 || extra&^4 != 0 || size < frameHandlers+extra {
		return rest[:size], otherEntry
	}
	return rest[:size], functionEntry
}

func (t *frameTable) frameAt(place int) frame {
	start := t.Frames.Start + t.Frames.Bias + place + frameStart + wordAt(t.section, place+frameStart) - t.Code.Bias
	return frame{int32(start), int32(wordAt(t.section, place+frameSize)), int32(place)}
}

// programOf returns the instructions for unwinding that an entry holds, with their padding.
func programOf(entry []byte) []byte { return from(entry, frameHandlers+at(entry, frameExtra)) }

// readFrames also cuts the section short after its last entry.
func (p *program) readFrames() *frameTable {
	t, place := &frameTable{program: p, section: p.Frames.Of(p.file)}, 0
	for entry, kind := t.entry(0); kind != noEntry; entry, kind = t.entry(place) {
		if kind == functionEntry {
			t.frames = append(t.frames, t.frameAt(place))
		}
		place += len(entry)
	}
	t.section = t.section[:place]
	t.sort()
	return t
}

func (t *frameTable) sort() {
	t.byStart = make([]int32, len(t.frames))
	for i := range t.byStart {
		t.byStart[i] = int32(i)
	}
	slices.SortFunc(t.byStart, func(a, b int32) int { return cmp.Or(cmp.Compare(t.frames[a].start, t.frames[b].start), int(a-b)) })
}

// A frameRef is a frame of some program. Its table is nil if there is none.
type frameRef struct {
	*frameTable
	index int
}

func (r frameRef) frame() frame {
	if r.frameTable == nil || r.index >= len(r.frames) {
		return frame{place: -1}
	}
	return r.frames[r.index]
}

func (r frameRef) bytes() (entry []byte) {
	if r.frameTable != nil {
		entry, _ = r.entry(int(r.frame().place))
	}
	return entry
}

// frameHolding finds the function that holds a position.
func (t *Tables) frameHolding(position int) frameRef {
	if f := t.programAt(position).frames; f != nil && position != none {
		i := sort.Search(len(f.byStart), func(i int) bool { return int(f.frames[f.byStart[i]].start) > position-f.at }) - 1
		if i >= 0 && position-f.at < int(f.frames[f.byStart[i]].start)+int(f.frames[f.byStart[i]].size) {
			return frameRef{f, int(f.byStart[i])}
		}
	}
	return frameRef{}
}

func (f frame) work() int { return min(max(int(f.size), 0), mostListed) }

// withholdFrames zeroes the entries and their handler tables, and returns them as they were. It returns nil if it leaves them.
func (p *program) withholdFrames(keep func([]byte) []byte) *frameTable {
	t, room := p.readFrames(), (workRatio-1)*len(p.file)
	for _, f := range t.frames {
		room -= f.work()
	}
	if len(t.frames) == 0 || room < 0 {
		return nil
	}
	t.section = keep(t.section)
	clear(p.Frames.Of(p.file)[:len(t.section)])
	t.withholdHandlers(keep)
	return t
}

// frameCoder codes .eh_frame, but for the places of handler tables.
type frameCoder struct {
	*job
	// ends are where the last function ended, and where those before the last far steps did. Hot and cold code lie apart.
	ends        [5]int
	old         frameRef
	entry, text []byte
	rules       []rule

	topics struct {
		derived, kind, start, size, common, extra, same, scale, row, step, padding topic
		other, program                                                             blobTopic
	}
}

func (c *frameCoder) code() error {
	p, truth, t := c.p, c.p.withheld.frames, &c.topics
	if p.Frames.End == 0 || !c.flag(&t.derived, truth != nil, 0) {
		return nil
	}
	table := &frameTable{program: p, section: p.Frames.Of(p.file)}
	var other []byte
	if older := c.programAt(c.origin(p.at + p.Code.Start)).frames; older != nil {
		other, _ = older.entry(0)
		c.old = frameRef{older, -1}
	}
	c.ends = [len(c.ends)]int{p.Code.Start}
	for place, common := 0, 0; ; place += len(c.entry) {
		var want []byte
		var f frame
		kind := noEntry
		if truth != nil {
			want, kind = truth.entry(place)
			f = truth.frameAt(place)
		}
		following, expected := c.following()
		kind = c.choice(&t.kind, kind, 0, []int{functionEntry, otherEntry, noEntry}, key(bit(place == 0), bit(place+frameHandlers >= len(table.section))), expected)
		if kind != functionEntry && kind != otherEntry {
			break
		}
		if kind == functionEntry {
			f.place = int32(place)
			c.codeFunction(&f, want, common)
			table.frames = append(table.frames, f)
		} else {
			if expected == otherEntry {
				other = following
			}
			if !c.flag(&t.derived, bytes.Equal(want, other), 1) {
				other = c.blob(&t.other, want, other, 4, 0)
			}
			c.entry, common, f = append(c.entry[:0], other...), place, frame{}
		}
		put(table.section, place, c.entry)
		if err := c.spend(max(len(c.entry), 1) + f.work()); err != nil {
			return err
		}
	}
	table.sort()
	p.frames = table
	return nil
}

// following returns the entry after the last older function's.
func (c *frameCoder) following() ([]byte, int) {
	if c.old.frameTable == nil {
		return nil, noEntry
	} else if c.old.index < 0 {
		return c.old.entry(0)
	}
	return c.old.entry(int(c.old.frame().place) + len(c.old.bytes()))
}

// codeFunction leaves the entry in c.entry. newest is the place of the last common entry.
func (c *frameCoder) codeFunction(f *frame, want []byte, newest int) {
	t, p, next := &c.topics, c.p, frameRef{c.old.frameTable, c.old.index + 1}
	starts := []int{none, c.pastPadding(c.ends[0]), c.pastPadding(c.ends[1]), c.pastPadding(c.ends[2]), c.pastPadding(c.ends[3]), c.pastPadding(c.ends[4]), (c.ends[0] + 15) &^ 15, c.ends[0]}
	if next.frame().size > 0 && next.at < c.targetAt {
		starts[0] = c.moved(next.at+int(next.frame().start)) - p.at
	}
	start := c.choice(&t.start, int(f.start), c.ends[0], starts, bit(starts[1]&15 == 0), at(p.file, starts[1]))
	origin := c.origin(p.at + start)
	old := c.frameHolding(origin)
	if old.frameTable == nil || start == starts[0] && old.at+int(old.frame().start) != origin {
		old = next
	}
	if start == starts[0] {
		c.old = next
	} else if old.frameTable != nil && old.at < c.targetAt && old.frame().size > 0 {
		c.old = old
	}
	sizes, fit, oldEntry := []int{int(old.frame().size), none}, 0, old.bytes()
	if sizes[0] > 0 {
		oldStart := old.at + int(old.frame().start)
		fit = 1 + mask(origin == oldStart, origin == oldStart && c.segmentAt(p.at+start).End() >= p.at+start+sizes[0])
		sizes[1] = c.nearby(oldStart+sizes[0]-1, p.at+start) + 1 - p.at - start
	}
	size := c.codeSize(&t.size, start, int(f.size), sizes, fit)
	f.start, f.size, fit = int32(start), int32(size), fit<<1|bit(size == sizes[0])
	promote(c.ends[:], slices.IndexFunc(c.ends[:], func(end int) bool { return uint(start-end) < 256 }), start+size)

	place := int(f.place)
	oldCommon := key(commonFromOld, p.at, int(old.frame().place)-wordAt(oldEntry, frameCommon))
	commons := []int{c.recall(oldCommon), c.recall(key(commonOfKind, p.at, 0)), c.recall(key(commonOfKind, p.at, 4)), newest}
	common := c.choice(&t.common, place+frameCommon-wordAt(want, frameCommon), 0, commons, fit, key(wordAt(p.file, start+size-4), at(p.file, start+size-5)))
	extra := 4 * bit(c.flag(&t.extra, at(want, frameExtra) == 4, 0, key(p.at, common), wordAt(p.Frames.Of(p.file), common+9)))
	c.remember(key(commonOfKind, p.at, extra), common)
	if fit&1 == 1 {
		c.remember(oldCommon, common)
	}
	text := programOf(oldEntry)
	same := c.flag(&t.same, bytes.Equal(programOf(want), text), fit, key(fit, rough(len(text)), bit(extra == at(oldEntry, frameExtra))), key(fit, int(hash(text)), at(p.file, start)))
	if !same {
		text = c.codeProgram(programOf(want), text, c.list(start, size), frameHandlers+extra)
	}
	distance := start + p.Code.Bias - (p.Frames.Start + p.Frames.Bias + place + frameStart)
	c.entry = appendWords(c.entry[:0], frameHandlers+extra+len(text)-4, place+frameCommon-common, distance, size)
	c.entry = append(append(c.entry, []byte{byte(extra), 0, 0, 0, 0}[:1+extra]...), text...)
}

// pastPadding returns where the next function would start, after one that ends at a place.
func (j *job) pastPadding(end int) int {
	for limit := (end + 63) &^ 63; end < limit && end >= 0 && end < len(j.p.file); {
		in, size := decode(j.p.file[end:], j.p.ARM)
		if in.flow != idle && j.p.file[end] != 0xcc && wordAt(j.p.file, end) != 0 {
			break
		}
		end += size
	}
	return end
}

// A rule is one instruction of an unwinding program, and the index of the code's instruction from which it holds.
type rule struct {
	index int
	// step has its operation, and above that a byte for each operand. setDepth has one operand, of any size.
	step int
}

// Operations of those programs.
const (
	advance1, advance2, advance4, saveState, restoreState, setFrame, setDepth = 2, 3, 4, 0x0a, 0x0b, 0x0c, 0x0e
	advanceSmall, savedAt, restored                                           = 0x40, 0x80, 0xc0
)

// operands gives how many an operation has, or -1 if it is not one that rules express.
func operands(operation int) int {
	switch operation {
	case saveState, restoreState, 0x2d:
		return 0
	case 0x06, 0x07, 0x08, 0x0d, setDepth, 0x2e:
		return 1
	case 0x05, 0x09, setFrame, 0x11:
		return 2
	}
	return [4]int{-1, -1, 1, 0}[operation>>6&3]
}

// readRules reads an encoder's program, and reports whether its rules give it back.
func (c *frameCoder) readRules(text []byte, l listing, scale int) (padding int, ok bool) {
	in, pc := cursor.Over(text), 0
	for c.rules = c.rules[:0]; in.Len() > 0 && !in.Failed() && in.Rest()[0] != 0; {
		switch operation := int(in.Byte()); {
		case operation&0xc0 == advanceSmall:
			pc += scale * (operation - advanceSmall)
		case operation >= advance1 && operation <= advance4:
			pc += scale * wordAt(append(slices.Clone(in.Take(1<<(operation-advance1))), 0, 0, 0), 0)
		case operands(operation) < 0 || l.index(pc) < 0:
			return 0, false
		case operation == setDepth:
			c.rules = append(c.rules, rule{l.index(pc), operation | int(in.Varint(1<<22))<<8})
		default:
			for i := range operands(operation) {
				operation |= int(in.Byte()) << (8 + 8*i)
			}
			c.rules = append(c.rules, rule{l.index(pc), operation})
		}
	}
	inOrder := slices.IsSortedFunc(c.rules, func(a, b rule) int { return a.index - b.index })
	return in.Len(), inOrder && len(c.rules) < mostRules(l) && in.Len() < 16 && bytes.Equal(c.writeRules(l, scale, in.Len()), text)
}

func mostRules(l listing) int { return 4*len(l) + 64 }

func (c *frameCoder) writeRules(l listing, scale, padding int) []byte {
	out, pc := c.text[:0], 0
	for _, r := range c.rules {
		switch n := (int(l[r.index].at) - pc) / scale; {
		case n == 0:
		case n < advanceSmall:
			out = append(out, byte(advanceSmall+n))
		case n < 1<<8:
			out = append(out, advance1, byte(n))
		case n < 1<<16:
			out = le.AppendUint16(append(out, advance2), uint16(n))
		default:
			out = appendWords(append(out, advance4), n)
		}
		pc = int(l[r.index].at)
		if r.step&0xff == setDepth {
			out = binary.AppendUvarint(append(out, setDepth), uint64(r.step>>8&0xffffff))
		} else {
			out = appendWords(out, r.step)[:len(out)+1+max(operands(r.step&0xff), 0)]
		}
	}
	c.text = append(out, make([]byte, padding&15)...)
	return c.text
}

// codeProgram codes a program that follows so many bytes of its entry.
func (c *frameCoder) codeProgram(want, like []byte, l listing, before int) []byte {
	t, scale, padding := &c.topics, 0, 0
	for _, tried := range []int{4, 1}[bit(!c.p.ARM):] {
		if !c.Decoding() && scale == 0 {
			var ok bool
			padding, ok = c.readRules(want, l, tried)
			scale = tried * bit(ok)
		}
	}
	scale = c.choice(&t.scale, scale, 0, []int{1, 4, 0}, 0, 0)
	if scale <= 0 {
		return c.blob(&t.program, want, like, 3, 0)
	}
	c.codeRules(l)
	size := before + len(c.writeRules(l, scale, 0))
	return c.writeRules(l, scale, c.choice(&t.padding, padding, 0, []int{-size & 3, -size & 7}, 0, 0))
}

// unwinding is what a function's rules so far have said.
type unwinding struct {
	// depth is that of the frame, saved what it was at the last saveState, and deepest its most.
	depth, saved, deepest int
	// prologue sums up the instructions that had rules up to the deepest point, and last is the last step.
	prologue, last int
}

func (c *frameCoder) codeRules(l listing) {
	t, want, done := &c.topics, c.rules, 0
	if c.Decoding() {
		want = nil
	}
	wanted := func(i int) int {
		if done < len(want) && want[done].index == i {
			return want[done].step
		}
		return 0
	}
	c.rules = c.rules[:0]
	u := unwinding{depth: 8 * bit(!c.p.ARM)}
	for i := range l {
		in, before := &l[i], l.near(i-1)
		state := key(u.last&0xff, mask(u.depth < u.deepest, u.saved != 0, i == len(l)-1))
		if !c.gated(&t.row, wanted(i) != 0, key(int(before.shape), state, bit(in.flow == stop)), func() bool {
			return c.flag(&t.row, wanted(i) != 0, int(before.flow), key(int(before.shape), state), key(before.operation(), in.operation(), state), key(int(before.whole), u.last),
				key(int(before.flow), int(in.flow), state), key(u.prologue, u.last, int(before.shape)), key(int(before.shape), int(in.shape), int(l.near(i-2).shape)), key(int(in.shape), state))
		}) {
			continue
		}
		effect := stackEffect(from(c.p.file, c.listed+int(before.at)), c.p.ARM) * bit(i > 0)
		if u.depth >= u.deepest && effect >= 0 && i < 24 {
			u.prologue = key(u.prologue, int(before.shape))
		}
		for previous := 0; len(c.rules) < mostRules(l); done++ {
			previous = c.codeStep(wanted(i), previous, &u, effect, before, bit(i+8 > len(l)))
			if previous == 0 {
				break
			}
			c.rules, u.last = append(c.rules, rule{i, previous}), previous
		}
	}
}

// codeStep codes a rule's step, or zero after an instruction's last, and follows it.
func (c *frameCoder) codeStep(step, previous int, u *unwinding, effect int, in *instruction, late int) int {
	// Most depths are one of these, and are coded by their index.
	depths := []int{u.depth + effect, u.deepest}
	if step&0xff == setDepth {
		i := slices.Index(depths, step>>8)
		step = setDepth | (i+bit(i < 0)*(1+len(depths)+step>>8))<<8
	}
	last := u.last
	if last&0xff == setDepth {
		last, previous = setDepth, setDepth*bit(previous != 0)
	}
	keys := []int{key(stepAfter, u.prologue, int(in.whole), previous, last, u.depth), key(stepAfter, u.prologue, int(in.shape), previous, late), key(stepAfter, int(in.whole), previous, u.depth), key(stepAfter, int(in.shape), previous&0xff)}
	candidates := []int{c.recall(keys[0]), c.recall(keys[1]), c.recall(keys[2]), c.recall(keys[3]), none, setDepth, saveState}
	if previous != 0 {
		candidates[4] = 0
	}
	step, found := c.pick(&c.topics.step, step, candidates, key(int(in.shape), previous&0xff, late), key(u.prologue, previous))
	if !found {
		operation := c.number(&c.topics.step, step&0xff, 0, []int{none, none}, previous&0xff, key(int(in.shape), bit(previous == 0)), key(u.prologue, previous&0xff)) & 0xff
		step = word(operation | c.number(&c.topics.step, step>>8, 1, []int{u.depth / 8, previous>>8 - 1}, key(operation), key(operation, u.depth), key(operation, int(in.whole)))<<8)
	}
	for _, k := range keys {
		c.remember(k, step)
	}
	switch operand := step >> 8 & 0xffffff; step & 0xff {
	case setDepth:
		u.depth = operand - len(depths)
		if u.depth < 0 {
			u.depth = depths[operand]
		}
		step = setDepth | u.depth<<8
	case setFrame:
		u.depth = operand >> 8
	case saveState:
		u.saved = u.depth + 1
	case restoreState:
		u.depth, u.saved = u.saved-1, 0
	}
	u.deepest = max(u.deepest, u.depth)
	return step
}
