// Package cursor reads the fields of untrusted binary formats. A parser reads
// them all and asks once whether anything was amiss.
package cursor

import "encoding/binary"

// Cursor returns zeros, and has no bytes left, once it has failed.
type Cursor struct {
	rest   []byte
	failed bool
}

// Over starts at the first byte of data.
func Over(data []byte) Cursor { return Cursor{rest: data} }

// Rest is what has not been read.
func (c *Cursor) Rest() []byte { return c.rest }

// Len is the length of Rest.
func (c *Cursor) Len() int { return len(c.rest) }

// Failed reports whether a read or a requirement has failed.
func (c *Cursor) Failed() bool { return c.failed }

// Require fails the cursor unless ok.
func (c *Cursor) Require(ok bool) {
	if !ok {
		c.rest, c.failed = nil, true
	}
}

// Take reads n bytes without copying them.
func (c *Cursor) Take(n int) []byte {
	c.Require(n >= 0 && n <= len(c.rest))
	if c.failed {
		return nil
	}
	taken := c.rest[:n:n]
	c.rest = c.rest[n:]
	return taken
}

// Byte reads one byte.
func (c *Cursor) Byte() byte { return byte(c.Fixed(1)) }

// Fixed reads a big-endian number of size bytes.
func (c *Cursor) Fixed(size int) (n uint64) {
	for _, b := range c.Take(size) {
		n = n<<8 | uint64(b)
	}
	return n
}

// Varint reads an unsigned varint, and fails if it is above most.
func (c *Cursor) Varint(most uint64) uint64 {
	n, size := binary.Uvarint(c.rest)
	c.Require(size > 0 && n <= most)
	if c.failed {
		return 0
	}
	c.rest = c.rest[size:]
	return n
}

// Count is Varint for a length or an index.
func (c *Cursor) Count(most int) int {
	c.Require(most >= 0)
	return int(c.Varint(uint64(most)))
}
