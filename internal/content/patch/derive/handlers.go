package derive

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"lodestar/internal/platform/cursor"
)

// A site is a stretch of a function, where an exception thrown in it lands, and what is then done.
type site struct{ start, end, pad, action int }

// handlers is a function's table in .gcc_except_table.
type handlers struct {
	// typeFormat is omitted if there are no types. Otherwise their distance takes typeWidth bytes.
	typeFormat, typeWidth int
	sites                 []site
	// parts are the actions, and what follows the types. Each has some zeros after it.
	parts [2][]byte
	zeros [2]int
	// types count from the section's start, or are zero.
	types []int
}

const omitted, inLEB128, mostTypes, mostZeros = 0xff, 1, 63, 15

func (h *handlers) sameActions(other *handlers) bool {
	return h.typeFormat == other.typeFormat && bytes.Equal(h.parts[0], other.parts[0]) && bytes.Equal(h.parts[1], other.parts[1]) && len(h.types) == len(other.types)
}

// read takes a table that lies at a place in its section. One that it misreads is not what write gives.
func (h *handlers) read(table []byte, place int) {
	in := cursor.Over(from(table, 1))
	*h = handlers{typeFormat: int(in.Byte()), sites: h.sites[:0], types: h.types[:0]}
	typesEnd := len(table)
	if before := in.Len(); h.typeFormat != omitted {
		distance := in.Count(len(table))
		typesEnd, h.typeWidth = min(len(table)-in.Len()+distance, len(table)), (before-in.Len())&7
	}
	in.Byte()
	actions := 0
	for sites := cursor.Over(in.Take(in.Count(len(table)))); sites.Len() > 0 && !sites.Failed(); {
		start := sites.Count(mostListed)
		h.sites = append(h.sites, site{start, start + sites.Count(mostListed), sites.Count(mostListed), sites.Count(1 << 16)})
		actions = max(actions, h.sites[len(h.sites)-1].action)
	}
	rest, count := from(table[:typesEnd], len(table)-in.Len()), 0
	for i := 0; i < actions && h.typeFormat != omitted; i += 2 {
		if filter := at(rest, i); filter <= min(mostTypes, len(rest)/4) {
			count = max(count, filter)
		}
	}
	for at := typesEnd - 4*count; at < typesEnd; at += 4 {
		h.types = append(h.types, word(wordAt(table, at)+(place+at)*bit(wordAt(table, at) != 0)))
	}
	for i, part := range [...][]byte{rest[:len(rest)-4*count], table[typesEnd:]} {
		h.zeros[i] = min(len(part)-len(bytes.TrimRight(part, "\x00")), mostZeros)
		h.parts[i] = part[:len(part)-h.zeros[i]]
	}
}

func (h *handlers) write(out []byte, place int) []byte {
	var sites []byte
	for _, s := range h.sites {
		for _, v := range [...]int{s.start, s.end - s.start, s.pad, s.action} {
			sites = binary.AppendUvarint(sites, uint64(uint32(v)))
		}
	}
	head := binary.AppendUvarint([]byte{inLEB128}, uint64(len(sites)))
	out = append(out[:0], omitted, byte(h.typeFormat))
	distance := len(head) + len(sites) + len(h.parts[0]) + h.zeros[0] + 4*len(h.types)
	for i := range h.typeWidth {
		out = append(out, byte(distance>>(7*i)&0x7f|bit(i < h.typeWidth-1)<<7))
	}
	out = append(append(append(append(out, head...), sites...), h.parts[0]...), make([]byte, h.zeros[0])...)
	for _, t := range h.types {
		out = appendWords(out, t-(place+len(out))*bit(t != 0))
	}
	return append(append(out, h.parts[1]...), make([]byte, h.zeros[1])...)
}

// handlerField is what a frame's entry holds for a table at the start of the section.
func (t *frameTable) handlerField(f frame) int {
	return t.Handlers.Start + t.Handlers.Bias - (t.Frames.Start + t.Frames.Bias + int(f.place) + frameHandlers)
}

