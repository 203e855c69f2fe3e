package derive

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

// A Go function's tables of a value for each instruction.
const (
	stackTable = iota
	fileTable
	lineTable
	unsafeTable // the first of its pcdata
	mapTable
	inlineTable
	liveTable
	mostTables = 8
)

// The kinds of its funcdata that are coded apart.
const (
	argumentMaps, localMaps, stackObjects, inlineTree = 0, 1, 2, 3
	deferInfo, argumentInfo, liveInfo, wrapped        = 4, 5, 6, 7
	mostData                                          = 8
)

// The small fields of its record.
const (
	argumentsField = iota
	deferField
	tablesField // how many pcdata
	kindField   // funcID and flags
	dataField   // how many funcdata
	fields
)

// The layout of runtime._func up to its offsets, and of a node of the inline tree.
const (
	recordSize                                       = 44
	nodeSize, nodeKind, nodeName, nodeMark, nodeLine = 16, 0, 4, 8, 12
)

// A function is a record of Go's function table, with all that it refers to.
type function struct {
	entry, name, unit, line int
	fields                  [fields]int
	// A table is absent at 0, and funcdata at -1. Its bytes are then nil.
	tableAt [mostTables]int
	dataAt  [mostData]int
	tables  [mostTables][]byte
	data    [mostData][]byte
}

func (f *function) tableCount() int {
	return int(min(uint(f.fields[tablesField]), mostTables-unsafeTable)) + unsafeTable
}

func (f *function) dataCount() int { return int(min(uint(f.fields[dataField]), mostData)) }

func (f *function) appendRecord(out []byte) []byte {
	out = appendWords(out, f.entry, f.name, f.fields[argumentsField], f.fields[deferField])
	out = appendWords(out, f.tableAt[:unsafeTable]...)
	out = appendWords(out, f.fields[tablesField], f.unit, f.line, f.fields[kindField]|f.fields[dataField]<<24)
	return appendWords(appendWords(out, f.tableAt[unsafeTable:f.tableCount()]...), f.dataAt[:f.dataCount()]...)
}

// stride is the distance to the next record.
func (f *function) stride() int {
	return (recordSize + 4*(f.tableCount()-unsafeTable+f.dataCount()) + 7) &^ 7
}

func (f *function) sameTables(other *function) bool {
	return slices.EqualFunc(f.tables[:], other.tables[:], same) && same(f.data[inlineTree], other.data[inlineTree])
}

// same tells absent bytes from none.
func same(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }

// goTables is a program's function table, as far as it is known.
type goTables struct {
	*program
	records, tables, data []byte
	// entries and places are those of each function and its record.
	entries, places []int32
	// bounds has each place in data where some funcdata start or end.
	bounds bitSet
}

func (p *program) newGoTables() *goTables {
	return &goTables{program: p, records: p.Go.Records.Of(p.file), tables: p.Go.Tables.Of(p.file), data: p.Go.Data.Of(p.file)}
}

// readGoTables also cuts records and data short where they end.
func (p *program) readGoTables() *goTables {
	g, place, last := p.newGoTables(), 0, 0
	for len(g.places) < p.Go.Functions && place+recordSize <= len(g.records) {
		g.places = append(g.places, int32(place))
		f := g.record(len(g.entries))
		for _, at := range f.dataAt {
			g.bound(at)
			if at <= len(g.data) {
				last = max(last, at)
			}
		}
		g.entries, place = append(g.entries, int32(f.entry)), place+f.stride()
	}
	g.records, g.data = g.records[:min(place, len(g.records))], g.data[:last]
	return g
}

func (g *goTables) bound(at int) {
	if at >= 0 && at <= len(g.data) {
		g.bounds.add(at)
	}
}

// record reads the i'th function, but for the bytes of its tables and funcdata.
func (g *goTables) record(i int) (f function) {
	r := from(g.records, int(g.places[i]))
	f.entry, f.name, f.unit, f.line = wordAt(r, 0), wordAt(r, 4), wordAt(r, 32), wordAt(r, 36)
	f.fields = [fields]int{wordAt(r, 8), wordAt(r, 12), wordAt(r, 28), wordAt(r, 40) & 0xffffff, at(r, 43)}
	for t := range f.tableCount() {
		f.tableAt[t] = wordAt(r, 16+4*t+16*bit(t >= unsafeTable))
	}
	for k := range f.dataAt {
		f.dataAt[k] = -1
		if k < f.dataCount() {
			f.dataAt[k] = wordAt(r, recordSize+4*(f.tableCount()-unsafeTable+k))
		}
	}
	return f
}

// function reads all of the i'th.
func (g *goTables) function(i int) function {
	f := g.record(i)
	for t, at := range f.tableAt {
		if at != 0 {
			r := g.reading(from(g.tables, at))
			for r.advance() {
			}
			f.tables[t] = from(g.tables[:len(g.tables)-len(r.rest)], at)
		}
	}
	for k, at := range f.dataAt {
		f.data[k] = g.funcData(k, at)
	}
	return f
}

