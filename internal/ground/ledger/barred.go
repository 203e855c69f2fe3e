package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// Deploys pile up in a freeze, before a window, under a hold, or behind a group. None of them has run, so a rollback passes over
// them. A cancellation, or the undoing of a change, does return to the one before, but that must then go on waiting.

// noteBar keeps Step.Barred, since a report no longer says why a step waited once that has been superseded.
func (current) noteBar(u *update, pair *Pair, step *Step) {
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

// barred gives a test of whether a step was kept from beginning until the next one took its place. It must be asked of steps newest first.
func (current) barred(l *Ledger, pair *Pair, now int64) func(Step) bool {
	replaced := now
	return func(step Step) bool {
		until := replaced
		replaced = min(replaced, max(step.Saved, step.NotBefore))
		if step.retreats() || step.Hotfix != nil && step.Action != api.Deploy || step.Required || step.Purge || step.Lost {
			return false
		}
		reason, _ := pair.reportedWait(step)
		switch {
		case step.Outcome.State == message.Superseded:
			return step.Barred || l.untimely(pair, step, until)
		case step.Settled(), pair.Begun(step):
			return false
		}
		return reason == message.ForGroup || pair.Reported().Hold != "" || pair.site.Report.Hold != "" || l.untimely(pair, step, until)
	}
}

// untimely reports whether a freeze or its window has kept a step from beginning all the while until some time.
func (l *Ledger) untimely(pair *Pair, step Step, until int64) bool {
	if pair.PassesCalendar(step) {
		return false
	}
	from := max(step.Saved, step.NotBefore)
	if _, waits := pair.reportedWait(step); waits {
		from = max(from, pair.site.Moment.Observed)
	}
	cluster, _ := l.fleet.Cluster(pair.Cluster)
	work := message.WorkOf(l.OriginOf(pair.Cluster, pair.App, step).SpecOn(pair.Cluster), cluster.Machines, step.Action == api.Deploy || step.Resumes)
	begins, _ := pair.site.Calendar().Admits(api.Unix(from), work, 0)
	return begins.Unix() > max(from, until)
}

// resume has a cancellation, or the undoing of a change, leave the deploy that it returns to as that was, if it has yet to begin.
// Leave to break a freeze was given for going back, and does not let that deploy through.
func (current) resume(l *Ledger, pair *Pair, step *Step) {
	defer l.rejoin(pair, step)
	for _, target := range slices.Backward(pair.Steps) {
		if target.Origin != step.Origin || step.Origin == 0 {
			continue
		}
		if step.Resumes = !target.Settled() && !pair.Begun(target) && (target.Action == api.Deploy || target.Resumes); !step.Resumes {
			return
		}
		if newest := pair.Newest(); l.untimely(pair, target, step.Saved) && l.untimely(pair, newest, step.Saved) || target.BreaksFreeze {
			step.BreaksFreeze = target.BreaksFreeze
		}
		return
	}
}