// handlerPlace returns where a frame's table lies in its section. It is none if the entry has no field for that.
func (t *frameTable) handlerPlace(f frame) int {
	if at(t.section, int(f.place)+frameExtra) != 4 {
		return none
	}
	return word(wordAt(t.section, int(f.place)+frameHandlers) - t.handlerField(f))
}

// measureHandlers lets each table reach to the next. Of frames that share one, only the first has it.
func (t *frameTable) measureHandlers() {
	t.tables, t.tableSizes = t.Handlers.Of(t.file), make([]int32, len(t.frames))
	var order []int
	for i, f := range t.frames {
		if place := t.handlerPlace(f); place >= 0 && place < len(t.tables) {
			order = append(order, place<<32|i)
		}
	}
	slices.Sort(order)
	end := len(t.tables)
	for k, entry := range slices.Backward(order) {
		if place := entry >> 32; k == 0 || order[k-1]>>32 != place {
			t.tableSizes[uint32(entry)], end = int32(end-place), place
		}
	}
}

// table returns the i'th frame's, as far as it is known.
func (t *frameTable) table(i int) []byte {
	rest := from(t.tables, t.handlerPlace(t.frames[i]))
	return rest[:min(int(t.tableSizes[i]), len(rest))]
}

func (t *frameTable) withholdHandlers(keep func([]byte) []byte) {
	t.measureHandlers()
	kept := keep(t.tables)
	for i := range t.frames {
		clear(t.table(i))
	}
	t.tables = kept
}

// handlerCoder codes .gcc_except_table, and its places in .eh_frame.
type handlerCoder struct {
	*job
	own, old, last handlers
	out            []byte
	// witness is the table of the function that the last instruction came from.
	witness struct {
		handlers
		start, end int
	}
	// pads has the indexes of the instructions where exceptions are likely to land, and used the action of each that has been.
	pads, calls []int
	used        map[int]int
	// firstPad is the index of the first of those, and lastAction the greatest so far.
	firstPad, lastAction, lastScan int

	topics struct {
		place, regular, same, sameActions, format, count, kind, width, listed, bound, begins, lands, pad, scan, action topic
		zeros                                                                                                          [2]topic
		raw                                                                                                            blobTopic
		parts                                                                                                          [2]blobTopic
	}
}

func (c *handlerCoder) code() error {
	table, truth, next := c.p.frames, c.p.withheld.frames, 0
	if table == nil {
		return nil
	}
	table.tables, table.tableSizes = c.p.Handlers.Of(c.p.file), make([]int32, len(table.frames))
	for i, f := range table.frames {
		var want []byte
		place := table.handlerPlace(f)
		if place == none {
			continue
		} else if truth != nil {
			place, want = truth.handlerPlace(f), truth.table(i)
		}
		place = c.choice(&c.topics.place, place, next, []int{next, word(-table.handlerField(f))}, 0, 0)
		put(table.section, int(f.place)+frameHandlers, appendWords(nil, place+table.handlerField(f)))
		if place < 0 || place >= len(table.tables) {
			continue
		}
		got := c.codeTable(want, f, place)
		put(table.tables, place, got)
		table.tableSizes[i], next = int32(len(got)), place+len(got)
		if err := c.spend(len(got) + f.work()); err != nil {
			return err
		}
	}
	return nil
}

// readOlder reads the table of the function that holds a position, and returns that function's positions.
func (c *handlerCoder) readOlder(h *handlers, position int) (start, end int) {
	ref := c.frameHolding(position)
	if ref.frameTable == nil || c.steps < 0 {
		h.read(nil, 0)
		return 0, 0
	}
	f, table := ref.frame(), ref.table(ref.index)
	h.read(table, ref.handlerPlace(f))
	c.steps -= len(table)
	return ref.at + int(f.start), ref.at + int(f.start) + int(f.size)
}

