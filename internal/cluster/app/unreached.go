package app

import "slices"

// Unreached has the machines that a generation had not taken effect on when it settled.
type Unreached struct {
	Generation uint64 `cbor:"1,keyasint"`
	Machines   []int  `cbor:"2,keyasint,omitempty"`
	// LaterData lists those that may have later data, from before a removal, than the generation has started on.
	LaterData []int `cbor:"480,keyasint,omitempty"`
}

// MayHaveMissed reports whether a machine of which nothing else is known may have missed
// the generation. Any may have, if the list was lost with the log.
func (r *Record) MayHaveMissed(machine int) bool {
	if r.Phase == Removed {
		return true
	}
	return r.Generation > 1 && (r.Unreached.Generation != r.Generation || slices.Contains(r.Unreached.Machines, machine))
}
