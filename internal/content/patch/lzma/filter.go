package lzma

import (
	"encoding/binary"
	"io"
	"math/bits"
)

// A Filter is one of xz's reversible changes to text that make it compress better.
type Filter struct {
	ID byte
	// Setting is the address of the first byte, or for Delta the distance less one.
	Setting uint32
}

// The filters. All but Delta make the targets of a processor's calls absolute.
const (
	Delta = 3 + iota
	X86
	PowerPC
	_ // Itanium
	ARM
	Thumb
	SPARC
	ARM64
)

var (
	le = binary.LittleEndian
	be = binary.BigEndian
)

// Known reports whether Run can apply and undo the filter.
func (f Filter) Known() bool { return f.ID >= Delta && f.ID <= ARM64 && f.ID != PowerPC+1 }

// Run copies r to w, and applies the filter or undoes it.
func (f Filter) Run(w io.Writer, r io.Reader, undo bool) error {
	c := converter{Filter: f, undo: undo, address: f.Setting}
	buffer, held := make([]byte, 64<<10), 0
	for {
		n, err := io.ReadFull(r, buffer[held:])
		last := err == io.EOF || err == io.ErrUnexpectedEOF
		if err != nil && !last {
			return err
		}
		data := buffer[:held+n]
		done := c.convert(data)
		if last {
			done = len(data)
		}
		if _, err := w.Write(data[:done]); err != nil || last {
			return err
		}
		c.address, held = c.address+uint32(done), copy(buffer, data[done:])
	}
}

type converter struct {
	Filter
	undo    bool
	address uint32
	// skipped has a bit for each of the last three bytes that was an x86 call or jump, and was left as it was.
	skipped uint8
	history [256]byte
}

// move adds to a target, or subtracts from it, an address in units of 2^shift.
func (c *converter) move(target uint32, at, shift int) uint32 {
	if c.undo {
		return target - (c.address+uint32(at))>>shift
	}
	return target + (c.address+uint32(at))>>shift
}

// convert changes data in place, and returns how much of it is finished.
func (c *converter) convert(data []byte) (at int) {
	switch c.ID {
	case Delta:
		return c.delta(data)
	case X86:
		return c.x86(data)
	case Thumb:
		return c.thumb(data)
	}
	for ; at+4 <= len(data); at += 4 {
		word := data[at:]
		switch little, big := le.Uint32(word), be.Uint32(word); {
		case c.ID == ARM && little>>24 == 0xeb:
			le.PutUint32(word, 0xeb<<24|c.move(little, at+8, 2)&(1<<24-1))
		case c.ID == ARM64 && little>>26 == 0x25:
			le.PutUint32(word, 0x25<<26|c.move(little, at, 2)&(1<<26-1))
		case c.ID == ARM64 && little&0x9f000000 == 0x90000000:
			// ADRP, if its page is within 512 MiB.
			if page := little>>29&3 | little>>3&0x1ffffc; (page+1<<17)&(7<<18) == 0 {
				page = uint32(int32(c.move(page, at, 12)<<14) >> 14)
				le.PutUint32(word, little&0x9000001f|page&3<<29|page&0x1ffffc<<3)
			}
		case c.ID == PowerPC && big&0xfc000003 == 0x48000001:
			be.PutUint32(word, 0x48000001|c.move(big&^3, at, 0)&(1<<26-1))
		case c.ID == SPARC && (big>>22 == 0x100 || big>>22 == 0x1ff):
			be.PutUint32(word, 1<<30|uint32(int32(c.move(big, at, 2)<<9)>>9)&(1<<30-1))
		}
	}
	return at
}

func (c *converter) delta(data []byte) int {
	at := uint8(c.address - c.Setting)
	for i, b := range data {
		if earlier := c.history[at-1-uint8(c.Setting)]; c.undo {
			b += earlier
			data[i] = b
		} else {
			data[i] = b - earlier
		}
		c.history[at] = b
		at++
	}
	return len(data)
}

func (c *converter) thumb(data []byte) (at int) {
	for ; at+4 <= len(data); at += 2 {
		if pair := le.Uint32(data[at:]); pair&0xf800f800 == 0xf800f000 {
			target := c.move(pair&0x7ff<<11|pair>>16&0x7ff, at+4, 1)
			le.PutUint32(data[at:], 0xf800f000|target>>11&0x7ff|target&0x7ff<<16)
			at += 2
		}
	}
	return at
}

// x86 converts calls and jumps whose target is near. One that overlaps another that was skipped
// must not come to look as if that had been near too, or undoing it would go astray.
func (c *converter) x86(data []byte) (at int) {
	const size = 5
	near := func(top byte) bool { return top+1 <= 1 }
	for at+size <= len(data) {
		if data[at]&0xfe != 0xe8 {
			at, c.skipped = at+1, c.skipped<<1&7
			continue
		}
		back := bits.Len8(c.skipped)
		if !near(data[at+4]) || back > 0 && (bits.OnesCount8(c.skipped) > 1 || near(data[at+4-back])) {
			at, c.skipped = at+1, c.skipped<<1&7|1
			continue
		}
		target := c.move(le.Uint32(data[at+1:]), at+size, 0)
		if back > 0 && near(byte(target>>(24-8*back))) {
			target = c.move(target^(1<<(32-8*back)-1), at+size, 0)
		}
		le.PutUint32(data[at+1:], uint32(int32(target<<7)>>7))
		at, c.skipped = at+size, 0
	}
	return at
}
