package exe

import (
	"slices"

	"lodestar/internal/content/patch/offheap"
)

// A Jump is the place of a jump's distance in some code, times eight, plus its form.
type Jump uint32

const (
	shortJump Jump = iota
	longJump
	jump26
	jump19
	jump14
)

// MostJumpCode is how much of some code Jumps looks at.
const MostJumpCode = 1 << 29

// At is the place of the distance.
func (j Jump) At() int { return int(j >> 3) }

// Form tells apart the ways to write a distance. It is below eight.
func (j Jump) Form() int { return int(j & 7) }

// End is the place after the instruction.
func (j Jump) End() int { return j.At() + [8]int{1, 4, 4, 4, 4}[j&7] }

// Origin is the place that the distance counts from.
func (j Jump) Origin() int { return j.At() + [8]int{1, 4}[j&7] }

var jumpBits = [8]struct{ from, width uint8 }{jump26: {0, 26}, jump19: {5, 19}, jump14: {5, 14}}

func armJump(w uint32) (form Jump, ok bool) {
	switch {
	case w>>26 == 0b000101:
		return jump26, true
	case w>>24 == 0x54 || w>>25&0x3f == 0b011010:
		return jump19, true
	}
	return jump14, w>>25&0x3f == 0b011011
}

// Read returns the distance of a jump of j's form at any place, or zero if there seems to be none.
func (j Jump) Read(data []byte, at int) int {
	distance, _ := j.read(data, at)
	return distance
}

func (j Jump) read(data []byte, at int) (distance int, ok bool) {
	if at < 1 || at > len(data)-4 {
		return 0, false
	}
	w, op := le.Uint32(data[at:]), data[at-1]
	switch form, ok := armJump(w); {
	case j&7 == shortJump && (op>>4 == 7 || op == 0xeb):
		return int(int8(w)), true
	case j&7 == longJump && (op>>4 == 8 || op == 0xe9):
		return int(int32(w)), true
	case ok && form == j&7:
		return int(signedBits(w, jumpBits[form].from, jumpBits[form].width)) << 2, true
	}
	return 0, false
}

// Add adds to the jump's distance.
func (j Jump) Add(code []byte, distance int) {
	switch b, form := code[j.At():], j&7; form {
	case shortJump:
		b[0] += byte(distance)
	case longJump:
		le.PutUint32(b, le.Uint32(b)+uint32(distance))
	default:
		le.PutUint32(b, addBits(le.Uint32(b), jumpBits[form].from, jumpBits[form].width, int32(distance>>2)))
	}
}

// Jumps lists those in some code whose distance is at most reach either way. Where jumps are does not depend on any's distance.
func Jumps(code []byte, arm bool, reach int) []Jump {
	code = code[:min(len(code), MostJumpCode)]
	found := make([][]Jump, len(code)/sweepSize+1)
	offheap.Each(len(found), func(i int) {
		start := i * sweepSize
		stretch := code[start:min(start+sweepSize, len(code))]
		add := func(at int, form Jump) {
			if distance, ok := form.read(stretch, at); ok && max(distance, -distance) <= reach {
				found[i] = append(found[i], Jump(start+at)<<3|form)
			}
		}
		if !arm {
			sweepX86(stretch, ShortJump, func(at int, x X86) {
				if x.Next <= LongJump {
					add(at, Jump(x.Next-ShortJump))
				}
			})
			return
		}
		for at := 0; at+4 <= len(stretch); at += 4 {
			if form, ok := armJump(le.Uint32(stretch[at:])); ok {
				add(at, form)
			}
		}
	})
	return slices.Concat(found...)
}
