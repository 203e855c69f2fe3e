// Package exe predicts how the addresses inside an executable change when its
// parts move. It knows x86-64 and arm64 ELF files, with the tables of C, C++,
// Rust and Go, and DWARF.
//
// Nothing here has to be right about a file. A wrong guess costs patch bytes,
// never correctness, provided that both ends make the same guess. So every
// guess is part of the patch format, and may change only under a new version.Number.
package exe

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"lodestar/internal/content/patch/elf64"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

var le = binary.LittleEndian

// image is an executable in memory. Its readers return zero outside it.
type image struct {
	*elf64.File
	version version.Number
	derives bool
	data    []byte
	disk    *offheap.Disk
	// walk serves the one pass through the file that is under way.
	walk offheap.Walk
	// loaded are the sections that have addresses, in address order.
	loaded []*elf64.Section
	last   *elf64.Section // the answer to the previous sectionAt
}

// Reader works on executables as one version of patch does.
type Reader struct {
	Version version.Number
	// Disk holds the files, if they are not in memory, and takes large tables.
	Disk *offheap.Disk
	// Derives leaves alone the tables that package derive codes.
	Derives bool
}

// MayKnow reports whether a file starts like an executable of a known architecture.
func MayKnow(head []byte) bool {
	if !elf64.Is(head) || len(head) < elf64.HeaderSize {
		return false
	}
	kind, machine := elf.Type(le.Uint16(head[16:])), elf.Machine(le.Uint16(head[18:]))
	return (kind == elf.ET_EXEC || kind == elf.ET_DYN) && (machine == elf.EM_X86_64 || machine == elf.EM_AARCH64)
}

// load returns nil if data is no executable of a known architecture.
func (r Reader) load(data []byte) *image {
	if !MayKnow(data) {
		return nil
	}
	f := elf64.Parse(r.Version, bytes.NewReader(data), int64(len(data)))
	if f == nil {
		return nil
	}
	im := &image{File: f, version: r.Version, derives: r.Derives, data: data, disk: r.Disk, walk: offheap.NewWalk(r.Disk, data)}
	for i := range f.Sections {
		s := &f.Sections[i]
		threadLocalZeros := s.Type == elf.SHT_NOBITS && s.Flags&elf.SHF_TLS != 0
		if s.Flags&elf.SHF_ALLOC != 0 && s.Size > 0 && !threadLocalZeros {
			im.loaded = append(im.loaded, s)
		}
	}
	if len(im.loaded) == 0 {
		return nil
	}
	sort.SliceStable(im.loaded, func(i, j int) bool { return im.loaded[i].Addr < im.loaded[j].Addr })
	im.last = im.loaded[0]
	return im
}

// sectionAt returns the section that holds an address, or nil.
func (im *image) sectionAt(addr int64) *elf64.Section {
	if uint64(addr-im.last.Addr) < uint64(im.last.Size) {
		return im.last
	}
	if addr < im.loaded[0].Addr {
		return nil
	}
	s := im.loaded[sort.Search(len(im.loaded), func(i int) bool { return im.loaded[i].Addr > addr })-1]
	if addr >= s.Addr+s.Size {
		return nil
	}
	im.last = s
	return s
}

// offsetOf returns the file offset of an address, or a negative number.
func (im *image) offsetOf(addr int64) int64 {
	if s := im.sectionAt(addr); s != nil && s.InFile() {
		return s.Offset + addr - s.Addr
	}
	return -1 << 50
}

func (im *image) bytes(s *elf64.Section) []byte { return im.data[s.Offset : s.Offset+s.Size] }

// pass says that a pass through a section has come to an offset.
func (im *image) pass(at int64) { im.walk.At(int(at)) }

func (im *image) holds(at, n int64) bool { return at >= 0 && at <= int64(len(im.data))-n }

func (im *image) u8(at int64) int64 {
	if !im.holds(at, 1) {
		return 0
	}
	return int64(im.data[at])
}

func (im *image) u16(at int64) int64 { return im.u8(at) | im.u8(at+1)<<8 }

func (im *image) i32(at int64) int64 {
	if !im.holds(at, 4) {
		return 0
	}
	return int64(int32(le.Uint32(im.data[at:])))
}

func (im *image) i64(at int64) int64 {
	if !im.holds(at, 8) {
		return 0
	}
	return int64(le.Uint64(im.data[at:]))
}

// uleb reads a LEB128 number and returns the offset after it.
func (im *image) uleb(at int64) (value, next int64) {
	for shift := 0; shift < 70; shift += 7 {
		b := im.u8(at)
		value |= b & 0x7f << shift
		at++
		if b < 0x80 {
			break
		}
	}
	return value, at
}

