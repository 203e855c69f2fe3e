package derive

import (
	"bytes"
	"slices"

	"lodestar/internal/content/patch/mix"
)

// goCoder codes Go's function tables, a function at a time.
type goCoder struct {
	*job
	// byName finds an earlier program's function by the hash of its name.
	byName map[uint32]functionRef
	// oldLines has the first lines of the functions that the sources inlined, likewise.
	oldLines map[uint32]int32
	known    []*goTables
	goProgress
	rows
	buffers, expected struct{ tables, data [mostTables][]byte }
	record            []byte

	topics struct {
		derived, entry, name, unit, line, same, sameTables, listed, size, present, objects, place topic
		fields                                                                                    [fields]topic
		data                                                                                      [mostData]topic
		words                                                                                     [5]topic
		rawTables, rawData                                                                        [mostData]blobTopic
	}
	placed [mostTables + mostData][5]mix.Frequency
}

// A functionRef is the index of a program in known, plus one, and that of a function in it.
type functionRef struct{ program, index int32 }

// goProgress is what is known of the target so far.
type goProgress struct {
	g *goTables
	// names and files find a string's place by its hash. tablePlaces and dataPlaces do so for
	// what the linker shares, and movedData by the place of older funcdata.
	names, files                       map[uint32]int32
	tablePlaces, dataPlaces, movedData map[uint32]int32
	// The linker lays out each of these in the order of first use, and funcdata by their alignment.
	nextEntry, nextName, nextRecord, nextTable int
	nextData                                   [3]int
	last, lastOld                              function
	// inlined has the names of the last functions to be inlined, the latest first.
	inlined []int32
	// old is the function that the present one is most like, and dataKeys is where to remember the places of its own funcdata.
	old      function
	dataKeys [mostData][2]int
	// shifts has how far older funcdata moved, by a quarter of their place, and shifted the indexes that are set.
	shifts  []int32
	shifted bitSet
	lastRef functionRef
}

// dataAlignments has, for each kind of funcdata, an index into dataUnits.
var dataUnits, dataAlignments = [...]int{4, 8, 1}, [mostData]int{stackObjects: 1, deferInfo: 2, argumentInfo: 2, liveInfo: 2}

func newGoCoder(j *job) *goCoder {
	return &goCoder{job: j, byName: map[uint32]functionRef{}, oldLines: map[uint32]int32{}}
}

func (c *goCoder) addSource(p *program) {
	if p.Go.Functions == 0 {
		return
	}
	p.functions = p.readGoTables()
	c.known = append(c.known, p.functions)
	newest := 0
	for i := range p.functions.places {
		f := p.functions.record(i)
		c.byName[c.hashName(p, f.name)] = functionRef{int32(len(c.known)), int32(i)}
		if c.steps < 0 {
			continue
		}
		tree := p.functions.funcData(inlineTree, f.dataAt[inlineTree])
		c.steps -= len(tree)
		for node := range slices.Chunk(tree, nodeSize) {
			if name := wordAt(node, nodeName); name > newest {
				c.oldLines[c.hashName(p, name)], newest = int32(wordAt(node, nodeLine)), name
			}
		}
	}
}

func (c *goCoder) hashName(p *program, at int) uint32 { return c.hashText(p.Go.Names.Of(p.file), at) }

func (c *goCoder) hashText(table []byte, at int) uint32 {
	if c.steps < 0 {
		return 0
	}
	name := text(table, at)
	c.steps -= len(name) / 16
	return hash(name)
}

func indexStrings(table []byte) map[uint32]int32 {
	places := map[uint32]int32{}
	for at := 0; at < len(table); {
		s := text(table, at)
		if _, ok := places[hash(s)]; !ok {
			places[hash(s)] = int32(at)
		}
		at += len(s) + 1
	}
	return places
}

func lookUp(places map[uint32]int32, hash uint32) int {
	if at, ok := places[hash]; ok {
		return int(at)
	}
	return none
}

