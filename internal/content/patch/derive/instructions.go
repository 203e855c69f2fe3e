package derive

import (
	"sort"

	"lodestar/internal/content/patch/exe"
)

// A flow says where control goes after an instruction.
type flow uint8

const (
	onward flow = iota
	branch
	call
	jump
	stop // a return, a trap or an indirect jump
	idle // a no-op
)

// An instruction is what the models know of one.
type instruction struct {
	// at counts from the start of the listing. So does target, which is that of a branch or a jump.
	at, target int32
	// shape tells its operation and registers. whole adds its numbers, but for distances and addresses of data.
	shape, whole, numbers int32
	// from is the index of the last earlier instruction that leads to this one, or -1.
	from int32
	flow flow
}

// operation is the shape without registers.
func (in *instruction) operation() int { return int(in.shape >> 16) }

// A listing is some code's instructions, and then one that stands for its end.
type listing []instruction

// list decodes code, and reuses l.
func (l listing) list(code []byte, arm bool) listing {
	l = l[:0]
	for at := 0; at < len(code); {
		in, size := decode(code[at:], arm)
		in.at, in.target, in.from = int32(at), in.target+int32(at), -1
		l, at = append(l, in), at+size
	}
	return append(l, instruction{at: int32(len(code)), from: -1})
}

// link sets each instruction's from.
func (l listing) link() listing {
	for i, in := range l {
		if (in.flow == branch || in.flow == jump) && in.target > in.at {
			if k := l.index(int(in.target)); k >= 0 {
				l[k].from = int32(i)
			}
		}
	}
	return l
}

// index finds the instruction that starts at a place, or gives -1.
func (l listing) index(at int) int {
	if i := sort.Search(len(l), func(i int) bool { return int(l[i].at) >= at }); i < len(l) && int(l[i].at) == at {
		return i
	}
	return -1
}

// near returns the i'th instruction, or the end for one that is outside.
func (l listing) near(i int) *instruction { return &l[min(uint(i), uint(len(l)-1))] }

// condition tells apart the kinds of jump, whatever their width.
func (in *instruction) condition(arm bool) int {
	if arm {
		return in.operation()>>2<<4 | int(in.shape&15)*bit(in.operation()>>2 == 0x54)
	}
	return in.operation()&15 | 31*bit(in.flow == jump)
}

// keepsResult reports whether it moves the register that holds a call's result, or an exception.
func (in *instruction) keepsResult(arm bool) bool {
	if arm {
		return uint32(in.whole)&^31 == 0xaa0003e0
	}
	return in.shape&^0xc701 == 0x890048
}

func decode(code []byte, arm bool) (in instruction, size int) {
	if arm {
		return decodeARM(uint32(wordAt(code, 0))), 4
	}
	return decodeX86(code)
}

func decodeX86(code []byte) (in instruction, size int) {
	var x exe.X86
	var operation, registers, numbers int
	for size < len(code) && size < 16 {
		b, part, left := int(code[size]), x.Next, x.Left
		switch part {
		case exe.Opcode, exe.Escaped:
			operation, registers = int(x.Map)<<8|b, int(x.Prefix)
		case exe.ModRM:
			registers |= b << 8
		case exe.ShortJump:
			in.flow, in.target = branch, int32(size+1+int(int8(b)))
		case exe.LongJump:
			if left == 4 {
				in.flow, in.target = branch, int32(size+4+wordAt(code, size))
			}
		case exe.DataReference:
		default:
			numbers = numbers*0x2f0b4c47 + b + 1
		}
		size++
		x.Step(byte(b))
		if x == (exe.X86{}) {
			break
		}
	}
	switch extension := registers >> 11 & 7; {
	case operation == 0xe9 || operation == 0xeb:
		in.flow = jump
	case operation == 0xe8 || operation == 0xff && extension == 2:
		in.flow = call
	case operation == 0xc3 || operation == 0xcc || operation == 0x10b || operation == 0xff && extension == 4:
		in.flow = stop
	case operation == 0x90 || operation == 0x11f:
		in.flow = idle
	}
	in.shape, in.numbers = int32(operation<<16|registers), int32(numbers)
	in.whole = int32(key(int(in.shape), numbers) >> 32)
	return in, size
}

