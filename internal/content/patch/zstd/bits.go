package zstd

import (
	"encoding/binary"
	"math/bits"
)

var le = binary.LittleEndian

// bitsAt returns n bits, at most 56, from an offset in bits. Those outside data are zero.
func bitsAt(data []byte, at, n int) uint64 {
	if at >= 0 && at>>3+8 <= len(data) {
		return le.Uint64(data[at>>3:]) >> (at & 7) & (1<<(n&63) - 1)
	}
	if at < 0 {
		return bitsAt(data, 0, max(n+at, 0)) << -at
	}
	var padded [8]byte
	copy(padded[:], data[min(at>>3, len(data)):])
	return le.Uint64(padded[:]) >> (at & 7) & (1<<n - 1)
}

// backward reads bits from the last that was written to the first. left goes below 0 if it reads too many.
type backward struct {
	data []byte
	left int
}

// newBackward starts below the closing 1.
func newBackward(data []byte) backward {
	if len(data) == 0 || data[len(data)-1] == 0 {
		return backward{left: -1}
	}
	return backward{data, 8*len(data) - 9 + bits.Len8(data[len(data)-1])}
}

func (r *backward) read(n int) int {
	r.left -= n
	return int(bitsAt(r.data, r.left, n))
}

// bitWriter appends bits, lowest first.
type bitWriter struct {
	out     []byte
	pending uint64
	count   int
}

// write adds the low n bits of v, at most 32.
func (w *bitWriter) write(v, n int) {
	w.pending |= uint64(v) & (1<<(n&63) - 1) << (w.count & 63)
	w.count += n
	if w.count >= 32 {
		w.out, w.pending, w.count = le.AppendUint32(w.out, uint32(w.pending)), w.pending>>32, w.count-32
	}
}

func (w *bitWriter) flush() []byte {
	return le.AppendUint32(w.out, uint32(w.pending))[:len(w.out)+(w.count+7)/8]
}

// close ends bits that will be read backward.
func (w *bitWriter) close() []byte {
	w.write(1, 1)
	return w.flush()
}
