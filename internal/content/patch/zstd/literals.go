package zstd

import "slices"

// The kinds of literals section.
const (
	rawLiterals = iota
	sameLiterals
	newCode
	oldCode
)

const (
	maxCodeLength = 11
	maxWeightLog  = 6
	// A description that starts with more than directWeights lists its weights four bits each.
	directWeights = 127
)

// A huffman is a code for literals, and how it was described.
type huffman struct {
	lengths [256]int
	longest int
	codes   [256]uint16
	// table coded the weights, unless it is nil. ranks are those of its two last states.
	table *fse
	ranks [2]int
}

// assign works out the codes from the lengths, and reports whether they make a whole code.
func (h *huffman) assign() bool {
	h.longest = slices.Max(h.lengths[:])
	if h.longest > maxCodeLength || h.longest == 0 || slices.Min(h.lengths[:]) < 0 {
		return false
	}
	next := 0
	for length := h.longest; length > 0; length-- {
		for symbol, own := range &h.lengths {
			if own == length {
				h.codes[symbol] = uint16(next >> (h.longest - length))
				next += 1 << (h.longest - length)
			}
		}
	}
	return next == 1<<h.longest
}

// weights lists those that are written, which is all before the last symbol's.
func (h *huffman) weights() []int {
	var weights []int
	for symbol, length := range &h.lengths {
		if length > 0 {
			weights = append(append(weights, make([]int, symbol-len(weights))...), h.longest+1-length)
		}
	}
	return weights[:len(weights)-1]
}

// readHuffman returns the code described at the start of data, or nil, and what follows it.
func readHuffman(data []byte) (*huffman, []byte) {
	h, size := &huffman{}, int(bitsAt(data, 0, 8))
	var weights []int
	if count := size - directWeights; count > 0 {
		for i := range count {
			weights = append(weights, int(bitsAt(data, 8+4*(i^1), 4)))
		}
		size = (count + 1) / 2
	} else if size < len(data) {
		weights = h.readWeights(data[1 : 1+size])
	}
	total := 0
	for _, weight := range weights {
		total += 1 << weight >> 1
	}
	if size >= len(data) || total == 0 || len(weights) >= len(h.lengths) {
		return nil, nil
	}
	longest := width(total)
	for symbol, weight := range append(weights, width(1<<longest-total)) {
		if weight > 0 {
			h.lengths[symbol] = longest + 1 - weight
		}
	}
	if !h.assign() {
		return nil, nil
	}
	return h, data[1+size:]
}

// readWeights decodes with two states by turns, until the bits run out.
func (h *huffman) readWeights(data []byte) (weights []int) {
	h.table, data = readFSE(data, maxWeightLog, maxCodeLength+1)
	if h.table == nil {
		return nil
	}
	t, r := h.table, newBackward(data)
	this := r.read(t.log)
	other := r.read(t.log)
	for r.left >= 0 && len(weights) < len(h.lengths) {
		weights, h.ranks = append(weights, int(t.cells[this].symbol)), [2]int{t.rank(this), t.rank(other)}
		this, other = other, t.next(this, &r)
	}
	return append(weights, int(t.cells[this].symbol))
}

// appendTo returns nil if the code cannot be described in its way.
func (h *huffman) appendTo(out []byte) []byte {
	weights, start := h.weights(), len(out)
	n := len(weights)
	if h.table == nil {
		out, weights = append(out, byte(directWeights+n)), append(weights, 0)
		for i := 0; i < n; i += 2 {
			out = append(out, byte(weights[i]<<4|weights[i+1]))
		}
		return out
	} else if n < 2 {
		return nil
	}
	t := h.table
	w := bitWriter{out: t.appendTo(append(out, 0))}
	this, other := t.state(weights[n-2], h.ranks[0]), t.state(weights[n-1], h.ranks[1])
	for _, weight := range slices.Backward(weights[:n-2]) {
		this, other = t.previous(weight, other, &w), this
	}
	if this < 0 || other < 0 {
		return nil
	}
	w.write(other, t.log)
	w.write(this, t.log)
	out = w.close()
	out[start] = byte(len(out) - start - 1)
	return out
}

