package exe

import (
	"crypto/subtle"
	"debug/elf"
	"slices"

	"lodestar/internal/content/patch/elf64"
)

// The dynamic loader's tables follow, wholly or nearly, from the rest of a file.

// foldAddends keeps each relative relocation's address in one place only: where
// it will be, among the data that it belongs to. Linkers write either the same
// there, or zero, and the relocation is left to say which. Each step is its own inverse.
func (im *image) foldAddends(undo bool) {
	relative := int64(elf.R_X86_64_RELATIVE)
	if im.Machine == elf.EM_AARCH64 {
		relative = int64(elf.R_AARCH64_RELATIVE)
	}
	const wasSame, wasZero = 0, 1
	fold := func(at int64) {
		section := im.sectionAt(im.i64(at))
		if im.i64(at+8) != relative || section == nil || !section.InFile() || section.Flags&elf.SHF_WRITE == 0 || section.Type == relocations {
			return
		}
		place := im.offsetOf(im.i64(at))
		if place+8 > section.Offset+section.Size {
			return
		}
		switch data, addend := im.i64(place), im.i64(at+16); {
		case data > wasZero && addend == data:
			im.put64(at+16, wasSame)
		case data > wasZero && addend == wasSame:
			im.put64(at+16, data)
		case data == 0 && addend > wasZero:
			im.put64(place, addend)
			im.put64(at+16, wasZero)
		case data > wasZero && addend == wasZero:
			im.put64(place, 0)
			im.put64(at+16, data)
		}
	}
	for _, s := range im.loaded {
		if s.InFile() && s.Flags&elf.SHF_WRITE != 0 {
			im.disk.Want(im.bytes(s))
		}
	}
	order := slices.All[[]*elf64.Section]
	if undo {
		order = slices.Backward[[]*elf64.Section]
	}
	for _, s := range order(im.loaded) {
		if s.Type != relocations {
			continue
		}
		im.disk.Want(im.bytes(s))
		for i, count := int64(0), s.Size/24; i < count; i++ {
			if undo {
				fold(s.Offset + 24*(count-1-i))
			} else {
				fold(s.Offset + 24*i)
			}
		}
	}
}

func (im *image) put64(at, v int64) { le.PutUint64(im.data[at:], uint64(v)) }

// cancelHashes takes out of the tables for finding symbols what their names imply. It is its own inverse.
func (im *image) cancelHashes() {
	done := map[elf.SectionType]bool{}
	for _, s := range im.loaded {
		if done[s.Type] || !s.InFile() || s.Link >= len(im.Sections) {
			continue
		}
		symbols := &im.Sections[s.Link]
		if symbols.Type != elf.SHT_DYNSYM || !symbols.InFile() || symbols.Link >= len(im.Sections) || im.Sections[symbols.Link].Type != elf.SHT_STRTAB {
			continue
		}
		done[s.Type] = true
		switch s.Type {
		case elf.SHT_GNU_HASH:
			im.cancelGNUHash(s, im.hashNames(symbols, 5381, func(h, b uint32) uint32 { return h*33 + b }))
		case elf.SHT_HASH:
			im.rankHash(s, im.hashNames(symbols, 0, func(h, b uint32) uint32 {
				h = h<<4 + b
				return (h ^ h>>24&0xf0) & 0x0fffffff
			}))
		}
	}
}

func (im *image) hashNames(symbols *elf64.Section, first uint32, step func(hash, b uint32) uint32) []uint32 {
	names, hashes := im.Sections[symbols.Link], make([]uint32, symbols.Size/24)
	budget := len(im.data)
	for i := range hashes {
		hashes[i] = first
		for at := names.Offset + im.i32(symbols.Offset+24*int64(i)); at >= names.Offset && at < names.Offset+names.Size && budget > 0; at++ {
			budget--
			if im.data[at] == 0 {
				break
			}
			hashes[i] = step(hashes[i], uint32(im.data[at]))
		}
	}
	return hashes
}

// cancelGNUHash XORs the filter, the buckets and the chains with what they should hold.
func (im *image) cancelGNUHash(s *elf64.Section, hashes []uint32) {
	const headerSize = 16
	buckets, first, words, shift := im.i32(s.Offset), im.i32(s.Offset+4), im.i32(s.Offset+8), im.i32(s.Offset+12)&31
	bucketsAt := 8 * words
	chainsAt := bucketsAt + 4*buckets
	if buckets <= 0 || words <= 0 || first < 0 || first > int64(len(hashes)) || headerSize+chainsAt+4*(int64(len(hashes))-first) > s.Size {
		return
	}
	implied := make([]byte, s.Size-headerSize)
	for i := int64(len(hashes)) - 1; i >= first; i-- {
		h := int64(hashes[i])
		word := implied[8*(h/64%words):]
		le.PutUint64(word, le.Uint64(word)|1<<(h%64)|1<<(h>>shift%64))
		bucket, link := implied[bucketsAt+4*(h%buckets):], uint32(h)&^1
		if le.Uint32(bucket) == 0 {
			link |= 1 // the last of its chain
		}
		le.PutUint32(bucket, uint32(i))
		le.PutUint32(implied[chainsAt+4*(i-first):], link)
	}
	table := im.bytes(s)[headerSize:]
	subtle.XORBytes(table, table, implied)
}

// rankHash makes each link in the older table name a symbol by its rank in its bucket. Their order is the linker's own.
func (im *image) rankHash(s *elf64.Section, hashes []uint32) {
	const tag, mostRanks = 0x7a5f0000, 16
	buckets := im.i32(s.Offset)
	if buckets <= 0 || 8+4*(buckets+int64(len(hashes))) > s.Size {
		return
	}
	members := make([][]int64, buckets)
	for i := int64(len(hashes)) - 1; i > 0; i-- {
		if bucket := &members[int64(hashes[i])%buckets]; len(*bucket) < mostRanks {
			*bucket = append(*bucket, i)
		}
	}
	// Ranks count on from the symbol that holds the link, with none, which ends a chain, as the last.
	swap := func(at int64, choices []int64, own int64) {
		if len(choices) == 0 {
			return
		}
		after := slices.Index(choices, own) + 1
		choices = slices.Concat(choices[after:], []int64{0}, choices[:after])
		if v := im.i32(at); v >= tag && v-tag < int64(len(choices)) {
			im.put32(at, int32(choices[v-tag]))
		} else if rank := slices.Index(choices, v); rank >= 0 {
			im.put32(at, int32(tag+rank))
		}
	}
	for i, choices := range members {
		if at := s.Offset + 8 + 4*int64(i); len(choices) > 0 {
			swap(at, choices, 0)
		} else {
			im.put32(at, int32(im.i32(at))^tag)
		}
	}
	for i, h := range hashes {
		swap(s.Offset+8+4*(buckets+int64(i)), members[int64(h)%buckets], int64(i))
	}
}
