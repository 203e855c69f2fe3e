package lzma

import (
	"lodestar/internal/content/patch/lz"
	"lodestar/internal/content/patch/offheap"
)

// A block is one LZMA stream, with no header and no end marker, whose size is known to its reader. Its first byte is 0.
// Its properties are those of `xz --lzma1=lc=4,lp=0,pb=0`.

// MaxBlock bounds the text of a block.
const MaxBlock = 1 << positionBits

const (
	blockProps = 4
	maxLength  = 273
)

func newBlockModel() *model {
	m := new(model)
	m.prepare(codedFresh, blockProps)
	return m
}

// Compress appends the block of some text to out. It takes CompressMemory, and calls pause every few milliseconds.
func Compress(out, text []byte, pause func()) []byte {
	var arena offheap.Arena
	defer arena.Free()
	p := &parser{model: newBlockModel(), finder: newFinder(&arena, text), text: text}
	p.startEncoding(out)
	for at, priced := 0, 0; at < len(text); {
		if at >= priced {
			pause()
			p.prices.update(p.model)
			priced = at + min(max(at, 64), repriceEvery)
		}
		for _, token := range p.parse(at) {
			at += p.put(text, at, token)
		}
	}
	return p.finish()
}

// put codes a token, which is a literal if it has no Length, and returns how much text that covers.
func (m *model) put(text []byte, at int, token lz.Match) int {
	if m.startsMatch(at, token.Length > 0) {
		return int(m.match(at, token).Length)
	}
	previous, expected := m.neighbours(text, at)
	m.literal(at, previous, expected, text[at])
	return 1
}

// neighbours returns the bytes that guide a literal.
func (m *model) neighbours(text []byte, at int) (previous, expected byte) {
	if at > 0 {
		previous = text[at-1]
	}
	if m.followsMatch() {
		expected = text[at-int(m.repeats[0])]
	}
	return previous, expected
}

// Decompress fills text from a block, and reports whether that had exactly so much.
func Decompress(text, block []byte) bool {
	m := newBlockModel()
	if !m.startDecoding(block) {
		return false
	}
	for at := 0; at < len(text) && m.next <= len(block); {
		if !m.startsMatch(at, false) {
			previous, expected := m.neighbours(text, at)
			text[at] = m.literal(at, previous, expected, 0)
			at++
			continue
		}
		match := m.match(at, lz.Match{})
		from, end := at-int(match.Distance), at+int(match.Length)
		if from < 0 || from >= at || end > len(text) {
			return false
		}
		for at < end {
			at += copy(text[at:end], text[from:at])
		}
	}
	return m.next == len(block) && m.code == 0
}