func isCode(s *elf64.Section) bool {
	return s != nil && s.InFile() && s.Flags&(elf.SHF_EXECINSTR|elf.SHF_ALLOC) == elf.SHF_EXECINSTR|elf.SHF_ALLOC
}

// Is reports whether this package understands data.
func (r Reader) Is(data []byte) bool { return r.load(data) != nil }

// Normalize rewrites an executable in place into a form that changes less
// between builds: calls and data references name their targets by address
// rather than by distance, table entries count from their neighbours, and
// tables that follow from others become zeros.
// Restore undoes it for any file that a linker wrote, but a caller that must
// be sure has to check.
func (r Reader) Normalize(data []byte) {
	if im := r.load(data); im != nil {
		if im.version >= version.Second {
			im.foldAddends(false)
			im.cancelHashes()
			im.relateCallSites(false)
		}
		im.rebase(1)
		im.cancelFrameIndex()
		if module := im.findGoModule(); module != nil {
			module.cancelIndexes()
			module.convertDWARF(false)
			module.chain(chaining, nil)
		}
		im.chainFrames(false)
		im.chainRelocations(false)
	}
}

// Restore undoes Normalize.
func (r Reader) Restore(data []byte) {
	if im := r.load(data); im != nil {
		im.chainRelocations(true)
		im.chainFrames(true)
		if module := im.findGoModule(); module != nil {
			module.chain(unchaining, nil)
			module.convertDWARF(true)
			module.cancelIndexes()
		}
		im.cancelFrameIndex()
		im.rebase(-1)
		if im.version >= version.Second {
			im.relateCallSites(true)
			im.cancelHashes()
			im.foldAddends(true)
		}
	}
}

// rebase adds (or, for a sign of -1, subtracts) each far reference's own
// address, and converts the switch tables that those lead to.
func (im *image) rebase(sign int64) {
	var loaded []int64
	for _, s := range im.loaded {
		switch {
		case !isCode(s):
		case im.Machine == elf.EM_X86_64:
			loaded = append(loaded, im.rebaseX86(im.bytes(s), s.Addr, sign)...)
		default:
			im.rebaseARM(im.bytes(s), s.Addr, sign)
		}
	}
	im.swapCases(loaded)
}

// Kind is what a stretch of a file holds.
type Kind uint8

// The kinds of content that are modelled apart.
const (
	Plain Kind = iota
	X86Code
	ARMCode
	Table // any other section of an executable
	_     // package delta's
	// These came with version.Second.
	Varints
	Names
	Kinds
)

// Region is a section of an executable.
type Region struct {
	Start, End int
	Kind       Kind
}

// Regions lists an executable's sections in file order. It may be normalized.
func (r Reader) Regions(data []byte) []Region {
	im := r.load(data)
	if im == nil {
		return nil
	}
	var regions []Region
	for i := range im.Sections {
		s := &im.Sections[i]
		r := Region{int(s.Offset), int(s.Offset + s.Size), Table}
		switch {
		case !s.InFile():
			continue
		case isCode(s) && im.Machine == elf.EM_X86_64:
			r.Kind = X86Code
		case isCode(s):
			r.Kind = ARMCode
		case im.version < version.Second:
		case s.Type == elf.SHT_STRTAB || strings.HasSuffix(s.Name, "debug_str"):
			r.Kind = Names
		case varintSections[strings.TrimPrefix(strings.TrimPrefix(s.Name, "."), "z")]:
			r.Kind = Varints
		}
		regions = append(regions, r)
	}
	sort.Slice(regions, func(i, j int) bool { return regions[i].Start < regions[j].Start })
	if m := im.findGoModule(); m != nil && m.names < m.units && m.files < m.pcTables && im.version >= version.Second {
		regions = carve(regions, Region{int(m.names), int(m.units), Names})
		regions = carve(regions, Region{int(m.files), int(m.pcTables), Names})
		regions = carve(regions, Region{int(m.pcTables), int(m.funcs), Varints})
	}
	return regions
}

var varintSections = map[string]bool{"gcc_except_table": true, "debug_line": true, "debug_loclists": true, "debug_rnglists": true}

// carve cuts a part out of the region that holds it.
func carve(regions []Region, part Region) []Region {
	for i, r := range regions {
		if r.Start <= part.Start && part.Start < part.End && part.End <= r.End {
			return slices.Replace(regions, i, i+1, Region{r.Start, part.Start, r.Kind}, part, Region{part.End, r.End, r.Kind})
		}
	}
	return regions
}
