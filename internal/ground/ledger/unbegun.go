package ledger

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// A cluster that has lost its record starts nothing below its floor. If generation 8 waits for a migration that has
// failed, a floor of 8 would keep the app down for good. So a floor leaves out what reports prove has never begun.

// floorOf is the newest generation that a pair's cluster may have begun, for the answer to an epoch request.
func floorOf(u *update, pair *Pair) uint64 {
	lost := u.lostFloor(pair)
	return max(lost, u.savedFloor(u.Pair(pair.Cluster, pair.App)))
}

// savedFloor is floorOf among the generations that the ledger has.
func (u *update) savedFloor(pair *Pair) (floor uint64) {
	if newest := pair.Newest(); !newest.Needs || newest.Settled() {
		return newest.Generation
	}
	// Release 2.0 has answered before, and did not note its floors.
	unnoted := pair.site.Answered == 0 && (len(pair.site.EpochRequests) > 1 || u.Again)
	proof := unbegun{u.Ledger, map[Rollout]bool{}}
	for step := range u.past(pair) {
		if unnoted || !proof.holdsFor(pair, step) {
			floor = step.Generation
			break
		}
	}
	if floor > pair.Floored {
		pair = pair.clone()
		pair.Floored = floor
		u.savePair(pair)
	}
	return floor
}

// unbegun proves that steps have never begun, for want of other apps. known has the answers so far.
type unbegun struct {
	*Ledger
	known map[Rollout]bool
}

func (b unbegun) holdsFor(pair *Pair, step Step) bool {
	key := Rollout{pair.App, step.Generation}
	if holds, known := b.known[key]; known {
		return holds
	}
	b.known[key] = false // for needs that lead back to it
	// Reports say nothing of what either end may have forgotten.
	forgettable := step.Generation <= max(b.meta.RestoreBoundary, pair.Floored)
	shown := pair.Shown != nil && pair.Shown.Status.Generation >= step.Generation
	if !step.Needs || step.Certain().Origin == 0 || forgettable || shown {
		return false
	}
	origin, _ := b.Generation(pair.App, step.Origin)
	needs := step.NeedsWith(origin, pair.Cluster)
	for _, app := range slices.Sorted(maps.Keys(needs)) {
		if other := b.Pair(pair.Cluster, app); other != nil && app != pair.App && b.unmet(other, max(needs[app], 1)) {
			b.known[key] = true
		}
	}
	return b.known[key]
}

// unmet reports whether a need was not met at the last report, and nothing can have met it since.
func (b unbegun) unmet(pair *Pair, need uint64) bool {
	if pair.Shown == nil || pair.Shown.Status.Generation <= b.meta.RestoreBoundary || pair.Spilled != (Spilled{}) {
		return false
	}
	status := pair.Shown.Status
	mayRunOn := status.Good == 0 && status.Cause == message.OnProbation
	if needed, sent := b.Step(pair.Cluster, pair.App, need); mayRunOn || status.Good >= need || sent && needed.Action != api.Deploy {
		return false
	}
	return !slices.ContainsFunc(pair.Steps, func(step Step) bool {
		if step.Generation < need || step.Outcome.State == message.Failed {
			return false
		}
		return step.ran() || step.Generation >= status.Generation && !b.holdsFor(pair, step)
	})
}

// waitsAboveFloor reports whether a step waits for other apps, on a cluster that is free to run an older one meanwhile.
func (p *Pair) waitsAboveFloor(step Step) bool {
	return p.Floored != 0 && step.Generation > p.Floored && step.Needs
}

// restartsOn reports whether a step has settled, and its cluster has forgotten that and must begin it again, since all later ones wait.
func (p *Pair) restartsOn(index int) bool {
	step := p.Steps[index]
	if !step.Settled() || step.Outcome.State == message.Superseded || p.site.RelayOrGround || p.Begun(step) {
		return false
	}
	return !slices.ContainsFunc(p.Steps[index+1:], func(later Step) bool { return later.Settled() || !later.neverLet() && !p.waitsAboveFloor(later) })
}