// code codes the target's table, if it has one and that was withheld.
func (c *goCoder) code() error {
	p, truth := c.p, c.p.withheld.functions
	if p.Go.Functions == 0 || !c.flag(&c.topics.derived, truth != nil, 0) {
		return nil
	}
	p.functions = p.newGoTables()
	c.known = append(c.known, p.functions)
	c.goProgress = goProgress{
		g: p.functions, names: indexStrings(p.Go.Names.Of(p.file)), files: indexStrings(p.Go.Files.Of(p.file)),
		tablePlaces: map[uint32]int32{}, dataPlaces: map[uint32]int32{}, movedData: map[uint32]int32{}, nextTable: 1,
	}
	for i := range p.Go.Functions {
		var f function
		if truth != nil {
			f = truth.function(i)
		}
		c.codeFunction(&f)
		if err := c.spend(c.g.work(&f)); err != nil {
			return err
		}
		c.place(&f)
	}
	return nil
}

// rename finds, among the target's names, one of an earlier program's. Several functions may have one name.
func (c *goCoder) rename(old *goTables, name int) int {
	if old == c.g {
		return name
	}
	return lookUp(c.names, c.hashName(old.program, name))
}

// useName notes that a function or an inlined call has a name.
func (c *goCoder) useName(name int) {
	if names := c.p.Go.Names.Of(c.p.file); name >= c.nextName && name < len(names) {
		s := text(names, name)
		c.names[hash(s)], c.nextName = int32(name), name+len(s)+1
	}
}

// refAt finds the function that holds a position.
func (c *goCoder) refAt(position int) functionRef {
	if g := c.programAt(position).functions; position != none && g != nil {
		if i := g.indexAt(position); i >= 0 {
			return functionRef{int32(slices.Index(c.known, g) + 1), int32(i)}
		}
	}
	return functionRef{}
}

func (c *goCoder) nameOf(ref functionRef) int {
	if ref.program == 0 || int(ref.index) >= len(c.known[ref.program-1].places) {
		return none
	}
	g := c.known[ref.program-1]
	return c.rename(g, wordAt(g.records, int(g.places[ref.index])+4))
}

// codeIdentity codes a function's entry and name, and finds the older one that it is most like.
func (c *goCoder) codeIdentity(f *function) (ref functionRef, sameName bool) {
	const pastPrologue = 12
	t, text := &c.topics, c.p.at+c.p.Go.Text
	f.entry = c.choice(&t.entry, f.entry, c.nextEntry, []int{(c.nextEntry + 31) &^ 31, (c.nextEntry + 15) &^ 15, c.nextEntry}, 0, 0)
	copied, following := c.refAt(c.origin(text+f.entry+pastPrologue)), functionRef{c.lastRef.program, c.lastRef.index + 1}
	names := []int{c.nameOf(following), c.nextName, c.nameOf(copied)}
	f.name = c.choice(&t.name, f.name, c.nextName, names, mask(names[0] < c.nextName, names[2] < c.nextName), 0)
	c.useName(f.name)
	switch named := c.byName[c.hashName(c.p, f.name)]; {
	case f.name == names[2]:
		c.lastRef = copied
	case f.name == names[0]:
		c.lastRef = following
	case named.program > 0:
		c.lastRef = named
	default:
		return copied, false
	}
	return c.lastRef, true
}

