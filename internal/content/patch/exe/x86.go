package exe

import (
	"debug/elf"
	"slices"
	"strings"
	"sync"

	"lodestar/internal/content/patch/elf64"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

// What follows each opcode, sixteen to a row:
//
//	.  nothing           p  it is a prefix       m  a ModRM operand
//	1 2  that many bytes z  2 or 4 bytes         q  2, 4 or 8 bytes   8  8 bytes   3  3 bytes
//	b  ModRM and a byte  Z  ModRM and z          t T  as b and Z for TEST, else as m
//	j  an 8-bit jump     J  a 32-bit jump        C  a 32-bit call
//	x  an escape         v V E  a VEX or EVEX prefix of 1, 2 or 3 more bytes
const (
	oneByteOps = "mmmm1z..mmmm1z.x" + "mmmm1z..mmmm1z.." + "mmmm1zp.mmmm1zp." + "mmmm1zp.mmmm1zp." +
		"pppppppppppppppp" + "................" + "..EmppppzZ1b...." + "jjjjjjjjjjjjjjjj" +
		"bZ.bmmmmmmmmmmmm" + "................" + "8888....1z......" + "11111111qqqqqqqq" +
		"bb2.VvbZ3.2..1.." + "mmmm....mmmmmmmm" + "jjjj1111CJ.j...." + "p.pp..tT......mm"
	twoByteOps = "mmmm.........m.b" + "mmmmmmmmmmmmmmmm" + "mmmm....mmmmmmmm" + "........x.x....." +
		"mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "bbbbmmm.mm..mmmm" +
		"JJJJJJJJJJJJJJJJ" + "mmmmmmmmmmmmmmmm" + "...mbm.....mbmmm" + "mmmmmmmmmmbmmmmm" +
		"mmbmbbbm........" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm"
)

// Part is the role of one byte in an x86-64 instruction.
type Part uint8

// The parts of an instruction. Those from Displacement on are numbers.
const (
	Opcode Part = iota
	Escaped
	VectorPrefix
	ModRM
	SIB
	Displacement
	Immediate
	ShortJump
	LongJump
	Call
	DataReference // a RIP-relative displacement
)

// X86 follows x86-64 code a byte at a time. The zero value is at the start of an instruction.
type X86 struct {
	// Next is the role of the next byte, and Left how many bytes have that role.
	Next Part
	Left uint8
	// Op, Map and Operand are the opcode, its table and its ModRM byte, so far as they are known.
	Op, Map, Operand uint8
	// Prefix is the REX byte, with bit 7 for an operand-size prefix.
	Prefix    uint8
	immediate uint8
}

// Step takes in a byte.
func (x *X86) Step(b byte) {
	switch x.Next {
	case Opcode:
		x.opcode(b, oneByteOps[b])
	case Escaped:
		x.opcode(b, [4]byte{'m', twoByteOps[b], 'm', 'b'}[x.Map&3])
	case VectorPrefix:
		if x.Map == 0 {
			x.Map = max(b&3, 1)
		}
		x.Left--
		if x.Left == 0 {
			x.Next = Escaped
		}
	case ModRM:
		x.Operand = b
		if x.Map == 0 && x.Op&0xfe == 0xf6 && b&0x30 != 0 {
			x.immediate = 0
		}
		switch {
		case b&0xc7 == 5:
			x.Next, x.Left = DataReference, 4
		case b < 0xc0 && b&7 == 4:
			x.Next = SIB
		default:
			x.displace()
		}
	case SIB:
		if x.Operand < 0x40 && b&7 == 5 {
			x.Next, x.Left = Displacement, 4
		} else {
			x.displace()
		}
	default:
		x.Left--
		if x.Left == 0 {
			x.finish()
		}
	}
}

func (x *X86) opcode(b, class byte) {
	x.Op = b
	sized := uint8(4)
	if x.Prefix&0x88 == 0x80 {
		sized = 2
	}
	switch class {
	case 'p':
		if b == 0x66 {
			x.Prefix |= 0x80
		} else if b&0xf0 == 0x40 {
			x.Prefix = x.Prefix&0x80 | b
		}
	case 'm':
		x.Next = ModRM
	case 'b', 't':
		x.Next, x.immediate = ModRM, 1
	case 'Z', 'T':
		x.Next, x.immediate = ModRM, sized
	case '1', '2', '3', '8':
		x.Next, x.Left = Immediate, class-'0'
	case 'z':
		x.Next, x.Left = Immediate, sized
	case 'q':
		x.Next, x.Left = Immediate, sized+x.Prefix&8/2
	case 'j':
		x.Next, x.Left = ShortJump, 1
	case 'J':
		x.Next, x.Left = LongJump, 4
	case 'C':
		x.Next, x.Left = Call, 4
	case 'x':
		x.Next, x.Map = Escaped, 1
		if b != 0x0f {
			x.Map = 2 + b>>1&1
		}
	case 'v':
		x.Next, x.Left, x.Map = VectorPrefix, 1, 1
	case 'V':
		x.Next, x.Left = VectorPrefix, 2
	case 'E':
		x.Next, x.Left = VectorPrefix, 3
	default:
		*x = X86{}
	}
}

func (x *X86) displace() {
	switch x.Operand >> 6 {
	case 1:
		x.Next, x.Left = Displacement, 1
	case 2:
		x.Next, x.Left = Displacement, 4
	default:
		x.finish()
	}
}

// finish moves on to the immediate operand, or to the next instruction.
func (x *X86) finish() {
	if x.immediate == 0 {
		*x = X86{}
		return
	}
	x.Next, x.Left, x.immediate = Immediate, x.immediate, 0
}

// shapeTable describes an instruction by whether it is escaped, its opcode and the byte after: its
// length from the opcode on, plus 16 times the latest Part of its numbers. It is 0xff if those do not tell.
type shapeTable [2 << 16]uint8

var x86Shapes = sync.OnceValue(func() *shapeTable {
	shapes := new(shapeTable)
	for i := range shapes {
		shapes[i] = 0xff
		class := [2]byte{oneByteOps[i&0xff], twoByteOps[i&0xff]}[i>>16]
		if strings.IndexByte("pxvVEq", class) >= 0 {
			continue
		}
		x, length, latest := X86{Next: Part(i >> 16), Map: uint8(i >> 16)}, uint8(0), Opcode
		for rest := i & 0xffff; length == 0 || x != (X86{}); rest, length = rest>>8, length+1 {
			latest = max(latest, x.Next)
			if x.Next == SIB && x.Operand < 0x40 {
				latest = 15 // That byte says whether a displacement follows.
			}
			x.Step(byte(rest))
		}
		shapes[i] = uint8(latest)<<4 | length
	}
	return shapes
})

// skip passes the plain instructions that have no Part from some one on.
func (t *shapeTable) skip(code []byte, at int, from Part) int {
	for at+32 <= len(code) {
		w, before, escaped := le.Uint32(code[at:]), 0, uint32(0)
		if w&0xf0 == 0x40 {
			before = 1
		}
		w >>= 8 * uint(before)
		if w&0xff == 0x0f {
			escaped = 1
		}
		shape := t[w>>(8*escaped)&0xffff|escaped<<16]
		if Part(shape>>4) >= from {
			break
		}
		at += before + int(escaped) + int(shape&15)
	}
	return at
}

// sweepX86 calls visit at each number of four bytes whose Part is from or later, and from
// ShortJump at those too. What it visits does not depend on their values.
func sweepX86(code []byte, from Part, visit func(at int, x X86)) {
	var x X86
	for at, shapes := 0, x86Shapes(); at+4 <= len(code); {
		if x.Next == Opcode && x.Prefix == 0 {
			at = shapes.skip(code, at, from)
		}
		if x.Next < Displacement {
			x.Step(code[at])
			at++
			continue
		}
		if x.Next >= from && (x.Left == 4 || from == ShortJump) {
			visit(at, x)
		}
		at += int(x.Left)
		x.finish()
	}
}

// sweepSize is how much code is decoded in one go. Each stretch starts afresh, so cores can share them.
const sweepSize = 4 << 20

const lea = 0x8d

// rebaseX86 returns the aligned addresses that the code loads.
func (im *image) rebaseX86(code []byte, addr, sign int64) []int64 {
	loaded := make([][]int64, len(code)/sweepSize+1)
	offheap.Each(len(loaded), func(i int) {
		start := i * sweepSize
		im.disk.Edit(code[start:min(start+sweepSize, len(code))], func(stretch []byte) {
			sweepX86(stretch, Call, func(at int, x X86) {
				end := addr + int64(start+at) + 4 + int64(x.immediate)
				was := int64(int32(le.Uint32(stretch[at:])))
				le.PutUint32(stretch[at:], uint32(was+sign*end))
				if target := int64(int32(was + max(sign, 0)*end)); x.Op == lea && target%4 == 0 {
					loaded[i] = append(loaded[i], target)
				}
			})
		})
	})
	return slices.Concat(loaded...)
}

// A site is the place of a reference in a stretch of code, times 16, plus its Part, or siteLEA.
type site uint32

const siteLEA = DataReference + 1

func findSites(stretch []byte, from Part) []site {
	sites := make([]site, 0, len(stretch)/16)
	sweepX86(stretch, from, func(at int, x X86) {
		if x.Next == DataReference && x.Op == lea {
			x.Next = siteLEA
		}
		sites = append(sites, site(at<<4)|site(x.Next))
	})
	return sites
}

// scanX86 finds the references in normalized code.
func (s *scanner) scanX86(section *elf64.Section, isGo bool) {
	const atOnce = 4
	code, from := s.bytes(section), LongJump
	if s.Type == elf.ET_EXEC && s.version >= version.Second && !isGo {
		from = Displacement // code that has a fixed place may name addresses outright
	}
	for first := 0; first < len(code); first += atOnce * sweepSize {
		stretches := slices.Collect(slices.Chunk(code[first:min(first+atOnce*sweepSize, len(code))], sweepSize))
		sites := make([][]site, len(stretches))
		offheap.Each(len(stretches), func(i int) {
			s.disk.Want(stretches[i])
			sites[i] = findSites(stretches[i], from)
		})
		for i := range sites {
			for _, site := range sites[i] {
				s.scanSite(section, int64(first+i*sweepSize)+int64(site>>4), Part(site&15))
			}
		}
	}
}

func (s *scanner) scanSite(section *elf64.Section, offset int64, part Part) {
	at, addr := section.Offset+offset, section.Addr+offset
	value := s.i32(at)
	switch part {
	case LongJump:
		s.jump(at, word, section, addr+4, value)
	case Displacement, Immediate:
		// Round numbers are seldom addresses.
		if value&0xfff != 0 && value&0xfff != 0xfff {
			s.address(at, word, 0, value)
		}
	default:
		s.address(at, word, 0, value)
		if part == siteLEA && value%4 == 0 {
			s.loadedAddresses = append(s.loadedAddresses, value)
		}
	}
}
