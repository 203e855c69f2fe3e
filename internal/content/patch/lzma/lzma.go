// Package lzma reads an LZMA2 stream as tokens, and writes those back as the same bits.
//
// Its range coder leaves a writer no freedom, so the tokens and the chunks'
// headers settle every byte. A stream's description has, for each chunk, its
// control byte less the size, then its properties if it has any, or its size if it is stored.
package lzma

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"lodestar/internal/content/patch/lz"
)

// The control bytes of chunks. Each kind of coded chunk also does what those before it do.
const (
	endOfStream = 0
	storedFresh = 1
	stored      = 2
	coded       = 0x80
	resetsState = 0xa0
	setsProps   = 0xc0
	codedFresh  = 0xe0

	maxChunk = 1 << 16
)

const errDamaged = lz.Refusal("its LZMA2 data is damaged")

// Unpack records the stream at the start of r, and returns its description. window is its dictionary's size.
func Unpack(out *lz.Recorder, r *bufio.Reader, window uint32) (description []byte, err error) {
	var m model
	var data []byte
	read := func(n int) []byte {
		data = slices.Grow(data[:0], n)[:n]
		if err == nil {
			_, err = io.ReadFull(r, data)
		}
		return data
	}
	size := func() int { return int(binary.BigEndian.Uint16(read(2))) + 1 }
	for first := true; ; first = false {
		control := read(1)[0]
		if control == storedFresh || control >= codedFresh {
			out.Forget()
		} else if first && control != endOfStream && err == nil {
			return nil, errDamaged
		}
		switch {
		case err != nil, control == endOfStream:
			return description, err
		case control <= stored:
			out.Literals(read(size()))
			description = binary.BigEndian.AppendUint16(append(description, control), uint16(len(data)-1))
			if err == nil {
				err = out.EndSpan(lz.Stored, window, false)
			}
			continue
		case control < coded:
			return nil, errDamaged
		}
		textSize, codeSize := int(control&0x1f)<<16+size(), size()
		description = append(description, control&codedFresh)
		if control >= setsProps {
			description = append(description, read(1)[0])
		}
		ready := m.prepare(control, description[len(description)-1])
		read(codeSize)
		if err != nil {
			return nil, err
		} else if !ready || !m.decode(out, data, textSize) {
			return nil, errDamaged
		}
		err = out.EndSpan(lz.LZMA, window, control >= resetsState)
	}
}

// Pack writes the stream that Unpack described.
func Pack(w io.Writer, p *lz.Player, description []byte) error {
	var m model
	var chunk []byte
	origin := p.Position()
	for len(description) > 0 {
		control := description[0]
		if control == storedFresh || control >= codedFresh {
			origin = p.Position()
		}
		switch {
		case control <= stored && len(description) >= 3:
			text, err := p.Stored(int(binary.BigEndian.Uint16(description[1:])) + 1)
			if err != nil {
				return err
			}
			chunk, description = append(append(chunk[:0], description[:3]...), text...), description[3:]
		case control >= coded && (control < setsProps || len(description) >= 2):
			chunk, description = append(chunk[:0], control, 0, 0, 0, 0), description[1:]
			if control >= setsProps {
				chunk, description = append(chunk, description[0]), description[1:]
			}
			at, header := p.Position(), len(chunk)
			text, matches, err := p.Next(lz.LZMA)
			if err != nil {
				return err
			} else if !m.prepare(control, chunk[header-1]) {
				return lz.ErrRecipe
			}
			chunk = m.encode(chunk, p, origin, at, text, matches)
			if len(chunk)-header > maxChunk {
				return lz.ErrRecipe
			}
			chunk[0] |= byte((len(text) - 1) >> 16)
			binary.BigEndian.PutUint16(chunk[1:], uint16(len(text)-1))
			binary.BigEndian.PutUint16(chunk[3:], uint16(len(chunk)-header-1))
		default:
			return lz.ErrRecipe
		}
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	_, err := w.Write([]byte{endOfStream})
	return err
}

// decode records a chunk's tokens, and reports whether they fill it exactly.
func (m *model) decode(out *lz.Recorder, code []byte, size int) bool {
	if !m.startDecoding(code) {
		return false
	}
	end := out.Size() + size
	for out.Size() < end && m.next <= len(code) {
		position := out.Reach()
		if m.startsMatch(position, false) {
			if match := m.match(position, lz.Match{}); !out.Copy(int(match.Length), match.Distance, match.Repeat) {
				return false
			}
			continue
		}
		var expected byte
		if m.followsMatch() {
			expected = out.Back(int(m.repeats[0]))
		}
		out.Literal(m.literal(position, out.Back(1), expected, 0))
	}
	return out.Size() == end && m.next == len(code) && m.code == 0
}

// encode appends the code of a chunk that starts at a position, where the dictionary was last emptied at origin.
func (m *model) encode(out []byte, p *lz.Player, origin, start int, text []byte, matches []lz.Match) []byte {
	m.startEncoding(out)
	for at := start; at < start+len(text); {
		if m.startsMatch(at-origin, len(matches) > 0 && matches[0].At == at) {
			m.match(at-origin, matches[0])
			at, matches = matches[0].End(), matches[1:]
			continue
		}
		var expected byte
		if m.followsMatch() {
			expected = p.Byte(at - int(m.repeats[0]))
		}
		m.literal(at-origin, p.Byte(at-1), expected, text[at-start])
		at++
	}
	return m.finish()
}
