package known

import (
	"cmp"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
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
	// Terms are zero if release 4.0 has stored the run.
	Terms Terms `cbor:"1200,keyasint,omitzero"`
}

// Terms say when a run whose machine is silent must have ended. They are those of the job that was claimed, which the crew may revert meanwhile.
type Terms struct {
	Timeout spec.Duration `cbor:"1,keyasint,omitempty"`
	Stop    time.Duration `cbor:"2,keyasint,omitempty"`
	Waits   bool          `cbor:"3,keyasint,omitempty"`
}

// TermsOf gives a job's, or zero for none.
func TermsOf(job *order.Version) Terms {
	if job == nil {
		return Terms{}
	}
	return Terms{Timeout: job.Spec.AsRun().Hooks.Timeout, Stop: job.Spec.Stop.Period(), Waits: job.Spec.Schedule != "" && job.Spec.OnSilence != spec.GiveUp}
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
	if r.Terms != o.Terms {
		r.Terms = later(r.Terms, o.Terms, wire.CompareCopies)
	}
	if r.Covered != o.Covered {
		r.Covered = later(r.Covered, o.Covered, wire.CompareCopies)
	}
	return r
}
