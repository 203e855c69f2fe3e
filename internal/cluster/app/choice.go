package app

import (
	"cmp"
	"math"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/protocol/message"
)

// The ground leaves a return to the cluster when its news is too old to tell what ran. The cluster then takes the
// newest version that it has run and that is not undone, or the ground's own target if that is newer.

// chooses reports whether an intent is such a return.
func chooses(intent message.Intent) bool { return intent.LastGood && intent.Hotfix == nil }

// returnTo is the newest version that the cluster has run, and that is not undone. Below goodBelow, it must be good.
func returnTo(r *Record, undone func(known.Ran) bool, goodBelow uint64) (known.Ran, bool) {
	unproven := (r.OnProbation() || ranOn(r)) && r.Prior != nil
	for _, ran := range append(history(r), displacedOf(r)...) {
		isDisplaced := slices.ContainsFunc(r.Displaced, func(other known.Ran) bool { return other.Generation == ran.Generation })
		good := isDisplaced || ran.Generation == r.PriorProven || ran.Generation == r.Proven && !unproven
		if (good || ran.Generation >= goodBelow) && !undone(ran) {
			return ran, true
		}
	}
	return known.Ran{}, false
}

// byNumber is true of what has run under a generation of which undone is true, or has returned to one.
func byNumber(undone func(generation uint64) bool) func(known.Ran) bool {
	return func(ran known.Ran) bool { return undone(ran.Generation) || undone(ran.Origin) }
}

// keptOut reports whether a generation has begun and changed nothing, so that an intent's leave to break a freeze must not let it through.
func keptOut(r *Record, intent message.Intent, generation uint64) bool {
	return intent.BreaksFreeze && generation == r.Generation && r.Timed == generation && NothingChanged(r)
}

// ownChoice is what the cluster has run that a return goes to. It is false if there is none, or the ground's target comes first.
func ownChoice(r *Record, intent message.Intent) (known.Ran, bool) {
	goodBelow := intent.Generation
	if intent.Cancels {
		goodBelow = intent.GoodBelow
	}
	ran, found := returnTo(r, byNumber(func(generation uint64) bool { return intent.TakesBack(generation) || keptOut(r, intent, generation) }), goodBelow)
	if target := intent.Otherwise; found && target != nil && !isUnspared(r, *target) && isOlder(ran, *target) {
		found = slices.ContainsFunc(r.Outcomes, func(o Outcome) bool {
			return o.Outcome.Generation == target.Generation && o.Outcome.State == message.Failed
		})
	}
	return ran, found
}

// isOlder reports whether the ground's target comes before what has run. An earlier return may have run older code under a later number.
func isOlder(ran known.Ran, target message.Intent) bool {
	if target.GoodBelow != 0 {
		return vintage(ran.Origin, ran.Version.Spec) < target.Origin
	}
	return ran.Generation < target.Generation
}

// isUnspared reports whether a return to the last good release has undone the ground's target, since nothing later was good.
func isUnspared(r *Record, target message.Intent) bool {
	if target.GoodBelow == 0 {
		return false
	}
	_, keptLater := returnTo(r, func(ran known.Ran) bool {
		return vintage(ran.Origin, ran.Version.Spec) <= target.Origin || ran.Origin > target.GoodBelow
	}, math.MaxUint64)
	return !keptLater
}

// forgotBetter reports whether a later release than the ground's target was good here and is not undone, though
// others have displaced it. To go back past it could start old code on its data, so the return must fail.
func forgotBetter(r *Record, intent message.Intent) bool {
	return slices.ContainsFunc(r.Outcomes, func(kept Outcome) bool {
		o := kept.Outcome
		origin, wasGood := cmp.Or(o.Origin, o.Generation), o.State == message.Running && !o.OnProbation
		displaced := r.Removed < o.Generation && o.Generation < r.PriorProven
		return wasGood && displaced && origin > intent.Otherwise.Origin && !intent.TakesBack(o.Generation) && !intent.TakesBack(origin)
	})
}

// WithTarget makes a return a named one if the cluster takes the ground's target. That may never have run
// here, so it waits for all that it would have: its release, its needs, its group and its window.
func WithTarget(r *Record, intent message.Intent) message.Intent {
	target := intent.Otherwise
	if target == nil || !chooses(intent) {
		return intent
	}
	if _, own := ownChoice(r, intent); own || forgotBetter(r, intent) || isUnspared(r, *target) {
		return intent
	}
	intent.Release, intent.Spec, intent.Origin, intent.LastGood = target.Release, target.Spec, target.Origin, false
	intent.Resumes, intent.Repeats = target.Resumes, target.Repeats
	intent.Ties.Group, intent.Ties.Awaits, intent.Ties.Excludes = target.Ties.Group, target.Ties.Awaits, target.Ties.Excludes
	return intent
}

// resolveReturn names the release of a return that the cluster chooses. Any other intent stays as it is, and so does one with nothing to go to.
func resolveReturn(r *Record, intent message.Intent) message.Intent {
	if !chooses(intent) {
		return intent
	}
	ran, own := ownChoice(r, intent)
	if !own {
		return WithTarget(r, intent)
	}
	intent.Release, intent.Spec, intent.Origin, intent.LastGood = ran.Version.Release, ran.Version.Spec, ran.Origin, false
	return intent
}

// leastOrigin is the oldest deploy that an intent may run, or 0 if only the cluster's record can tell.
func leastOrigin(intent message.Intent) uint64 {
	switch target := intent.Otherwise; {
	case !intent.LastGood:
		return cmp.Or(intent.Origin, intent.Generation)
	case target != nil && target.Generation != 0:
		return target.Origin
	}
	return 0
}
