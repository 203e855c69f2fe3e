package exe

import (
	"debug/elf"
	"math/bits"

	"lodestar/internal/content/patch/elf64"
	"lodestar/internal/content/patch/offheap"
)

func isARMCall(w uint32) bool { return w>>26 == 0b100101 }

func isARMPage(w uint32) bool { return w&0x9f000000 == 0x90000000 }

// armPage reads the page number of an ADRP instruction.
func armPage(w uint32) uint32 { return w>>5&0x7ffff<<2 | w>>29&3 }

func withARMPage(w, page uint32) uint32 {
	return w&0x9f00001f | page&3<<29 | page>>2&0x7ffff<<5
}

// armOffset reads an instruction that adds a 12-bit offset to a register: an
// ADD, or a load or store, which scales it.
func armOffset(w uint32) (offset uint32, scale uint8, ok bool) {
	switch {
	case w&0xffc00000 == 0x91000000:
	case w&0x3f800000 == 0x3d800000 && w>>30 == 0:
		scale = 4
	case w&0x3b000000 == 0x39000000:
		scale = uint8(w >> 30)
	default:
		return 0, 0, false
	}
	return w >> 10 & 0xfff << scale, scale, true
}

// addBits adds n to the width bits of w that start at bit from.
func addBits(w uint32, from, width uint8, n int32) uint32 {
	mask := uint32(1<<width-1) << from
	return w&^mask | (w+uint32(n)<<from)&mask
}

func signedBits(w uint32, from, width uint8) int32 {
	return int32(w<<(32-from-width)) >> (32 - width)
}

func (im *image) rebaseARM(code []byte, addr, sign int64) {
	walk := offheap.NewWalk(im.disk, code)
	for at := 0; at+4 <= len(code); at += 4 {
		walk.At(at)
		w, own := le.Uint32(code[at:]), addr+int64(at)
		if isARMCall(w) {
			le.PutUint32(code[at:], addBits(w, 0, 26, int32(sign*(own>>2))))
		} else if isARMPage(w) {
			le.PutUint32(code[at:], withARMPage(w, armPage(w)+uint32(sign*(own>>12))))
		}
	}
}

// Turn reverses the bytes of each arm64 instruction, so that a model meets its operation before its operands. It is its own inverse.
// With Derives, Scan and Blank take code that is turned, and Normalize and Restore code that is not.
func (r Reader) Turn(data []byte) {
	im := r.load(data)
	if im == nil || im.Machine != elf.EM_AARCH64 {
		return
	}
	for _, s := range im.loaded {
		for at := s.Offset; isCode(s) && at+4 <= s.Offset+s.Size; at += 4 {
			im.pass(at)
			le.PutUint32(data[at:], turnIf(true, le.Uint32(data[at:])))
		}
	}
}

func turnIf(turned bool, w uint32) uint32 {
	if turned {
		return bits.ReverseBytes32(w)
	}
	return w
}

// scanARM finds the references in normalized code.
func (s *scanner) scanARM(section *elf64.Section) {
	// An ADRP names a page, and later instructions the offsets in it.
	type pageLoad struct {
		at, page int64
		paired   bool
	}
	const reach = 255 * 4
	var pages [32]pageLoad
	for i := int64(0); i+4 <= section.Size; i += 4 {
		at, addr := section.Offset+i, section.Addr+i
		s.pass(at)
		w := turnIf(s.derives, uint32(s.i32(at)))
		switch {
		case isARMCall(w):
			s.address(at, branch26, 0, int64(w&(1<<26-1))<<2)
		case w>>26 == 0b000101:
			s.jump(at, branch26, section, addr, int64(signedBits(w, 0, 26))<<2)
		case w>>24 == 0x54 || w>>25&0x3f == 0b011010:
			s.jump(at, branch19, section, addr, int64(signedBits(w, 5, 19))<<2)
		case w>>25&0x3f == 0b011011:
			s.jump(at, branch14, section, addr, int64(signedBits(w, 5, 14))<<2)
		case isARMPage(w):
			pages[w&31] = pageLoad{at: at, page: int64(armPage(w)) << 12}
		default:
			offset, scale, ok := armOffset(w)
			if load := &pages[w>>5&31]; ok && load.at > 0 && at-load.at <= reach && offset < 1<<12 {
				s.address(at, pageOffset, scale, load.page+int64(offset))
				if !load.paired {
					s.address(load.at, page, uint8((at-load.at)/4), load.page+int64(offset))
					load.paired = true
				}
			}
			if writesRegister := w&0x1c000000 == 0x10000000 || w&0x0e000000 == 0x0a000000 || w&0x0e400000 == 0x08400000; writesRegister {
				pages[w&31] = pageLoad{}
			}
		}
	}
}
