package delta

import "lodestar/internal/content/patch/mix"

// Where tables are derived, arm64 code is turned: an instruction's operation comes first, and its registers last.

// turnedOperation is what the bytes so far tell of an instruction's operation.
func turnedOperation(past uint64, role int) uint64 {
	return uint64(role) | uint64(uint32(past<<(32-8*role))>>21)<<8
}

// fillTurned sets the contexts of a literal that depend on the instructions before its own.
func (b *lane) fillTurned(m *mix.Model, at int) {
	const operation, immediate, base, result = 0xffc00000, 0x3ffc00, 0x3e0, 0x1f
	role := (at - b.origin) & 3
	word, near, far := m.Contexts[6], b.before(at-role), b.before(at-role-8)
	last, second := near&0xffffffff, near>>32
	own := turnedOperation(b.before(at), role) | word&3<<4*uint64(role/3)
	c := m.Contexts
	c[7] = mix.Hash(word, last&operation)
	c[8] = mix.Hash(word, near&(operation<<32|operation))
	c[9] = mix.Hash(word, last&(operation|base|result))
	c[11] = mix.Hash(own, last&(base|result))
	c[13] = mix.Hash(c[8], far&0xff000000)
	c[14] = mix.Hash(own, near&(result<<32|result))
	c[15] = mix.Hash(word, second)
	c[16] = mix.Hash(word, last&immediate)
}