// quarters divides literals among their streams, of which there are four unless the size format is 0.
func quarters(literals []byte, format int) [][]byte {
	if format == 0 {
		return [][]byte{literals}
	}
	n, all := (len(literals)+3)/4, len(literals)
	return [][]byte{literals[:n], literals[n:min(2*n, all)], literals[min(2*n, all):min(3*n, all)], literals[min(3*n, all):]}
}

// decode fills literals, and reports whether data held just them.
func (h *huffman) decode(literals, data []byte, format int) bool {
	var symbols [1 << maxCodeLength]byte
	for symbol, length := range &h.lengths {
		for i := 0; length > 0 && i < 1<<(h.longest-length); i++ {
			symbols[int(h.codes[symbol])<<(h.longest-length)+i] = byte(symbol)
		}
	}
	streams := quarters(literals, format)
	at := 2 * (len(streams) - 1)
	for i, stream := range streams {
		end := len(data)
		if i < len(streams)-1 {
			end = at + int(bitsAt(data, 16*i, 16))
		}
		if at > end || end > len(data) {
			return false
		}
		r := newBackward(data[at:end])
		for k := range stream {
			stream[k] = symbols[bitsAt(r.data, r.left-h.longest, h.longest)]
			r.left -= h.lengths[stream[k]]
		}
		at = end
		if r.left != 0 {
			return false
		}
	}
	return true
}

func (h *huffman) encode(out, literals []byte, format int) []byte {
	streams, sizes := quarters(literals, format), len(out)
	out = append(out, make([]byte, 2*(len(streams)-1))...)
	for i, stream := range streams {
		w, start := bitWriter{out: out}, len(out)
		for _, b := range slices.Backward(stream) {
			w.write(int(h.codes[b]), h.lengths[b])
		}
		out = w.close()
		if i < len(streams)-1 {
			le.PutUint16(out[sizes+2*i:], uint16(len(out)-start))
		}
	}
	return out
}

// literalsHeader returns the bit at which a header's sizes start, the width of each, and the header's length.
func literalsHeader(kind, format int) (at, width, length int) {
	switch {
	case kind >= newCode:
		return 4, [...]int{10, 10, 14, 18}[format], [...]int{3, 3, 4, 5}[format]
	case format&1 == 0:
		return 3, 5, 1
	}
	return 4, 8 + 4*format, 2 + format/2
}

// readLiterals returns what follows the section, or nil.
func (b *block) readLiterals(data []byte) []byte {
	b.literalsKind, b.sizeFormat = int(bitsAt(data, 0, 2)), int(bitsAt(data, 2, 2))
	at, width, header := literalsHeader(b.literalsKind, b.sizeFormat)
	count := int(bitsAt(data, at, width))
	size := [...]int{count, 1, 0, 0}[b.literalsKind]
	if b.literalsKind >= newCode {
		size = int(bitsAt(data, at+width, width))
	} else if header == 1 {
		b.sizeFormat = 0
	}
	if count > maxBlock || header+size > len(data) {
		return nil
	}
	section := data[header : header+size]
	b.literals = slices.Grow(b.literals[:0], count)[:count]
	switch b.literalsKind {
	case rawLiterals:
		copy(b.literals, section)
	case sameLiterals:
		for i := range b.literals {
			b.literals[i] = section[0]
		}
	case newCode:
		b.code, section = readHuffman(section)
		fallthrough
	case oldCode:
		if b.code == nil || !b.code.decode(b.literals, section, b.sizeFormat) {
			return nil
		}
	}
	return data[header+size:]
}

// appendLiterals returns nil if the literals cannot be written in the block's way.
func (b *block) appendLiterals(out []byte) []byte {
	at, width, header := literalsHeader(b.literalsKind, b.sizeFormat)
	start := len(out)
	out = append(out, make([]byte, header)...)
	fields := b.literalsKind | b.sizeFormat<<2 | len(b.literals)<<at
	switch b.literalsKind {
	case rawLiterals:
		out = append(out, b.literals...)
	case sameLiterals:
		out = append(out, byte(bitsAt(b.literals, 0, 8)))
	case newCode:
		out = b.code.appendTo(out)
		fallthrough
	case oldCode:
		if b.code == nil || out == nil {
			return nil
		}
		out = b.code.encode(out, b.literals, b.sizeFormat)
		fields |= (len(out) - start - header) << (at + width)
	}
	for i := range header {
		out[start+i] = byte(fields >> (8 * i))
	}
	return out
}
