// Package makeup says what kinds of bytes a change is made of. What an effort costs and saves differs a hundredfold among them.
package makeup

import "math"

// Kind is that of some bytes.
type Kind uint8

// The kinds. Their numbers are stored.
const (
	// Plain bytes are programs, text and whatever else compresses as it is.
	Plain Kind = iota
	// Archives are compressed in a way that a patch can undo.
	Archives
	Floats
	// Random bytes are encrypted, or compressed in an unknown way.
	Random
	kinds
)

// Part is the bytes of one kind: those of its changed chunks, and a guess of what they add to the patch.
type Part struct{ Changed, Guess int64 }

// Parts has one of each Kind.
type Parts [kinds]Part

// Shares is the same without sizes, so that it stays true of a change that is measured from another base.
// For each Kind it has two shares in 255ths, as in a Part. It is zero if nothing is known.
type Shares [2 * kinds]byte

// Shares rounds them.
func (p Parts) Shares() (s Shares) {
	var whole Part
	for _, part := range p {
		whole = Part{whole.Changed + part.Changed, whole.Guess + part.Guess}
	}
	share := func(part, whole int64) byte {
		return byte(math.Round(math.MaxUint8 * float64(part) / float64(max(whole, 1))))
	}
	for kind, part := range p {
		s[2*kind], s[2*kind+1] = share(part.Changed, whole.Changed), share(part.Guess, whole.Guess)
	}
	return s
}

// Of divides a whole change. What the rounding leaves over is Plain.
func (s Shares) Of(whole Part) (p Parts) {
	p[Plain] = whole
	for kind := Plain + 1; kind < kinds; kind++ {
		p[kind].Changed = min(whole.Changed*int64(s[2*kind])/math.MaxUint8, p[Plain].Changed)
		p[kind].Guess = min(whole.Guess*int64(s[2*kind+1])/math.MaxUint8, p[Plain].Guess)
		p[Plain] = Part{p[Plain].Changed - p[kind].Changed, p[Plain].Guess - p[kind].Guess}
	}
	return p
}

// Add sums them, kind by kind.
func (p Parts) Add(more Parts) Parts {
	for kind, part := range more {
		p[kind] = Part{p[kind].Changed + part.Changed, p[kind].Guess + part.Guess}
	}
	return p
}