func (c *handlerCoder) codeTable(want []byte, f frame, place int) []byte {
	t, h, start := &c.topics, &c.own, c.p.at+int(f.start)
	h.read(want, place)
	c.out = h.write(c.out, place)
	if !c.flag(&t.regular, bytes.Equal(c.out, want), 0) {
		return c.blob(&t.raw, want, nil, 4, 0)
	}
	oldStart, oldEnd := c.readOlder(&c.old, c.origin(start+int(f.size)/2))
	s := c.segmentAt(start)
	fit := mask(oldEnd-oldStart == int(f.size), s.From-s.At == oldStart-start, s.End() >= start+int(f.size), len(c.old.sites) > 0)
	if c.flag(&t.same, slices.Equal(h.sites, c.old.sites), fit, key(fit, rough(len(c.old.sites)))) {
		h.sites = append(h.sites[:0], c.old.sites...)
	} else {
		c.codeSites(h, c.list(int(f.start), int(f.size)).link())
		fit = 16
	}
	actions := 0
	for _, s := range h.sites {
		actions |= 1 << min(uint(s.action), 62)
	}
	c.codeActions(h, actions&^1, fit)
	width := h.typeWidth
	h.typeWidth = 0
	zeros := h.zeros
	h.zeros = [2]int{}
	if h.typeFormat != omitted {
		size := len(h.write(c.out, place)) - len(h.parts[1]) - 2
		h.typeWidth = c.choice(&t.width, width, 0, []int{1 + bit(size >= 1<<7) + bit(size >= 1<<14), 2}, min(size, 1<<7), 0) & 7
	}
	for i := range zeros {
		size := -(place + len(h.write(c.out, place)) - (1-i)*len(h.parts[1])) & 3
		h.zeros[i] = c.choice(&t.zeros[i], zeros[i], 0, []int{size, 0, size + 4, 1}, key(h.typeFormat, min(len(h.parts[i]), 1)), int(hash(h.parts[i]))) & mostZeros
	}
	c.out = h.write(c.out, place)
	return c.out
}

// codeActions codes what follows the sites. used has a bit for each action that they name.
func (c *handlerCoder) codeActions(h *handlers, used, fit int) {
	t, old := &c.topics, &c.old
	like, count := []*handlers{old, {typeFormat: omitted}, &c.last}, len(h.types)
	if i, found := c.pick(&t.sameActions, slices.IndexFunc(like, h.sameActions), []int{0, slices.IndexFunc(like, like[1].sameActions), slices.IndexFunc(like, c.last.sameActions)},
		key(fit, bit(used == 0), bit(old.typeFormat == omitted)), key(used, len(old.parts[0]), len(c.last.parts[0]))); found {
		h.typeFormat, h.parts, count = like[i].typeFormat, like[i].parts, len(like[i].types)
	} else {
		h.typeFormat = c.choice(&t.format, h.typeFormat, 0, []int{c.last.typeFormat, omitted}, 0, 0) & 0xff
		for i := range h.parts {
			h.parts[i] = c.blob(&t.parts[i], h.parts[i], old.parts[i], 2, used)
		}
		count = c.number(&t.count, count, 0, nil, 0, int(hash(h.parts[0])), slices.Max(append([]int{0}, at(h.parts[0], 0), at(h.parts[0], 2), at(h.parts[0], 4)))) & mostTypes
	}
	h.types = append(h.types, make([]int, count)...)[:count]
	previous := count
	for i := range h.types {
		keys := []int{0, key(typeAfter, c.p.at, previous, count-i)}
		if k := len(old.types) - count + i; k >= 0 {
			keys[0] = key(typeFromOld, c.p.at, old.types[k])
		}
		h.types[i] = c.choice(&t.kind, h.types[i], 0, []int{c.recall(keys[0]), c.recall(keys[1]), 0}, fit, count-i)
		previous = h.types[i]
		c.remember(keys[0], previous)
		c.remember(keys[1], previous)
	}
	if h.typeFormat != omitted {
		c.last = handlers{typeFormat: h.typeFormat, parts: h.parts, types: make([]int, count)}
	}
}

