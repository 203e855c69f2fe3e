package ledger

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Going back must not part the apps of one commit, and above all not code from its Files.

// rejoin gives a cancellation, or the undoing of a change, the ties that keep the commit which it returns to together.
func (l *Ledger) rejoin(pair *Pair, step *Step) {
	if step.Origin == 0 {
		return
	}
	target, cancels := l.lastStepOf(pair, step.Origin), step.Action == api.Cancel
	// A later commit that has passed says nothing of the target's.
	untried := func() bool {
		for app, member := range target.Ties.Group {
			if partner, _ := l.Step(pair.Cluster, app, member); partner.Outcome.OnProbation {
				return true
			}
		}
		return !target.ran() || target.Outcome.OnProbation || isUndecided(l, pair, target)
	}
	excludes := map[string]spec.Generations{}
	if cancels {
		maps.Copy(excludes, target.Ties.Excludes)
	} else {
		l.excludeUndone(pair, excludes)
	}
	for app, member := range target.Ties.Group {
		switch other := l.Pair(pair.Cluster, app); {
		case other == nil:
		case !cancels && untried():
			step.Ties.Group, step.Ties.Retries = step.Ties.Group.AtLeast(spec.Needs{app: member}), true
		case step.Resumes, cancels && other.Newest().Meets(member) && !other.turnedBack(other.Newest()):
			step.Ties.Group = step.Ties.Group.AtLeast(spec.Needs{app: member})
		case cancels: // that app has gone back, and to wait for it would be in vain
			excludes[app] = spec.Generations{}.With(1, member-1)
		}
	}
	if len(excludes) > 0 && l.bringsFiles(pair.App, *step) {
		step.Ties.Excludes = excludes
	}
}

// lastStepOf is the latest of a pair's recent steps that runs a deploy, if any does.
func (l *Ledger) lastStepOf(pair *Pair, origin uint64) Step {
	read := 0
	for step := range l.past(pair) {
		if step.Origin == origin {
			return step
		}
		read++
		if read == repeatSearch {
			break
		}
	}
	return Step{}
}

// excludeTwins does as excludeUndone for the other Files of a group, whose rollbacks may come later in the batch.
func (l *Ledger) excludeTwins(pair *Pair, step *Step, batch membership) {
	for app, member := range pair.Newest().Ties.Group {
		other := l.Pair(pair.Cluster, app)
		if other == nil || !batch.changes(other) || other.Newest().Generation != member || !l.bringsFiles(app, other.Newest()) || !l.bringsFiles(pair.App, *step) {
			continue
		}
		excludes := map[string]spec.Generations{app: spec.Generations{}.With(member, member)}
		maps.Copy(excludes, step.Ties.Excludes)
		step.Ties.Excludes = excludes
	}
}

func (l *Ledger) bringsFiles(app string, step Step) bool {
	origin, _ := l.Generation(app, step.Origin)
	return origin.Spec.IsFiles()
}

// turnedBack reports whether a step is known to have failed, though its revert may not have ended.
func (p *Pair) turnedBack(step Step) bool {
	return step.Outcome.State == message.Failed || p.reverts(step)
}

// lostItsPartner reports whether a step was passed over, and a return to it would have nothing of its own commit to run with: what it
// awaited has failed, and only a later commit of both has mended that. Files that were skipped count too, unless they go back as well.
func (l *Ledger) lostItsPartner(pair *Pair, step Step, together bool) bool {
	waits := together && !step.Settled() && !pair.Begun(step)
	if step.Outcome.State != message.Superseded && !waits || step.Lost {
		return false
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(step.Ties.Awaits)), func(app string) bool {
		other := l.Pair(pair.Cluster, app)
		if other == nil {
			return false
		}
		if awaited, _ := l.Step(pair.Cluster, app, step.Ties.Awaits[app]); waits && awaited.Outcome.State != message.Failed {
			return false
		}
		lost := false
		for needed := range l.past(other) {
			if needed.Generation < step.Ties.Awaits[app] {
				break
			}
			skipped := needed.Outcome.State == message.Superseded && !needed.Lost
			useless := needed.Outcome.State == message.Failed || skipped && !together && l.bringsFiles(app, needed)
			lost = needed.Ties.Group[pair.App] > step.Generation || lost && useless
		}
		return lost
	})
}

