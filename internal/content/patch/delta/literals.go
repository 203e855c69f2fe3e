package delta

import (
	"io"
	"sort"

	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

const (
	// literalBlock is how many literals are judged random, or not, together.
	literalBlock = 16 << 10
	// A run shorter than minKindRun is of the same kind as what precedes it.
	minKindRun = 32
	// storedKind is beside the exe.Kinds. It marks literals that bypass the models.
	storedKind = exe.Table + 1
	maxPriming = 7
)

// literalModel codes the bytes that no segment covers.
type literalModel struct {
	*mix.Model
	learntTo int
	lastKind exe.Kind
	// followers has the last two bytes that came after each two.
	followers [1 << 16]uint16
}

// codeLiterals codes data[at:end] as runs of one kind each. The previous
// segment took its bytes from alignment positions further on, and the next takes them from coming.
func (b *lane) codeLiterals(at, end, alignment, coming int) error {
	for at < end {
		b.walk.At(at)
		kind, n := b.kind, end-at
		if n >= minKindRun {
			if !b.coder.Decoding() {
				kind, n = b.classify(at, end)
			}
			kind = exe.Kind(b.numbers.Uint(numberLiteralKind, int(kind), int(b.kind), int(b.literals.lastKind)))
			n = end - at - b.numbers.Uint(numberLiteralLength, end-at-n, 0, 0)
			b.literals.lastKind = kind
		}
		if n <= 0 || kind >= exe.Kinds || kind > storedKind && b.version < version.Second {
			return errRange
		}
		switch {
		case kind != storedKind:
			b.kind, b.allowance = kind, b.allowance-n
			if err := b.modelLiterals(at, at+n, alignment, coming); err != nil {
				return err
			}
		case b.coder.Decoding():
			if _, err := io.ReadFull(b.storedReader, b.data[at:at+n]); err != nil {
				return err
			}
		default:
			b.stored = offheap.Append(b.arena, b.stored, b.data[at:at+n]...)
		}
		if kind == storedKind {
			b.charge(at, at+n)
		} else {
			b.charge(at+n-1, at+n)
		}
		at += n
	}
	return nil
}

// classify picks the kind of the literals from at on, and tells how many share it.
func (b *lane) classify(at, end int) (kind exe.Kind, n int) {
	if b.allowance <= 0 {
		b.overspent = true
		return storedKind, end - at
	}
	for at+n < end && (kind == storedKind || n < b.allowance) {
		next, stop := b.targetRegions.kindAt(at + n)
		stop = min(max(stop, at+n+minKindRun), at+n+literalBlock, end)
		if end-stop < minKindRun {
			stop = end
		}
		if LooksRandom(b.data[at+n:stop]) && (stop-at-n >= 256 || next == exe.Plain) {
			next = storedKind
		}
		if n > 0 && next != kind {
			break
		}
		kind, n = next, stop-at
	}
	return kind, n
}

func (b *lane) literalModel() *mix.Model {
	m := &b.literals
	if m.Model == nil && b.version < version.Second {
		m.Model = b.coder.NewModel(mix.Shape{Contexts: 13, Guesses: 3, Coarse: 4, Fine: 4 * 32})
	} else if m.Model == nil {
		m.Model = b.coder.NewModel(literalShape)
	}
	return m.Model
}

func (b *lane) modelLiterals(at, end, alignment, coming int) error {
	m := &b.literals
	b.literalModel()
	const maxPrimed = 1 << 16
	if priming := b.flags >> primingShift & maxPriming; priming > 0 && end-at >= 4 {
		b.coder.Train(func() {
			for p := max(m.learntTo, b.Start, at-min((end-at)<<priming/2, maxPrimed)); p < at; p++ {
				b.literal(p, 1<<8, mix.Guess{}, mix.Guess{})
			}
		})
		m.learntTo = end
	}
	b.recall(at, alignment, end-at)
	before, after := echo{alignment: alignment}, echo{alignment: coming}
	file := sort.SearchInts(b.fileEnds, at+1)
	for p := at; p < end; p++ {
		if p == b.fileEnds[file] {
			b.charge(p-1, p)
			file = sort.SearchInts(b.fileEnds, p+1)
		}
		old, next := b.hear(before, p, p-at), b.hear(after, p, (end-p-1)/4)
		b.literal(p, end-p, old, next)
		before.score(old, b.data[p])
		after.score(next, b.data[p])
		if err := b.check(); err != nil {
			return err
		}
	}
	b.recalledTo = end
	return nil
}

// literal codes data[at], the first of left literals. old is the byte that it replaces, and next what the next segment would make of it.
func (b *lane) literal(at, left int, old, next mix.Guess) {
	m := b.literals.Model
	b.enter(at)
	b.foresee(at)
	b.fillLiteral(m, at, old)
	if b.version >= version.Second {
		b.widenLiteral(m, at, left, old, next)
	}
	if v := byte(m.Symbol(uint32(b.data[at]), 8)); v != b.data[at] {
		b.data[at] = v
	}
	b.follow(at)
}

// fillLiteral sets the contexts that every version has.
func (b *lane) fillLiteral(m *mix.Model, at int, old mix.Guess) {
	past := b.before(at)
	short, long := b.guess(0, at), b.guess(1, at)
	m.Guesses[0], m.Guesses[1], m.Guesses[2] = short, long, old
	c := (*[13]uint64)(m.Contexts)
	c[0], c[1], c[2], c[3], c[4] = past&0xff, past&0xffff, past&0xffffff, past&0xffffffff, past&(1<<48-1)
	c[5] = uint64(short.Value) | uint64(min(short.Trust, 1))<<8 | past&0xff<<16
	var role int
	switch b.kind {
	case exe.X86Code:
		t := &b.x86
		t.advance(b.data, at)
		role = t.role()
		instruction := t.instruction()
		operand := uint64(0) // the bytes so far of a number
		if t.Next >= exe.Displacement && t.Left < 4 {
			operand = past & (1<<(32-8*t.Left) - 1)
		}
		c[0] |= uint64(role) << 8
		c[6] = uint64(role) | operand<<8
		c[7] = instruction | operand<<40
		c[8] = mix.Hash(c[7], uint64(t.previous&0xff00))
		c[9] = mix.Hash(c[7], uint64(t.previous&0xffff))
		c[10] = mix.Hash(c[7], uint64(t.previous))
		c[11] = mix.Hash(instruction&0xffff, uint64(t.previous&0xff00ff00))
		c[12] = uint64(old.Value) | instruction&0xffff<<8
	case exe.ARMCode:
		role = (at - b.origin) & 3
		word, earlier := past&(1<<(8*role)-1)|1<<(8*role), b.before(at-role)
		c[0] |= uint64(role) << 8
		c[6] = word
		c[7] = word | earlier&0xff<<32
		c[8] = word | earlier&0xffff<<32
		c[9] = word | earlier&0xff<<32 | earlier>>32&0xff<<40
		c[10] = word | earlier<<32
		c[11] = past>>24&0xff | uint64(role)<<8
		c[12] = uint64(old.Value) | word<<8
	case exe.Varints:
		b.varints.advance(b.data, at)
		role = b.varints.role()
		b.varints.fill((*[10]uint64)(m.Contexts[6:]))
		m.Contexts[16] = uint64(old.Value) | uint64(role)<<8
		c[0] |= uint64(role) << 8
	default:
		word, previous := b.words(at)
		role = byteClass[byte(past)]
		c[6] = 0
		c[7] = word
		c[8] = mix.Hash(word, previous)
		c[9] = past & 0xffff00
		c[10] = past&0xff000000 | uint64(at-b.origin)&3
		c[11] = past>>56 | past&0xff<<8 | uint64(at-b.origin)&7<<16
		c[12] = uint64(old.Value) | past&0xff<<8
	}
	for i := 6; i < len(c); i++ {
		c[i] += uint64(b.kind) << 60
	}
	m.Coarse, m.Fine = int(b.kind), int(b.kind)*32+role
}

const letter = 1

var byteClass = func() (t [256]int) {
	for b := range t {
		switch {
		case b|0x20 >= 'a' && b|0x20 <= 'z' || b == '_':
			t[b] = letter
		case b >= '0' && b <= '9':
			t[b] = 2
		case b == ' ':
			t[b] = 3
		case b == 0:
			t[b] = 4
		case b < ' ':
			t[b] = 5
		case b < 0x80:
			t[b] = 6
		}
	}
	return t
}()

// words hashes the letters just before a position, and the word before those.
func (b *lane) words(at int) (current, previous uint64) {
	p, limit := at-1, max(at-32, 0)
	for ; p >= limit && byteClass[b.data[p]] == letter; p-- {
		current = current*773 + uint64(b.data[p]|0x20)
	}
	for ; p >= limit && byteClass[b.data[p]] != letter; p-- {
		if current == 0 {
			current = uint64(b.data[p]) << 32
		}
	}
	for ; p >= limit && byteClass[b.data[p]] == letter; p-- {
		previous = previous*773 + uint64(b.data[p]|0x20)
	}
	return current, previous
}
