package ledger

import (
	"slices"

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
