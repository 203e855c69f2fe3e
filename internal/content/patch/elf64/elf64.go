// Package elf64 reads the section table of little-endian 64-bit ELF files.
//
// debug/elf is not hardened against hostile input, and what it accepts changes
// between Go versions. What this package accepts is part of the patch format.
package elf64

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"io"
	"math"
	"slices"

	"lodestar/internal/content/patch/version"
)

// Sizes of the file header and of one section header, and the places in them
// of the fields that hold file offsets.
const (
	HeaderSize  = 64
	EntrySize   = 64
	TableAtAt   = 40
	EntryOffset = 24
	EntryLength = 32
)

const (
	maxNames   = 1 << 16
	maxAddress = 1 << 40
)

// Section is one entry of the section table. Unless it has type SHT_NOBITS, it lies within the file.
type Section struct {
	Name               string
	Type               elf.SectionType
	Flags              elf.SectionFlag
	Addr, Offset, Size int64
	Link               int
}

// InFile reports whether the section has bytes in the file.
func (s *Section) InFile() bool { return s.Type != elf.SHT_NOBITS && s.Size > 0 }

// File describes an ELF file.
type File struct {
	Type     elf.Type
	Machine  elf.Machine
	TableAt  int64
	Sections []Section
	// Regular is set if Sections is the file's own table, and sound.
	Regular bool
}

// Is reports whether data starts like a file that Parse reads.
func Is(data []byte) bool { return bytes.HasPrefix(data, []byte("\x7fELF\x02\x01")) }

// reader returns nil for a range outside the file.
type reader func(at, n int64) []byte

var le = binary.LittleEndian

// Parse returns nil if it finds no sections. From version.Second on it takes
// whatever the kernel would load, which never looks at the section table:
// faulty entries are blanked, and without a table the segments stand in.
func Parse(v version.Number, r io.ReaderAt, size int64) *File {
	read := reader(func(at, n int64) []byte {
		if at < 0 || n < 0 || at > size-n {
			return nil
		}
		b := make([]byte, n)
		if _, err := r.ReadAt(b, at); err != nil {
			return nil
		}
		return b
	})
	header := read(0, HeaderSize)
	if !Is(header) {
		return nil
	}
	f := &File{
		Type:    elf.Type(le.Uint16(header[16:])),
		Machine: elf.Machine(le.Uint16(header[18:])),
		TableAt: int64(le.Uint64(header[TableAtAt:])),
		Regular: true,
	}
	if v < version.Second {
		const most = 1 << 10
		if !f.readSections(read, header, most) || slices.ContainsFunc(f.Sections, func(s Section) bool { return !s.fits(size) }) || f.overlaps() {
			return nil
		}
		return f
	}
	if f.readSections(read, header, math.MaxUint16) {
		f.Sections[0] = Section{Type: elf.SHT_NOBITS} // some tools leave rubbish there
		f.mend(size, f.TableAt, f.TableAt+int64(len(f.Sections)*EntrySize))
	}
	if !slices.ContainsFunc(f.Sections, func(s Section) bool { return s.InFile() && s.Flags&elf.SHF_ALLOC != 0 }) {
		f.readSegments(read, header, size)
	}
	if len(f.Sections) == 0 {
		return nil
	}
	return f
}

func (s *Section) fits(size int64) bool {
	return uint64(s.Addr|s.Offset|s.Size) < maxAddress && (!s.InFile() || s.Offset+s.Size <= size)
}

