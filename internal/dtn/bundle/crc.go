package bundle

import (
	"encoding/binary"
	"hash/crc32"
)

// CRC is the check that ends a block. The zero value is the strongest.
type CRC uint8

// The checks.
const (
	CRC32 CRC = iota // CRC-32C
	CRC16            // CRC-16/X-25
	NoCRC
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// A reflected 16-bit CRC uses the same table as a 32-bit one of its polynomial.
	x25   = crc32.MakeTable(0x8408)
	zeros [4]byte
)

// code is the CRC type on the wire.
func (c CRC) code() uint64 { return uint64(NoCRC - c) }
func (c CRC) size() int    { return 2 * int(c.code()) }
func (c CRC) items() int   { return min(c.size(), 1) }

func readCRCType(r *reader) CRC {
	code := r.uint()
	r.require(code <= CRC32.code(), "unknown CRC type")
	return NoCRC - CRC(min(code, CRC32.code()))
}

// sum checks a block up to its CRC's value, which counts as zeros.
func (c CRC) sum(block []byte) (value [4]byte) {
	if c == CRC32 {
		binary.BigEndian.PutUint32(value[:], crc32.Update(crc32.Checksum(block, castagnoli), castagnoli, zeros[:]))
		return value
	}
	const upper = 0xffff0000 // keeps the register's unused half at zero
	binary.BigEndian.PutUint16(value[:], uint16(crc32.Update(crc32.Update(upper, x25, block), x25, zeros[:2])))
	return value
}

// append ends the block that begins at out[start].
func (c CRC) append(out []byte, start int) []byte {
	if c == NoCRC {
		return out
	}
	out = appendHead(out, majorBytes, uint64(c.size()))
	value := c.sum(out[start:])
	return append(out, value[:c.size()]...)
}

func (c CRC) verify(r *reader, start int) {
	if c == NoCRC {
		return
	}
	got := r.bytes()
	if r.err == nil {
		want := c.sum(r.data[start : r.offset-len(got)])
		r.require(string(got) == string(want[:c.size()]), "a block fails its CRC")
	}
}
