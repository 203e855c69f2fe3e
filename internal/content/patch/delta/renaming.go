package delta

import "lodestar/internal/content/patch/exe"

// renaming follows which registers have become which. A compiler that picks
// another for some value changes every instruction that uses it.
type renaming struct {
	to [32]uint8 // XORed with the register
	// held has, for each register, a bit for each recent time that to was right.
	held [32]uint8
}

// A registerField is the bits of a byte that hold a register's number, or its low bits.
type registerField struct{ shift, mask, table uint8 }

// registerFields returns those of the byte that a lane is about to code.
func (b *lane) registerFields(at int) []registerField {
	switch {
	case b.kind == exe.ARMCode && b.tables != nil:
		return armRegisters[^(at-b.origin)&3]
	case b.kind == exe.ARMCode:
		return armRegisters[(at-b.origin)&3]
	case b.kind == exe.X86Code && (b.x86.Next == exe.ModRM || b.x86.Next == exe.SIB):
		return x86Registers
	}
	return nil
}

var (
	x86Registers = []registerField{{0, 7, 0}, {3, 7, 0}}
	armRegisters = [4][]registerField{{{0, 31, 0}, {5, 7, 1}}, nil, {{0, 31, 0}}, nil}
)

// guess returns the byte that old would become, and how well that has held.
func (r *renaming) guess(fields []registerField, old byte) (next byte, trust uint8) {
	next = old
	for _, f := range fields {
		register := old >> f.shift & f.mask
		next ^= r.to[register] & f.mask << f.shift
		trust = trust<<2 | r.held[register]&3
	}
	return next, trust
}

func (r *renaming) learn(fields []registerField, old, actual byte) {
	for _, f := range fields {
		if f.table != 0 {
			continue
		}
		register, change := old>>f.shift&f.mask, (old^actual)>>f.shift&f.mask
		r.held[register] <<= 1
		if r.to[register] == change {
			r.held[register] |= 1
		}
		if change != 0 || r.held[register]&3 == 0 {
			r.to[register] = change
		}
	}
}
