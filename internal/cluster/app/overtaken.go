package app

import (
	"maps"
	"math"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A deploy may supersede a return before that is tried. What the return was to leave is then no fallback for the deploy.

// undoes reports whether such a return was to leave what a generation runs.
func undoes(r *Record, back message.Overtaken, generation uint64) bool {
	return slices.Contains(back.Undone, generation) || slices.Contains(back.Undone, r.originOf(generation))
}

func wasTried(r *Record, back message.Overtaken) bool {
	return r.Settled >= back.Generation || r.Generation == back.Generation && r.Phase.TurnedBack()
}

// goodIsUndone reports whether a return that will not be tried was to leave Good, and not Prior.
func goodIsUndone(r *Record, back message.Overtaken) bool {
	return !wasTried(r, back) && undoes(r, back, r.Proven) && !undoes(r, back, r.PriorProven) && r.Good.Spec.Rollout.OnFailure != spec.Hold
}

// FallBackPastUndone follows Begin. If Good is still undone, the newest good version that is not takes its place, as if the return
// had proven it. That is one which the ground has not heard of, or else the ground's own, if that has served here.
func FallBackPastUndone(r, before *Record, back message.Overtaken, canRevertTo func(*order.Version) bool) {
	isUndone := byNumber(func(generation uint64) bool { return slices.Contains(back.Undone, generation) })
	holds := func(ran known.Ran) bool { return isUndone(ran) && ran.Version.Spec.Rollout.OnFailure == spec.Hold }
	if r.Good == nil || !r.Phase.Undecided() || wasTried(before, back) || !undoes(r, back, r.Proven) || slices.ContainsFunc(history(before), holds) {
		return
	}
	ran, found := returnTo(r, isUndone, math.MaxUint64)
	if back.Good != nil && (!found || ran.Origin < back.Good.Origin) {
		good := asFiled(*back.Good)
		ran = known.Ran{Origin: good.Origin, Version: &order.Version{Release: good.Release, Spec: good.Spec}}
		found = slices.Contains(r.Served, known.Lineage(ran.Version)) && good.Origin > max(r.Removed, r.Purged)
	}
	if !found || !canRevertTo(ran.Version) {
		return
	}
	r.Left, r.Untried = append(slices.Clone(r.Left), known.Lineage(r.Good)), false
	r.Good, r.Proven, r.Prior, r.PriorProven = order.NewVersion(ran.Version.Release, ran.Version.Spec, r.Restart), back.Generation, nil, 0
	origins := map[uint64]uint64{}
	maps.Copy(origins, r.Origins)
	origins[r.Proven] = ran.Origin
	r.Origins = origins
}
