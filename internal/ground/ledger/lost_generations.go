package ledger

import (
	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// After a loss, a cluster may have generations that the ledger lacks. The cluster is told
// which numbers those can have, and the ground chooses no release past one that it has heard of.

// lostGenerations is what the ledger may have lost before a pair's next step, less what the cluster is past.
func (l *Ledger) lostGenerations(pair *Pair, saved int64, waive bool) (lost message.LostGenerations) {
	if l.meta.RestoreBoundary == 0 {
		return lost
	}
	var last Step
	if len(pair.Steps) > 0 {
		last = pair.Newest()
	}
	for _, stretch := range last.LostGenerations {
		if pair.Shown == nil || pair.Shown.Status.Generation <= stretch.Until {
			lost = append(lost, stretch)
		}
	}
	if last.Generation <= l.meta.RestoreBoundary {
		lost = append(lost, message.Stretch{After: last.Generation, Until: l.meta.RestoreBoundary, Ended: saved})
	}
	if waive {
		return lost.Waive()
	}
	return lost
}

// Missed is the newest generation that the pair's cluster has had, or may have had, by its reports, and that the ledger lacks, or zero.
func (l *Ledger) Missed(pair *Pair) uint64 {
	missed, status := pair.Missed, pair.Reported()
	note := func(generation uint64, same func(Step) bool) {
		if generation <= missed || generation > believable || generation > l.meta.RestoreBoundary {
			return
		}
		if step, sent := l.Step(pair.Cluster, pair.App, generation); !sent || !same(step) {
			missed = generation
		}
	}
	note(status.Generation, func(step Step) bool { return !step.clashes(status) })
	note(status.Forgotten, func(Step) bool { return true })
	note(pair.floor(), func(Step) bool { return true })
	for _, waiting := range status.Waiting {
		// The ledger's own intent replaces another that waits under its number.
		note(waiting.Generation, func(Step) bool { return true })
	}
	return missed
}

// Unheard reports whether a step may have been replaced by one that the ledger has lost, of which no report could tell yet.
func (l *Ledger) Unheard(pair *Pair, step Step) bool {
	return pair.site.Moment == nil && step.Generation <= l.meta.RestoreBoundary
}

// followedByLost reports whether a report has shown a generation after a step, which the ledger lacks.
func (l *Ledger) followedByLost(pair *Pair, step Step) bool {
	return step.Generation <= l.meta.RestoreBoundary && l.Missed(pair) > step.Generation
}

// resultSinceLoss is that of a step whose success the ledger has. The canary may have died or been
// rolled back in the time that was lost, so the success opens no wave until a report has borne it out.
func (l *Ledger) resultSinceLoss(pair *Pair, step Step) result {
	switch {
	case pair == nil:
	case l.followedByLost(pair, step):
		return resultSkipped
	case l.Unheard(pair, step) && pair.step(step.Generation) != nil:
		return resultUnproven
	}
	return resultProven
}

// Latest is an app's newest generation, be it one that only a report has shown, or zero.
func (l *Ledger) Latest(name string) (latest uint64) {
	app := l.apps[name]
	if app == nil {
		return 0
	}
	for pair := range l.pairsOf(app) {
		latest = max(latest, pair.Missed)
	}
	return max(latest, app.Newest, app.Seen)
}

// guess is the Intent.Guess of a return to a step that the ledger has chosen.
func (l *Ledger) guess(target Step) uint64 {
	switch {
	case target.Guess != 0 && !target.ran():
		return target.Guess
	case target.Generation <= l.meta.RestoreBoundary:
		return target.Generation
	}
	return 0
}

// noteMissed keeps what the latest report shows of orders that the ledger has lost.
func (u *update) noteMissed(pair *Pair) {
	pair.Missed = u.Missed(pair)
	for _, waiting := range pair.Reported().Waiting {
		step := pair.step(waiting.Generation)
		if step == nil || !step.Purge || step.Paused || waiting.Reason != message.ForResume || !waiting.Is(step.Hash) {
			continue
		}
		// The opening of a wave may have been given the lost pause's revision.
		if waiting.Revision > step.Revision || waiting.Revision == step.Revision && !step.Queued && step.Generation <= u.meta.RestoreBoundary {
			step.Paused, step.Revision, step.Revised = true, waiting.Revision, u.Time
			if step.Wave.Ticket != (message.Ticket{}) { // what was lost may have been a new gate, which must now be shut
				step.Wave.Gate, step.Revision = nil, max(step.Revision+1, revisionAt(u.Time))
			}
			u.saveStep(pair, *step)
		}
	}
}

// checkTarget refuses a rollback to what may not be the release before the latest deploy.
func (l *Ledger) checkTarget(pair *Pair, target Step) *api.Error {
	if missed := l.Missed(pair); target.Generation <= missed || target.misguided(pair) && !target.ran() {
		return api.Errorf(api.Conflict, "%s has had generation %d of %s, which the ground has lost, so what came before is not known; roll back with --to, or deploy again",
			pair.Cluster, missed, pair.App)
	}
	return nil
}

// checkRunning refuses to take a step for what its cluster runs, if a lost generation may have replaced it.
func (l *Ledger) checkRunning(pair *Pair, step Step) *api.Error {
	reported := pair.Reported()
	switch {
	case l.Unheard(pair, step):
		return api.Errorf(api.Conflict, "%s has not reported since the ground was restored, so what it runs is not known; name a generation, or give the artifact", pair.Cluster)
	case l.followedByLost(pair, step) && l.lostIsOpen(pair):
		return api.Errorf(api.Conflict, "%s has generation %d of %s, which the ground has lost, and which may migrate its data; name a generation, or give the artifact",
			pair.Cluster, l.Missed(pair), pair.App)
	case reported.Release == step.Release.Short():
	case step.Generation <= l.Missed(pair), step.Generation <= l.meta.RestoreBoundary && reported.Generation > l.meta.RestoreBoundary:
		return api.Errorf(api.Conflict, "%s may run a release of %s that the ground has lost; name a generation, or give the artifact", pair.Cluster, pair.App)
	}
	return nil
}

// lostIsOpen reports whether the newest lost generation has yet to run, or may have failed and been left in place.
func (l *Ledger) lostIsOpen(pair *Pair) bool {
	reported, missed := pair.Reported(), l.Missed(pair)
	return missed > reported.Generation || missed == reported.Generation && reported.State != message.Running && reported.Why() != message.ByCrew
}

// checkSetKnown refuses a prune that has just joined a pair, if another set may have taken the app in the time that a restore has lost.
func (l *Ledger) checkSetKnown(pair *Pair) *api.Error {
	if restored := l.meta.Reformed != 0 && l.fleet.Suspension.Epoch == l.meta.Reformed; !restored || pair == nil {
		return nil
	}
	if before, _ := l.StepBefore(pair.Cluster, pair.App, pair.Newest().Generation); !l.Unheard(pair, before) {
		return nil
	}
	return api.Errorf(api.Conflict, "%s has not reported since the ground was restored, so %s may be another set's by now; apply without --prune until then, or use `lodestar remove`", pair.Cluster, pair.App)
}

// mayHoldLost reports whether the cluster has failed a lost generation, whose spec may have asked for no revert.
func (l *Ledger) mayHoldLost(pair *Pair) bool {
	reported := pair.Reported()
	return reported.State == message.Failed && reported.Generation == l.Missed(pair) && reported.Why() != message.ByCrew
}

// BehindLost reports whether a step waits for a required generation that the ledger lacks.
func (l *Ledger) BehindLost(pair *Pair, step Step, reason message.Reason) bool {
	reported, missed := pair.Reported(), l.Missed(pair)
	open := missed > reported.Generation || missed == reported.Generation && !reported.State.Settled()
	known := pair.step(step.After)
	return reason == message.ForRequired && (known == nil || !known.binding()) && step.LostGenerations.Binds(missed) && open
}

// MayBeWithdrawn reports whether a step is a staged purge whose pause the ledger may have lost. It is not sent
// until a report has shown its revision: a cluster that has lost the pause too would delete the data.
func (l *Ledger) MayBeWithdrawn(pair *Pair, step Step) bool {
	return step.Purge && step.NotBefore > step.Saved && !step.HeldBack() && !step.Settled() && l.Unheard(pair, step)
}

// pauseDoubtfulPurges leaves those to an operator, once nobody is left who could tell.
func pauseDoubtfulPurges(u *update, site *Site) {
	for _, pair := range site.Pairs() {
		for _, step := range pair.Steps {
			if u.MayBeWithdrawn(pair, step) {
				u.revise(u.Pair(site.Name, pair.App).clone(), step.Generation, func(step *Step) { step.Paused = true })
			}
		}
	}
}
