package ledger

import (
	"cmp"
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
	barred := slices.Contains([]message.Reason{message.ForFreeze, message.ForWindow, message.ForCrew, message.ForGroup}, reason)
	barred = barred || !step.Settled() && userIsOnHold(u.Ledger, pair, *step)
	if barred != step.Barred {
		step.Barred = barred
		u.saveStep(pair, *step)
	}
}

// userIsOnHold reports whether a step brings Files that the crew keeps from an app. They begin all the same, but wait for that.
func userIsOnHold(l *Ledger, pair *Pair, step Step) bool {
	for name := range step.Commits {
		if other := l.Pair(pair.Cluster, name); other != nil && reportedOf(other).Hold != "" {
			return l.bringsFiles(pair.App, step)
		}
	}
	return false
}

// calendarOf is what a step had to fit into, and its work. That has the freezes which have been lifted, or have long ended.
func calendarOf(l *Ledger, pair *Pair, step Step, keepsWindow bool) (message.Calendar, message.Work) {
	app := l.OriginOf(pair.Cluster, pair.App, step).SpecOn(pair.Cluster)
	app.Rollout.Window = windowOf(l, pair, step, app)
	return message.Calendar{Freezes: slices.Concat(pair.site.thawed, pair.site.Calendar().Freezes)}, workOf(l, pair, step, app, keepsWindow)
}

// gotGoing reports whether the cluster has reported a step begun, and not that it waits for the calendar again, or else a newer one.
func (p *Pair) gotGoing(step Step) bool {
	reported := reportedOf(p)
	return p.Begun(step) && (reported.Generation != step.Generation || reported.About != message.NoteUntimely)
}

func (p *Pair) reportedWait(step Step) (reason message.Reason, waits bool) {
	if p.Begun(step) && !p.gotGoing(step) {
		return message.ForFreeze, true
	}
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
	if step.Barred || onHold && !step.Settled() || userIsOnHold(l, pair, step) {
		return true
	}
	origin := l.OriginOf(pair.Cluster, pair.App, step)
	for app, need := range step.NeedsWith(origin, pair.Cluster).AtLeast(step.Ties.Group) {
		if other := l.Pair(pair.Cluster, app); app != pair.App && (other == nil || !l.everMet(other, need)) {
			return true
		}
	}
	if step.Settled() {
		now = min(now, max(step.Saved, step.Outcome.Time))
	}
	calendar, work := calendarOf(l, pair, step, true)
	frozen := slices.ContainsFunc(calendar.Freezes, func(f message.Freeze) bool {
		overlaps := f.From <= min(now, f.Until)+int64((work.Length+message.FreezeMargin).Seconds()) && step.Saved <= f.Until
		return overlaps && (f.From <= now || l.CalendarEdit(f.ID).Saved <= now)
	})
	return !pair.PassesCalendar(step) && (frozen || work.Window.Cron != "")
}

// untimely reports whether a freeze or its window has kept a step from beginning all the while until some time.
func (l *Ledger) untimely(pair *Pair, step Step, until int64) bool {
	began := step.Outcome.State != message.Superseded && (step.Settled() || pair.gotGoing(step))
	if began || pair.PassesCalendar(step) {
		return false
	}
	from := max(step.Saved, step.NotBefore)
	calendar, work := calendarOf(l, pair, step, step.Action == api.Deploy || step.Resumes)
	if _, waits := pair.reportedWait(step); waits {
		from = max(from, pair.site.Moment.Observed)
	} else if step.Barred {
		from = max(from, step.Outcome.Time)
	} else {
		calendar = outrunning(l, calendar, from, work)
	}
	begins, _ := calendar.Admits(api.Unix(from), work, 0)
	return begins.Unix() > max(from, until)
}

// outrunning has the freezes that are sure to reach a cluster before some work, which is free from some time on, begins.
// It races one that was saved later, unless an earlier freeze held it until then.
func outrunning(l *Ledger, all message.Calendar, from int64, work message.Work) (sure message.Calendar) {
	slices.SortFunc(all.Freezes, func(a, b message.Freeze) int { return cmp.Compare(a.ID, b.ID) })
	for _, freeze := range all.Freezes {
		held, _ := sure.Admits(api.Unix(from), message.Work{Length: work.Length}, 0)
		if freeze.Until > from && l.CalendarEdit(freeze.ID).Saved <= held.Unix() {
			sure.Freezes = append(sure.Freezes, freeze)
		}
	}
	return sure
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
		} else if target.Settled() || pair.gotGoing(target) {
			return
		}
		step.Resumes = target.Action == api.Deploy || target.Resumes
		if l.untimely(pair, target, step.Saved) && l.newestWaits(pair, step.Saved) || step.Resumes && target.BreaksFreeze {
			step.BreaksFreeze, step.LeaveLent = target.BreaksFreeze, target.BreaksFreeze && !step.BreaksFreeze
		}
		return
	}
}
