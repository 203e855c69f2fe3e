package mix

import (
	"math/bits"

	"lodestar/internal/content/patch/version"
)

// Numbers codes integers of several kinds, each with statistics of its own.
type Numbers struct {
	// Around is a further context for all numbers, from version.Second on.
	Around int

	length, digits, sign *Model
	// recent has the lengths of each kind's last numbers, and trail those of all kinds', a byte each.
	recent []uint64
	trail  uint64
}

// NewNumbers returns a coder for numbers of kinds 0 to kinds-1.
func (c *Coder) NewNumbers(kinds int) *Numbers {
	shape := func(contexts, coarse int) *Model {
		if c.version >= version.Second {
			contexts += widening
		}
		return c.NewModel(Shape{Contexts: contexts, Coarse: coarse, Fine: coarse * kinds, Orders: contexts, Selectors: [3]int{kinds, 32 * kinds}})
	}
	return &Numbers{length: shape(4, 1), digits: shape(6, 2), sign: shape(4, 1), recent: make([]uint64, kinds)}
}

const widening = 4

// widen sets the contexts that came with version.Second. known is what has been coded of the number.
func (n *Numbers) widen(m *Model, kind, b int, known uint64) {
	if m.network == nil {
		return
	}
	c, own := m.Contexts[len(m.Contexts)-widening:], Hash(uint64(kind), known)
	c[0] = Hash(own, uint64(n.Around))
	c[1] = Hash(c[0], uint64(b))
	c[2] = Hash(own, n.recent[kind]&0xffff)
	c[3] = Hash(own, n.trail&0xffffff)
	m.Selectors[0], m.Selectors[1] = kind, kind*32+int(known&31)
}

// Flag codes a yes or no that may depend on a and b.
func (n *Numbers) Flag(kind int, yes bool, a, b int) bool {
	k := uint64(kind)
	m := n.sign
	m.Contexts[0], m.Contexts[1], m.Contexts[2] = k, Hash(k, uint64(a)), Hash(k, uint64(b))
	m.Contexts[3], m.Fine = Hash(m.Contexts[1], uint64(b)), kind
	n.widen(m, kind, b, 0)
	return m.Flag(yes)
}

// Uint codes v, which is below 2^36 and may depend on a and b. So is the result.
func (n *Numbers) Uint(kind, v, a, b int) int {
	k, ka, kb := uint64(kind), Hash(uint64(kind), uint64(a)), Hash(uint64(kind), uint64(b))
	m := n.length
	m.Contexts[0], m.Contexts[1], m.Contexts[2], m.Contexts[3], m.Fine = k, ka, kb, Hash(ka, uint64(b)), kind
	n.widen(m, kind, b, 0)
	length := int(m.Symbol(uint32(min(bits.Len(uint(v)), 31)), 5))
	defer func() { n.recent[kind], n.trail = n.recent[kind]<<8|uint64(length), n.trail<<8|uint64(length) }()
	if length < 2 {
		return length
	}
	if length == 31 {
		return int(m.coder.Raw(uint64(v), 36))
	}

	// The lowest digits come first: they show alignment, whatever the size.
	lowWidth := min(length-1, 4)
	size, width := uint64(length), uint64(lowWidth)
	m = n.digits
	m.Coarse, m.Fine = 0, 2*kind
	copy(m.Contexts, []uint64{
		k<<8 | width, k<<8 | size, ka + size, kb + size,
		k<<16 | uint64(a&15)<<8 | width, k<<16 | uint64(b&15)<<8 | width,
	})
	n.widen(m, kind, b, size)
	low := int(m.Symbol(uint32(v), lowWidth))
	highWidth := length - 1 - lowWidth
	if highWidth == 0 {
		return 1<<lowWidth | low
	}
	size |= 1 << 32
	known := size | uint64(low)<<33
	m.Coarse, m.Fine = 1, 2*kind+1
	copy(m.Contexts, []uint64{k<<8 | size, k<<8 | known, ka + known, kb + known, ka + size, Hash(ka, uint64(b)) + known})
	n.widen(m, kind, b, known)
	high := int(m.Symbol(uint32(v>>lowWidth), highWidth))
	return (1<<highWidth|high)<<lowWidth | low
}

// Int is Uint for a number with a sign.
func (n *Numbers) Int(kind, v, a, b int) int {
	size := n.Uint(kind, max(v, -v), a, b)
	if size == 0 {
		return 0
	}
	// A change is often undone or repeated by the next.
	relation := 0
	if a < 0 {
		relation = 1
	}
	if size == a || size == -a {
		relation += 2
	}
	if n.Flag(kind, v < 0, size, relation) {
		return -size
	}
	return size
}
