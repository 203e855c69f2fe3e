package app

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/protocol/message"
)

// mostOrigins bounds Record.Origins.
const mostOrigins = 16

// Meets reports whether the last good version satisfies another app's need for a generation.
// A need for a rollback that has been good here, or that a later one has repeated, is a need for the deploy that it returned to.
func (r *Record) Meets(need uint64) bool {
	if need < r.Proven {
		need = r.originOf(need)
	}
	lacked := r.Good != nil && r.Good.Spec.Lacks.Has(need)
	return r.Proven > 0 && !lacked && message.Meets(r.Proven, r.GoodOrigin(), need)
}

// GoodOrigin is the deploy that brought the last good version, or 0 if there is none.
func (r *Record) GoodOrigin() uint64 { return r.originOf(r.Proven) }

// TargetOrigin is the deploy that brought the Target.
func (r *Record) TargetOrigin() uint64 {
	if r.Phase.TurnedBack() {
		return r.GoodOrigin()
	}
	return r.originOf(r.Generation)
}

// originOf is the deploy that a generation runs, or else the generation itself.
func (r *Record) originOf(generation uint64) uint64 { return cmp.Or(r.Origins[generation], generation) }

// noteOrigin is for an intent that begins.
func (r *Record) noteOrigin(intent message.Intent) {
	if intent.LastGood {
		intent.Origin = r.GoodOrigin()
	}
	origins := map[uint64]uint64{intent.Generation: intent.Origin}
	maps.Copy(origins, r.Origins)
	maps.DeleteFunc(origins, func(generation, origin uint64) bool {
		neverGood := generation > r.Proven && generation != intent.Generation
		return neverGood || origin == 0 || origin == generation
	})
	for _, repeated := range intent.Repeats {
		origins[repeated] = intent.Origin
	}
	for len(origins) > mostOrigins {
		delete(origins, slices.Min(slices.Collect(maps.Keys(origins))))
	}
	r.Origins = origins
}
