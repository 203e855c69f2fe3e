package deflate

import (
	"encoding/binary"
	"io"
	"math/bits"
)

// bitReader reads bits lowest first. Past the end it reads zeros: see overran.
type bitReader struct {
	source io.Reader
	buffer []byte
	unread []byte
	bits   uint64
	count  uint
	// fetched counts the bytes moved into bits, and padding those of them that were made up.
	fetched, padding int64
	err              error
}

// refill makes at least 56 bits available.
func (r *bitReader) refill() {
	if len(r.unread) < 8 {
		r.refillSlowly()
		return
	}
	r.bits |= binary.LittleEndian.Uint64(r.unread) << (r.count & 63)
	n := (63 - r.count) >> 3
	r.unread, r.fetched, r.count = r.unread[n:], r.fetched+int64(n), r.count|56
}

func (r *bitReader) refillSlowly() {
	for ; r.count < 56; r.count += 8 {
		for len(r.unread) == 0 && r.err == nil {
			var n int
			n, r.err = r.source.Read(r.buffer)
			r.unread = r.buffer[:n]
		}
		r.fetched++
		if len(r.unread) == 0 {
			r.padding++
			continue
		}
		r.bits |= uint64(r.unread[0]) << r.count
		r.unread = r.unread[1:]
	}
}

// take needs n bits to be available.
func (r *bitReader) take(n uint) uint32 {
	v := uint32(r.bits) & (1<<(n&31) - 1)
	r.bits >>= n & 63
	r.count -= n
	return v
}

func (r *bitReader) read(n uint) uint32 {
	r.refill()
	return r.take(n)
}

// position counts the bits taken.
func (r *bitReader) position() int64 { return 8*r.fetched - int64(r.count) }

func (r *bitReader) overran() bool { return 8*r.padding > int64(r.count) }

// bitWriter writes bits lowest first.
type bitWriter struct {
	out   []byte
	bits  uint64
	count uint
}

// write takes up to 32 bits.
func (w *bitWriter) write(v uint32, n uint) {
	w.bits |= uint64(v) << (w.count & 63)
	w.count += n
	if w.count >= 32 {
		w.out = binary.LittleEndian.AppendUint32(w.out, uint32(w.bits))
		w.bits, w.count = w.bits>>32, w.count-32
	}
}

// align pads with zeros to a whole byte, and returns all that was written.
func (w *bitWriter) align() []byte {
	for ; w.count > 0; w.count -= min(w.count, 8) {
		w.out = append(w.out, byte(w.bits))
		w.bits >>= 8
	}
	return w.out
}

const maxCodeLength = 15

// codeword is a Huffman code, reversed for writing, in the high half, and its length in the low.
type codeword uint32

func (w *bitWriter) writeCode(c codeword) { w.write(uint32(c>>16), uint(c&0xffff)) }

// assignCodes gives each symbol its canonical code. It fails if the lengths ask for more codes than exist.
func assignCodes(codes []codeword, lengths []uint8) bool {
	var counts, next [maxCodeLength + 2]uint32
	for _, n := range lengths {
		counts[n]++
	}
	for n := 1; n <= maxCodeLength; n++ {
		if next[n]+counts[n] > 1<<n {
			return false
		}
		next[n+1] = (next[n] + counts[n]) << 1
	}
	clear(codes)
	for symbol, n := range lengths {
		if n > 0 {
			codes[symbol] = codeword(bits.Reverse16(uint16(next[n]))>>(16-n))<<16 | codeword(n)
			next[n]++
		}
	}
	return true
}

const quickBits = 10

// decoder maps the next bits of input to a symbol times 16 plus its code's length, or to zero.
type decoder struct {
	quick [1 << quickBits]uint16
	// full serves the codes longer than quickBits. It is valid only for the prefixes that quick marks.
	full [1 << maxCodeLength]uint16
}

const seeFull = 0xfff0

func (d *decoder) load(lengths []uint8) bool {
	var codes [literalSymbols]codeword
	if !assignCodes(codes[:], lengths) {
		return false
	}
	clear(d.quick[:])
	for symbol, n := range lengths {
		code, table := int(codes[symbol]>>16), d.quick[:]
		if n == 0 {
			continue
		}
		if n > quickBits {
			table = d.full[:]
			if prefix := code % len(d.quick); d.quick[prefix] != seeFull {
				d.quick[prefix] = seeFull
				for i := prefix; i < len(table); i += len(d.quick) {
					table[i] = 0
				}
			}
		}
		for i := code; i < len(table); i += 1 << n {
			table[i] = uint16(symbol<<4) | uint16(n)
		}
	}
	return true
}

// symbol needs 15 bits to be available. It returns -1 for a code that has no symbol.
func (r *bitReader) symbol(d *decoder) int {
	entry := d.quick[r.bits%(1<<quickBits)]
	if entry == seeFull {
		entry = d.full[r.bits%(1<<maxCodeLength)]
	}
	if entry == 0 {
		return -1
	}
	r.bits >>= entry & 15
	r.count -= uint(entry & 15)
	return int(entry >> 4)
}
