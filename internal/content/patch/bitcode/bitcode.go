// Package bitcode spells out an LLVM bitstream a field at a time, and packs that again.
//
// Packages such as PostgreSQL's ship bitcode for a compiler to use at run time.
// Its fields are not aligned, so one more letter in a name changes every later byte.
// In the text each field is a varint, and the lengths of blocks are left out.
package bitcode

import (
	"encoding/binary"
	"errors"
	"slices"
)

// Magic starts a file of bitcode.
const Magic = "BC\xc0\xde"

// ErrStream is returned for what is not a bitstream as LLVM writes them, or not the text of one.
var ErrStream = errors.New("not LLVM bitcode that can be rebuilt")

// Unpack returns the text of a file, which may be at most limit bytes long.
func Unpack(data []byte, limit int) ([]byte, error) { return (&walker{in: data, limit: limit}).file() }

// Pack is the inverse of Unpack.
func Pack(text []byte, limit int) ([]byte, error) {
	return (&walker{in: text, limit: limit, packing: true}).file()
}

// The ids that every block has. Higher ones name an abbreviation.
const (
	endBlock = iota
	enterBlock
	defineAbbreviation
	plainRecord
	firstAbbreviation
)

// The kinds of operand in an abbreviation.
const (
	literal = iota
	fixed
	variable
	array
	char6
	blob
)

type operand struct{ kind, width int }

type abbreviation []operand

const (
	maxDepth    = 32
	maxOperands = 1 << 8
	// maxAbbreviations bounds those in force in a block, and those that are shared.
	maxAbbreviations = 1 << 10
)

// walker goes through the structure once, in either direction. After a failure every field is 0, which ends each block.
type walker struct {
	cursor
	in      []byte
	out     []byte
	limit   int
	packing bool
	failed  bool
	// shared has, for each kind of block, the abbreviations that all such blocks start with.
	shared      map[uint64][]abbreviation
	sharedCount int
}

func (w *walker) file() ([]byte, error) {
	const topWidth = 2
	w.shared = map[uint64][]abbreviation{}
	w.fixed(32)
	// Padding may follow the last block.
	for !w.failed && w.read < len(w.in) && w.in[w.read]&(1<<topWidth-1) == enterBlock {
		w.fixed(topWidth)
		w.block(0)
	}
	if w.failed {
		return nil, ErrStream
	}
	return append(w.out, w.in[w.read:]...), nil
}

func (w *walker) block(depth int) {
	const blockInfo, setKind = 0, 1
	kind, width := w.variable(8), w.variable(4)
	w.require(depth < maxDepth && width >= 2 && width <= 32)
	start := w.beginBlock()
	own, subject := slices.Clip(w.shared[kind]), uint64(0)
	for !w.failed {
		switch id := w.fixed(int(width)); {
		case id == endBlock:
			w.endBlock(start)
			return
		case id == enterBlock:
			w.block(depth + 1)
		case id == defineAbbreviation && kind == blockInfo:
			w.shared[subject], w.sharedCount = append(w.shared[subject], w.abbreviation()), w.sharedCount+1
			w.require(w.sharedCount <= maxAbbreviations)
		case id == defineAbbreviation:
			own = append(own, w.abbreviation())
			w.require(len(own) <= maxAbbreviations)
		case id == plainRecord:
			code := w.variable(6)
			for n := w.variable(6); n > 0 && !w.failed; n-- {
				if v := w.variable(6); kind == blockInfo && code == setKind {
					subject = v
				}
			}
		case w.require(id-firstAbbreviation < uint64(len(own))):
			w.record(own[id-firstAbbreviation])
		}
	}
}

// abbreviation leaves out the operands that take no bits.
func (w *walker) abbreviation() (a abbreviation) {
	n := w.variable(5)
	for w.require(n <= maxOperands); n > 0 && !w.failed; n-- {
		var o operand
		if w.fixed(1) == 1 {
			w.variable(8)
		} else {
			o.kind = int(w.fixed(3))
			if o.kind == fixed || o.kind == variable {
				width := w.variable(5)
				w.require(width <= 32 && (width != 1 || o.kind == fixed))
				o.width = int(width)
			} else {
				w.require(o.kind >= array && o.kind <= blob)
				if o.kind == char6 {
					o = operand{fixed, 6}
				}
			}
		}
		if inArray := len(a) > 0 && a[len(a)-1].kind == array; o.width > 0 || o.kind >= array && !inArray {
			a = append(a, o)
		} else if inArray {
			a[len(a)-1] = operand{variable, 6} // only the count is left
		}
	}
	w.require(len(a) == 0 || a[len(a)-1].kind != array)
	return a
}