// witnessed returns the site that a position's instruction had where it came from, in positions, and what happened there:
// nothing is known, it lay in no site, in one, at the end of one, or at the start of one.
func (c *handlerCoder) witnessed(position int) (s site, told int) {
	origin, w := c.origin(position), &c.witness
	if origin == none {
		return s, 0
	} else if origin < w.start || origin >= w.end {
		w.start, w.end = c.readOlder(&w.handlers, origin)
	}
	pc := origin - w.start
	i := sort.Search(len(w.sites), func(i int) bool { return w.sites[i].start > pc }) - 1
	if i < 0 || w.sites[i].end < pc {
		return s, bit(len(w.sites) > 0)
	}
	s = w.sites[i]
	if s.end == pc {
		return site{}, 3
	}
	s.pad += w.start * bit(s.pad != 0)
	return s, 2 + 2*bit(s.start == pc)
}

// listable reports whether the sites lie in order, with all their places at instructions.
func listable(sites []site, l listing) bool {
	end := 0
	for _, s := range sites {
		if s.start < end || s.end <= s.start || min(l.index(s.start), l.index(s.end), l.index(s.pad)) < 0 {
			return false
		}
		end = s.end
	}
	return true
}

func (c *handlerCoder) codeSites(h *handlers, l listing) {
	t, want := &c.topics, slices.Clone(h.sites)
	wanted := func(i int) site {
		if uint(i) < uint(len(want)) {
			return want[i]
		}
		return site{start: -1}
	}
	h.sites = h.sites[:0]
	if !c.flag(&t.listed, listable(want, l), 0) {
		for i, count := 0, c.number(&t.listed, len(want), 0, nil, 4); i < min(count, len(c.p.file)/4) && !c.Overrun(); i++ {
			s := wanted(i)
			for k, v := range [...]*int{&s.start, &s.end, &s.pad, &s.action} {
				*v = c.number(&t.listed, *v, 0, nil, k)
			}
			h.sites = append(h.sites, s)
		}
		return
	}
	c.survey(l)
	c.witness.end = 0
	var landed [2]int // the last two pads
	open, trust, since := false, 0, 0
	for i := range l[:len(l)-1] {
		in, before, pc, last := &l[i], l.near(i-1), int(l[i].at), len(h.sites)-1
		old, told := c.witnessed(c.p.at + c.listed + pc)
		state := mask(open, last >= 0 && h.sites[last].pad != 0, c.calls[since] < i, i == 0)
		if told == 2 {
			told += 3 * bit(old.pad != 0 != (state&3 == 3))
		}
		coming, distance, afterCall := int(l[c.calls[i]].whole), min(c.calls[i]-i, 12), bit(before.flow == call)
		changes := open && wanted(last).end == pc || wanted(last+1).start == pc
		changes = c.gated(&t.bound, changes, key(told, state, afterCall, distance, int(in.flow), trust&3), func() bool {
			return c.flag(&t.bound, changes, state|told<<4|afterCall<<7,
				key(told, trust&15, state, afterCall), key(state, distance, int(in.shape), before.operation()), key(state, distance, coming), key(state, int(before.whole)),
				key(state, int(in.shape), int(before.shape), int(l[i+1].shape)), key(state, coming, int(in.shape)), key(state, told, distance, int(before.flow), bit(in.from >= 0)),
				key(state, distance, in.operation(), l[i+1].operation(), before.operation(), l.near(i-2).operation()), key(state, afterCall, coming, bit(distance > 4), bit(len(c.used) > 0 && i > c.firstPad)), key(state, int(in.whole), distance), key(state, int(before.shape), distance))
		})
		if told > 0 && (changes || told == 3 || told == 4) {
			trust = trust<<1 | bit(changes == (told == 3 || told == 4))
		}
		if !changes {
			continue
		}
		since = i
		if open {
			h.sites[last].end = pc
		}
		s, about := wanted(last+1), key(state, afterCall, min(distance, 5), bit(len(c.used) > 0 && i > c.firstPad))
		open = !open || c.flag(&t.begins, s.start == pc, told, key(told, trust&3, state), about, key(coming, state), key(about, int(in.shape)))
		if !open {
			continue
		}
		s.start, s.end = pc, int(l[len(l)-1].at)
		lands := c.flag(&t.lands, s.pad != 0, told|bit(old.pad != 0)<<3, key(told, bit(old.pad != 0), trust&3, state), about, key(coming, state, min(distance, 5)), key(about, int(in.shape)), key(about, int(l[i+1].flow), int(l.near(i+2).flow), int(in.flow)))
		s.pad *= bit(lands)
		if lands {
			s.pad = c.codePad(l, i, s.pad, old.pad, landed, key(coming, bit(afterCall == 1 && coming == int(before.whole))))
			if s.pad != landed[0] {
				landed = [2]int{s.pad, landed[0]}
			}
		}
		known, ok := c.used[s.pad]
		if !ok {
			known = none * bit(lands)
		}
		s.action = c.choice(&t.action, s.action, c.lastAction, []int{known, old.action, 0, c.lastAction}, told, int(l.near(l.index(s.pad)+1).whole))
		c.lastAction = max(c.lastAction*bit(last >= 0), s.action)
		if lands {
			c.used[s.pad], c.firstPad = s.action, min(c.firstPad, l.index(s.pad))
		}
		h.sites = append(h.sites, s)
	}
}

