package exe

import (
	"cmp"
	"debug/elf"
	"math"
	"slices"

	"lodestar/internal/content/patch/elf64"
)

// Many tables list addresses that lie just past their neighbours'. Counting
// from the neighbour instead makes an entry the same wherever it moves.

// A nearness is a range of rare values, to stand for those close to an expected one.
type nearness struct{ tag, reach int32 }

var (
	nearCase     = nearness{0x7a5a8000, 1 << 15}
	nearHandlers = nearness{0x7a5b8000, 1 << 15}
	nearFunction = [2]nearness{{0x7a5c0080, 1 << 7}, {0x7a5d0080, 1 << 7}}
)

func (n nearness) around(v, centre int32) bool { return uint32(v-centre+n.reach) < uint32(2*n.reach) }

func (n nearness) tags(v int32) bool { return n.around(v, n.tag) }

// swap exchanges the values around expected with those around the tag. It is its own inverse.
func (n nearness) swap(v, expected int32) int32 {
	switch {
	case n.around(v, expected):
		return v - expected + n.tag
	case n.tags(v):
		return v - n.tag + expected
	}
	return v
}

func (im *image) put32(at int64, v int32) { le.PutUint32(im.data[at:], uint32(v)) }

// eachCase visits the entries of the switch tables of position-independent
// x86-64 code: runs of distances from the table's start to places in the code.
// A table may start at any of the addresses that code loads.
func (im *image) eachCase(loaded []int64, visit func(section *elf64.Section, start, at int64, first int32)) {
	section := im.Section(".rodata")
	if section == nil {
		return
	}
	slices.Sort(loaded)
	loaded = append(slices.Compact(loaded), math.MaxInt64)
	for i, start := range loaded[:len(loaded)-1] {
		at := section.Offset + start - section.Addr
		first := int32(im.i32(at))
		if start < section.Addr || !isCode(im.sectionAt(start+int64(first))) {
			continue
		}
		for end := section.Offset + min(loaded[i+1]-section.Addr, section.Size); at+4 <= end; at += 4 {
			if v := int32(im.i32(at)); !nearCase.tags(v) && !nearCase.around(v, first) && !isCode(im.sectionAt(start+int64(v))) {
				break
			}
			visit(section, start, at, first)
		}
	}
}

// swapCases makes each switch table count from its first entry. It is its own inverse.
func (im *image) swapCases(loaded []int64) {
	im.eachCase(loaded, func(section *elf64.Section, start, at int64, first int32) {
		if at != section.Offset+start-section.Addr {
			im.put32(at, nearCase.swap(int32(im.i32(at)), first))
		}
	})
}

func (s *scanner) scanCases() {
	s.eachCase(s.loadedAddresses, func(section *elf64.Section, start, at int64, _ int32) {
		s.distance(at, word, section, start+s.i32(at))
	})
}

const relocations = elf.SHT_RELA //nolint:misspell // It is ELF's name.

// chainRelocations makes each relocation's place count from the previous one's, or undoes that.
func (im *image) chainRelocations(undo bool) {
	for _, s := range im.loaded {
		if s.Type != relocations {
			continue
		}
		var previous int32
		for at := s.Offset; at+24 <= s.Offset+s.Size; at += 24 {
			im.pass(at)
			v := int32(im.i32(at))
			swapped := nearCase.swap(v, previous)
			im.put32(at, swapped)
			if undo {
				v = swapped
			}
			previous = v
		}
	}
}

// eachFrame visits the offset and the address of each function's entry in a
// table of call frames, passing over the common entries.
func (im *image) eachFrame(section *elf64.Section, commonID int64, visit func(at, addr int64)) {
	for at := section.Offset; at+16 <= section.Offset+section.Size && im.i32(at) > 0; at += 4 + im.i32(at) {
		im.pass(at)
		if im.i32(at+4) != commonID {
			visit(at, section.Addr+at-section.Offset)
		}
	}
}

// The places in an entry of .eh_frame.
const frameCommon, frameFunction, frameLength, frameExtraSize, frameHandlers = 4, 8, 12, 16, 17

