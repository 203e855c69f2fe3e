package exe

import (
	"debug/elf"
	"slices"

	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

// Go's linker lays out names, tables and funcdata in the order in which the
// functions first use them. So most offsets in a function's record name
// whatever comes next, and can count from there.

// A direction says what a pass does with chained numbers.
type direction uint8

const (
	chaining direction = iota
	unchaining
	reading
)

var nearNext = nearness{0x7a5e8000, 1 << 15}

// link converts the word at at, which is likely to be expected or a little more, and returns its plain value.
func (im *image) link(d direction, at, expected int64) int64 {
	if !im.holds(at, 4) {
		return 0
	}
	v := im.i32(at)
	swapped := nearNext.swap(int32(v), int32(expected)+nearNext.reach)
	if d != reading {
		im.put32(at, swapped)
	}
	if d == chaining {
		return v
	}
	return int64(swapped)
}

// goChain is how far the records so far have used each table.
type goChain struct {
	*goModule
	direction
	entry, name, table int64
	// funcdata is sorted by alignment, so each alignment has its own next.
	next [3]int64
	// steps bounds the work on a file whose tables all overlap.
	steps int64
}

// The kinds of funcdata.
const goArguments, goLocals, goStackObjects, goInlineTree, goArgumentInfo, goWrapped = 0, 1, 2, 3, 5, 7

var goAlignments = [...]int{goStackObjects: 1, 4: 2, goArgumentInfo: 2, 6: 2, goWrapped: 0}

// chain converts the records of Go 1.18 and later. It shows each function's funcdata to visit, unless that is nil.
func (m *goModule) chain(d direction, visit func(kind, start int64)) {
	if m.entrySize != 4 || m.version < version.Second || m.derived() {
		return
	}
	c := &goChain{goModule: m, direction: d, name: 1, table: 1, steps: int64(len(m.data))}
	walks := slices.Repeat([]offheap.Walk{offheap.NewWalk(m.disk, m.data)}, 4)
	for _, record := range m.records() {
		for i, at := range [...]int64{record, c.names + c.name, c.pcTables + c.table, c.funcData + c.next[0]} {
			walks[i].At(int(at))
		}
		c.function(record, visit)
	}
}

func (c *goChain) function(record int64, visit func(kind, start int64)) {
	const maxTables, inlineIndex = 16, 2
	entry := c.link(c.direction, record, c.entry)
	c.linkName(record + 4)
	size, _, _ := c.readTable(c.linkTable(record + goStackTable))
	c.linkTable(record + goFileTable)
	c.linkTable(record + goLineTable)
	tables, inlined := min(c.i32(record+28), maxTables), int64(0)
	for i := range tables {
		if i != inlineIndex {
			c.linkTable(record + c.funcSize + 4*i)
		}
	}
	if tables > inlineIndex {
		inlined = c.linkTable(record + c.funcSize + 4*inlineIndex)
	}
	c.entry = (entry + size + 31) &^ 31
	if c.Machine == elf.EM_AARCH64 {
		c.entry = (entry + 4*size + 15) &^ 15
	}
	for kind := range min(c.u8(record+c.funcSize-1), int64(len(goAlignments))) {
		next := &c.next[goAlignments[kind]]
		offset := c.link(c.direction, record+c.funcSize+4*(tables+kind), *next)
		if offset >= 0 && visit != nil {
			visit(kind, c.funcData+offset)
		}
		if offset >= *next {
			*next = offset + c.passFuncData(kind, c.funcData+offset, inlined)
		}
	}
}

// passFuncData returns the size of some funcdata at its first use, or less.
func (c *goChain) passFuncData(kind, at, inlined int64) (size int64) {
	switch kind {
	case goArguments, goLocals:
		return (8 + c.i32(at)&0xffff*((c.i32(at+4)&0xffff+7)/8) + 3) &^ 3
	case goStackObjects:
		return 8 + 16*(c.i32(at)&0xffff)
	case goInlineTree:
		_, last, _ := c.readTable(inlined)
		for ; size <= last*c.inlineSize && c.steps > 0; size += c.inlineSize {
			c.linkName(at + size + c.inlineName)
			c.steps--
		}
		return size
	case goArgumentInfo:
		for size < 256 && c.u8(at+size) != 0xff {
			size++
		}
		return size + 1
	case goWrapped:
		return 4
	}
	return 1
}

func (c *goChain) linkName(at int64) {
	if name := c.link(c.direction, at, c.name); name >= c.name {
		for c.name = name; c.u8(c.names+c.name) != 0; {
			c.name++
		}
		c.name++
	}
}

func (c *goChain) linkTable(at int64) int64 {
	table := c.link(c.direction, at, c.table)
	if table >= c.table {
		_, _, c.table = c.readTable(table)
	}
	return table
}

// readTable gives the code that a table of values covers, its greatest value, and the offset after it.
func (c *goChain) readTable(table int64) (size, most, end int64) {
	at, value := c.pcTables+table, int64(-1)
	for most = value; table > 0 && c.steps > 0 && (size == 0 || c.u8(at) != 0); c.steps-- {
		change, next := c.uleb(at)
		length, next := c.uleb(next)
		value += change>>1 ^ -(change & 1)
		at, size, most = next, size+max(length&0xffffff, 1), max(most, min(value, 1<<20))
	}
	return size, most, at + 1 - c.pcTables
}
