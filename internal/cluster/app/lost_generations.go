package app

import (
	"math"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// follows is an intent's After, unless a lost generation has waived that, or a later required one that the ground has lost.
func (r *Record) follows(intent message.Intent) uint64 {
	after := intent.After
	if len(intent.LostGenerations) == 0 {
		return after
	}
	for _, w := range r.Waiting {
		if after < w.Generation && w.Generation < intent.Generation && intent.LostGenerations.Has(w.Generation) && !w.LostGenerations.Binds(after) {
			after = min(after, w.After)
		}
	}
	if r.Required && r.Phase.InProgress() && intent.LostGenerations.Binds(r.Generation) {
		after = max(after, r.Generation)
	}
	for _, w := range r.Waiting {
		if w.Required && w.Generation < intent.Generation && intent.LostGenerations.Binds(w.Generation) {
			after = max(after, w.Generation)
		}
	}
	return after
}

// stranded reports whether an intent follows a lost generation that may need the ground in order to begin.
func (r *Record) stranded(intent message.Intent, has func(digest.Sum) bool) bool {
	return r.After(intent) > intent.After && slices.ContainsFunc(r.Waiting, func(w message.Intent) bool {
		return w.Required && w.Generation < intent.Generation && intent.LostGenerations.Binds(w.Generation) && (w.Paused || !has(w.Release) || !r.knows(w.After))
	})
}

// knows reports whether a generation has begun, been passed or arrived.
func (r *Record) knows(generation uint64) bool {
	_, waiting := slices.BinarySearchFunc(r.Waiting, generation, ByGeneration)
	return waiting || generation <= r.Generation
}

// withdrawLost pauses for good the lost generations that an intent replaced, as the ground would have.
// They stay in Waiting until a later generation begins, since what they waived stays waived.
func (r *Record) withdrawLost(intent message.Intent) {
	const final = math.MaxUint32
	for i := range r.Waiting {
		if w := &r.Waiting[i]; w.Revision != final && withdrawsLost(intent, *w) {
			w.Paused, w.Wave.Gate, w.Revision = true, nil, final
			r.replaced = append(r.replaced, w.Generation)
		}
	}
}

// withdrawsLost reports whether an intent replaced a removal that the ground has lost, before that was due.
// So does a paused one a staged deploy, which nobody can pause, and which would otherwise run in its place.
func withdrawsLost(intent, lost message.Intent) bool {
	if !intent.LostGenerations.Has(lost.Generation) || lost.Generation >= intent.Generation {
		return false
	}
	switch early := intent.LostGenerations.Of(lost.Generation).Ended < lost.NotBefore; {
	case !lost.Remove:
		return early && intent.Paused && !lost.Required && intent.NotBefore <= lost.NotBefore
	case lost.Purge:
		return early || lost.Paused
	default:
		return early && (intent.Remove || intent.NotBefore <= lost.NotBefore)
	}
}

// noteForgotten keeps what the ground must know before it chooses a release, though later generations replace it.
func (r *Record) noteForgotten(lost message.LostGenerations) {
	note := func(generation uint64) {
		if lost.Has(generation) {
			r.Forgotten = max(r.Forgotten, generation)
		}
	}
	note(r.Generation)
	for _, w := range r.Waiting {
		note(w.Generation)
	}
}

// misguided reports whether a rollback would leave the good release for one that was chosen without knowing of a later generation.
func (r *Record) misguided(intent message.Intent) bool {
	return intent.Guess != 0 && r.Forgotten > intent.Guess && !order.SameButForFiles(order.NewVersion(intent.Release, intent.Spec, r.Restart), r.Good)
}