func (c *goCoder) codeFunction(f *function) {
	t := &c.topics
	ref, sameName := c.codeIdentity(f)
	from, old := c.g, function{}
	if ref.program > 0 && c.steps >= 0 {
		from = c.known[ref.program-1]
		old = from.function(int(ref.index))
		c.steps -= from.work(&old)
	}
	c.old = old
	units, lines := []int{none, c.last.unit}, []int{c.recall(key(lineOfName, f.name)), none, none, 1}
	if sameName {
		units[0], lines[1], lines[2] = word(old.unit+c.lastOld.unit), word(old.line+c.lastOld.line), old.line
		if moved := c.recall(key(fileFromOld, from.at, old.unit)); moved != none {
			units[0] = moved
		}
	}
	f.unit = c.choice(&t.unit, f.unit, c.last.unit, units, 0, 0)
	f.line = c.choice(&t.line, f.line, c.last.line, lines, bit(f.unit == c.last.unit), bit(c.last.line == 1))
	c.remember(key(lineOfName, f.name), f.line)
	if sameName {
		c.remember(key(fileFromOld, from.at, old.unit), f.unit)
		c.lastOld.unit = f.unit - old.unit
		if old.line > 1 {
			c.lastOld.line = f.line - old.line
		}
	}

	e := c.expect(f, from, &old)
	size := from.size(&old)
	fit := c.fit(f, from, &old, size)<<1 | bit(sameName)
	if c.flag(&t.same, f.fields == e.fields && f.sameTables(&e) && slices.EqualFunc(f.data[:], e.data[:], same), fit, fit, key(fit, rough(size), rough(len(old.data[inlineTree]))), key(fit, f.unit)) {
		f.fields, f.tables, f.data = e.fields, e.tables, e.data
		return
	}
	before := 0
	for i := range f.fields {
		f.fields[i] = c.number(&t.fields[i], f.fields[i], fit&7, []int{e.fields[i]}, before, key(e.fields[i], fit&1), c.last.fields[i], key(before, e.fields[i]))
		before = key(before, f.fields[i])
	}
	if c.flag(&t.sameTables, f.sameTables(&e), fit, key(fit, bit(f.fields == e.fields))) {
		f.tables, f.data[inlineTree] = e.tables, e.data[inlineTree]
	} else {
		c.codeTables(f, &e, size, fit)
	}
	c.codeData(f, &e, fit)
}

// fit tells how like an older function's code the target's is, in four bits.
func (c *goCoder) fit(f *function, from *goTables, old *function, size int) int {
	start, oldStart := c.p.at+c.p.Go.Text+f.entry, from.at+from.Go.Text+old.entry
	if size == 0 {
		return 0
	}
	s := c.segmentAt(start)
	aligned := s.From-s.At == oldStart-start
	return 1 + mask(aligned && s.End() >= start+size, wordAt(c.data, start+size-4) == wordAt(c.data, oldStart+size-4), aligned)
}

// expect carries an older function's tables and funcdata over to the target, as they would be had its code not changed.
func (c *goCoder) expect(f *function, from *goTables, old *function) function {
	e, buffers := *old, &c.expected
	for _, k := range []int{stackObjects, inlineTree, wrapped} {
		if len(old.data[k]) > 0 {
			buffers.data[k] = append(buffers.data[k][:0], old.data[k]...)
			e.data[k] = buffers.data[k]
		}
	}
	for at, objects := 8+12, e.data[stackObjects]; at+4 <= len(objects); at += 16 {
		le.PutUint32(objects[at:], uint32(c.moveMask(from, wordAt(objects, at))))
	}
	if w := e.data[wrapped]; len(w) >= 4 && from.at < c.targetAt {
		le.PutUint32(w, uint32(c.moved(from.at+from.Go.Text+wordAt(w, 0)+8)-8-c.p.at-c.p.Go.Text))
	}
	tree, shifted := e.data[inlineTree], f.line != old.line
	for node := range slices.Chunk(tree[:len(tree)&^(nodeSize-1)], nodeSize) {
		name := c.rename(from, wordAt(node, nodeName))
		le.PutUint32(node[nodeName:], uint32(name))
		if line := c.recall(key(lineOfName, name)); line != none && line != wordAt(node, nodeLine) {
			le.PutUint32(node[nodeLine:], uint32(line))
			shifted = true
		}
	}
	if old.tables[lineTable] != nil && shifted {
		w, lines, nodes := c.g.writing(buffers.tables[lineTable]), from.reading(old.tables[lineTable]), from.reading(old.tables[inlineTable])
		for lines.advance() {
			for pc := lines.start; pc < lines.end; pc = nodes.end {
				shift := f.line - old.line
				nodes.seek(pc)
				if nodes.value >= 0 {
					shift = wordAt(tree, nodes.value*nodeSize+nodeLine) - wordAt(old.data[inlineTree], nodes.value*nodeSize+nodeLine)
				}
				w.set(pc, lines.value+shift)
			}
		}
		buffers.tables[lineTable] = w.finish(lines.end)
		e.tables[lineTable] = buffers.tables[lineTable]
	}
	if old.tables[fileTable] != nil {
		w, files := c.g.writing(buffers.tables[fileTable]), from.reading(old.tables[fileTable])
		for files.advance() {
			w.set(files.start, c.refile(f.unit, from, old.unit, files.value))
		}
		buffers.tables[fileTable] = w.finish(files.end)
		e.tables[fileTable] = buffers.tables[fileTable]
	}
	return e
}

