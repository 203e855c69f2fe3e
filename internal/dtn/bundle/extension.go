package bundle

import (
	"math"
	"time"
)

// extension reads a block. One that is malformed counts as absent.
func extension[T any](b *Bundle, kind BlockType, read func(*reader) T) (value T, ok bool) {
	data, ok := b.Block(kind)
	if !ok {
		return value, false
	}
	r := reader{data: data}
	if parsed := read(&r); r.finish() == nil {
		return parsed, true
	}
	return value, false
}

// PreviousNode is the node that forwarded the bundle.
func (b *Bundle) PreviousNode() (EID, bool) { return extension(b, PreviousNodeBlock, readEID) }

// SetPreviousNode adds or replaces the previous node block.
func (b *Bundle) SetPreviousNode(node EID) { b.SetBlock(PreviousNodeBlock, node.append(nil)) }

// Age is how long the bundle had existed when it was last forwarded.
func (b *Bundle) Age() (time.Duration, bool) {
	return extension(b, AgeBlock, func(r *reader) time.Duration {
		return time.Duration(min(r.uint(), math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
	})
}

// SetAge adds or replaces the age block.
func (b *Bundle) SetAge(age time.Duration) {
	b.SetBlock(AgeBlock, appendUints(nil, uint64(age.Milliseconds())))
}

// Hops is the hop count block. A bundle whose Count passes Limit is deleted.
type Hops struct {
	Limit, Count uint64
}

// Hops reads the hop count block.
func (b *Bundle) Hops() (Hops, bool) {
	return extension(b, HopCountBlock, func(r *reader) Hops {
		r.tuple(2)
		return Hops{Limit: r.uint(), Count: r.uint()}
	})
}

// SetHops adds or replaces the hop count block.
func (b *Bundle) SetHops(h Hops) {
	b.SetBlock(HopCountBlock, appendUints(appendArray(nil, 2), h.Limit, h.Count))
}