func decodeARM(w uint32) (in instruction) {
	switch {
	case w>>26 == 0b000101:
		in.flow, in.target, w = jump, int32(w<<6)>>4, w&0xfc000000
	case w>>24 == 0x54 || w>>25&0x3f == 0b011010:
		in.flow, in.target, w = branch, int32(w<<8)>>13<<2, w&0xff00001f
	case w>>25&0x3f == 0b011011:
		in.flow, in.target, w = branch, int32(w<<13)>>18<<2, w&0xfff8001f
	case w>>26 == 0b100101:
		return instruction{flow: call, shape: 0x250 << 16, whole: int32(w)}
	case w&0x9f000000 == 0x90000000: // ADRP
		w &= 0x9f00001f
	case w&0xfffffc1f == 0xd63f0000:
		in.flow = call
	case w&0xffbffc1f == 0xd61f0000 || w&0xffe0001f == 0xd4200000 || w == 0:
		in.flow = stop
	case w == 0xd503201f:
		in.flow = idle
	}
	in.shape, in.whole = int32(w>>22<<16|w&0x3ff), int32(w)
	return in
}

// codeSize codes the size of the function at start: as one of some candidates, or by asking at each instruction that could end it.
func (j *job) codeSize(t *topic, start, size int, candidates []int, fit int) int {
	code := from(j.p.file, start)
	for i, n := range candidates {
		if n <= 0 || n > len(code) {
			candidates[i] = none
		}
	}
	if size, found := j.pick(t, size, candidates, fit, key(at(code, candidates[0]), bit(at(code, candidates[0]-1) == 0xcc))); found {
		return size
	}
	furthest := 0 // that any jump so far leads
	ends := func(yield func(int, instruction) bool) {
		furthest = 0
		for at := 0; at < min(len(code), mostListed); {
			in, n := decode(code[at:], j.p.ARM)
			if in.flow == branch && in.target < jumpReach || in.flow == jump && in.target < 128 {
				furthest = max(furthest, at+int(in.target))
			}
			at += n
			if in.flow >= call && in.flow <= stop && !yield(at, in) {
				return
			}
		}
	}
	reachable := false
	for end := range ends {
		reachable = end == size
		if end >= size || j.Decoding() {
			break
		}
	}
	if j.flag(&j.reachable, reachable, 0) {
		for end, in := range ends {
			after := wordAt(code, end)
			next, open := j.pastPadding(start+end), bit(furthest >= end)
			if j.gated(&j.ending, end == size, key(open, int(in.flow), after&0xff, bit(next&15 == 0)), func() bool {
				return j.flag(&j.ending, end == size, int(in.flow)|open<<3, key(in.operation(), after&0xff, open), key(int(in.flow), after, open), key(wordAt(j.p.file, next)&0xffff, next&15, open), key(int(in.whole), open), key(open, int(in.flow), next&15, bit(next > start+end)))
			}) {
				return end
			}
		}
		j.room = -1 // No encoder comes here.
	}
	return j.number(t, size, 0, nil, 0)
}

// stackEffect is how much deeper the instruction at the start of code makes the stack, as far as it is plain.
func stackEffect(code []byte, arm bool) int {
	w := uint32(wordAt(code, 0))
	if arm {
		switch {
		case w&0xbf8003ff == 0x910003ff: // ADD or SUB
			return int(w>>10&0xfff) << (12 * (w >> 22 & 1)) * (int(w>>29&2) - 1)
		case w&0x3a8003e0 == 0x288003e0: // LDP or STP that writes back
			return -8 * int(int32(w<<10)>>25)
		case w&0x3b2007e0 == 0x380007e0: // LDR or STR that does
			return -int(int32(w<<11) >> 23)
		}
		return 0
	}
	if w&0xff == 0x41 {
		w >>= 8
	}
	switch sign := 2*bit(w>>16&0xff == 0xec) - 1; {
	case w&0xf0 == 0x50: // PUSH or POP
		return 8 - 2*int(w&8)
	case w&0xffff == 0x8348:
		return sign * int(int8(w>>24))
	case w&0xffff == 0x8148:
		return sign * wordAt(code, 3)
	}
	return 0
}
