package deflate

import (
	"encoding/binary"
	"slices"
)

// inflater parses a stream a block at a time. It refuses the two liberties
// that a recipe cannot express, and that no known writer takes: padding that
// is not zeros, and a length of 258 spelt as 227+31.
type inflater struct {
	bitReader
	literals, distances decoder
	// text is recent plain text. Each block appends to it.
	text []byte
	// tokens collects those of each block, unless it is nil.
	tokens []token
}

// maxBlock bounds a block's plain text, and so memory. zlib's reach 8.5 MB.
const maxBlock = 9 << 20

func (f *inflater) next() (b block, ok bool) {
	b.final, b.kind = f.read(1) == 1, uint8(f.read(2))
	start, firstToken := len(f.text), len(f.tokens)
	switch b.kind {
	case storedBlock:
		ok = f.copyStored()
	case fixedBlock:
		ok = f.expand(fixedTrees)
	case dynamicBlock:
		b.header, ok = readHeader(&f.bitReader, &f.literals)
		ok = ok && f.expand(b.header.trees())
	}
	b.size, b.tokens = len(f.text)-start, f.tokens[firstToken:]
	return b, ok && (!b.final || f.take(f.count%8) == 0) && !f.overran()
}

func (f *inflater) copyStored() bool {
	if f.take(f.count%8) != 0 {
		return false
	}
	size := int(f.read(16))
	if int(f.read(16)) != size^0xffff {
		return false
	}
	for ; size >= 2; size -= 2 {
		f.text = binary.LittleEndian.AppendUint16(f.text, uint16(f.read(16)))
	}
	if size > 0 {
		f.text = append(f.text, byte(f.read(8)))
	}
	return true
}

func (f *inflater) expand(t trees) bool {
	if !f.literals.load(t.literal) || !f.distances.load(t.distance) {
		return false
	}
	text, tokens, limit := f.text, f.tokens, len(f.text)+maxBlock
	for len(text) <= limit {
		if f.count < 48 {
			f.refill()
			if f.overran() {
				return false
			}
		}
		symbol := f.symbol(&f.literals)
		if uint(symbol) < endOfBlock {
			text = append(text, byte(symbol))
			if tokens != nil {
				tokens = append(tokens, literal)
			}
			continue
		}
		if symbol <= endOfBlock || symbol > 285 {
			f.text, f.tokens = text, tokens
			return symbol == endOfBlock
		}
		length := maxMatch
		if symbol < 285 {
			least, width := span(symbol-endOfBlock-1, 2)
			length = minMatch + least + int(f.take(width))
			if length == maxMatch {
				return false
			}
		}
		symbol = f.symbol(&f.distances)
		if uint(symbol) >= 30 {
			return false
		}
		least, width := span(symbol, 1)
		distance := 1 + least + int(f.take(width))
		if distance > len(text) {
			return false
		}
		if tokens != nil {
			tokens = append(tokens, matchToken(length, distance))
		}
		text = repeat(text, length, distance)
	}
	return false
}

func repeat(text []byte, length, distance int) []byte {
	at := len(text)
	text = slices.Grow(text, length+16)[:at+length+16]
	if length <= 16 && distance >= length {
		*(*[16]byte)(text[at:]) = *(*[16]byte)(text[at-distance:])
		return text[:at+length]
	}
	text = text[:at+length]
	for from := at - distance; at < len(text); {
		at += copy(text[at:], text[from:at])
	}
	return text
}
