package container

import (
	"slices"

	"lodestar/internal/content/patch/scratch"
)

// A record is some bytes of an image. A field that lies past its end is zero.
type record []byte

func (r record) number(at, size int) (v int) {
	if at < 0 || at+size > len(r) {
		return 0
	}
	for _, b := range slices.Backward(r[at : at+size]) {
		v = v<<8 | int(b)
	}
	return v
}

func (r record) byte(at int) int   { return r.number(at, 1) }
func (r record) uint16(at int) int { return r.number(at, 2) }
func (r record) uint32(at int) int { return r.number(at, 4) }

// uint64 keeps sums from overflowing: no image is as large as what it gives for a larger number.
func (r record) uint64(at int) int { return int(min(uint64(r.number(at, 8)), 1<<48)) }

func (r record) from(at int) record { return r[min(max(at, 0), len(r)):] }

func (r record) text(at, size int) string { return string(r.from(at)[:min(size, len(r.from(at)))]) }

func (r record) has(at int, magic string) bool { return r.text(at, len(magic)) == magic }

// image reads records, and gathers files. It reads no more in all than a sound image calls for, so that loops end.
type image struct {
	data      scratch.Blob
	size      int
	allowance int
	files     []file
	alignment int
	// gathered counts the bytes that files takes.
	gathered int
	err      error
}

func newImage(data scratch.Blob) *image {
	return &image{data: data, size: int(data.Size()), allowance: 2*int(data.Size()) + 1<<20, alignment: 1}
}

// read returns nil for a record that is not all there.
func (m *image) read(at, size int) record {
	const mostBytes, leastCharge = 32 << 20, 64
	if at < 0 || size < 0 || size > min(m.size-at, m.allowance, mostBytes) || m.err != nil {
		return nil
	}
	m.allowance -= max(size, leastCharge)
	var r record
	r, m.err = readRange(m.data, int64(at), int64(at+size), mostBytes)
	if m.err != nil {
		return nil
	}
	return r
}

// keep gathers a file, while memory allows.
func (m *image) keep(f file) {
	const mostBytes = 48 << 20
	m.gathered += 64 + len(f.name) + 24*len(f.pieces)
	if len(f.pieces) > 0 && f.size > 0 && m.gathered < mostBytes {
		m.files = append(m.files, f)
	}
}
