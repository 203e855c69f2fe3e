package bzip2

import "io"

// bitWriter appends bits, highest first.
type bitWriter struct {
	out     []byte
	pending uint64
	count   int
}

func (w *bitWriter) write(v, n int) {
	w.pending, w.count = w.pending<<n|uint64(v), w.count+n
	for ; w.count >= 8; w.count -= 8 {
		w.out = append(w.out, byte(w.pending>>(w.count-8)))
	}
}

// add appends the bits of another.
func (w *bitWriter) add(other *bitWriter) {
	for _, b := range other.out {
		w.write(int(b), 8)
	}
	w.write(int(other.pending)&(1<<other.count-1), other.count)
}

// bitReader takes no byte before it needs one. After a failure it gives zeros.
type bitReader struct {
	in      io.ByteReader
	pending uint64
	count   int
	// copy, unless it is nil, is given what is read.
	copy *bitWriter
	err  error
}

func (r *bitReader) read(n int) int {
	for ; r.count < n; r.count += 8 {
		var b byte
		if r.err == nil {
			b, r.err = r.in.ReadByte()
		}
		r.pending = r.pending<<8 | uint64(b)
	}
	r.count -= n
	v := int(r.pending >> r.count & (1<<n - 1))
	if r.copy != nil {
		r.copy.write(v, n)
	}
	return v
}

// A number is written in groups of four bits, lowest first, each after a bit for whether it is there.
func (w *bitWriter) number(v int) {
	for ; v > 0; v >>= 4 {
		w.write(16|v&15, 5)
	}
	w.write(0, 1)
}

func (r *bitReader) number() (v int) {
	for shift := 0; r.read(1) == 1 && shift < 32; shift += 4 {
		v |= r.read(4) << shift
	}
	return v
}
