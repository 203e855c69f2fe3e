package delta

import (
	"encoding/binary"
	"slices"

	"lodestar/internal/content/patch/exe"
)

// x86Tracker knows where the target stands within an instruction.
type x86Tracker struct {
	exe.X86
	at int
	// previous holds a byte's summary of each of the last instructions.
	previous uint32
	opcodes  uint64
	labels   labels
}

// advance moves to a position. After a leap it starts a little earlier, since x86 code resynchronizes quickly.
func (t *x86Tracker) advance(data []byte, at int) {
	const runUp = 48
	if at-t.at > runUp || at < t.at {
		*t = x86Tracker{at: max(at-runUp, 0), labels: t.labels}
	}
	for ; t.at < at; t.at++ {
		was := t.X86
		t.Step(data[t.at])
		if was.Left == 1 && isJump(was.Next) {
			t.labels.note(data, t.at+1, jumpSize(was.Next))
		}
		if t.X86 == (exe.X86{}) {
			if was.Next <= exe.Escaped {
				was.Op = data[t.at]
			} else if was.Next == exe.ModRM {
				was.Operand = data[t.at]
			}
			t.opcodes = t.opcodes<<8 | uint64(was.Op)
			t.previous = t.previous<<16 | uint32(was.Op)<<8 | uint32(was.Operand)
		}
	}
}

// role is a small number for the part of the instruction that comes next.
func (t *x86Tracker) role() int {
	if t.Next >= exe.LongJump {
		return 8 + 4*int(t.Next-exe.LongJump) + int(t.Left&3)
	}
	if t.Next >= exe.Displacement && t.Left != 1 && t.Left != 4 {
		return 20 + int(t.Next-exe.Displacement)
	}
	return int(t.Next)
}

// instruction is all that is known of the current instruction.
func (t *x86Tracker) instruction() uint64 {
	return uint64(t.Next) | uint64(t.Left)<<4 | uint64(t.Op)<<8 | uint64(t.Operand)<<16 | uint64(t.Prefix)<<24 | uint64(t.Map)<<32
}

// labels are where the last x86-64 jumps led, the latest first. Many jumps
// share one, though each names it by another distance.
type labels [8]uint32

// note takes the jump whose distance is the size bytes before end.
func (l *labels) note(data []byte, end, size int) {
	label := uint32(end) + uint32(int8(data[end-1]))
	if size == 4 {
		label = uint32(end) + binary.LittleEndian.Uint32(data[end-4:])
	}
	i := slices.Index(l[:], label) & (len(l) - 1)
	copy(l[1:i+1], l[:i])
	l[0] = label
}

func isJump(part exe.Part) bool { return part == exe.ShortJump || part == exe.LongJump }

func jumpSize(part exe.Part) int {
	if part == exe.ShortJump {
		return 1
	}
	return 4
}

// expectLabels describes the next byte of a jump for each of the latest labels that it may still lead to.
func (t *x86Tracker) expectLabels(data []byte, contexts []uint64) {
	size := jumpSize(t.Next)
	done := size - int(t.Left)
	clear(contexts)
	for age, label := range t.labels {
		var distance [4]byte
		n := int32(label - uint32(t.at+int(t.Left)))
		binary.LittleEndian.PutUint32(distance[:], uint32(n))
		if len(contexts) > 0 && (size == 4 || n == int32(int8(n))) && slices.Equal(distance[:done], data[t.at-done:t.at]) {
			contexts[0], contexts = 1<<32|uint64(distance[done])|uint64(done)<<8|uint64(size)<<12|uint64(min(age, 3))<<16, contexts[1:]
		}
	}
}
