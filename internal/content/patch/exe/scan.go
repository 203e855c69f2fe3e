package exe

import (
	"debug/elf"
	"math"
	"math/bits"

	"lodestar/internal/content/patch/elf64"
	"lodestar/internal/content/patch/version"
)

// An anchor is what a group of fields count from.
type anchor struct {
	// origin is a position, or ownPosition.
	origin int
	// bias tells apart the targets whose addresses may drift from their positions by different amounts.
	bias int64
}

const ownPosition = -1

// scanner finds the fields of one normalized executable. Its arguments are
// file offsets (at) and addresses (addr); it records positions in the buffer.
type scanner struct {
	*image
	refs  *References
	start int64 // the file's position
	// unstored gives positions, past the end of the buffer, to sections without bytes.
	unstored   map[*elf64.Section]int64
	anchors    map[anchor]uint16
	lastAnchor [2]struct {
		anchor
		index uint16
	}
	// loadedAddresses are those that x86-64 code loads.
	loadedAddresses []int64
}

const (
	// firstUnstored bounds the positions that all sections without bytes take together, in version.First.
	firstUnstored = 64 << 20
	// From version.Second on, one takes at most this many: in a larger one, neighbours share a position.
	unstoredBits = 22
)

// coarseness is how many low bits of an address in a section without bytes are dropped.
func (im *image) coarseness(section *elf64.Section) int {
	if im.version < version.Second {
		return 0
	}
	return bits.Len64(uint64(section.Size >> unstoredBits))
}

func (r *References) scan(file []byte, start int) {
	im := r.load(file)
	if im == nil {
		return
	}
	s := &scanner{image: im, refs: r, start: int64(start), unstored: map[*elf64.Section]int64{}, anchors: map[anchor]uint16{}}
	for _, section := range s.loaded {
		room := int64(firstUnstored)
		if s.version >= version.Second {
			room += int64(r.size)
		}
		if size := (section.Size-1)>>s.coarseness(section) + 1; !section.InFile() && r.extent+size <= int64(r.size)+room {
			s.unstored[section] = r.extent
			r.extent += size
		}
	}
	// The first to claim a field keeps it, so the guesswork comes last.
	module := s.findGoModule()
	if module != nil {
		s.scanGo(module)
	}
	s.scanDWARF(module)
	for i := range s.Sections {
		switch section := &s.Sections[i]; {
		case !section.InFile():
		case isCode(section) && s.Machine == elf.EM_X86_64:
			s.scanX86(section, module != nil && s.Section(".eh_frame") == nil)
		case isCode(section):
			s.scanARM(section)
		case section.Name == ".eh_frame":
			if !s.derives {
				s.scanFrames(section)
			}
		case section.Type == elf.SHT_SYMTAB || section.Type == elf.SHT_DYNSYM:
			s.scanSymbols(section)
		case section.Type == relocations:
			for at := section.Offset; at+24 <= section.Offset+section.Size; at += 24 {
				s.pass(at)
				s.pointer(at) // unless it is chained
				s.pointer(at + 16)
			}
		case s.mayHoldPointers(section, module):
			for at := section.Offset + -section.Addr&7; at+8 <= section.Offset+section.Size; at += 8 {
				s.pass(at)
				s.pointer(at)
			}
		}
	}
	s.scanCases()
}

func (s *scanner) mayHoldPointers(section *elf64.Section, module *goModule) bool {
	switch {
	case section.Flags&elf.SHF_ALLOC == 0:
		return false
	case section.Flags&elf.SHF_WRITE != 0 && section.Name != ".data.rel.ro.gopclntab":
		return true
	case section.Name == ".gopclntab":
		return module != nil && module.entrySize == 8
	default:
		// Position-independent files keep no pointers in read-only data.
		return s.Type == elf.ET_EXEC && section.Name == ".rodata" || section.Name == ".itablink"
	}
}

func (s *scanner) add(at int64, f form, aux uint8, target int64, a anchor) {
	r := s.refs
	recent := &s.lastAnchor[0]
	if a.origin == ownPosition {
		recent = &s.lastAnchor[1]
	}
	if recent.anchor != a || recent.index == 0 {
		index, ok := s.anchors[a]
		if !ok {
			if len(r.anchors) > math.MaxUint16 {
				return
			}
			index = uint16(len(r.anchors))
			s.anchors[a], r.anchors = index, append(r.anchors, a)
		}
		recent.anchor, recent.index = a, index
	}
	added := field{at: uint32(s.start + at), target: uint32(target), anchor: recent.index, form: f, aux: aux}
	if s.holds(at, int64(added.width())) && max(s.start+at, target) < maxPosition && len(r.fields) < cap(r.fields) && r.claimed.add(int(added.at)) {
		r.fields = append(r.fields, added)
	}
}

// locate gives an address's position, and the address less the file offset.
func (s *scanner) locate(addr int64) (position, bias int64, ok bool) {
	section := s.sectionAt(addr)
	if section == nil {
		return 0, 0, false
	}
	if section.InFile() {
		return s.start + section.Offset + addr - section.Addr, section.Addr - section.Offset, true
	}
	position, ok = s.unstored[section]
	return position + (addr-section.Addr)>>s.coarseness(section), -position << 20, ok
}

// address records a field that holds addr.
func (s *scanner) address(at int64, f form, aux uint8, addr int64) {
	if target, bias, ok := s.locate(addr); ok {
		s.add(at, f, aux, target, anchor{int(s.start), bias})
	}
}

// distance records a field, in section, that holds the distance from itself to addr.
func (s *scanner) distance(at int64, f form, section *elf64.Section, addr int64) {
	if target, bias, ok := s.locate(addr); ok {
		s.add(at, f, 0, target, anchor{ownPosition, bias - (section.Addr - section.Offset)})
	}
}

// jump records a jump's distance from an origin, unless that is withheld.
func (s *scanner) jump(at int64, f form, section *elf64.Section, origin, distance int64) {
	if distance != 0 || !s.derives {
		s.distance(at, f, section, origin+distance)
	}
}

// offset records a field that holds the distance from one file offset to another.
func (s *scanner) offset(at int64, f form, aux uint8, origin, target int64) {
	if s.holds(origin, 1) && s.holds(target, 1) {
		s.add(at, f, aux, s.start+target, anchor{origin: int(s.start + origin)})
	}
}

// index records a word that holds an offset from origin, where zero and less mean none.
func (s *scanner) index(at, origin int64) {
	if value := s.i32(at); value > 0 {
		s.offset(at, word, 0, origin, origin+value)
	}
}

// pointer records 64 bits that seem to be an address. Small numbers seldom are.
func (s *scanner) pointer(at int64) {
	if addr := s.i64(at); addr >= 1<<12 && addr < 1<<32 {
		s.address(at, word, 0, addr)
	}
}

// extent records a word that holds the length of what starts at addr, the previous field's target.
func (s *scanner) extent(at, addr int64) {
	if n := s.i32(at); n > 0 && s.sectionAt(addr) != nil {
		s.address(at, length, 0, addr+n-1)
	}
}

func (s *scanner) scanSymbols(section *elf64.Section) {
	for at := section.Offset; at+24 <= section.Offset+section.Size; at += 24 {
		s.pass(at)
		if section.Link < len(s.Sections) {
			s.index(at, s.Sections[section.Link].Offset)
		}
		if addr := s.i64(at + 8); addr > 0 {
			s.address(at+8, word, 0, addr)
			if elf.ST_TYPE(uint8(s.u8(at+4))) == elf.STT_FUNC {
				s.extent(at+16, addr)
			}
		}
	}
}
