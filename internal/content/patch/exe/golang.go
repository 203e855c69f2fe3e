package exe

import (
	"debug/elf"
	"maps"
	"slices"

	"lodestar/internal/content/patch/version"
)

// goModule locates a Go program's tables, from its runtime.moduledata. All
// are file offsets, except the addresses textAddr, minPC and maxPC.
type goModule struct {
	*image
	goLayout
	functions                                 int64 // how many
	names, units, files, pcTables, funcs      int64
	funcIndex, unitCount, buckets             int64
	text, types, typesEnd, readOnly, funcData int64
	textAddr, minPC, maxPC                    int64
}

// goLayout is what differs between the versions of Go's function table.
type goLayout struct {
	entrySize  int64 // of a function's entry point
	funcSize   int64 // of runtime._func, up to its variable part
	bucketsAt  int64 // the word of moduledata that holds findfunctab
	typesAt    int64 // and types
	inlineData int64 // which funcdata is the tree of inlined calls
	inlineSize int64 // of one node in it
	inlineName int64 // the place of the name in a node
}

const go12Magic, go120Magic = -5, -15

// goLayouts is keyed by the table's magic number.
var goLayouts = map[int64]goLayout{
	go12Magic:  {8, 40, 9, 25, 4, 20, 12},
	-6:         {8, 44, 19, 35, 3, 20, 12}, // Go 1.16
	-16:        {4, 40, 19, 35, 3, 20, 12}, // Go 1.18
	go120Magic: {4, 44, 19, 37, 3, 16, 4},
}

// findGoModule looks for writable data that points first at a function table,
// and later at the code. It returns nil if there is none.
func (im *image) findGoModule() *goModule {
	if im.Section(".go.buildinfo") == nil && (im.version < version.Third || im.Section(".gopclntab") == nil) {
		return nil
	}
	for _, s := range im.loaded {
		if !s.InFile() || s.Flags&elf.SHF_WRITE == 0 || s.Name != ".noptrdata" && s.Name != ".go.module" {
			continue
		}
		for at := s.Offset; at < s.Offset+s.Size; at += 8 {
			header := im.offsetOf(im.i64(at))
			if layout, ok := goLayouts[im.i32(header)]; ok && im.u8(header+7) == 8 {
				if m := im.readGoModule(at, header, layout); m.text >= 0 && m.functions > 0 && m.functions < int64(len(im.data))/32 {
					return m
				}
			}
		}
	}
	return nil
}

func (im *image) readGoModule(at, header int64, layout goLayout) *goModule {
	value := func(i int64) int64 { return im.i64(at + 8*i) }
	place := func(i int64) int64 { return im.offsetOf(value(i)) }
	m := &goModule{
		image: im, goLayout: layout, functions: im.i64(header + 8),
		buckets: place(layout.bucketsAt), minPC: value(layout.bucketsAt + 1), maxPC: value(layout.bucketsAt + 2),
		text: place(layout.bucketsAt + 3), textAddr: value(layout.bucketsAt + 3),
	}
	end, readOnly := layout.typesAt+1, layout.typesAt+2
	if im.version >= version.Third && value(end) < value(layout.typesAt) {
		// Go 1.27 keeps the magic number, but has a length before the types' end, and two more after it.
		end, readOnly = end+1, readOnly+3
	}
	m.types, m.readOnly, m.funcData = place(layout.typesAt), place(readOnly), place(readOnly+1)
	m.typesEnd = min(m.types+value(end)-value(layout.typesAt), int64(len(im.data)))
	if im.i32(header) == go12Magic {
		m.names, m.files, m.pcTables, m.funcs = header, header, header, header
		m.funcIndex, m.units, m.unitCount = place(3), place(6), value(7)
	} else {
		m.names, m.files, m.pcTables, m.funcs = place(1), place(7), place(10), place(13)
		m.funcIndex, m.units, m.unitCount = place(16), place(4), value(5)
	}
	m.unitCount = min(m.unitCount, int64(len(im.data))/4)
	return m
}

