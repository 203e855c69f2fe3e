// Package elf64 reads the section table of little-endian 64-bit ELF files.
//
// debug/elf is not hardened against hostile input, and what it accepts changes
// between Go versions. What this package accepts is part of the patch format.
package elf64

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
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
	maxSections = 1 << 10
	maxNames    = 1 << 16
	maxAddress  = 1 << 40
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
}

// Is reports whether data starts like a file that Parse reads.
func Is(data []byte) bool { return bytes.HasPrefix(data, []byte("\x7fELF\x02\x01")) }

// Parse returns nil for anything but a well-formed file.
func Parse(r io.ReaderAt, size int64) *File {
	le := binary.LittleEndian
	read := func(at, n int64) []byte {
		if at < 0 || n < 0 || at > size-n {
			return nil
		}
		b := make([]byte, n)
		if _, err := r.ReadAt(b, at); err != nil {
			return nil
		}
		return b
	}
	header := read(0, HeaderSize)
	if !Is(header) || le.Uint16(header[58:]) != EntrySize {
		return nil
	}
	f := &File{
		Type:    elf.Type(le.Uint16(header[16:])),
		Machine: elf.Machine(le.Uint16(header[18:])),
		TableAt: int64(le.Uint64(header[TableAtAt:])),
	}
	count, namesIndex := int(le.Uint16(header[60:])), int(le.Uint16(header[62:]))
	if count > maxSections || namesIndex >= count || f.TableAt < HeaderSize {
		return nil
	}
	table := read(f.TableAt, int64(count*EntrySize))
	if table == nil {
		return nil
	}
	f.Sections = make([]Section, count)
	for i := range f.Sections {
		entry := table[i*EntrySize:]
		s := Section{
			Type:   elf.SectionType(le.Uint32(entry[4:])),
			Flags:  elf.SectionFlag(le.Uint32(entry[8:])),
			Addr:   int64(le.Uint64(entry[16:])),
			Offset: int64(le.Uint64(entry[EntryOffset:])),
			Size:   int64(le.Uint64(entry[EntryLength:])),
			Link:   int(le.Uint32(entry[40:])),
		}
		if uint64(s.Addr|s.Offset|s.Size) >= maxAddress || s.InFile() && s.Offset+s.Size > size {
			return nil
		}
		f.Sections[i] = s
	}
	strings := f.Sections[namesIndex]
	names := read(strings.Offset, min(strings.Size, maxNames))
	for i := range f.Sections {
		if at := int(le.Uint32(table[i*EntrySize:])); at < len(names) {
			name, _, _ := bytes.Cut(names[at:min(at+64, len(names))], []byte{0})
			f.Sections[i].Name = string(name)
		}
	}
	if f.overlaps() {
		return nil
	}
	return f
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