func (f *File) readSections(read reader, header []byte, most int) bool {
	count, namesIndex := int(le.Uint16(header[60:])), int(le.Uint16(header[62:]))
	if le.Uint16(header[58:]) != EntrySize || count > most || namesIndex >= count || f.TableAt < HeaderSize {
		return false
	}
	table := read(f.TableAt, int64(count*EntrySize))
	if table == nil {
		return false
	}
	f.Sections = make([]Section, count)
	for i := range f.Sections {
		entry := table[i*EntrySize:]
		f.Sections[i] = Section{
			Type:   elf.SectionType(le.Uint32(entry[4:])),
			Flags:  elf.SectionFlag(le.Uint32(entry[8:])),
			Addr:   int64(le.Uint64(entry[16:])),
			Offset: int64(le.Uint64(entry[EntryOffset:])),
			Size:   int64(le.Uint64(entry[EntryLength:])),
			Link:   int(le.Uint32(entry[40:])),
		}
	}
	strings := f.Sections[namesIndex]
	names := read(strings.Offset, min(strings.Size, maxNames))
	for i := range f.Sections {
		if at := int(le.Uint32(table[i*EntrySize:])); at < len(names) {
			name, _, _ := bytes.Cut(names[at:min(at+64, len(names))], []byte{0})
			f.Sections[i].Name = string(name)
		}
	}
	return true
}

// readSegments makes a section of each loaded segment, and one of its zeros.
func (f *File) readSegments(read reader, header []byte, size int64) {
	const entrySize = 56
	at := int64(le.Uint64(header[32:]))
	table := read(at, entrySize*int64(le.Uint16(header[56:])))
	end := max(at+int64(len(table)), HeaderSize)
	var sections []Section
	for entry := range slices.Chunk(table, entrySize) {
		if elf.ProgType(le.Uint32(entry)) != elf.PT_LOAD {
			continue
		}
		s := Section{
			Name: ".rodata", Type: elf.SHT_PROGBITS, Flags: elf.SHF_ALLOC,
			Offset: int64(le.Uint64(entry[8:])), Addr: int64(le.Uint64(entry[16:])), Size: int64(le.Uint64(entry[32:])),
		}
		if flags := elf.ProgFlag(le.Uint32(entry[4:])); flags&elf.PF_X != 0 {
			s.Name, s.Flags = ".text", s.Flags|elf.SHF_EXECINSTR
		} else if flags&elf.PF_W != 0 {
			s.Name, s.Flags = ".data", s.Flags|elf.SHF_WRITE
		}
		zeros := Section{Name: ".bss", Type: elf.SHT_NOBITS, Flags: s.Flags, Addr: s.Addr + s.Size, Size: int64(le.Uint64(entry[40:])) - s.Size}
		if headers := (end - s.Offset + 7) &^ 7; s.Offset <= at && headers > 0 {
			s.Offset, s.Addr, s.Size = s.Offset+headers, s.Addr+headers, s.Size-headers
		}
		sections = append(sections, s, zeros)
	}
	if len(sections) > 0 {
		f.Sections, f.Regular = sections, false
		f.mend(size, at, end)
	}
}

// mend blanks the sections that lie outside the file, or over a header, a table or an earlier section.
func (f *File) mend(size, tableAt, tableEnd int64) {
	inOrder := make([]*Section, len(f.Sections))
	for i := range inOrder {
		inOrder[i] = &f.Sections[i]
	}
	slices.SortStableFunc(inOrder, func(a, b *Section) int { return cmp.Compare(a.Offset, b.Offset) })
	free := int64(HeaderSize)
	for _, s := range inOrder {
		switch {
		case !s.fits(size) || s.InFile() && (s.Offset < free || s.Offset < tableEnd && tableAt < s.Offset+s.Size):
			*s, f.Regular = Section{Type: elf.SHT_NOBITS}, false
		case s.InFile():
			free = s.Offset + s.Size
		}
	}
}

// overlaps reports whether two sections, or a section and a header, share bytes.
func (f *File) overlaps() bool {
	tableEnd := f.TableAt + int64(len(f.Sections)*EntrySize)
	for i, s := range f.Sections {
		if !s.InFile() {
			continue
		}
		if s.Offset < HeaderSize || s.Offset < tableEnd && f.TableAt < s.Offset+s.Size {
			return true
		}
		for _, t := range f.Sections[:i] {
			if t.InFile() && s.Offset < t.Offset+t.Size && t.Offset < s.Offset+s.Size {
				return true
			}
		}
	}
	return false
}

// Section returns the first section with a name and bytes in the file, or nil.
func (f *File) Section(name string) *Section {
	for i := range f.Sections {
		if s := &f.Sections[i]; s.Name == name && s.InFile() {
			return s
		}
	}
	return nil
}
