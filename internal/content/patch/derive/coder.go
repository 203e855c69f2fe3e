package derive

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"lodestar/internal/content/patch/mix"
)

// none stands for a guess or a candidate that there is no ground for.
const none = -1 << 40

// A topic is one kind of decision. Its models are made at first use, so each use must give as many contexts and guesses.
type topic struct {
	flags, numbers *mix.Model
	// history has a bit for each recent flag, and picks four for each recent pick.
	history, picks int
	// hits has, for each guess, a bit for each recent number.
	hits [mostGuesses]uint8
	// runs has, by context, twice the number of times that a gated flag has been the same, plus that flag.
	runs   *[1 << 15]uint16
	breaks [17]mix.Frequency
}

const (
	mostGuesses = 5
	// A caller's set, which picks the weights that blend the contexts, is below sets.
	sets = 256
)

// coder codes decisions in either direction, as package mix does: a decoder ignores the value that it is given.
type coder struct {
	*mix.Coder
	memory []recollection
	// blobRoom is how many more bytes blob may give.
	blobRoom int
}

type recollection struct {
	check uint32
	value int32
}

// key folds values into one context.
func key(values ...int) int {
	var h uint64
	for _, v := range values {
		h = (bits.RotateLeft64(h, 23) + uint64(v) + 1) * 0x9e3779b97f4a7c15
	}
	return int(h)
}

func hash(b []byte) uint32 { return uint32(xxhash.Sum64(b)) }

// mask has a bit for each condition, the first lowest.
func mask(conditions ...bool) (m int) {
	for i, holds := range conditions {
		m |= bit(holds) << i
	}
	return m
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}

// rough tells small numbers apart, and large ones by their width and sign.
func rough(v int) int {
	if v < 0 {
		return -rough(-v)
	}
	return min(v, 2+bits.Len(uint(v)))
}

// What a job remembers, as the first part of a key.
const (
	lineOfName = iota
	kindOfName
	fileOfName
	nameAfter
	nameAtCode
	fileInUnit
	fileFromOld
	dataAfter
	maskFromOld
	maskOfSize
	lineOfCode
	nodeOfAlias
	commonFromOld
	commonOfKind
	stepAfter
	typeAfter
	typeFromOld
	padFromOld
	leadFromOld
	endOfSize
)

// recall returns what was last remembered under a key, or none. It may have forgotten.
func (c *coder) recall(key int) int {
	if r := c.memory[key>>40&(len(c.memory)-1)]; r.check == uint32(key>>8)|1 {
		return int(r.value)
	}
	return none
}

func (c *coder) remember(key, value int) {
	c.memory[key>>40&(len(c.memory)-1)] = recollection{uint32(key>>8) | 1, int32(value)}
}

func (c *coder) model(m **mix.Model, contexts, guesses int) *mix.Model {
	if *m == nil {
		*m = c.NewModel(mix.Shape{Contexts: contexts, Guesses: guesses, Coarse: 2, Fine: 16, Selectors: [3]int{sets, 64}, Orders: contexts})
	}
	return *m
}

func (c *coder) flag(t *topic, yes bool, set int, contexts ...int) bool {
	m := c.model(&t.flags, len(contexts)+1, 0)
	for i, context := range contexts {
		m.Contexts[i] = uint64(context)
	}
	m.Contexts[len(contexts)] = uint64(set<<8 | t.history&7)
	m.Fine, m.Selectors = set&15, [3]int{set, t.history & 15}
	yes = m.Flag(yes)
	t.history = t.history<<1 | bit(yes)
	return yes
}

// sure codes a value that a guess nearly always gets right in some contexts. Where it long has, a
// plain count says whether it does again, which takes a small part of a model's time. Otherwise ask codes the value.
func (c *coder) sure(t *topic, v, guess, context int, ask func() int) int {
	run := t.run(context)
	if *run < leastRun<<1 || c.Counted(&t.breaks[bits.Len16(*run)], uint32(bit(v != guess))) == 1 {
		v = ask()
		if v != guess {
			*run = uint16(v & 1)
			return v
		}
	}
	*run += 2 * uint16(bit(*run < 1<<15))
	return guess
}

