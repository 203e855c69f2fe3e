package bundle

import (
	"encoding/binary"
	"errors"
	"math"
)

// Bundles use a small part of CBOR. It is read by hand because CRCs need each
// block's exact bytes, and a relay cannot afford reflection or copies.
const (
	majorUint     = 0 << 5
	majorNegative = 1 << 5
	majorBytes    = 2 << 5
	majorText     = 3 << 5
	majorArray    = 4 << 5
	majorMap      = 5 << 5
	majorMask     = 7 << 5

	indefiniteArray = 0x9f
	breakCode       = 0xff
)

func appendHead(out []byte, major byte, n uint64) []byte {
	switch {
	case n < 24:
		return append(out, major|byte(n))
	case n <= math.MaxUint8:
		return append(out, major|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(out, major|25), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(out, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(out, major|27), n)
}

func appendUints(out []byte, values ...uint64) []byte {
	for _, n := range values {
		out = appendHead(out, majorUint, n)
	}
	return out
}

func appendArray(out []byte, items int) []byte { return appendHead(out, majorArray, uint64(items)) }

func appendBytes(out, data []byte) []byte {
	return append(appendHead(out, majorBytes, uint64(len(data))), data...)
}

// reader keeps its first error, and returns zeros from then on.
type reader struct {
	data   []byte
	offset int
	err    error
}

func (r *reader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *reader) require(ok bool, otherwise string) {
	if !ok && r.err == nil {
		r.err = errors.New(otherwise)
	}
}

func (r *reader) finish() error {
	r.require(r.offset == len(r.data), "bytes follow its end")
	return r.err
}

func (r *reader) take(n uint64) []byte {
	r.require(n <= uint64(len(r.data)-r.offset), "it is cut short")
	if r.err != nil {
		return nil
	}
	start := r.offset
	r.offset += int(n)
	return r.data[start:r.offset:r.offset]
}

func (r *reader) literal(want byte) {
	got := r.take(1)
	r.require(got != nil && got[0] == want, "it is not an array of blocks that ends with the payload")
}

// next reports whether the next item has a major type.
func (r *reader) next(major byte) bool {
	return r.err == nil && r.offset < len(r.data) && r.data[r.offset]&majorMask == major
}

func (r *reader) head(major byte) (n uint64) {
	first := r.take(1)
	if first == nil {
		return 0
	}
	info := first[0] &^ majorMask
	r.require(first[0]&majorMask == major && info < 28, "an item has the wrong type")
	if r.err == nil && info < 24 {
		return uint64(info)
	}
	for _, b := range r.take(1 << (info & 3)) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (r *reader) uint() uint64  { return r.head(majorUint) }
func (r *reader) bytes() []byte { return r.take(r.head(majorBytes)) }
func (r *reader) array() int    { return r.count(majorArray) }

// count reads how many items follow. Each takes a byte at least, so a declared
// length cannot cost more than the input's own.
func (r *reader) count(major byte) int {
	n := r.head(major)
	r.require(n <= uint64(len(r.data)-r.offset), "it is cut short")
	if r.err != nil {
		return 0
	}
	return int(n)
}

func (r *reader) tuple(items int) { r.require(r.array() == items, "an array has the wrong length") }
