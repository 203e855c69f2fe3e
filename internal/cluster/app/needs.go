package app

import (
	"cmp"
	"maps"

	"lodestar/internal/protocol/message"
)

// Meets reports whether the last good version satisfies another app's need for a generation.
func (r *Record) Meets(need uint64) bool {
	return r.Proven > 0 && message.Meets(r.Proven, r.originOf(r.Proven), need)
}

// originOf is the deploy that a generation runs, or else the generation itself.
func (r *Record) originOf(generation uint64) uint64 { return cmp.Or(r.Origins[generation], generation) }

// noteOrigin is for an intent that begins.
func (r *Record) noteOrigin(intent message.Intent) {
	if intent.LastGood {
		intent.Origin = r.originOf(r.Proven)
	}
	origins := map[uint64]uint64{r.Proven: r.Origins[r.Proven], r.PriorProven: r.Origins[r.PriorProven]}
	origins[intent.Generation] = intent.Origin
	maps.DeleteFunc(origins, func(_, origin uint64) bool { return origin == 0 })
	r.Origins = origins
}

// recallOrigin is for the current generation's intent when it comes again. A leader that
// died just after it began a rollback has left the log without it.
func (r *Record) recallOrigin(intent message.Intent) bool {
	if intent.Generation != r.Generation || intent.Hash() != r.Intent || r.Origins[r.Generation] != 0 || intent.LastGood && r.Proven == r.Generation {
		return false
	}
	r.noteOrigin(intent)
	return r.Origins[r.Generation] != 0
}