// gated is sure for a flag, whose guess is what it last was.
func (c *coder) gated(t *topic, yes bool, context int, ask func() bool) bool {
	last := int(*t.run(context))
	return c.sure(t, bit(yes), last&1, context, func() int {
		if last >= leastRun<<1 {
			return last&1 ^ 1
		}
		return bit(ask())
	}) == 1
}

func (t *topic) run(context int) *uint16 {
	if t.runs == nil {
		t.runs = new([1 << 15]uint16)
	}
	return &t.runs[uint64(context)>>49]
}

// leastRun is how often a guess must have been right in a row.
const leastRun = 64

// symbol codes four bits.
func (c *coder) symbol(t *topic, v, set int, contexts ...int) int {
	m := c.model(&t.numbers, len(contexts), 0)
	for i, context := range contexts {
		m.Contexts[i] = uint64(context)
	}
	m.Selectors[0] = set
	return int(m.Symbol(uint32(v), 4))
}

// pick asks of each candidate in turn whether it is v.
func (c *coder) pick(t *topic, v int, candidates []int, a, b int) (_ int, found bool) {
	offered := 0
	for i, candidate := range candidates {
		offered |= bit(candidate != none) << i
	}
	for i, candidate := range candidates {
		if offered>>i&1 == 0 {
			continue
		}
		agreeing := 0
		for k, other := range candidates {
			agreeing |= bit(other == candidate) << k
		}
		own := key(agreeing, offered)
		if c.flag(t, v == candidate, agreeing, own, key(own, t.picks&15), key(agreeing, t.picks&0xfff), key(agreeing, a), key(agreeing, b), key(i, candidate), key(candidate, a)) {
			t.picks = t.picks<<4 | i
			return candidate, true
		}
		offered &^= agreeing
	}
	t.picks = t.picks<<4 | 15
	return v, false
}

// choice codes v as one of some candidates, or else by its distance from base.
func (c *coder) choice(t *topic, v, base int, candidates []int, a, b int) int {
	if v, found := c.pick(t, v, candidates, a, b); found {
		return v
	}
	return word(base + c.number(t, v-base, 0, nil, 0, a, b))
}

// word wraps a number to the 32 bits that all tables' fields have.
func word(v int) int { return int(int32(v)) }

// A number is a token of four bits. The last tokens have further bits, which come in groups.
const directTokens = 11

var (
	tokenWidths = [16 - directTokens]int{4, 8, 16, 24, 32}
	tokenFloors = [16 - directTokens + 1]int{directTokens, directTokens + 1<<4, directTokens + 1<<4 + 1<<8, 1 << 16, 1 << 24, 1 << 32}
)

func tokenOf(v int) (token, rest int) {
	u := int(uint32(int32(v)<<1 ^ int32(v)>>31))
	if u < directTokens {
		return u, 0
	}
	for u >= tokenFloors[token+1] {
		token++
	}
	return directTokens + token, u - tokenFloors[token]
}

