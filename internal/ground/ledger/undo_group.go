package ledger

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// A commit that fails behind one on probation has their group reverted past both. Its undoing
// returns every member to the earlier commit, or none if a deploy of that commit was itself at fault.

// onlyItsRepeatWasReverted reports whether a step has run, and the pair's newest, which repeats it, was turned back for another app's fault.
func onlyItsRepeatWasReverted(pair *Pair, step Step) bool {
	newest := pair.Newest()
	return step.ran() && newest.Repeated() == firstOf(step) && pair.RevertedWithGroup(newest)
}

// partnerFailedAsRepeat reports whether a pair has been reverted past a step that had run, because another
// deploy of that step's own group has failed while it was repeated. That one is not returned to, so nor is this.
func partnerFailedAsRepeat(l *Ledger, pair *Pair, step Step) bool {
	newest := pair.Newest()
	if !step.ran() || !pair.RevertedWithGroup(newest) || l.remainingUser(pair, step) != "" {
		return false
	}
	for app, member := range step.Ties.Group {
		other := l.Pair(pair.Cluster, app)
		if other != nil && repeatFailed(other, newest.Ties.Group[app], member) {
			return true
		}
	}
	return false
}

// revertedForLaterCommit reports whether a step was reverted with its group, though none of that had
// failed: some had run and given way to the pair's newest change, which has a generation of them all.
func revertedForLaterCommit(l *Ledger, pair *Pair, step Step) bool {
	if !pair.RevertedWithGroup(step) {
		return false
	}
	someRan := false
	for app, member := range step.Ties.Group {
		other := l.Pair(pair.Cluster, app)
		if other == nil || pair.Newest().Ties.Group[app] <= member {
			return false
		}
		partner, _ := l.Step(pair.Cluster, app, member)
		ran := partner.ran() && !other.reverts(partner)
		if !ran && !other.RevertedWithGroup(partner) || repeatFailed(other, pair.Newest().Ties.Group[app], member) {
			return false
		}
		someRan = someRan || ran
	}
	return someRan
}

// repeatFailed reports whether a generation repeats a group's member, and has failed by its own fault.
func repeatFailed(pair *Pair, generation, member uint64) bool {
	repeat := pair.step(generation)
	if repeat == nil || repeat.Repeated() == 0 || repeat.Repeated() > member || !pair.turnedBack(*repeat) {
		return false
	}
	return !slices.Contains([]message.Cause{message.WithGroup, message.ByCrew, message.Untried}, causeOf(pair, *repeat))
}

// awaitsOnlyTheUndoing reports whether a step waits for nothing but generations that the cluster has skipped
// for a later commit, and to which the rest of a batch that undoes that commit is about to return.
func awaitsOnlyTheUndoing(l *Ledger, pair *Pair, step Step, now int64, batch membership) bool {
	if len(step.Ties.Awaits) == 0 || step.deferred() || step.Abandoned || step.Outcome.State == message.Failed {
		return false
	}
	returns := false
	for app, need := range step.NeedsWith(l.OriginOf(pair.Cluster, pair.App, step), pair.Cluster) {
		other := l.Pair(pair.Cluster, app)
		switch {
		case other == nil:
			return false
		case l.everMet(other, need):
		case !batch.changes(other) || other.Newest().Action != api.Deploy:
			return false
		default:
			target := l.undoWay(other, now, false, never, membership{}).target
			if target.Outcome.State != message.Superseded || !target.Meets(need) {
				return false
			}
			returns = true
		}
	}
	return returns
}

// checkRepeats refuses a cancellation that goes back past the commit of an app which came along with the cancelled deploy. That one would run on without it.
func checkRepeats(l *Ledger, pair *Pair, target Step) *api.Error {
	newest := pair.Newest()
	for _, app := range slices.Sorted(maps.Keys(newest.Ties.Group)) {
		other := l.Pair(pair.Cluster, app)
		if other == nil || other.Newest().Generation != newest.Ties.Group[app] || other.Newest().Repeated() == 0 || newest.Repeated() != 0 {
			continue
		}
		first, _ := l.Step(pair.Cluster, app, other.Newest().Repeated())
		if own, _ := l.Generation(pair.App, newest.Generation); other.RevertedWithGroup(first) && !target.Meets(first.Ties.Group[pair.App]) {
			return api.Errorf(api.Conflict, "generation %d of %s tries %s again on %s, which would run on without it; use `rollback --change %d`",
				newest.Generation, pair.App, app, pair.Cluster, own.Change)
		}
	}
	return nil
}