// frameChain converts the entries of .eh_frame, in order.
type frameChain struct {
	// ends are where the last function ended, and where the one before the last far jump did.
	ends     [2]int32
	handlers int32
}

// function converts the distance from an entry's field to its function, and returns both forms.
func (c *frameChain) function(v int32, chained bool, field int64, length int32) (plain, linked int32) {
	expected := func(i int) int32 { return (c.ends[i]+15)&^15 - int32(field) }
	plain, linked = v, v
	if chained {
		plain = nearFunction[0].swap(nearFunction[1].swap(v, expected(1)), expected(0))
	} else {
		linked = nearFunction[1].swap(nearFunction[0].swap(v, expected(0)), expected(1))
	}
	if !nearFunction[0].tags(linked) {
		c.ends[1] = c.ends[0]
	}
	c.ends[0] = int32(field) + plain + length
	return plain, linked
}

func (im *image) hasHandlers(section *elf64.Section, at int64) bool {
	return im.u8(at+frameExtraSize) == 4 && im.i32(at) >= frameHandlers && at+frameHandlers+4 <= section.Offset+section.Size
}

// chainFrames makes each entry of .eh_frame count from the one before, or undoes that.
func (im *image) chainFrames(undo bool) {
	section := im.Section(".eh_frame")
	if section == nil || im.derives {
		return
	}
	var chain frameChain
	im.eachFrame(section, 0, func(at, addr int64) {
		// The common entry's offset plus one, for its distance.
		im.put32(at+frameCommon, int32(at-section.Offset+frameCommon+1-im.i32(at+frameCommon)))
		plain, linked := chain.function(int32(im.i32(at+frameFunction)), undo, addr+frameFunction, int32(im.i32(at+frameLength)))
		if undo {
			linked = plain
		}
		im.put32(at+frameFunction, linked)
		if !im.hasHandlers(section, at) {
			return
		}
		field, v := int32(addr+frameHandlers), int32(im.i32(at+frameHandlers))
		swapped := nearHandlers.swap(v, chain.handlers-field)
		im.put32(at+frameHandlers, swapped)
		if undo {
			v = swapped
		}
		if v != 0 {
			chain.handlers = field + v
		}
	})
}

func (s *scanner) scanFrames(section *elf64.Section) {
	var chain frameChain
	s.eachFrame(section, 0, func(at, addr int64) {
		s.index(at+frameCommon, section.Offset-1)
		plain, linked := chain.function(int32(s.i32(at+frameFunction)), true, addr+frameFunction, int32(s.i32(at+frameLength)))
		function, stored := addr+frameFunction+int64(plain), word
		if linked != plain {
			stored = implied
		}
		s.distance(at+frameFunction, stored, section, function)
		s.extent(at+frameLength, function)
		if handlers := s.i32(at + frameHandlers); s.hasHandlers(section, at) && handlers != 0 {
			s.distance(at+frameHandlers, word, section, addr+frameHandlers+handlers)
		}
	})
}

// cancelFrameIndex XORs .eh_frame_hdr's table with the sorted list of .eh_frame's entries.
func (im *image) cancelFrameIndex() {
	index, frames := im.Section(".eh_frame_hdr"), im.Section(".eh_frame")
	const headerSize = 12
	if index == nil || frames == nil || index.Size < headerSize {
		return
	}
	type entry struct{ function, frame int32 }
	var entries []entry
	im.eachFrame(frames, 0, func(at, addr int64) {
		entries = append(entries, entry{int32(addr + frameFunction + im.i32(at+frameFunction) - index.Addr), int32(addr - index.Addr)})
	})
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.function, b.function) })
	entries = slices.CompactFunc(entries, func(a, b entry) bool { return a.function == b.function })
	table := im.bytes(index)[headerSize:]
	for i, e := range entries[:min(len(entries), len(table)/8)] {
		le.PutUint64(table[8*i:], le.Uint64(table[8*i:])^uint64(uint32(e.function))^uint64(e.frame)<<32)
	}
}
