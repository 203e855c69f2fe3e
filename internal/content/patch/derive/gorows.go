package derive

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"lodestar/internal/content/patch/mix"
)

// rows is a function's tables as a row of values for each instruction, and the models for those.
type rows struct {
	values [][mostTables]int32
	// nodes has the function itself, and then its inlined calls. wanted is an encoder's inline tree.
	nodes  []node
	wanted []byte
	marked []bool
	// highest is the greatest value of each table so far, and earlier the one before the present.
	highest, earlier [mostTables]int
	// since is the index of the last instruction at which each table changed.
	since [mostTables]int
	// trust has a bit for each recent instruction at which a witness was right about the position, and about the rest.
	trust     [2]int
	lineHits  int // a bit for each that a witness foretold
	lineSteps int // the last changes of line, a byte each
	witnesses [64]witness
	seen      *witness
	// strayed is the last node that was none of the likely ones.
	strayed, lastFile int
	sameFile          mix.Frequency

	on struct {
		moves, leaves, node, kind, name, start, file, line, others, markable, mark topic
		changes, value                                                             [mostTables]topic
	}
}

// A node is an inlined call.
type node struct {
	kind, name, start int
	// first is the index of the instruction that brought it up, and mark where its mark is expected.
	first, mark int
	// outer is the node that the code was in before.
	outer int
	// Once it is visited, these are the position of its last instruction, the line before that, and its greatest.
	visited                    bool
	file, line, earlier, reach int
	// drift is how far its last line was from a witness's, whose node was called alias.
	drift, alias int
}

// A witness reads the tables of an older function, at the instruction that the target's was copied from.
type witness struct {
	from       *goTables
	start, end int // positions
	function
	pc       int
	readings [mostTables]reading
}

// changes reports whether a table's value changes at the instruction.
func (w *witness) changes(t int) bool {
	return w.readings[t].start == w.pc && w.readings[t].value != w.readings[t].before
}

func (w *witness) nodeWord(node, place int) int {
	return wordAt(w.data[inlineTree], node*nodeSize+place)
}

// witnessOf returns nil if nothing is known of where a position's instruction came from.
func (c *goCoder) witnessOf(position int) *witness {
	origin, w := c.origin(position), c.seen
	if origin == none || c.steps < 0 {
		return nil
	}
	if w == nil || origin < w.start || origin >= w.end {
		ref := c.refAt(origin)
		if ref.program == 0 {
			return nil
		}
		g := c.known[ref.program-1]
		start := g.at + g.Go.Text + int(g.entries[ref.index])
		w = &c.witnesses[int(ref.index)%len(c.witnesses)]
		if w.from != g || w.start != start {
			*w = witness{from: g, start: start, end: g.at + g.Go.Text + int(g.entries[ref.index+1]), function: g.record(int(ref.index)), pc: -none}
			w.data[inlineTree] = from(g.data, w.dataAt[inlineTree])
		}
		c.seen = w
	}
	pc := origin - w.start
	for t := range w.readings {
		r := &w.readings[t]
		if pc < w.pc && (pc < r.start || w.pc == -none) {
			*r = w.from.reading(nil)
			if w.tableAt[t] != 0 {
				r.rest = from(w.from.tables, w.tableAt[t])
			}
		}
		if r.end <= pc {
			c.steps -= r.seek(pc)
		}
	}
	w.pc = pc
	return w
}

// fillRows reads an encoder's function into values, and reports whether they give it back.
func (c *goCoder) fillRows(f *function, l listing) bool {
	c.values, c.wanted = slices.Grow(c.values[:0], len(l))[:len(l)-1], f.data[inlineTree]
	nodes := 0
	for t, table := range f.tables {
		r := c.g.reading(table)
		for i := range c.values {
			r.seek(int(l[i].at))
			c.values[i][t] = int32(r.value)
			if t == inlineTable {
				nodes = max(nodes, r.value+1)
				if r.value < -1 {
					return false
				}
			}
		}
		if table != nil && !bytes.Equal(c.writeTable(t, l), table) {
			return false
		}
	}
	if len(c.values) == 0 || len(c.wanted) != nodes*nodeSize || nodes > mostNodes(l) || (c.wanted == nil) != (nodes == 0) {
		return false
	}
	for i := range nodes {
		if l[:len(l)-1].index(wordAt(c.wanted, i*nodeSize+nodeMark)) < 0 {
			return false
		}
	}
	return true
}

