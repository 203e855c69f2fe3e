package bundle

import "time"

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

// SetAge adds or replaces the age block.
func (b *Bundle) SetAge(age time.Duration) {
	b.SetBlock(AgeBlock, appendUints(nil, uint64(age.Milliseconds())))
}
