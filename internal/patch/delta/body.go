package delta

import (
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"sort"

	"lodestar/internal/patch/exe"
	"lodestar/internal/patch/match"
	"lodestar/internal/patch/mix"
)

// body codes a unit's target in order. In a decoder, data beyond the current position is not yet right.
type body struct {
	data     []byte
	targetAt int
	coder    *mix.Coder
	numbers  *mix.Numbers
	moves    *exe.Moves // nil without executables in the source

	sourceRegions regionList
	kind          exe.Kind // of the bytes being coded
	x86           x86Tracker
	repeats       [2]repeatFinder
	literals      literalModel
	edits         editModel

	indexSource bool
	tableBits   int

	stored io.Reader // decoder: the literals that bypass the models

	// Only an encoder uses these.
	targetRegions regionList
	storeAll      bool
	bypass        []byte
	expected      []byte
	debug
}

func newBody(u Unit, coder *mix.Coder, flags byte, tableBits int) *body {
	b := &body{data: u.Data, targetAt: u.targetAt(), coder: coder, numbers: coder.NewNumbers(numberKinds)}
	b.sourceRegions = u.regions(0, u.Sources)
	b.literals = literalModel{priming: int(flags>>primingShift) % (maxPriming + 1)}
	b.indexSource = flags&flagIndexSource != 0
	b.tableBits = tableBits
	return b
}

// code writes, or reads, all of the arithmetic code. A decoder passes no segments or corrections.
func (b *body) code(segments []match.Segment, references *exe.References, corrections exe.Corrections) error {
	segments, err := codeSegments(b.coder, b.numbers, segments, b.targetAt, len(b.data))
	if err != nil {
		return err
	}
	b.count("segments", len(segments))
	b.mark("segments", -1)
	if references != nil {
		b.moves = references.Follow(segments)
		if err := codeCorrections(b.coder, b.numbers, b.moves, corrections); err != nil {
			return err
		}
		b.count("overrides", len(corrections.Overrides))
		b.mark("overrides", -1)
	}
	b.startRepeats()
	at, alignment := b.targetAt, -b.targetAt
	for _, s := range segments {
		if err := b.codeLiterals(at, int(s.At), alignment); err != nil {
			return err
		}
		if err := b.codeSegment(s); err != nil {
			return err
		}
		at, alignment = int(s.End()), int(s.From-s.At)
	}
	if err := b.codeLiterals(at, len(b.data), alignment); err != nil {
		return err
	}
	if b.coder.Overrun() {
		return errTruncated
	}
	return nil
}

var errTruncated = errors.New("it ends too soon")

// before returns the eight bytes before a position, the nearest lowest.
func (b *body) before(at int) uint64 {
	if at < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(b.data[at-8:])
}

// regionList is in order of position.
type regionList []exe.Region

// kindAt also returns where that kind may end.
func (l regionList) kindAt(at int) (kind exe.Kind, end int) {
	i := sort.Search(len(l), func(i int) bool { return l[i].End > at })
	switch {
	case i == len(l):
		return exe.Plain, 1 << 31
	case l[i].Start > at:
		return exe.Plain, l[i].Start
	default:
		return l[i].Kind, l[i].End
	}
}

// x86Tracker knows where the target stands within an instruction.
type x86Tracker struct {
	exe.X86
	at int
	// previous holds a byte's summary of each of the last instructions.
	previous uint32
}

// advance moves to a position. After a leap it starts a little earlier, since x86 code resynchronizes quickly.
func (t *x86Tracker) advance(data []byte, at int) {
	const runUp = 48
	if at-t.at > runUp || at < t.at {
		*t = x86Tracker{at: max(at-runUp, 0)}
	}
	for ; t.at < at; t.at++ {
		was := t.X86
		if t.Step(data[t.at]); t.X86 == (exe.X86{}) {
			if was.Next <= exe.Escaped {
				was.Op = data[t.at]
			} else if was.Next == exe.ModRM {
				was.Operand = data[t.at]
			}
			t.previous = t.previous<<16 | uint32(was.Op)<<8 | uint32(was.Operand)
		}
	}
}

// role is a small number for the part of the instruction that comes next.
func (t *x86Tracker) role() int {
	if t.Next >= exe.LongJump {
		return 8 + 4*int(t.Next-exe.LongJump) + int(t.Left&3)
	}
	if t.Next >= exe.Displacement && t.Left != 1 && t.Left != 4 {
		return 20 + int(t.Next-exe.Displacement)
	}
	return int(t.Next)
}

const roles = 24

// instruction is all that is known of the current instruction.
func (t *x86Tracker) instruction() uint64 {
	return uint64(t.Next) | uint64(t.Left)<<4 | uint64(t.Op)<<8 | uint64(t.Operand)<<16 | uint64(t.Prefix)<<24 | uint64(t.Map)<<32
}

// repeatFinder predicts a byte from the last time that the bytes before it occurred.
type repeatFinder struct {
	order  int
	table  []int32
	shift  int
	offset int // from a position to its earlier occurrence, or zero
	length int // how many bytes have matched since the last miss
	misses int
	at     int // the position that it last predicted
}

func (r *repeatFinder) slot(data []byte, at int) *int32 {
	h := binary.LittleEndian.Uint64(data[at-8:]) >> (64 - 8*min(r.order, 8))
	if r.order > 8 {
		h ^= bits.RotateLeft64(binary.LittleEndian.Uint64(data[at-r.order:])*0x9e3779b97f4a7c15, 32)
	}
	return &r.table[h*0xbf58476d1ce4e5b9>>r.shift]
}

const longestOrder = 16

func (b *body) startRepeats() {
	width := b.tableBits - 5
	if b.indexSource {
		width = max(width, min(bits.Len(uint(b.targetAt)), 22))
	}
	for i, order := range [...]int{tOrder1, tOrder2} {
		r := &b.repeats[i]
		*r = repeatFinder{order: order, table: make([]int32, 1<<width), shift: 64 - width}
		if b.indexSource {
			for at, stride := longestOrder, 1+b.targetAt>>23; at < b.targetAt; at += stride {
				*r.slot(b.data, at) = int32(at)
			}
		}
	}
}

// guess predicts data[at], and notes its position for later.
func (r *repeatFinder) guess(data []byte, at int) mix.Guess {
	const confident, maxMisses = 32, 8
	if at < longestOrder {
		return mix.Guess{}
	}
	if r.offset != 0 {
		switch {
		case at != r.at+1:
			r.length, r.misses = commonSuffix(data, at, at+r.offset, confident), 1
			if r.length < 2 {
				r.offset = 0
			}
		case data[r.at] == data[r.at+r.offset]:
			r.length++
		default:
			if r.length, r.misses = 0, r.misses+1; r.misses > maxMisses {
				r.offset = 0
			}
		}
	}
	r.at = at
	slot := r.slot(data, at)
	if candidate := int(*slot); candidate > 0 && candidate < at && (r.offset == 0 || r.length < confident) {
		if n := commonSuffix(data, at, candidate, confident); n >= r.order && (n > r.length || r.offset == 0) {
			r.offset, r.length, r.misses = candidate-at, n, 0
		}
	}
	*slot = int32(at)
	if r.offset == 0 {
		return mix.Guess{}
	}
	trust := min(r.length, 8) + min(r.length, 48)/8
	return mix.Guess{Value: data[at+r.offset], Trust: uint8(1 + trust + 15*min(r.misses, 3))}
}

func commonSuffix(data []byte, a, b, limit int) (n int) {
	for n < min(limit, a, b) && data[a-1-n] == data[b-1-n] {
		n++
	}
	return n
}