// outrunsUndoneUser reports whether a user that changed with a step is going back past it in the batch that is being saved.
// A step that has run, or that another user stays on, may be ahead of it. The cluster then keeps such Files from that code.
func (l *Ledger) outrunsUndoneUser(pair *Pair, step Step) bool {
	if step.ran() || l.remainingUser(pair, step) != "" {
		return false
	}
	deploy, _ := l.Step(pair.Cluster, pair.App, step.Origin)
	for app, member := range deploy.Ties.Group {
		user := l.Pair(pair.Cluster, app)
		if user == nil || user.Newest().Meets(member) {
			continue
		}
		undoing, _ := l.Generation(app, user.Newest().Generation)
		code := l.OriginOf(pair.Cluster, app, user.Newest()).SpecOn(pair.Cluster)
		if _, needs := code.AllNeeds()[pair.App]; needs && undoing.Change == l.NextBatch() {
			return true
		}
	}
	return false
}

// staysTied reports whether the deploy that follows a group's member takes its place beside another. It does while that
// waits, and until the member has passed: it inherits the fallback, and so its failure goes back to before both.
func (l *Ledger) staysTied(pair *Pair, member Step, other *Pair) bool {
	partner := other.Newest()
	switch {
	case !other.Begun(partner):
		return true
	case pair.Newest().Origin != member.Origin, pair.turnedBack(member), other.turnedBack(partner):
		return false
	case member.Settled() && !member.Outcome.OnProbation:
		return false
	}
	// Files wait for their user's verdict instead, and that user then judges them.
	return !slices.Contains(l.OriginOf(other.Cluster, other.App, partner).SpecOn(other.Cluster).Uses, pair.App)
}

// suitsRemainingCode reports whether a step is of Files that were reverted only with their group, and whose commit's code is to stay.
func (l *Ledger) suitsRemainingCode(pair *Pair, step Step) bool {
	return pair.RevertedWithGroup(step) && l.remainingUser(pair, step) != ""
}

// remainingUser names an app that changed with a step's Files, uses them, and is to keep that code or later, if any does.
func (l *Ledger) remainingUser(pair *Pair, step Step) string {
	for _, app := range slices.Sorted(maps.Keys(step.Ties.Group)) {
		user := l.Pair(pair.Cluster, app)
		stays := user != nil && user.Newest().Meets(step.Ties.Group[app]) && !user.turnedBack(user.Newest())
		if stays && slices.Contains(l.OriginOf(pair.Cluster, app, user.Newest()).SpecOn(pair.Cluster).Uses, pair.App) {
			return app
		}
	}
	return ""
}

// checkRemainingCode refuses a cancellation, or the undoing of a change, that would take Files back past the commit of code which stays.
// That code may have begun by the time it arrives. together is set if the code of their newest commit goes back too.
func (l *Ledger) checkRemainingCode(pair *Pair, target Step, together bool) *api.Error {
	for step := range l.past(pair) {
		if step.Generation <= target.Generation {
			break
		}
		step.Ties.Group = maps.Clone(step.Ties.Group)
		maps.DeleteFunc(step.Ties.Group, func(app string, member uint64) bool {
			code, _ := l.Generation(app, member)
			return together && step.Generation == pair.Newest().Generation || target.Ties.Group[app] >= member || code.Spec.RunsOnce()
		})
		if user := l.remainingUser(pair, step); user != "" {
			return api.Errorf(api.Conflict, "%s would go back past generation %d on %s, and leave %s on files from before its code; cancel or roll that back first, or roll %[1]s back with --to",
				pair.App, step.Generation, pair.Cluster, user)
		}
	}
	return nil
}
