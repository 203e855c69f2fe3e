package message

import "slices"

// LostGenerations is the generations that the ground may have given a cluster and then lost, as in a restore.
// What a later intent says of earlier ones cannot speak for these. It has a stretch for each loss, oldest first.
type LostGenerations []Stretch

// Stretch holds the generations above After, up to Until.
type Stretch struct {
	After uint64 `cbor:"1,keyasint,omitempty"`
	Until uint64 `cbor:"2,keyasint"`
	// Ended is when the first generation after it was saved, in Unix seconds.
	Ended int64 `cbor:"3,keyasint,omitempty"`
	// Waived is set once an operator has waived all that was required before.
	Waived bool `cbor:"4,keyasint,omitempty"`
}

// Of is the stretch that holds a generation, or zero.
func (b LostGenerations) Of(generation uint64) Stretch {
	for _, stretch := range b {
		if stretch.After < generation && generation <= stretch.Until {
			return stretch
		}
	}
	return Stretch{}
}

// Has reports whether a generation may be lost.
func (b LostGenerations) Has(generation uint64) bool { return b.Of(generation).Until != 0 }

// Binds reports whether a generation, if it is required, must settle first.
func (b LostGenerations) Binds(generation uint64) bool {
	return b.Has(generation) && !b.Of(generation).Waived
}

// Waive returns a copy in which no generation binds.
func (b LostGenerations) Waive() LostGenerations {
	b = slices.Clone(b)
	for i := range b {
		b[i].Waived = true
	}
	return b
}
