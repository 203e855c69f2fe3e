package deflate

import "slices"

// A style is how a compressor turns a block's tokens into its header. Optimal
// codes are many, so a style must break every tie as its compressor does.
type style uint8

const (
	spelledOut style = iota // the recipe holds the header
	zlibStyle
	goStyle
)

func (s style) codeLengths(counts []int32, limit int) []uint8 {
	if s == zlibStyle {
		return heapLengths(counts, limit)
	}
	return mergeLengths(counts, limit)
}

// header builds the header for tokens, whose plain text is plain.
func (s style) header(tokens []token, plain []byte) header {
	var literals [286]int32
	var distances [30]int32
	literals[endOfBlock] = 1
	at := 0
	for _, t := range tokens {
		if t == literal {
			literals[plain[at]]++
		} else {
			symbol, _, _ := t.lengthSymbol()
			literals[symbol]++
			symbol, _, _ = t.distanceSymbol()
			distances[symbol]++
		}
		at += t.length()
	}
	if s == goStyle && distances == [30]int32{} {
		distances[0] = 1
	}
	t := trees{trimZeros(s.codeLengths(literals[:], maxCodeLength), 257), trimZeros(s.codeLengths(distances[:], maxCodeLength), 1)}
	h := header{literals: len(t.literal), distances: len(t.distance)}
	if s == goStyle {
		h.runs = appendRuns(nil, slices.Concat(t.literal, t.distance))
	} else {
		h.runs = appendRuns(appendRuns(nil, t.literal), t.distance)
	}
	var counts [len(lengthOrder)]int32
	for _, r := range h.runs {
		counts[r.symbol]++
	}
	lengths := s.codeLengths(counts[:], 7)
	for _, symbol := range lengthOrder {
		h.lengths = append(h.lengths, lengths[symbol])
	}
	h.lengths = trimZeros(h.lengths, 4)
	return h
}

func trimZeros(lengths []uint8, least int) []uint8 {
	for len(lengths) > least && lengths[len(lengths)-1] == 0 {
		lengths = lengths[:len(lengths)-1]
	}
	return lengths
}

// appendRuns takes the longest run at each step.
func appendRuns(runs []run, lengths []uint8) []run {
	for i := 0; i < len(lengths); {
		length, n := lengths[i], 1
		for i+n < len(lengths) && lengths[i+n] == length {
			n++
		}
		symbol := length
		switch {
		case length == 0 && n >= 11:
			symbol, n = manyZeros, min(n, 138)
		case length == 0 && n >= 3:
			symbol = fewZeros
		case length != 0 && n >= 3 && i > 0 && lengths[i-1] == length:
			symbol, n = repeatLength, min(n, 6)
		default:
			n = 1
		}
		runs = append(runs, run{symbol, uint8(n - max(repeatLeast[symbol], 1))})
		i += n
	}
	return runs
}

// mergeLengths is the package-merge algorithm. A package goes before a symbol of equal weight.
func mergeLengths(counts []int32, limit int) []uint8 {
	const symbolBits = 9
	var sorted []int64
	for symbol, n := range counts {
		if n > 0 {
			sorted = append(sorted, int64(n)<<symbolBits|int64(symbol))
		}
	}
	slices.Sort(sorted)
	lengths := make([]uint8, len(counts))
	if len(sorted) <= 2 {
		for _, s := range sorted {
			lengths[s%(1<<symbolBits)] = 1
		}
		return lengths
	}
	// A level lists weights, doubled, with the low bit set for a symbol.
	levels := make([][]int32, min(limit, len(sorted)-1))
	var below []int32
	for i := range levels {
		level := make([]int32, 0, 2*len(sorted))
		for symbols := sorted; len(symbols) > 0 || len(below) >= 2; {
			if len(below) >= 2 && (len(symbols) == 0 || below[0]>>1+below[1]>>1 <= int32(symbols[0]>>symbolBits)) {
				level, below = append(level, below[0]&^1+below[1]&^1), below[2:]
			} else {
				level, symbols = append(level, int32(symbols[0]>>symbolBits)<<1|1), symbols[1:]
			}
		}
		levels[i], below = level, level
	}
	needed := 2*len(sorted) - 2
	for _, level := range slices.Backward(levels) {
		symbols := 0
		for _, item := range level[:needed] {
			if item&1 != 0 {
				lengths[sorted[symbols]%(1<<symbolBits)]++
				symbols++
			}
		}
		needed = 2 * (needed - symbols)
	}
	return lengths
}

// huffmanHeap is a binary heap of nodes from index 1. The shallower of two equal weights is the less.
type huffmanHeap []huffmanNode

// A huffmanNode is a weight, then eight bits of height, then nodeBits of a number that no comparison looks at.
type huffmanNode int64

const (
	nodeBits   = 16
	nodeMask   = 1<<nodeBits - 1
	heightMask = 255 << nodeBits
)

func (h huffmanHeap) sink(i int) {
	node := h[i]
	for child := 2 * i; child < len(h); i, child = child, 2*child {
		if child+1 < len(h) {
			child += 1 + int(((h[child]|nodeMask)-h[child+1])>>63) // no branch, since it is as good as random
		}
		if node <= h[child]|nodeMask {
			break
		}
		h[i] = h[child]
	}
	h[i] = node
}

// heapLengths is Huffman's algorithm with zlib's ties, and its repair of codes that come out too long.
func heapLengths(counts []int32, limit int) []uint8 {
	h := make(huffmanHeap, 1, literalSymbols+1)
	highest := -1
	for symbol, n := range counts {
		if n > 0 {
			h, highest = append(h, huffmanNode(n)<<(8+nodeBits)|huffmanNode(symbol)), symbol
		}
	}
	for len(h) < 3 { // a code needs two symbols
		spare := 0
		if highest < 2 {
			highest++
			spare = highest
		}
		h = append(h, 1<<(8+nodeBits)|huffmanNode(spare))
	}
	for i := (len(h) - 1) / 2; i >= 1; i-- {
		h.sink(i)
	}
	var parents [2 * literalSymbols]int16
	joined := make([]int16, 0, 2*literalSymbols) // lightest first
	for parent := int16(len(counts)); len(h) > 2; parent++ {
		a := h[1]
		h[1], h = h[len(h)-1], h[:len(h)-1]
		h.sink(1)
		b := h[1]
		joined, parents[a&nodeMask], parents[b&nodeMask] = append(joined, int16(a), int16(b)), parent, parent
		const below = heightMask | nodeMask
		h[1] = a&^below + b&^below + max(a&heightMask, b&heightMask) + 1<<nodeBits + huffmanNode(parent)
		h.sink(1)
	}

	var depths [2 * literalSymbols]uint8
	var perLength [maxCodeLength + 1]int
	excess := 0
	for _, node := range slices.Backward(joined) {
		depths[node] = depths[parents[node]] + 1
		if int(depths[node]) > limit {
			depths[node] = uint8(limit)
			excess++
		}
		if int(node) < len(counts) {
			perLength[depths[node]]++
		}
	}
	if excess == 0 {
		return depths[:len(counts)]
	}
	for ; excess > 0; excess -= 2 {
		n := limit - 1
		for perLength[n] == 0 {
			n--
		}
		perLength[n]--
		perLength[n+1] += 2
		perLength[limit]--
	}
	for _, node := range joined {
		if int(node) < len(counts) {
			for perLength[limit] == 0 {
				limit--
			}
			depths[node] = uint8(limit)
			perLength[limit]--
		}
	}
	return depths[:len(counts)]
}