// number codes the word of v.
func (c *coder) number(t *topic, v, set int, guesses []int, contexts ...int) int {
	m := c.model(&t.numbers, len(contexts), len(guesses))
	var rests [mostGuesses]int
	for i, guess := range guesses {
		var token int
		token, rests[i] = tokenOf(guess)
		m.Guesses[i] = mix.Guess{Value: uint8(token), Trust: uint8(bit(guess != none)) * (1 + t.hits[i]&3 + uint8(set&7)<<2)}
	}
	for i, context := range contexts {
		m.Contexts[i] = uint64(context)
	}
	token, rest := tokenOf(v)
	m.Coarse, m.Fine, m.Selectors = 0, 0, [3]int{set, int(t.hits[0] & 15)}
	token = int(m.Symbol(uint32(token), 4))
	u := token
	if class := token - directTokens; class >= 0 {
		got, last := 0, token
		for left := tokenWidths[class]; left > 0; {
			width := min(left, 8)
			left -= width
			for i := range guesses {
				g := &m.Guesses[i]
				*g = mix.Guess{Value: uint8(rests[i] >> left), Trust: uint8(bit(g.Trust > 0 && int(g.Value) == last) * (40 + set&7 + 8*min(class, 2)))}
			}
			for i, context := range contexts {
				m.Contexts[i] = uint64(key(context, token<<8|left, got))
			}
			m.Coarse, m.Fine, m.Selectors[1] = 1, 1+class+left/8, 16+class*4+left/8
			last = int(m.Symbol(uint32(rest>>left), width))
			got = got<<width | last
		}
		u = tokenFloors[class] + got
	}
	v = word(u>>1 ^ -(u & 1))
	for i, guess := range guesses {
		if guess != none {
			t.hits[i] = t.hits[i]<<1 | uint8(bit(guess == v))
		}
	}
	return v
}

// A blobTopic is one kind of string of bytes.
type blobTopic struct {
	length topic
	bytes  *mix.Model
}

// blob codes bytes that may resemble like, and have rows of some width.
func (c *coder) blob(t *blobTopic, want, like []byte, row, a int) []byte {
	n := c.number(&t.length, len(want), 0, []int{len(like)}, 0, len(like), a, key(row, a))
	out, m := []byte{}, c.model(&t.bytes, 9, 2)
	whole, past, hits := 0, 0, 0
	for i := 0; i < n && c.blobRoom > 0 && !c.Overrun(); i++ {
		old, above := at(like, i), at(out, i-row)
		for k, context := range [...]int{
			key(whole, n), key(whole, a), past & 0xff, past & 0xffff, past & 0xffffffff,
			key(min(i, 9), min(n-i, 4), a), key(old, at(like, i-row)^above), key(above, at(out, i-2*row)), key(above, past&0xff^at(out, i-row-1), min(n-i, 4)),
		} {
			m.Contexts[k] = uint64(context)
		}
		m.Guesses[0] = mix.Guess{Value: uint8(old), Trust: uint8(bit(i < len(like)) * (1 + hits&15 + 16*bit(n == len(like))))}
		m.Guesses[1] = mix.Guess{Value: uint8(above), Trust: uint8(bit(i >= row))}
		m.Fine, m.Selectors = min(i, 15), [3]int{hits & 15, min(n-i, 8)}
		b := int(m.Symbol(uint32(at(want, i)), 8))
		c.blobRoom--
		out, whole, past, hits = append(out, byte(b)), key(whole, b), past<<8|b, hits<<1|bit(b == old)
	}
	return out
}

// at returns a byte, or zero outside b. So do wordAt and from give nothing outside it, and put write nothing.
func at(b []byte, i int) int {
	if uint(i) >= uint(len(b)) {
		return 0
	}
	return int(b[i])
}

func wordAt(b []byte, i int) int {
	if i < 0 || i > len(b)-4 {
		return 0
	}
	return int(int32(le.Uint32(b[i:])))
}

func from(b []byte, i int) []byte {
	if uint(i) > uint(len(b)) {
		return nil
	}
	return b[i:]
}

func put(b []byte, i int, part []byte) { copy(from(b, i), part) }

func appendWords(b []byte, words ...int) []byte {
	for _, w := range words {
		b = le.AppendUint32(b, uint32(w))
	}
	return b
}

// promote puts a value first in a list, in place of the i'th, or of the last if i is -1.
func promote[T any](list []T, i int, value T) {
	copy(list[1:], list[:min(uint(i), uint(len(list)-1))])
	list[0] = value
}