// records returns the offset of each function's record. Since Go 1.18 they lie
// end to end after their index, so the index is not needed to find them.
func (m *goModule) records() []int64 {
	records := make([]int64, m.functions)
	next := m.funcIndex + 8*m.functions + 4
	for i := range records {
		if m.entrySize == 8 {
			records[i] = m.funcs + m.i32(m.funcIndex+16*int64(i)+8)
			continue
		}
		m.pass(next)
		records[i] = next + (m.funcs-next)&7
		next = records[i] + m.funcSize + 4*(m.u8(records[i]+28)+m.u8(records[i]+m.funcSize-1))
	}
	return records
}

// cancelIndexes XORs the two indexes of functions with what the records imply.
func (m *goModule) cancelIndexes() {
	records := m.records()
	entries := make([]int64, len(records))
	for i, record := range records {
		if m.entrySize == 8 {
			entries[i] = m.i64(record)
		} else if at := m.funcIndex + 8*int64(i); m.holds(at, 8) {
			entries[i] = m.textAddr + m.i32(record)
			le.PutUint64(m.data[at:], le.Uint64(m.data[at:])^uint64(uint32(m.i32(record)))^uint64(record-m.funcs)<<32)
		}
	}
	m.cancelBuckets(entries)
}

// cancelBuckets XORs findfunctab with what the functions' addresses imply. For
// each 4096 bytes of code it holds the first function's number, then for each
// 256 bytes how many functions further on that is.
func (m *goModule) cancelBuckets(entries []int64) {
	const slot, slotsInBucket, bucketSize = 256, 16, 20
	var function, first int64
	for i := int64(0); i*slot < m.maxPC-m.minPC; i++ {
		at := m.buckets + i/slotsInBucket*bucketSize
		if !m.holds(at, bucketSize) {
			return
		}
		for function+1 < m.functions && entries[function+1] <= m.minPC+i*slot {
			function++
		}
		if i%slotsInBucket == 0 {
			first = function
			le.PutUint32(m.data[at:], le.Uint32(m.data[at:])^uint32(first))
		}
		m.data[at+4+i%slotsInBucket] ^= byte(function - first)
	}
}

func (s *scanner) scanGo(m *goModule) {
	for i := range m.unitCount {
		s.index(m.units+4*i, m.files)
	}
	if !m.derived() {
		s.scanGoFunctions(m)
	}
	s.scanGoTypes(m)
}

func (s *scanner) scanGoFunctions(m *goModule) {
	funcData := map[int64]int64{} // which kind of funcdata starts at each offset
	for i, function := range m.records() {
		s.pass(function)
		if m.entrySize == 8 {
			s.index(m.funcIndex+16*int64(i)+8, m.funcs)
		} else {
			s.index(function, m.text)
		}
		s.scanGoFunction(m, function, funcData)
	}
	m.chain(reading, func(kind, start int64) { funcData[start] = kind })
	starts := slices.Sorted(maps.Keys(funcData))
	for i, start := range starts {
		s.pass(start)
		s.scanGoFuncData(m, funcData[start], start, starts[min(i+1, len(starts)-1)])
	}
}

func (s *scanner) scanGoTypes(m *goModule) {
	for _, name := range []string{".typelink", ".data.rel.ro.typelink"} {
		if links := s.Section(name); links != nil {
			for at := links.Offset; at < links.Offset+links.Size; at += 4 {
				s.index(at, m.types)
			}
		}
	}
	for at := m.types; at >= 0 && at+goTypeSize <= m.typesEnd; at += 8 {
		s.pass(at)
		if m.looksLikeType(at) {
			s.scanGoType(m, at)
		}
	}
}

