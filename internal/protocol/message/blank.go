package message

// Blank is a stretch of generations that the ground may have given a cluster and then
// lost, as in a restore. What a later intent says of earlier ones cannot speak for these.
type Blank struct {
	// It holds the generations above After, up to Until.
	After uint64 `cbor:"1,keyasint,omitempty"`
	Until uint64 `cbor:"2,keyasint"`
	// Ended is when the first generation after it was saved, in Unix seconds.
	Ended int64 `cbor:"3,keyasint,omitempty"`
	// Waived is set once an operator has waived all that was required before.
	Waived bool `cbor:"4,keyasint,omitempty"`
}

// Has reports whether a generation is in the stretch.
func (b Blank) Has(generation uint64) bool { return b.After < generation && generation <= b.Until }

// Binds reports whether a generation, if it is required, must settle first.
func (b Blank) Binds(generation uint64) bool { return b.Has(generation) && !b.Waived }