// survey finds the next call from each instruction on, and the likely pads: where no other instruction leads.
func (c *handlerCoder) survey(l listing) {
	c.calls, c.pads, c.used, c.firstPad = slices.Grow(c.calls[:0], len(l))[:len(l)], c.pads[:0], map[int]int{}, len(l)
	next := len(l) - 1
	for i := range slices.Backward(l) {
		if l[i].flow == call {
			next = i
		}
		c.calls[i] = next
	}
	for i := 1; i < len(l)-1; i++ {
		if in := &l[i]; in.from < 0 && in.flow != idle && (l[i-1].flow > call || l[i-1].flow == call && in.keepsResult(c.p.ARM)) {
			c.pads = append(c.pads, i)
		}
	}
}

// codePad codes where the site from the i'th instruction lands. old is the position where its witness's did.
func (c *handlerCoder) codePad(l listing, i, pad, old int, landed [2]int, about int) int {
	const reach = 40
	t, start := &c.topics, c.p.at+c.listed
	candidates, alias := []int{none, none, landed[0], landed[1]}, key(padFromOld, start, old)
	if old != 0 {
		candidates[0], candidates[1] = c.recall(alias), c.nearby(old, start+int(l[i].at))-start
	}
	for k, candidate := range candidates {
		if candidate <= 0 || l.index(candidate) < 0 {
			candidates[k] = none
		}
	}
	defer func() { c.remember(alias, pad) }()
	_, likely := slices.BinarySearch(c.pads, l.index(candidates[1]))
	_, taken := c.used[candidates[1]]
	var found bool
	pad, found = c.pick(&t.pad, pad, candidates, about, mask(likely, taken, l.near(i-1).flow == call))
	if found {
		return pad
	}
	centre, asked := len(c.pads), [2]int{}
	if landed[0] != 0 {
		centre, _ = slices.BinarySearch(c.pads, l.index(landed[0]))
	}
	for step := range 2 * reach {
		side := step & 1
		k := centre - 1 - step/2 + side*step
		if k < 0 || k >= len(c.pads) || slices.Contains(candidates, int(l[c.pads[k]].at)) {
			continue
		}
		in := &l[c.pads[k]]
		_, taken := c.used[int(in.at)]
		signs := mask(side == 1, taken, landed[0] == 0, l[c.pads[k]-1].flow == call, c.pads[k] < i)
		if c.flag(&t.scan, pad == int(in.at), signs, key(signs, rough(asked[side])), key(signs, int(in.shape), l[c.pads[k]+1].operation()), key(signs, rough(asked[0]), rough(asked[1]), c.lastScan),
			key(signs&3, about, int(l[c.calls[c.pads[k]]].whole)), key(signs, int(l[c.pads[k]-1].whole), int(in.flow)), key(signs, int(l[c.pads[max(k-1, 0)]].shape), int(in.shape), int(l[c.pads[min(k+1, len(c.pads)-1)]].shape))) {
			pad, c.lastScan = int(in.at), key(signs, min(asked[side], 2))
			return pad
		}
		asked[side] += bit(!taken)
	}
	base := l.index(landed[0])
	pad = int(l.near(base + c.number(&t.pad, l.index(pad)-base, 0, nil, bit(base == 0), rough(len(l)-base))).at)
	return pad
}
