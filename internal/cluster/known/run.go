package known

import (
	"cmp"

	"lodestar/internal/protocol/message"
)

// Run is the latest run of a scheduled job. Runs are ordered by Number and not by
// time, or one run under a wrong clock would bar all others until that date.
type Run struct {
	Number uint64 `cbor:"1,keyasint"`
	// Claim has no ID once two leaders have claimed this number. Whichever records
	// its claim second then sees that, and starts nothing.
	Claim Claim        `cbor:"2,keyasint,omitzero"`
	Runs  message.Runs `cbor:"3,keyasint,omitzero"`
}

// Merge returns all that either knows.
func (r Run) Merge(o Run) Run {
	if r.Number != o.Number {
		return later(r, o, func(x, y Run) int { return cmp.Compare(x.Number, y.Number) })
	}
	if r.Claim != o.Claim {
		r.Claim = Claim{}
	}
	r.Runs = later(r.Runs, o.Runs, func(x, y message.Runs) int {
		return cmp.Or(cmp.Compare(x.State, y.State), cmp.Compare(x.Last, y.Last), cmp.Compare(sum(x), sum(y)))
	})
	return r
}
