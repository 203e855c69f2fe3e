// Package brisk writes zstd frames (RFC 8878), about as small as the library's default level does, in much less time.
//
// That level was a fifth of all the work of a first install. See journal/the-bytes-way.md.
package brisk

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/huff0"
)

const (
	// MaxFrame is the most that Compress takes. It is also the frame's window.
	MaxFrame  = 1 << positionBits
	blockSize = 128 << 10

	magic = 0xFD2FB528
	// The frame's header gives a window, and a length in four bytes.
	frameFlags, frameHeader = 2 << 6, 10
	blockHeader             = 3
)

// The kinds of a block, and of its literals.
const (
	kindRaw = iota
	kindRun
	kindCompressed
	// kindTreeless literals use the last Huffman table.
	kindTreeless
)

// Bound is the most that a frame of some bytes takes.
func Bound(size int) int { return frameHeader + size + blockHeader*(size/blockSize+1) }

type encoder struct {
	finder
	coder   sequenceCoder
	huffman huff0.Scratch
	block   []byte
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Compress appends a frame of data to out. The same data always gives the same frame.
func Compress(out, data []byte) []byte {
	if len(data) > MaxFrame {
		panic("brisk: the frame is too large")
	}
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.reset()
	e.huffman.Reuse = huff0.ReusePolicyNone
	out = append(binary.LittleEndian.AppendUint32(out, magic), frameFlags, (positionBits-10)<<3)
	out = binary.LittleEndian.AppendUint32(out, uint32(len(data)))
	for from, last := 0, 0; last == 0; from += blockSize {
		to := min(from+blockSize, len(data))
		if to == len(data) {
			last = 1
		}
		kind, body := e.encodeBlock(data, from, to)
		header := last | kind<<1 | len(body)<<3
		out = append(append(out, byte(header), byte(header>>8), byte(header>>16)), body...)
	}
	return out
}

func (e *encoder) encodeBlock(data []byte, from, to int) (kind int, body []byte) {
	before := e.recent
	literals, sequences := e.find(data, from, to)
	e.block = e.coder.append(e.appendLiterals(e.block[:0], literals), sequences)
	if len(e.block) < to-from {
		return kindCompressed, e.block
	}
	// A decoder learns nothing from a raw block.
	e.recent, e.huffman.Reuse = before, huff0.ReusePolicyNone
	return kindRaw, data[from:to]
}

func (e *encoder) appendLiterals(out, literals []byte) []byte {
	const leastCoded = 64
	plain := func(kind int, body []byte) []byte {
		header := kind | 3<<2 | len(literals)<<4
		return append(append(out, byte(header), byte(header>>8), byte(header>>16)), body...)
	}
	if len(literals) < leastCoded {
		return plain(kindRaw, literals)
	}
	coded, reused, err := huff0.Compress4X(literals, &e.huffman)
	if errors.Is(err, huff0.ErrUseRLE) {
		return plain(kindRun, literals[:1])
	} else if err != nil {
		e.huffman.Reuse = huff0.ReusePolicyNone
		return plain(kindRaw, literals)
	}
	e.huffman.Reuse = huff0.ReusePolicyAllow
	kind := uint64(kindCompressed)
	if reused {
		kind = kindTreeless
	}
	header := binary.LittleEndian.AppendUint64(nil, kind|3<<2|uint64(len(literals))<<4|uint64(len(coded))<<22)
	return append(append(out, header[:5]...), coded...)
}