func (s *scanner) scanGoFunction(m *goModule, function int64, funcData map[int64]int64) {
	const maxTables = 16
	at := function + m.entrySize
	s.index(at, m.names)
	for i := range int64(3) {
		s.index(at+12+4*i, m.pcTables)
	}
	if unit := s.i32(at + 28); m.names != m.funcs && unit > 0 {
		s.offset(at+28, wordIndex, 0, m.units, m.units+4*unit)
	}
	tables := min(s.i32(at+24), maxTables)
	at = function + m.funcSize
	for range tables {
		s.index(at, m.pcTables)
		at += 4
	}
	for kind := range min(s.u8(function+m.funcSize-1), maxTables) {
		if m.entrySize == 8 {
			funcData[s.offsetOf(s.i64(at+at&4+8*kind))] = kind
		} else if offset := s.i32(at + 4*kind); offset >= 0 {
			s.offset(at+4*kind, word, 0, m.funcData, m.funcData+offset)
			if m.version < version.Second {
				funcData[m.funcData+offset] = kind
			}
		}
	}
}

func (s *scanner) scanGoFuncData(m *goModule, kind, start, end int64) {
	if !s.holds(start, end-start) {
		return
	}
	switch {
	case kind == m.inlineData:
		for at := start; at+m.inlineSize <= end; at += m.inlineSize {
			s.index(at+m.inlineName, m.names)
		}
	case m.entrySize == 8:
	case kind == goStackObjects:
		for i := range min(s.i64(start), (end-start)/16) {
			s.index(start+8+16*i+12, m.readOnly)
		}
	case kind == goWrapped:
		s.index(start, m.text)
	}
}

// The layout of abi.Type.
const (
	goTypeSize  = 48
	goTypeFlags = 20
	goTypeKind  = 23
	goTypeName  = 40

	goInterface = 20
	goMap       = 21
	goLastKind  = 26
)

// goKindSize is how many bytes each kind adds to abi.Type. A map's depends on the version.
var goKindSize = [32]int64{17: 24, 18: 16, 19: 8, goInterface: 32, goMap: 32, 22: 8, 23: 8, 25: 32}

// looksLikeType guesses. No table lists all types, and following them from
// one to the next would miss those that only code refers to.
func (m *goModule) looksLikeType(at int64) bool {
	b := m.data[at:]
	align, kind := b[goTypeFlags+1], b[goTypeKind]&31
	if align != b[goTypeFlags+2] || align != 1 && align != 2 && align != 4 && align != 8 || kind == 0 || kind > goLastKind {
		return false
	}
	size, pointerBytes, name := le.Uint64(b), le.Uint64(b[8:]), m.i32(at+goTypeName)
	return pointerBytes <= size && size < 1<<32 && name > 0 && name < m.typesEnd-m.types && le.Uint64(b[32:]) < 1<<32
}

func (s *scanner) scanGoType(m *goModule, at int64) {
	const maxMethods, hasMethods = 1 << 10, 1
	s.scanGoName(m, at+goTypeName)
	s.index(at+goTypeName+4, m.types)
	kind := s.u8(at+goTypeKind) & 31
	if kind == goInterface {
		methods := s.offsetOf(s.i64(at + goTypeSize + 8))
		for i := range min(s.i64(at+goTypeSize+16), maxMethods) {
			s.scanGoName(m, methods+8*i)
			s.index(methods+8*i+4, m.types)
		}
	}
	if s.u8(at+goTypeFlags)&hasMethods == 0 {
		return
	}
	extra := at + goTypeSize + goKindSize[kind]
	for kind == goMap && s.i32(extra+8) != 16 && extra < at+goTypeSize+96 {
		extra += 8
	}
	s.index(extra, m.types)
	for i := range min(s.u16(extra+4), maxMethods) {
		method := extra + s.i32(extra+8) + 16*i
		s.scanGoName(m, method)
		s.index(method+4, m.types)
		s.index(method+8, m.text)
		s.index(method+12, m.text)
	}
}

// scanGoName records a reference to a name, and the name's own to its package.
func (s *scanner) scanGoName(m *goModule, at int64) {
	const hasTag, hasPackage = 2, 4
	s.index(at, m.types)
	name := m.types + s.i32(at)
	if s.u8(name)&(hasTag|hasPackage) != hasPackage {
		return
	}
	n, text := s.uleb(name + 1)
	if n == 0 { // before Go 1.17, lengths took two bytes
		n, text = s.u8(text), text+1
	}
	s.index(text+n, m.types)
}
