package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// Deploys pile up in a freeze, before a window, under a hold, or behind a group. None of them has run, so a rollback passes over
// them. A cancellation, or the undoing of a change, does return to the one before, but that must then go on waiting.

// noteBar keeps Step.Barred, since a report no longer says why a step waited once that has been superseded.
func noteBar(u *update, pair *Pair, step *Step) {
	reason, waits := pair.reportedWait(*step)
	if !waits && pair.Reported().Generation != step.Generation {
		return
	}
	if barred := slices.Contains([]message.Reason{message.ForFreeze, message.ForWindow, message.ForCrew, message.ForGroup}, reason); barred != step.Barred {
		step.Barred = barred
		u.saveStep(pair, *step)
	}
}

func (p *Pair) reportedWait(step Step) (reason message.Reason, waits bool) {
	waiting := p.Reported().Waiting
	if at := slices.IndexFunc(waiting, func(w message.Waiting) bool { return w.Generation == step.Generation }); at >= 0 {
		return waiting[at].Reason, true
	}
	return 0, false
}

// mayWait reports whether anything that was saved or reported could have kept a step from beginning: a freeze, its
// window, the crew or other apps. A step that no later one may skip has its turn all the same.
func mayWait(l *Ledger, pair *Pair, step Step, now int64) bool {
	if step.Required || step.Purge || step.Lost {
		return false
	}
	onHold := pair.Reported().Hold != "" || pair.site.Report.Hold != ""
	if step.Barred || onHold && !step.Settled() {
		return true
	}
	origin := l.OriginOf(pair.Cluster, pair.App, step)
	for app, need := range step.NeedsWith(origin, pair.Cluster).AtLeast(step.Ties.Group) {
		if other := l.Pair(pair.Cluster, app); app != pair.App && (other == nil || !l.everMet(other, need)) {
			return true
		}
	}
	frozen := slices.ContainsFunc(pair.site.Calendar().Freezes, func(f message.Freeze) bool { return f.From <= now && step.Saved < f.Until })
	return !pair.PassesCalendar(step) && (frozen || origin.SpecOn(pair.Cluster).Rollout.Window.Cron != "")
}

// untimely reports whether a freeze or its window has kept a step from beginning all the while until some time.
func (l *Ledger) untimely(pair *Pair, step Step, until int64) bool {
	began := step.Outcome.State != message.Superseded && (step.Settled() || pair.Begun(step))
	if began || pair.PassesCalendar(step) {
		return false
	}
	from, calendar := max(step.Saved, step.NotBefore), pair.site.Calendar()
	if _, waits := pair.reportedWait(step); waits {
		from = max(from, pair.site.Moment.Observed)
	} else if step.Barred {
		from = max(from, step.Outcome.Time)
	} else { // it races a freeze that was saved later
		calendar.Freezes = slices.DeleteFunc(slices.Clone(calendar.Freezes), func(f message.Freeze) bool { return l.CalendarEdit(f.ID).Saved > from })
	}
	cluster, _ := l.fleet.Cluster(pair.Cluster)
	work := message.WorkOf(l.OriginOf(pair.Cluster, pair.App, step).SpecOn(pair.Cluster), cluster.Machines, step.Action == api.Deploy || step.Resumes)
	begins, _ := calendar.Admits(api.Unix(from), work, 0)
	return begins.Unix() > max(from, until)
}

// newestWaits reports whether no generation of the pair's latest submission can have begun.
func (l *Ledger) newestWaits(pair *Pair, now int64) bool {
	newest := pair.Newest()
	return !slices.ContainsFunc(pair.Steps, func(step Step) bool {
		latest := step.Generation == newest.Generation || step.isFollowedBy(newest)
		return latest && (step.Settled() || step.MayHaveBegun(now)) && !l.untimely(pair, step, now)
	})
}

// stillBarred says what a cancellation, or the undoing of a change, passes over. If it breaks a
// freeze to stop something that may run, it can neither wait with an earlier deploy nor let that through.
func (l *Ledger) stillBarred(pair *Pair, submission api.Submission, now int64) func(Step) bool {
	if !submission.BreakFreeze || l.newestWaits(pair, now) {
		return never
	}
	return func(step Step) bool { return l.untimely(pair, step, now) }
}

// resumeTarget has a cancellation, or the undoing of a change, leave the step that it returns to as that was, if it has yet to begin.
// Leave to break a freeze was given for going back, and does not let that step through.
func resumeTarget(l *Ledger, pair *Pair, step *Step) {
	defer l.rejoin(pair, step)
	for _, target := range slices.Backward(pair.Steps) {
		if target.Origin != step.Origin || step.Origin == 0 {
			continue
		} else if target.Settled() || pair.Begun(target) {
			return
		}
		step.Resumes = target.Action == api.Deploy || target.Resumes
		if l.untimely(pair, target, step.Saved) && l.newestWaits(pair, step.Saved) || step.Resumes && target.BreaksFreeze {
			step.BreaksFreeze, step.LeaveLent = target.BreaksFreeze, target.BreaksFreeze && !step.BreaksFreeze
		}
		return
	}
}
