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
	if step.Origin == 0 || !l.TakesTies(pair.Cluster) {
		return
	}
	target, cancels := l.lastStepOf(pair, step.Origin), step.Action == api.Cancel
	excludes := map[string]spec.Generations{}
	if cancels {
		maps.Copy(excludes, target.Ties.Excludes)
	} else {
		l.excludeUndone(pair, excludes)
	}
	for app, member := range target.Ties.Group {
		switch other := l.Pair(pair.Cluster, app); {
		case other == nil:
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
		} else if read++; read == repeatSearch {
			break
		}
	}
	return Step{}
}

// excludeUndone adds, for each app that is undone together with the pair's newest step, all its code
// so far but that which it returns to. An app is undone before those that it needs, so its rollback has been saved.
func (l *Ledger) excludeUndone(pair *Pair, excludes map[string]spec.Generations) {
	for app, member := range pair.Newest().Ties.Group {
		other := l.Pair(pair.Cluster, app)
		if other == nil {
			continue
		}
		back := other.Newest()
		switch undoing, _ := l.Generation(app, back.Generation); {
		case undoing.Change != l.NextBatch():
		case back.Origin == 0:
			excludes[app] = spec.Generations{}.With(member, member)
		default:
			excludes[app] = spec.Generations{}.With(1, back.Origin-1).With(back.Origin+1, member)
		}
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
	if step.Outcome.State != message.Superseded || step.Lost {
		return false
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(step.Ties.Awaits)), func(app string) bool {
		other := l.Pair(pair.Cluster, app)
		if other == nil {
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

// AwaitsMending reports whether a step has been turned back, and is to be sent again once another of its group has changed.
// Files that fail together are, since nobody can tell which of them failed their user.
func (l *Ledger) AwaitsMending(pair *Pair, step Step) bool {
	if pair.RevertedWithGroup(step) {
		return true
	}
	return pair.turnedBack(step) && l.bringsFiles(pair.App, step) && slices.ContainsFunc(slices.Collect(maps.Keys(step.Ties.Group)), func(app string) bool {
		partner, _ := l.Step(pair.Cluster, app, step.Ties.Group[app])
		return l.bringsFiles(app, partner)
	})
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
	return !slices.Contains(l.OriginOf(other.Cluster, other.App, partner).Spec.Uses, pair.App)
}

// MayMend is false if another pair's newest step was only sent again with the very change in which a step has failed by its own fault.
func (l *Ledger) MayMend(other, pair *Pair, step Step) bool {
	own, _ := l.Generation(pair.App, step.Generation)
	mender, _ := l.Generation(other.App, other.Newest().Generation)
	return mender.Change != own.Change || !pair.turnedBack(step) || pair.RevertedWithGroup(step)
}

// suitsRemainingCode reports whether a step is of Files that were reverted only with their group, and whose commit's code is to stay.
func (l *Ledger) suitsRemainingCode(pair *Pair, step Step) bool {
	return pair.RevertedWithGroup(step) && slices.ContainsFunc(slices.Collect(maps.Keys(step.Ties.Group)), func(app string) bool {
		user := l.Pair(pair.Cluster, app)
		stays := user != nil && user.Newest().Meets(step.Ties.Group[app]) && !user.turnedBack(user.Newest())
		return stays && slices.Contains(l.OriginOf(pair.Cluster, app, user.Newest()).Spec.Uses, pair.App)
	})
}