// funcData returns those of a kind that start at a place.
func (g *goTables) funcData(kind, at int) []byte {
	b, size := g.upToBound(at), 256
	switch kind {
	case argumentMaps, localMaps:
		size = 8 + wordAt(b, 0)&0xffffff*((wordAt(b, 4)&0xffffff+7)/8)
	case stackObjects:
		size = 8 + 16*(wordAt(b, 0)&0xffffff)
	case inlineTree:
		size = len(b) &^ (nodeSize - 1)
	case argumentInfo:
		size = bytes.IndexByte(b[:min(len(b), size)], 0xff) + 1
	case wrapped:
		size = 4
	}
	return b[:min(len(b), size)]
}

func (g *goTables) upToBound(at int) []byte {
	if at < 0 || at > len(g.data) {
		return nil
	}
	return g.data[at:max(g.bounds.next(at+1), at)]
}

// indexAt finds the function that holds a position in the unit, or gives -1. The last one's end is not known.
func (g *goTables) indexAt(position int) int {
	pc := position - g.at - g.Go.Text
	if i := sort.Search(len(g.entries), func(i int) bool { return int(g.entries[i]) > pc }); i < len(g.entries) {
		return i - 1
	}
	return -1
}

// work is what a function takes of a job's room.
func (g *goTables) work(f *function) int {
	n := recordSize + min(g.size(f), mostListed)
	for i := range f.tables {
		n += len(f.tables[i]) + len(f.data[i])
	}
	return n
}

// size is that of a function's code.
func (g *goTables) size(f *function) int {
	r := g.reading(f.tables[stackTable])
	for r.advance() {
	}
	return r.end
}

// withholdFunctions zeroes the records, and what they refer to, and returns them as they were. It returns nil if it leaves them.
func (p *program) withholdFunctions(keep func([]byte) []byte) *goTables {
	if p.Go.Functions == 0 {
		return nil
	}
	g, room := p.readGoTables(), workRatio*len(p.file)
	if len(g.entries) < p.Go.Functions {
		return nil
	}
	for i := range g.entries {
		f := g.function(i)
		for k := range f.tables {
			if (f.tables[k] == nil) != (f.tableAt[k] == 0) || (f.data[k] == nil) != (f.dataAt[k] == -1) {
				return nil
			}
		}
		room -= g.work(&f)
		if room < 0 {
			return nil
		}
	}
	kept := *g
	kept.records, kept.tables, kept.data = keep(g.records), keep(g.tables), keep(g.data)
	var record []byte
	for i, place := range g.places {
		f := kept.function(i)
		record = f.appendRecord(record[:0])
		clear(g.records[place:min(int(place)+len(record), len(g.records))])
		for k := range f.tables {
			clear(from(g.tables, f.tableAt[k])[:len(f.tables[k])])
			clear(from(g.data, f.dataAt[k])[:len(f.data[k])])
		}
	}
	return &kept
}

// text returns the string at a place in a table of names. Only its start matters, if it is very long.
func text(table []byte, at int) []byte {
	rest := from(table, at)
	name, _, _ := bytes.Cut(rest[:min(len(rest), 64<<10)], []byte{0})
	return name
}

// A reading goes through a table, which is pairs of a change in the value and the length of code that has it.
type reading struct {
	rest []byte
	// The code from start to end has value, and that before it had before.
	start, end, value, before int
	// passed is the greatest value before start.
	passed int
	shift  uint8
}

// shift turns a table's lengths into bytes.
func (g *goTables) shift() uint8 { return 2 * uint8(bit(g.ARM)) }

func (g *goTables) reading(table []byte) reading {
	return reading{rest: table, value: -1, before: -1, passed: -1, shift: g.shift()}
}

func (r *reading) varint() (v int) {
	for shift := 0; len(r.rest) > 0 && shift < 35; shift += 7 {
		b := r.rest[0]
		r.rest, v = r.rest[1:], v|int(b&0x7f)<<shift
		if b < 0x80 {
			break
		}
	}
	return v
}

// advance reports whether there was another pair. After the first false, rest is what follows the table.
func (r *reading) advance() bool {
	change := r.varint()
	if change == 0 && r.end > 0 || len(r.rest) == 0 {
		return false
	}
	r.passed = max(r.passed, r.value)
	r.before, r.value = r.value, word(r.value+(change>>1^-(change&1)))
	r.start, r.end = r.end, r.end+max(r.varint()&0xfffffff, 1)<<r.shift
	return true
}

// seek goes on to the pair that covers a place, or the last, and counts its steps.
func (r *reading) seek(pc int) (steps int) {
	for ; r.end <= pc; steps++ {
		if !r.advance() {
			r.end = -none
		}
	}
	return steps
}

// A writing makes a table.
type writing struct {
	out          []byte
	start, value int
	shift        uint8
}

func (g *goTables) writing(out []byte) writing {
	return writing{out: out[:0], value: -1, shift: g.shift()}
}

// set gives the value from a place on.
func (w *writing) set(pc, value int) {
	if len(w.out) > 0 && value == w.value {
		return
	} else if len(w.out) > 0 {
		w.out = binary.AppendUvarint(w.out, uint64(pc-w.start)>>w.shift)
	}
	w.out, w.start, w.value = binary.AppendVarint(w.out, int64(word(value-w.value))), pc, value
}

func (w *writing) finish(size int) []byte {
	return append(binary.AppendUvarint(w.out, uint64(size-w.start)>>w.shift), 0)
}