func (w *walker) record(a abbreviation) {
	for i := 0; i < len(a); i++ {
		count, o := uint64(1), a[i]
		switch o.kind {
		case array:
			i++
			count, o = w.variable(6), a[i]
		case blob:
			w.bytes(w.variable(6))
			continue
		}
		for ; count > 0 && !w.failed; count-- {
			if o.kind == fixed {
				w.fixed(o.width)
			} else {
				w.variable(o.width)
			}
		}
	}
}

// cursor is how far a walker has come.
type cursor struct {
	read int // bytes of the input
	// pending holds count bits, which have been read and not used, or not yet written.
	pending uint64
	count   int
}

func (w *walker) require(ok bool) bool {
	w.failed = w.failed || !ok
	return ok
}

func (w *walker) readBits(n int) uint64 {
	if w.count < n {
		if !w.require(w.read+4 <= len(w.in)) {
			return 0
		}
		w.pending |= uint64(binary.LittleEndian.Uint32(w.in[w.read:])) << w.count
		w.read, w.count = w.read+4, w.count+32
	}
	v := w.pending & (1<<n - 1)
	w.pending, w.count = w.pending>>n, w.count-n
	return v
}

func (w *walker) writeBits(v uint64, n int) {
	w.pending |= v & (1<<n - 1) << w.count
	w.count += n
	if w.count >= 32 && w.require(len(w.out) < w.limit) {
		w.out, w.pending, w.count = binary.LittleEndian.AppendUint32(w.out, uint32(w.pending)), w.pending>>32, w.count-32
	}
}

func (w *walker) readNumber() uint64 {
	v, n := binary.Uvarint(w.in[w.read:])
	if !w.require(n > 0) || w.failed {
		return 0
	}
	w.read += n
	return v
}

func (w *walker) writeNumber(v uint64) uint64 {
	if !w.require(len(w.out) < w.limit) || w.failed {
		return 0
	}
	w.out = binary.AppendUvarint(w.out, v)
	return v
}

// fixed carries over a field of some width.
func (w *walker) fixed(width int) uint64 {
	if !w.packing {
		return w.writeNumber(w.readBits(width))
	}
	v := w.readNumber()
	w.writeBits(v, width)
	return v
}

// variable carries over a field in chunks of some width, whose top bit says that another follows.
func (w *walker) variable(width int) (v uint64) {
	more := uint64(1) << (width - 1)
	if w.packing {
		v = w.readNumber()
		rest := v
		for ; rest >= more; rest >>= width - 1 {
			w.writeBits(rest|more, width)
		}
		w.writeBits(rest, width)
		return v
	}
	for shift := 0; ; shift += width - 1 {
		chunk := w.readBits(width)
		digits := chunk &^ more
		v |= digits << shift
		if !w.require(digits<<shift>>shift == digits && (chunk > 0 || shift == 0)) || chunk < more {
			return w.writeNumber(v)
		}
	}
}

// align moves on to a whole word of the bitstream.
func (w *walker) align() {
	if w.packing {
		w.writeBits(0, -w.count&31)
	} else {
		w.require(w.readBits(w.count) == 0)
	}
}

func (w *walker) bytes(n uint64) {
	w.align()
	if !w.require(n <= uint64(min(len(w.in)-w.read, w.limit-len(w.out)))) || w.failed {
		return
	}
	w.out, w.read = append(w.out, w.in[w.read:][:n]...), w.read+int(n)
	if padding := make([]byte, -n&3); w.packing {
		w.out = append(w.out, padding...)
	} else if w.require(w.read+len(padding) <= len(w.in) && slices.Equal(w.in[w.read:][:len(padding)], padding)) {
		w.read += len(padding)
	}
}

// beginBlock passes a block's length, and returns where in the bitstream its contents start.
func (w *walker) beginBlock() int {
	w.align()
	if w.packing {
		w.writeBits(0, 32)
		return len(w.out)
	}
	w.readBits(32)
	return w.read
}

func (w *walker) endBlock(start int) {
	switch w.align(); {
	case w.failed:
	case w.packing:
		binary.LittleEndian.PutUint32(w.out[start-4:], uint32((len(w.out)-start)/4))
	default:
		w.require(int(binary.LittleEndian.Uint32(w.in[start-4:])) == (w.read-start)/4)
	}
}
