// Package exe predicts how the addresses inside an executable change when its
// parts move. It knows x86-64 and arm64 ELF files, with the tables of C, C++,
// Rust and Go, and DWARF.
//
// Nothing here has to be right about a file. A wrong guess costs patch bytes,
// never correctness, provided that both ends make the same guess.
package exe

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"sort"

	"lodestar/internal/patch/elf64"
)

var le = binary.LittleEndian

// image is an executable in memory. Its readers return zero outside it.
type image struct {
	*elf64.File
	data []byte
	// loaded are the sections that have addresses, in address order.
	loaded []*elf64.Section
	last   *elf64.Section // the answer to the previous sectionAt
}

// load returns nil if data is no executable of a known architecture.
func load(data []byte) *image {
	if !elf64.Is(data) {
		return nil
	}
	f := elf64.Parse(bytes.NewReader(data), int64(len(data)))
	if f == nil || f.Type != elf.ET_EXEC && f.Type != elf.ET_DYN || f.Machine != elf.EM_X86_64 && f.Machine != elf.EM_AARCH64 {
		return nil
	}
	im := &image{File: f, data: data}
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
		if at++; b < 0x80 {
			break
		}
	}
	return value, at
}

func isCode(s *elf64.Section) bool {
	return s != nil && s.InFile() && s.Flags&(elf.SHF_EXECINSTR|elf.SHF_ALLOC) == elf.SHF_EXECINSTR|elf.SHF_ALLOC
}

// Is reports whether this package understands data.
func Is(data []byte) bool { return load(data) != nil }

// Normalize rewrites an executable in place into a form that changes less
// between builds: calls and data references name their targets by address
// rather than by distance, table entries count from their neighbours, and
// tables that follow from others become zeros.
// Restore undoes it for any file that a linker wrote, but a caller that must
// be sure has to check.
func Normalize(data []byte) {
	if im := load(data); im != nil {
		im.rebase(1)
		im.cancelDerived()
		im.chainFrames(false)
		im.chainRelocations(false)
	}
}

// Restore undoes Normalize.
func Restore(data []byte) {
	if im := load(data); im != nil {
		im.chainRelocations(true)
		im.chainFrames(true)
		im.cancelDerived()
		im.rebase(-1)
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
			loaded = append(loaded, rebaseX86(im.bytes(s), s.Addr, sign)...)
		default:
			rebaseARM(im.bytes(s), s.Addr, sign)
		}
	}
	im.swapCases(loaded)
}

// cancelDerived XORs tables with what they should hold. It is its own inverse.
func (im *image) cancelDerived() {
	im.cancelFrameIndex()
	if module := im.findGoModule(); module != nil {
		module.cancelIndexes()
	}
}

// Kind is what a stretch of a file holds.
type Kind uint8

// The kinds of content that are modelled apart.
const (
	Plain Kind = iota
	X86Code
	ARMCode
	Table // any other section of an executable
)

// Region is a section of an executable.
type Region struct {
	Start, End int
	Kind       Kind
}

// Regions lists an executable's sections in file order. Only its headers need be right.
func Regions(data []byte) []Region {
	im := load(data)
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
		}
		regions = append(regions, r)
	}
	sort.Slice(regions, func(i, j int) bool { return regions[i].Start < regions[j].Start })
	return regions
}
