package deflate

import (
	"bytes"
	"math/bits"
	"slices"
)

// From RFC 1951.
const (
	windowSize = 1 << 15
	minMatch   = 3
	maxMatch   = 258
	maxStored  = 1<<16 - 1

	endOfBlock      = 256
	literalSymbols  = 288
	distanceSymbols = 32

	storedBlock, fixedBlock, dynamicBlock = 0, 1, 2

	repeatLength, fewZeros, manyZeros = 16, 17, 18
)

var (
	lengthOrder = [19]int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
	// The extra bits and the least count of the three symbols that repeat a code length.
	repeatBits  = [19]uint{repeatLength: 2, fewZeros: 3, manyZeros: 7}
	repeatLeast = [19]int{repeatLength: 3, fewZeros: 3, manyZeros: 11}

	fixedTrees = trees{
		literal: slices.Concat(bytes.Repeat([]byte{8}, 144), bytes.Repeat([]byte{9}, 112),
			bytes.Repeat([]byte{7}, 24), bytes.Repeat([]byte{8}, 8)),
		distance: bytes.Repeat([]byte{5}, distanceSymbols),
	}
)

// A token is a length times 65536, plus for a match its distance.
type token uint32

const literal token = 1 << 16

func matchToken(length, distance int) token { return token(length<<16 | distance) }

func (t token) length() int { return int(t >> 16) }

func (t token) distance() int { return int(t & 0xffff) }

// split turns n into a symbol and extra bits, where the symbols double their
// span after every 2^keep of them. Lengths keep 2 bits, and distances 1.
func split(n, keep int) (symbol int, extra uint32, width uint) {
	w := max(bits.Len(uint(n))-keep-1, 0)
	return w<<keep + n>>w, uint32(n) & (1<<w - 1), uint(w)
}

// span undoes split: it gives a symbol's least n, and its number of extra bits.
func span(symbol, keep int) (least int, width uint) {
	w := max(symbol>>keep-1, 0)
	return (symbol - w<<keep) << w, uint(w)
}

func (t token) lengthSymbol() (symbol int, extra uint32, width uint) {
	if t.length() == maxMatch {
		return 285, 0, 0
	}
	symbol, extra, width = split(t.length()-minMatch, 2)
	return endOfBlock + 1 + symbol, extra, width
}

func (t token) distanceSymbol() (symbol int, extra uint32, width uint) {
	return split(t.distance()-1, 1)
}

// trees are the code lengths of a block.
type trees struct{ literal, distance []uint8 }

// header is a dynamic block's description of its trees, field by field.
type header struct {
	literals, distances int
	// lengths are the code lengths of the symbols in runs, in the order that they are written.
	lengths []uint8
	runs    []run
}

type run struct{ symbol, extra uint8 }

// readHeader uses d as scratch space.
func readHeader(r *bitReader, d *decoder) (h header, ok bool) {
	h.literals, h.distances = 257+int(r.read(5)), 1+int(r.read(5))
	h.lengths = make([]uint8, 4+r.read(4))
	for i := range h.lengths {
		h.lengths[i] = uint8(r.read(3))
	}
	if !d.load(h.runLengths()) {
		return h, false
	}
	h.runs = make([]run, 0, 160)
	for left := h.literals + h.distances; left != 0; {
		r.refill()
		symbol := r.symbol(d)
		if symbol < 0 || left < 0 || symbol == repeatLength && len(h.runs) == 0 {
			return h, false
		}
		extra := r.take(repeatBits[symbol])
		h.runs = append(h.runs, run{uint8(symbol), uint8(extra)})
		left -= max(repeatLeast[symbol], 1) + int(extra)
	}
	return h, true
}

func (h *header) runLengths() []uint8 {
	lengths := make([]uint8, len(lengthOrder))
	for i, n := range h.lengths {
		lengths[lengthOrder[i]] = n
	}
	return lengths
}

func (h *header) write(w *bitWriter) {
	w.write(uint32(h.literals-257), 5)
	w.write(uint32(h.distances-1), 5)
	w.write(uint32(len(h.lengths)-4), 4)
	for _, n := range h.lengths {
		w.write(uint32(n), 3)
	}
	var codes [len(lengthOrder)]codeword
	assignCodes(codes[:], h.runLengths())
	for _, r := range h.runs {
		w.writeCode(codes[r.symbol])
		w.write(uint32(r.extra), repeatBits[r.symbol])
	}
}

func (h *header) equal(other *header) bool {
	return h.literals == other.literals && h.distances == other.distances &&
		bytes.Equal(h.lengths, other.lengths) && slices.Equal(h.runs, other.runs)
}

func (h *header) trees() trees {
	all := make([]uint8, 0, h.literals+h.distances)
	for _, r := range h.runs {
		length := r.symbol
		if r.symbol == repeatLength {
			length = all[len(all)-1]
		} else if r.symbol > repeatLength {
			length = 0
		}
		for range max(repeatLeast[r.symbol], 1) + int(r.extra) {
			all = append(all, length)
		}
	}
	return trees{all[:h.literals], all[h.literals:]}
}

// block is one deflate block.
type block struct {
	kind   uint8
	final  bool
	size   int     // of its plain text
	tokens []token // none in a stored block
	header header  // of a dynamic block
}

// appendRecent appends the block's tokens if it ends within a window of the end of its segment.
func (b *block) appendRecent(recent []token, toEnd int) []token {
	switch {
	case toEnd >= windowSize:
		return recent
	case b.kind == storedBlock:
		return append(recent, slices.Repeat([]token{literal}, b.size)...)
	}
	return append(recent, b.tokens[max(len(b.tokens)-windowSize, 0):]...)
}

// write writes the block, whose plain text is plain.
func (b *block) write(w *bitWriter, plain []byte) bool {
	start := uint32(b.kind) << 1
	if b.final {
		start |= 1
	}
	w.write(start, 3)
	t := fixedTrees
	switch b.kind {
	case storedBlock:
		w.align()
		w.write(uint32(len(plain))|^uint32(len(plain))<<16, 32)
		w.out = append(w.out, plain...)
		return len(plain) <= maxStored
	case dynamicBlock:
		b.header.write(w)
		t = b.header.trees()
	}
	var literals [literalSymbols]codeword
	var distances [distanceSymbols]codeword
	if !assignCodes(literals[:], t.literal) || !assignCodes(distances[:], t.distance) {
		return false
	}
	at := 0
	for _, t := range b.tokens {
		if t == literal {
			w.writeCode(literals[plain[at]])
		} else {
			symbol, extra, width := t.lengthSymbol()
			w.writeCode(literals[symbol])
			w.write(extra, width)
			symbol, extra, width = t.distanceSymbol()
			w.writeCode(distances[symbol])
			w.write(extra, width)
		}
		at += t.length()
	}
	w.writeCode(literals[endOfBlock])
	return true
}