func (c *goCoder) moveMask(from *goTables, old int) int {
	if from.at >= c.targetAt {
		return old
	}
	return c.moved(from.at+from.Go.ReadOnly+old) - c.p.at - c.p.Go.ReadOnly
}

// refile finds, in a compilation unit of the target, the number of a file that an older unit had.
func (c *goCoder) refile(unit int, from *goTables, oldUnit, file int) int {
	k := key(fileFromOld, from.at, oldUnit+file, c.p.at, unit)
	found := c.recall(k)
	if c.steps < 0 {
		return file
	} else if found == none {
		names, old := from.Go.Files.Of(from.file), wordAt(from.Go.Units.Of(from.file), 4*(oldUnit+file))
		found = c.fileNumber(unit, lookUp(c.files, c.hashText(names, old)))
		if found == none {
			found = c.fileLike(unit, file, text(names, old))
		}
		c.remember(k, found)
	}
	return found
}

// fileLike finds the nearest file that has a path's last part. The rest has its module's version, which may have changed.
func (c *goCoder) fileLike(unit, near int, path []byte) int {
	const reach = 32
	last := path[max(bytes.LastIndexByte(path, '/'), 0):]
	for step := 0; step < 2*reach && c.steps >= 0; step++ {
		file := near + (step+1)/2*(step&1*2-1)
		other := text(c.p.Go.Files.Of(c.p.file), wordAt(c.p.Go.Units.Of(c.p.file), 4*(unit+file)))
		c.steps -= len(other) / 16
		if file >= 0 && bytes.HasSuffix(other, last) {
			return file
		}
	}
	return near
}

// fileNumber finds a file in a compilation unit's list, by the place of its name.
func (c *goCoder) fileNumber(unit, name int) int {
	const mostFiles = 2048
	list := from(c.p.Go.Units.Of(c.p.file), 4*unit)
	for i := 0; i < min(len(list)/4, mostFiles) && name != none; i++ {
		if wordAt(list, 4*i) == name {
			return i
		}
	}
	return none
}

// codeTables codes the tables and the inline tree: by the instructions, if that gives them exactly.
func (c *goCoder) codeTables(f, e *function, oldSize, fit int) {
	t, start, size := &c.topics, c.p.Go.Text+f.entry, c.g.size(f)
	if c.flag(&t.listed, !c.Decoding() && c.fillRows(f, c.list(start, size)), 0) {
		size = c.codeSize(&t.size, start, size, []int{oldSize}, fit)
		c.codeRows(f, c.list(start, size).link())
		return
	}
	for i := range f.tables {
		f.tables[i] = c.codeRaw(&t.rawTables[i], i, f.tables[i], e.tables[i])
	}
	f.data[inlineTree] = c.codeRaw(&t.rawData[inlineTree], mostTables, f.data[inlineTree], e.data[inlineTree])
}

func (c *goCoder) codeRaw(t *blobTopic, kind int, want, like []byte) []byte {
	if !c.flag(&c.topics.present, want != nil, kind, kind, 0) {
		return nil
	}
	return c.blob(t, want, like, 2, 0)
}
