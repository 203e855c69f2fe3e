// Package zstd reads the blocks of a Zstandard frame (RFC 8878) as tokens, and writes those back as the same bits.
//
// A frame's description has, for each block, its kind; then its size if it is
// not compressed, and otherwise the forms and tables that its writer chose.
package zstd

import (
	"bufio"
	"bytes"
	"io"
	"slices"

	"lodestar/internal/content/patch/lz"
)

// The kinds of block.
const (
	rawBlock = iota
	sameBlock
	compressedBlock
)

const (
	maxBlock    = 128 << 10
	blockHeader = 3
	repeatCodes = 3
)

const errDamaged = lz.Refusal("its zstd data is damaged, or needs a dictionary")

// block is a compressed block. The next one may use its code and its tables again.
type block struct {
	literals                 []byte
	literalsKind, sizeFormat int
	code                     *huffman

	sequences []sequence
	longCount bool // their count takes two bytes where one would do
	modes     int
	tables    [fields]*fse
	// ranks tell the last states, which are the writer's to choose.
	ranks [fields]int
}

// Unpack records the blocks at the start of r, up to the frame's last, and returns their description.
func Unpack(out *lz.Recorder, r *bufio.Reader, window uint32) ([]byte, error) {
	var b block
	var n notes
	var data []byte
	out.Forget()
	repeats, first := lz.FirstRepeats(lz.Zstd), true
	for last := false; !last; {
		var header [blockHeader]byte
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return nil, err
		}
		kind, size := int(header[0]>>1&3), int(bitsAt(header[:], 3, 21))
		last = header[0]&1 != 0
		if size > maxBlock || kind > compressedBlock {
			return nil, errDamaged
		}
		stored := size
		if kind == sameBlock {
			stored = 1
		}
		data = slices.Grow(data[:0], stored)[:stored]
		if _, err := io.ReadFull(r, data); err != nil {
			return nil, err
		}
		n.number(int(header[0]&7), 7)
		dialect := lz.Stored
		switch kind {
		case sameBlock:
			data = bytes.Repeat(data, size)
			fallthrough
		case rawBlock:
			n.number(size, maxBlock)
			out.Literals(data)
		default:
			dialect = lz.Zstd
			if !b.readSequences(b.readLiterals(data)) || !b.record(out, &repeats) {
				return nil, errDamaged
			}
			b.describe(&n)
			if n.failed {
				return nil, errDamaged
			}
		}
		if err := out.EndSpan(dialect, max(window, 1), first && dialect == lz.Zstd); err != nil {
			return nil, err
		}
		first = first && dialect != lz.Zstd
	}
	return n.data, nil
}

// record reports whether the block's tokens make sense.
func (b *block) record(out *lz.Recorder, repeats *lz.Repeats) bool {
	literals, start := b.literals, out.Size()
	for _, s := range b.sequences {
		run, offset, length := int(s.values[runField]), s.values[offsetField], int(s.values[lengthField])
		if run > len(literals) || out.Size()-start > maxBlock {
			return false
		}
		out.Literals(literals[:run])
		distance, repeat := offset-repeatCodes, uint8(0)
		if offset <= repeatCodes {
			distance, repeat = repeats.Offered(lz.Zstd, run > 0)[offset-1], uint8(offset)
		}
		literals = literals[run:]
		if !out.Copy(length, distance, repeat) {
			return false
		}
		repeats.Use(lz.Zstd, run > 0, distance, repeat)
	}
	out.Literals(literals)
	return out.Size() > start && out.Size()-start <= maxBlock
}

// take divides text that starts at a position into literals and sequences.
func (b *block) take(start int, text []byte, matches []lz.Match) {
	b.literals, b.sequences = b.literals[:0], b.sequences[:0]
	at := 0
	for _, m := range matches {
		s := sequence{values: [fields]uint32{uint32(m.At - start - at), m.Distance + repeatCodes, uint32(m.Length)}}
		if m.Repeat > 0 {
			s.values[offsetField] = uint32(m.Repeat)
		}
		for field, value := range s.values {
			s.symbols[field] = uint8(alphabets[field].symbol(int(value)))
		}
		b.literals, b.sequences, at = append(b.literals, text[at:m.At-start]...), append(b.sequences, s), m.End()-start
	}
	b.literals = append(b.literals, text[at:]...)
}

// Pack writes the blocks that Unpack described.
func Pack(w io.Writer, p *lz.Player, description []byte) error {
	var b block
	var out []byte
	for n := (notes{data: description, reading: true}); len(n.data) > 0; {
		var size int
		header := n.number(0, compressedBlock<<1|1)
		out = append(out[:0], 0, 0, 0)
		if kind := header >> 1; kind != compressedBlock {
			text, err := p.Stored(n.number(0, maxBlock))
			if err != nil {
				return err
			}
			size = len(text)
			if kind == sameBlock {
				text = []byte{byte(bitsAt(text, 0, 8))}
			}
			out = append(out, text...)
		} else {
			start := p.Position()
			text, matches, err := p.Next(lz.Zstd)
			if err != nil {
				return err
			}
			b.take(start, text, matches)
			b.describe(&n)
			if n.failed {
				return lz.ErrRecipe
			}
			out = b.appendLiterals(out)
			if out != nil {
				out = b.appendSequences(out)
			}
			size = len(out) - blockHeader
		}
		if n.failed || out == nil {
			return lz.ErrRecipe
		}
		header |= size << 3
		out[0], out[1], out[2] = byte(header), byte(header>>8), byte(header>>16)
		if _, err := w.Write(out); err != nil {
			return err
		}
	}
	return nil
}