func mostNodes(l listing) int { return len(l) + 16 }

func (c *goCoder) writeTable(t int, l listing) []byte {
	w := c.g.writing(c.buffers.tables[t])
	for i := range c.values {
		w.set(int(l[i].at), int(c.values[i][t]))
	}
	c.buffers.tables[t] = w.finish(int(l[len(l)-1].at))
	return c.buffers.tables[t]
}

var absentRow = [mostTables]int32{-1, -1, -1, -1, -1, -1, -1, -1}

// row returns an instruction's values. Before the first, all are -1.
func (c *goCoder) row(i int) *[mostTables]int32 {
	if i < 0 {
		return &absentRow
	}
	return &c.values[i]
}

// codeRows codes a function's tables and its inline tree, an instruction at a time.
func (c *goCoder) codeRows(f *function, l listing) {
	c.values = slices.Grow(c.values[:0], len(l))[:len(l)-1]
	c.nodes = append(c.nodes[:0], node{name: f.name, start: f.line})
	c.highest, c.earlier, c.since = [mostTables]int{}, [mostTables]int{}, [mostTables]int{}
	var used [mostTables]bool
	for i := range c.values {
		w := c.witnessOf(c.p.at + c.p.Go.Text + f.entry + int(l[i].at))
		c.codeStates(l, i, w)
		c.codePosition(f, l, i, w)
		for t, v := range c.values[i] {
			if was := c.row(i - 1)[t]; v != was {
				used[t], c.since[t], c.earlier[t], c.highest[t] = true, i, int(was), max(c.highest[t], int(v))
			}
		}
	}
	for t := range f.tables {
		if present := f.tables[t] != nil; used[t] || t == stackTable || c.flag(&c.topics.present, present, 16+t, 16+t, key(t, f.fields[tablesField], f.fields[dataField])) {
			f.tables[t] = c.writeTable(t, l)
		}
	}
	c.marked = append(c.marked[:0], make([]bool, len(l))...)
	if len(c.nodes) > 1 {
		tree := c.buffers.data[inlineTree][:0]
		for k, n := range c.nodes[1:] {
			tree = appendWords(tree, n.kind, n.name, int(l.near(c.codeMark(l, k)).at), n.start)
		}
		f.data[inlineTree], c.buffers.data[inlineTree] = tree, tree
	}
}

var stateTables = [...]int{stackTable, unsafeTable, mapTable, liveTable, mostTables - 1}

// codeStates codes the values of an instruction that do not tell its place in the source.
func (c *goCoder) codeStates(l listing, i int, w *witness) {
	in, before, after := &l[i], l.near(i-1), l.near(i+1)
	row, was, led := &c.values[i], c.row(i-1), c.row(int(in.from))
	var changed, told, differs int
	for k, t := range stateTables {
		changed |= bit(row[t] != was[t]) << k
		differs |= bit(in.from >= 0 && led[t] != was[t]) << k
		if w != nil {
			told |= 1<<len(stateTables) | bit(w.changes(t))<<k
		}
	}
	state := key(int(was[unsafeTable]), mask(was[stackTable] > 0, was[mapTable] < 0, was[liveTable] < 0))
	called := c.sinceCall(l, i)
	some := c.gated(&c.on.others, changed != 0, key(in.operation(), int(before.shape), told, differs, state, int(after.flow)), func() bool {
		return c.flag(&c.on.others, changed != 0, mask(told > 0, told&31 > 0, c.trust[1]&3 == 3)|int(in.flow)<<3,
			key(told, c.trust[1]&15, int(in.flow)), key(int(in.whole), state), key(int(before.whole), state), key(int(in.shape), int(before.shape), told),
			key(in.operation(), int(after.whole), int(l.near(i+2).shape), state), key(differs, int(before.flow), in.operation(), state, bit(in.from >= 0)), key(called, int(in.flow), told))
	})
	if w != nil && (some || told&31 > 0) {
		c.trust[1] = c.trust[1]<<1 | bit(some == (told&31 > 0))
	}
	done := 0
	for k, t := range stateTables {
		now, own := int(was[t]), told>>k&1|told>>len(stateTables)<<1
		if !some || !c.gated(&c.on.changes[t], changed>>k&1 == 1, key(done, told, differs, state, in.operation(), before.operation()), func() bool {
			return c.flag(&c.on.changes[t], changed>>k&1 == 1, own|done<<2,
				key(done, told), key(done, int(in.whole), state), key(done, int(before.whole)), key(done, int(in.shape), int(before.shape), state), key(done, differs, int(before.flow), state), key(done, own, called))
		}) {
			row[t] = was[t]
			continue
		}
		guesses := []int{none, none, none, c.earlier[t] - now, c.highest[t] + bit(t == mapTable) - now}
		if w != nil {
			guesses[0], guesses[1] = w.readings[t].value-w.readings[t].before, w.readings[t].value-now
		}
		if in.from >= 0 {
			guesses[2] = int(led[t]) - now
		}
		if t == stackTable {
			guesses[1] = stackEffect(from(c.p.file, c.listed+int(before.at)), c.p.ARM)
		}
		likeliest := [mostTables]int{stackTable: cmp.Or(guesses[1], guesses[4]), unsafeTable: -3 - 2*now, mapTable: guesses[0], liveTable: guesses[0]}[t]
		row[t] = int32(now + c.sure(&c.on.value[t], int(row[t])-now, likeliest, key(rough(now), rough(likeliest), before.operation(), bit(guesses[0] == guesses[1])), func() int {
			return c.number(&c.on.value[t], int(row[t])-now, own|bit(guesses[0] == guesses[1])<<2, guesses,
				key(now, int(in.whole)), key(now, int(before.whole)), key(now, c.highest[t], done), key(guesses[0], guesses[4]), key(guesses[3], guesses[4], called), key(int(in.whole), guesses[4]))
		}))
		done |= 1 << k
	}
}

