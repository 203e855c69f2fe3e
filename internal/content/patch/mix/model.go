package mix

import (
	"unsafe"

	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

// MaxInputs bounds a model's contexts and guesses together, in version.First.
const MaxInputs = 16

// MaxTrust bounds a Guess's Trust.
const MaxTrust = 63

// A Guess names the value that something outside the coder expects. The model
// learns how far to believe each level of Trust.
type Guess struct {
	Value uint8
	Trust uint8
}

// weights has two entries for each input, in 1/65536.
type weights [2 * MaxInputs]int32

// Model codes one kind of value. Before each value the caller fills in
// Contexts, Guesses, Coarse and Fine.
type Model struct {
	// Contexts are what the value may depend on. Each is hashed, so any number will do.
	Contexts []uint64
	Guesses  []Guess
	// Coarse and Fine each pick a set of weights. Their sum blends the inputs.
	Coarse, Fine int
	// Selectors pick further sets, from version.Second on.
	Selectors [3]int

	network  *network // nil in version.First
	coder    *Coder
	salts    []uint64
	coarse   []weights
	fine     []weights
	uses     []int32 // per coarse set: learning slows as it grows
	guessed  [][MaxTrust + 1][4]slot
	outlooks [MaxInputs][256]int32 // per input: what has followed each history
	slots    [MaxInputs]*slot
	inputs   weights
}

// Shape says how many contexts, guesses and sets of weights a model has.
type Shape struct {
	Contexts, Guesses, Coarse, Fine int
	// Selectors are how many values each of Model.Selectors has.
	Selectors [3]int
	// How many of the first Orders contexts are new picks a set of weights too.
	Orders int
}

const (
	// Each half of a set of weights starts with about this sum.
	firstWeight = 80000
	// A set of weights learns at leastRate+firstBoost, and half of the boost is gone after halfLife uses.
	leastRate, firstBoost, halfLife = 3, 12, 512
	// An outlook corrects 1/2^outlookShift of its error.
	outlookShift = 7
)

// NewModel returns a model whose contexts are apart from those of c's other
// models. Encoder and decoder must create their models in the same order.
func (c *Coder) NewModel(s Shape) *Model {
	m := &Model{
		Contexts: make([]uint64, s.Contexts),
		Guesses:  make([]Guess, s.Guesses),
		coder:    c,
		guessed:  make([][MaxTrust + 1][4]slot, s.Guesses),
	}
	for range s.Contexts {
		c.salt++
		m.salts = append(m.salts, Hash(c.salt, 0))
	}
	if c.version >= version.Second {
		m.network = newNetwork(s)
		return m
	}
	sets := max(s.Coarse, 1) << s.Guesses
	m.coarse, m.fine, m.uses = make([]weights, sets), make([]weights, max(s.Fine, 1)<<3), make([]int32, sets)
	n := s.Contexts + s.Guesses
	for i := range n {
		m.outlooks[i] = firstOutlook
		for set := range m.coarse {
			m.coarse[set][i] = int32(firstWeight / (n + 1))
			m.coarse[set][MaxInputs+i] = int32(firstWeight / (n + 1))
		}
	}
	return m
}

// Share makes m's first contexts one with all of another model's, so that each learns from the other.
func (m *Model) Share(other *Model) { copy(m.salts, other.salts) }

func (m *Model) hash(i int, prefix uint32) uint32 {
	h := (m.Contexts[i] + m.salts[i]) * 0x9e3779b97f4a7c15
	return uint32((h ^ h>>31 + uint64(prefix)) * 0xbf58476d1ce4e5b9 >> 32)
}

// Flag codes a yes or no. A guess of zero means no.
func (m *Model) Flag(yes bool) bool {
	n := len(m.Contexts)
	var hashes [MaxWide]uint32
	table, touched := m.coder.flags, uint32(0)
	for i := range n {
		hashes[i] = m.hash(i, 0)
		touched += table[uint64(hashes[i])*uint64(len(table))>>32].check
	}
	m.coder.touched = touched
	var bit uint32
	if yes {
		bit = 1
	}
	if w := m.network; w != nil {
		for i := range n {
			w.rows[i] = m.coder.flag(hashes[i])
		}
		return w.flag(m, bit) != 0
	}
	for i := range n {
		m.slots[i] = m.coder.flag(hashes[i])
	}
	for i, g := range m.Guesses {
		m.slots[n+i] = &m.guessed[i][g.Trust][min(g.Value, 1)]
	}
	return m.code(bit, m.Coarse, m.Fine) != 0
}

// Symbol codes the low width bits of v, at most 31 and highest first. Guesses
// apply to widths of at most 8.
func (m *Model) Symbol(v uint32, width int) uint32 {
	if m.network != nil {
		return m.network.symbol(m, v, width)
	}
	var buckets [MaxWide]*bucket
	var ahead lookup
	n := len(m.Contexts)
	prefix, node := uint32(1), uint32(16)
	for shift := width - 1; shift >= 0; shift-- {
		if node >= 16 {
			m.findBuckets(&buckets, &ahead, prefix)
			node = 1
		}
		for i, b := range buckets[:n] {
			m.slots[i] = &b[node&15]
		}
		agreeing := 0
		for i, g := range m.Guesses {
			expected := (uint32(g.Value) | 1<<width) >> shift
			state := uint32(2)
			if expected>>1 == prefix && g.Trust > 0 {
				state = expected & 1
				agreeing |= 1 << i
			}
			m.slots[n+i] = &m.guessed[i][g.Trust][state]
		}
		bit := m.code(v>>shift&1, m.Coarse<<len(m.Guesses)|agreeing, m.Fine<<3|min(width-1-shift, 7))
		prefix, node = prefix<<1|bit, node<<1|bit
	}
	return prefix - 1<<width
}

// A lookup is the hashes of a model's contexts, after some bits of a value.
type lookup struct {
	prefix uint32
	hashes [MaxWide]uint32
}

// foresee starts to load the buckets that follow a prefix, so that their cache misses overlap each other and whatever comes between.
func (m *Model) foresee(l *lookup, prefix uint32) {
	var lines [2 * MaxWide]uintptr
	table, n := m.coder.buckets, len(m.Contexts)
	l.prefix = prefix
	for i := range n {
		l.hashes[i] = m.hash(i, prefix)
		at := uint64(l.hashes[i]) * uint64(len(table)) >> 32
		lines[2*i], lines[2*i+1] = uintptr(unsafe.Pointer(&table[at])), uintptr(unsafe.Pointer(&table[at^1]))
	}
	offheap.PrefetchEach(lines[:2*n])
}

// findBuckets takes what has been foreseen, which may be for another prefix.
func (m *Model) findBuckets(found *[MaxWide]*bucket, l *lookup, prefix uint32) {
	if l.prefix != prefix {
		m.foresee(l, prefix)
	}
	for i := range m.Contexts {
		found[i] = m.coder.bucket(l.hashes[i])
	}
}

// code predicts a bit from m.slots, codes it, and learns from it.
func (m *Model) code(bit uint32, coarseSet, fineSet int) uint32 {
	if m.coder.training {
		for _, s := range m.slots[:len(m.Contexts)] {
			*s = learn(*s, bit)
		}
		return bit
	}
	n := len(m.Contexts) + len(m.Guesses)
	coarse, fine := &m.coarse[coarseSet], &m.fine[fineSet]
	var dot int32
	for i, s := range m.slots[:n] {
		v := *s
		a := stretched[v>>20^0x800] * confidence[uint8(v>>8)] >> 4
		b := stretched[m.outlooks[i][uint8(v)]>>10&4095]
		m.inputs[i], m.inputs[MaxInputs+i] = a, b
		dot += a*((coarse[i]+fine[i])>>4) + b*((coarse[MaxInputs+i]+fine[MaxInputs+i])>>4)
	}
	p := squashed[min(max(dot>>12, -maxLogit), maxLogit)+maxLogit]
	bit = m.coder.bit(bit, p)

	uses := m.uses[coarseSet]
	if uses < 1<<20 {
		m.uses[coarseSet]++
	}
	rate := leastRate + firstBoost*halfLife/(uses+halfLife)
	miss := (int32(bit<<16) - p) * rate >> 4
	for i, s := range m.slots[:n] {
		a, b := (m.inputs[i]*miss+1<<13)>>14, (m.inputs[MaxInputs+i]*miss+1<<13)>>14
		coarse[i] += a
		fine[i] += a
		coarse[MaxInputs+i] += b
		fine[MaxInputs+i] += b
		v := *s
		outlook := &m.outlooks[i][uint8(v)]
		*outlook += (int32(bit)*(1<<22-1) - *outlook) >> outlookShift
		*s = learn(v, bit)
	}
	return bit
}

func learn(v slot, bit uint32) slot {
	q, count := int32(v)>>16, v>>8&255
	q += (int32(bit)*65535 - 32768 - q) * rates[count] >> 15
	return uint32(q)<<16 | min(count+1, maxCount)<<8 | nextHistory[bit&1][uint8(v)]
}

// confidence scales, in sixteenths, the opinion of a slot that has seen few bits.
var confidence = func() (t [256]int32) {
	for n := range t {
		t[n] = int32(32 * n / (2*n + 1))
	}
	return t
}()
