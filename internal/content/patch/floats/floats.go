// Package floats codes arrays of floating-point numbers, such as a model's
// weights, alone or against an earlier version of them. It reads no file format:
// it finds the numbers' width, their alignment and their earlier selves by looking.
//
// A code is the length of an arithmetic code, that code, and then the bits that
// no model predicts. The target is coded in blocks, each of which says how.
//
// What its decoder does is part of the patch format, and may change only under a new version.Number.
package floats

import (
	"encoding/binary"
	"errors"

	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/platform/cursor"
)

// ErrMalformed is returned for a code that no encoder wrote.
var ErrMalformed = errors.New("malformed code of floats")

// blockSize is small, since some files hold many small tensors, each aligned in its own way.
const blockSize = 4096

// format is a kind of number. All are little-endian, with the sign on top.
type format uint8

const (
	plainBytes format = iota
	brain16
	half16
	single32
	formats
)

var (
	widths    = [formats]int{1, 2, 2, 4}
	mantissas = [formats]int{0, 7, 10, 23}
)

func (f format) load(data []byte) uint32 {
	if f == single32 {
		return binary.LittleEndian.Uint32(data)
	}
	return uint32(binary.LittleEndian.Uint16(data))
}

func (f format) store(data []byte, v uint32) {
	if f == single32 {
		binary.LittleEndian.PutUint32(data, v)
	} else {
		binary.LittleEndian.PutUint16(data, uint16(v))
	}
}

func (f format) signBit() uint32 { return 1 << (8*widths[f] - 1) }

// block says how to code the next stretch of the target.
type block struct {
	format format
	// lead is how many plain bytes come before the first number.
	lead int
	// zeros is how many of every mantissa's last bits are 0, as in widened numbers.
	zeros int
	// With based, each number is coded against the one at its place plus shift in the source.
	based bool
	shift int
}

// span is where a block that begins at a place has its numbers.
func (b block) span(at, size int) (start, end int) {
	start = min(at+b.lead, size)
	return start, start + min(blockSize, size-start)/widths[b.format]*widths[b.format]
}

// Encode codes target, drawing on source, which may be empty.
func Encode(source, target []byte) []byte {
	var arena offheap.Arena
	defer arena.Free()
	c := &coder{Coder: mix.NewEncoder(&arena, mix.MinTableBits), source: source, target: target}
	finder := &finder{source: source}
	_ = c.run(func(at int, last block) block { return finder.plan(target, at, last) }) // only a decoder fails
	code := c.Finish()
	return append(append(binary.AppendUvarint(nil, uint64(len(code))), code...), c.raw.finish()...)
}

// Decode fills in target. Its time and memory are bounded by target's size, whatever the code.
func Decode(source, target, code []byte) error {
	var arena offheap.Arena
	defer arena.Free()
	in := cursor.Over(code)
	c := &coder{Coder: mix.NewDecoder(&arena, mix.MinTableBits, in.Take(in.Count(in.Len()))), source: source, target: target}
	c.raw = (rawBits{data: in.Rest(), reading: true})
	if in.Failed() {
		return ErrMalformed
	}
	return c.run(func(int, block) block { return block{} })
}

// coder is symmetric: each method writes its argument, or ignores it and returns what it read.
type coder struct {
	*mix.Coder
	raw            rawBits
	source, target []byte

	repeats [2]mix.Frequency
	bytes   [2][256]mix.Frequency
	models  [formats]model
}

func (c *coder) run(plan func(at int, last block) block) error {
	var b block
	for at := 0; at < len(c.target); {
		b = c.header(plan(at, b), b)
		start, end := b.span(at, len(c.target))
		if b.zeros > mantissas[b.format] || end == at || b.based && (start+b.shift < 0 || end+b.shift > len(c.source)) {
			return ErrMalformed
		}
		if b.format == plainBytes {
			c.plain(at, end, b)
		} else {
			c.plain(at, start, block{})
			c.numbers(start, end, b)
		}
		at = end
		if c.Overrun() || c.raw.overrun {
			return ErrMalformed
		}
	}
	return nil
}

func (c *coder) flag(f *mix.Frequency, set bool) bool {
	if set {
		return c.Counted(f, 1) == 1
	}
	return c.Counted(f, 0) == 1
}

func (c *coder) header(b, last block) block {
	if c.flag(&c.repeats[0], b == last) {
		return last
	}
	b.format, b.lead, b.zeros = format(c.raw.code(uint32(b.format), 2)), int(c.raw.code(uint32(b.lead), 2)), int(c.raw.code(uint32(b.zeros), 5))
	b.based = c.flag(&c.repeats[1], b.based)
	if !b.based || c.flag(&c.repeats[1], b.shift == last.shift) {
		b.shift = last.shift
	} else {
		b.shift = int(int32(c.raw.code(uint32(b.shift), 32)))
	}
	return b
}

// plain codes what lies between the numbers, such as names and shapes.
func (c *coder) plain(start, end int, b block) {
	var same mix.Frequency
	for at := start; at < end; at++ {
		value := uint32(c.target[at])
		if b.based && c.flag(&same, c.target[at] == c.source[at+b.shift]) {
			value = uint32(c.source[at+b.shift])
		} else if at > 0 {
			value = c.tree(c.bytes[c.target[at-1]>>7][:], value, 8)
		} else {
			value = c.raw.code(value, 8)
		}
		if c.Decoding() {
			c.target[at] = byte(value)
		}
	}
}

// tree codes a value of so many bits, each in the context of those above it.
func (c *coder) tree(nodes []mix.Frequency, value uint32, bits int) uint32 {
	node := uint32(1)
	for i := bits - 1; i >= 0; i-- {
		node = node<<1 | c.Counted(&nodes[node], value>>i&1)
	}
	return node - 1<<bits
}

func (c *coder) numbers(start, end int, b block) {
	m := &c.models[b.format]
	m.coder, m.format, m.zeros = c, b.format, b.zeros
	for at := start; at < end; at += widths[b.format] {
		value := b.format.load(c.target[at:])
		if b.based {
			value = m.against(value, b.format.load(c.source[at+b.shift:]))
		} else {
			value = m.alone(value)
		}
		if c.Decoding() {
			b.format.store(c.target[at:], value)
		}
	}
}

// rawBits are packed as they are, the first lowest.
type rawBits struct {
	data             []byte
	pending          uint64
	count            int
	reading, overrun bool
}

func (r *rawBits) code(value uint32, bits int) uint32 {
	mask := uint64(1)<<bits - 1
	if !r.reading {
		r.pending |= uint64(value) & mask << r.count
		for r.count += bits; r.count >= 8; r.count -= 8 {
			r.data, r.pending = append(r.data, byte(r.pending)), r.pending>>8
		}
		return value & uint32(mask)
	}
	for ; r.count < bits; r.count += 8 {
		r.overrun = r.overrun || len(r.data) == 0
		if !r.overrun {
			r.pending, r.data = r.pending|uint64(r.data[0])<<r.count, r.data[1:]
		}
	}
	value, r.pending, r.count = uint32(r.pending&mask), r.pending>>bits, r.count-bits
	return value
}

func (r *rawBits) finish() []byte {
	r.code(0, 7)
	return r.data
}