// sinceCall sums up, for a call, the instructions since the last one. What is live changes with them.
func (c *goCoder) sinceCall(l listing, i int) (sum int) {
	for k := i - 1; l[i].flow == call && k >= max(i-12, 0); k-- {
		sum = key(sum, l[k].operation())
		if l[k].flow == call {
			break
		}
	}
	return sum
}

// codePosition codes an instruction's inlined call, file and line.
func (c *goCoder) codePosition(f *function, l listing, i int, w *witness) {
	in, before, after := &l[i], l.near(i-1), l.near(i+1)
	row, was := &c.values[i], c.row(i-1)
	// kin is an instruction that is likely to share this one's line.
	kin := int(in.from)
	if kin < 0 && in.flow == jump && in.target < in.at {
		kin = l.index(int(in.target))
	}
	told, n := 0, &c.nodes[was[inlineTable]+1]
	if w != nil {
		told = 1 + max(bit(w.changes(lineTable)), 2*bit(w.changes(inlineTable)))
	}
	run := min(i-max(c.since[lineTable], c.since[inlineTable]), 15)
	place, sign := key(n.name, n.line), key(told, c.trust[0]&7)
	pair, shapes := key(int(in.shape), int(before.shape)), key(int(in.shape), int(before.shape), int(after.shape))
	around := key(in.operation(), before.operation(), after.operation(), l.near(i-2).operation(), l.near(i+2).operation())
	moves := row[lineTable] != was[lineTable] || row[inlineTable] != was[inlineTable] || row[fileTable] != was[fileTable]
	streak := min(bits.TrailingZeros(uint(^c.trust[0])), 8)
	gate := key(told, streak/4, in.operation(), before.operation())
	if w == nil {
		gate = key(pair, int(after.shape))
	}
	moves = i == 0 || c.gated(&c.on.moves, moves, gate, func() bool {
		return c.flag(&c.on.moves, moves,
			told|c.trust[0]&3<<2|mask(kin >= 0, was[inlineTable] >= 0, run == 1)<<4,
			key(told, c.trust[0]&0xff), key(pair, told), shapes, key(int(in.whole), int(before.whole)), key(int(before.whole), in.operation()), around,
			key(place, int(in.shape)), key(place, run, before.operation()), key(place, in.operation(), before.operation()), key(run, in.operation(), before.operation(), c.lineSteps&0xff),
			key(bit(kin >= 0), int(before.flow), int(in.flow), sign, bit(n.line == n.start)), key(int(in.whole), int(after.whole)), key(pair, int(l.near(i-2).shape), run),
			key(c.lineSteps&0xffff, run, rough(n.reach-n.line)), key(f.name, pair))
	})
	if w != nil && (moves || told > 1) {
		c.trust[0] = c.trust[0]<<1 | bit(moves == (told > 1))
	}
	if !moves {
		row[lineTable], row[inlineTable], row[fileTable] = was[lineTable], was[inlineTable], was[fileTable]
		return
	}
	away := bit(kin >= 0) + bit(kin >= 0 && c.values[kin][inlineTable] != was[inlineTable])
	leaves := c.gated(&c.on.leaves, row[inlineTable] != was[inlineTable], key(gate, bit(was[inlineTable] >= 0), away), func() bool {
		return c.flag(&c.on.leaves, row[inlineTable] != was[inlineTable], told|bit(was[inlineTable] >= 0)<<2|bit(i == 0)<<3|away<<4,
			key(sign, bit(was[inlineTable] >= 0)), place, key(place, int(in.shape)), key(place, before.operation(), run), key(pair, bit(was[inlineTable] >= 0), told), shapes, around,
			key(int(in.whole), int(after.whole)), key(away, int(before.flow), run, bit(n.line == n.reach), rough(i-c.since[inlineTable])), key(f.fields[tablesField], min(len(c.nodes), 3), int(before.flow)))
	})
	if leaves {
		row[inlineTable] = int32(c.codeNode(l, i, kin, w) - 1)
	} else {
		row[inlineTable] = was[inlineTable]
	}
	n = &c.nodes[row[inlineTable]+1]
	row[fileTable] = int32(c.codeFile(f, n, int(row[fileTable]), w))

	guesses, alike := []int{none, none, none, none}, false
	if !n.visited {
		n.line, n.earlier, n.reach = n.start, n.start, n.start
	}
	if w != nil {
		lines, old := &w.readings[lineTable], w.readings[inlineTable].value
		start := w.line
		if old >= 0 {
			start = w.nodeWord(old, nodeLine)
		}
		alike = n.alias == key(w.start, old)
		if !alike {
			n.alias, n.drift = key(w.start, old), n.start-start
		}
		guesses[0] = lines.value + n.drift - n.line
		if told == 2 {
			guesses[1] = lines.value - lines.before
		}
		alike = alike || n.start == start
	}
	if kin >= 0 && c.values[kin][inlineTable] == row[inlineTable] {
		guesses[2] = int(c.values[kin][lineTable]) - n.line
	} else if twin := c.recall(key(lineOfCode, f.entry, int(row[inlineTable]), int(in.numbers))); twin != none && in.numbers != 0 {
		guesses[2] = twin - n.line
	}
	guesses[3] = n.earlier - n.line
	how, ahead := mask(leaves, n.visited), n.reach-n.line
	place = key(n.name, n.line, how)
	step := c.sure(&c.on.line, int(row[lineTable])-n.line, guesses[0], key(mask(alike, told > 1, guesses[0] == guesses[1], row[inlineTable] >= 0, guesses[0] == guesses[2] || guesses[0] == guesses[3]), how, c.lineHits&15, rough(guesses[0]), int(before.flow)), func() int {
		return c.number(&c.on.line, int(row[lineTable])-n.line, mask(alike && told > 1, kin >= 0, leaves, n.visited, guesses[0] == guesses[1], ahead > 0), guesses,
			place, key(place, int(in.shape)), key(place, n.earlier, before.operation()), key(how, pair), key(how, shapes, ahead), key(how, int(in.whole), int(before.whole)), key(how, around),
			key(how, ahead, guesses[3]), key(how, c.lineSteps&0xffffff), key(guesses[0], guesses[1], how), key(guesses[2], int(before.flow), in.operation()), key(n.line-n.start, int(in.whole), bit(row[stackTable] > 0)),
			key(how, ahead, in.operation(), int(before.flow)), key(how, c.lineSteps&0xff, int(in.shape), run))
	})
	c.lineHits = c.lineHits<<1 | bit(step == guesses[0])
	if step != 0 {
		n.earlier, n.line = n.line, word(n.line+step)
	}
	if w != nil {
		n.drift = n.line - w.readings[lineTable].value
	}
	c.remember(key(lineOfCode, f.entry, int(row[inlineTable]), int(in.numbers)), n.line)
	row[lineTable], n.visited, n.reach, c.lineSteps = int32(n.line), true, max(n.reach, n.line), c.lineSteps<<8|step&0xff
}
