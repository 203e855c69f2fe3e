package known

import (
	"cmp"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Run is the latest run of a scheduled job. Runs are ordered by Number and not by
// time, or one run under a wrong clock would bar all others until that date.
type Run struct {
	// Declared repeats the value's, for release 2.0, which orders runs by it.
	Declared uint64 `cbor:"4,keyasint,omitempty"`
	Number   uint64 `cbor:"1,keyasint"`
	// Claim has no ID once two leaders have claimed this number. Whichever records
	// its claim second then sees that, and starts nothing.
	Claim Claim        `cbor:"2,keyasint,omitzero"`
	Runs  message.Runs `cbor:"3,keyasint,omitzero"`
	// Blamed is the oldest deploy whose job has failed a run since the last one that succeeded, or 0.
	Blamed uint64 `cbor:"220,keyasint,omitempty"`
	// Covered includes this run. Release 3.0 drops it.
	Covered Covered `cbor:"490,keyasint,omitzero"`
}

func (r Run) compare(o Run) int {
	return cmp.Or(cmp.Compare(r.Declared, o.Declared), cmp.Compare(r.Number, o.Number))
}

// Merge returns all that either knows.
func (r Run) Merge(o Run) Run {
	if r.compare(o) != 0 {
		return later(r, o, Run.compare)
	}
	if r.Claim != o.Claim {
		r.Claim = Claim{}
	}
	newer := later(r, o, func(x, y Run) int {
		return cmp.Or(cmp.Compare(x.Runs.State, y.Runs.State), cmp.Compare(x.Runs.Last, y.Runs.Last), cmp.Compare(sum(x.Runs), sum(y.Runs)), cmp.Compare(x.Blamed, y.Blamed))
	})
	r.Runs, r.Blamed = newer.Runs, newer.Blamed
	if r.Covered != o.Covered {
		r.Covered = later(r.Covered, o.Covered, wire.CompareCopies)
	}
	return r
}
