// Package mix is a binary arithmetic coder driven by context mixing: each
// context predicts the next bit, and a small online network blends the
// predictions. Every architecture computes the same probabilities.
//
// The API is symmetric. A coding method takes the value to write and returns
// it; in a decoder it ignores the argument and returns what it read. A format
// is therefore written once, for both directions.
//
// What its decoder does is part of the patch format, and may change only under a new version.Number.
package mix

import (
	"math"

	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

// Coder holds the arithmetic coder and the statistics of every context.
type Coder struct {
	low, high  uint32
	code       uint32 // decoder: the next 32 bits of input
	data       []byte
	next       int // decoder: the index of the next input byte
	decoding   bool
	training   bool
	rehearsing bool
	spent      int32 // by networks, in 1/256 of a bit; it wraps
	arena      *offheap.Arena
	version    version.Number
	statistics
}

// MinTableBits and MaxTableBits bound the size of a Coder's statistics, which
// take 1.25 × 2^tableBits bytes.
const (
	MinTableBits = 16
	MaxTableBits = 26
)

// NewEncoder returns a Coder that writes.
func NewEncoder(arena *offheap.Arena, tableBits int) *Coder {
	return &Coder{high: math.MaxUint32, arena: arena, statistics: newStatistics(arena, tableBits)}
}

// NewDecoder returns a Coder that reads what an encoder with the same
// tableBits wrote. Any input decodes to something: see Overrun.
func NewDecoder(arena *offheap.Arena, tableBits int, data []byte) *Coder {
	c := NewEncoder(arena, tableBits)
	c.data, c.decoding = data, true
	for range 4 {
		c.shiftIn()
	}
	return c
}

// For makes the models that c creates those of a version of patch, and returns c.
func (c *Coder) For(v version.Number) *Coder {
	c.version = v
	if v >= version.Second {
		c.usage = 1<<cellShift - 1
	}
	return c
}

// Decoding reports whether c reads.
func (c *Coder) Decoding() bool { return c.decoding }

// Len is how much an encoder has written.
func (c *Coder) Len() int { return len(c.data) }

// Overrun reports whether a decoder has read further than any encoder's output allows.
func (c *Coder) Overrun() bool { return c.next > len(c.data)+4 }

// Train runs f, during which the coding methods show their arguments to the
// contexts, and neither write nor read. The blending learns nothing, since what
// is coded is seldom like what is only shown.
func (c *Coder) Train(f func()) {
	c.training = true
	f()
	c.training = false
}

// Spend runs f, and returns about what it coded in 1/256 of a bit. It needs version.Second.
func (c *Coder) Spend(f func()) int32 {
	before := c.spent
	f()
	return c.spent - before
}

// Rehearse is Spend, but the models only learn from their arguments, and neither write nor read.
func (c *Coder) Rehearse(f func()) int32 {
	c.rehearsing = true
	cost := c.Spend(f)
	c.rehearsing = false
	return cost
}

// Finish ends an encoder and returns its output, which may be on the arena's Disk.
func (c *Coder) Finish() []byte {
	// The decoder pads with zeros, and the bounds differ in their top byte.
	if c.low > 0 {
		c.data = offheap.Append(c.arena, c.data, byte(c.low>>24)+1)
	}
	return c.data
}

func (c *Coder) shiftIn() {
	c.code <<= 8
	if c.next < len(c.data) {
		c.code |= uint32(c.data[c.next])
	}
	c.next++
}

// bit codes one bit that is 1 with probability p/65536.
func (c *Coder) bit(bit uint32, p int32) uint32 {
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(p)>>16)
	if c.decoding {
		bit = 0
		if c.code <= middle {
			bit = 1
		}
	}
	if bit != 0 {
		c.high = middle
	} else {
		c.low = middle + 1
	}
	for (c.low^c.high)>>24 == 0 {
		if c.decoding {
			c.shiftIn()
		} else {
			c.data = offheap.Append(c.arena, c.data, byte(c.low>>24))
		}
		c.low, c.high = c.low<<8, c.high<<8|0xff
	}
	return bit
}

// Raw codes the low n bits of v at one bit each.
func (c *Coder) Raw(v uint64, n int) uint64 {
	var out uint64
	for i := n - 1; i >= 0; i-- {
		out = out<<1 | uint64(c.bit(uint32(v>>i&1), 1<<15))
	}
	return out
}
