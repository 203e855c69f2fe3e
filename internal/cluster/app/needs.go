package app

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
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

// noteAwaited is for a generation that has begun.
func (r *Record) noteAwaited() {
	awaited := map[string]known.Awaited{}
	for name, earlier := range r.Awaited {
		if Needs(r.Good, name) || Needs(r.Prior, name) {
			awaited[name] = earlier
		}
	}
	for name, need := range r.Ties.Awaits {
		if awaited[name].Need != need {
			awaited[name] = known.Awaited{Need: need, Since: r.originOf(r.Generation)}
		}
	}
	r.Awaited = awaited
	if len(awaited) == 0 {
		r.Awaited = nil
	}
}

// ReliesOn reports whether the Target has begun on the strength of a generation of another app.
func (r *Record) ReliesOn(name string, generation uint64) bool {
	if r.Ties.Awaits[name] == generation && !r.Phase.TurnedBack() {
		return true
	}
	awaited := r.Awaited[name]
	return awaited.Need == generation && r.TargetOrigin() >= awaited.Since && Needs(r.Target(), name)
}

// ReliesOnGeneration is ReliesOn for another record's generation, or the deploy that this repeats.
func ReliesOnGeneration(user, needed *Record) bool {
	again := needed.Ties.Again
	return needed.Generation != 0 && user.ReliesOn(needed.App, needed.Generation) || again != 0 && user.ReliesOn(needed.App, again)
}

// Needs reports whether a version, which may be nil, needs or uses an app.
func Needs(version *order.Version, name string) (yes bool) {
	if version != nil {
		_, yes = version.Spec.AllNeeds()[name]
	}
	return yes
}
