package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/cluster/turn"
	"lodestar/internal/protocol/message"
)

// A job has no instances. One without a schedule is its generation's hook. One
// with a schedule settles once a machine has its release, and each run is then
// claimed in the app's value before it starts, as a hook is.

// clockDoubt is how far a run may lie in the future and still be believed.
const clockDoubt = turn.ClockDoubt

// runIfDue reports whether it has claimed a run for a slot.
func (c *Controller) runIfDue(a *tracked, job *order.Version, s *place.Slot) bool {
	if v := c.view(a); slices.ContainsFunc(v.MayHaveForgottenRun(v.App), func(machine int) bool { return !c.mustHaveEnded(known.TermsOf(job), machine) }) {
		return false
	}
	free := !s.Hook.State.Open() && !c.controls.holds(a.Name)
	if run, refuted := c.redatedRun(a, job); refuted {
		c.recordValue(a, known.App{Run: run}, func() {})
	} else if c.mayHaveSkipped(a, job) {
		c.endRun(a, c.nextRun(a, job, s), message.RunUnknown, "it may have been skipped: it fell due while the cluster's record was lost or out of reach", nil)
	} else if free && c.due(a, job) && c.view(a).NeedDown(job.Spec) == "" {
		c.recordValue(a, known.App{Run: c.nextRun(a, job, s)}, func() {})
	}
	return a.committing
}

// inForceSince is when the schedule of a job that is about to settle came into force.
func (c *Controller) inForceSince(a *tracked, job *order.Version) int64 {
	switch r, runs := a.Record, runsOf(a); {
	case !app.Scheduled(job) || r.Good != nil && r.SettledSchedule() != job.Spec.Schedule || c.mayHaveJumped(r):
	case r.ScheduledBy == r.Generation && r.Version.Spec.Schedule != job.Spec.Schedule: // the crew has reverted another
	case r.Good != nil && r.ScheduledBy >= r.Proven && r.ScheduledBy > max(r.Removed, r.Purged):
		return min(r.Scheduled, c.now())
	case runs.Count > 0: // the record has lost it
		return min(runs.Last, c.now())
	}
	return c.now()
}

// correction is how many seconds the cluster's time is ahead of this controller's own clock.
// Each leader finds that out anew, so the time can jump by the clock's whole error.
func (c *Controller) correction() int64 {
	return int64(c.node.Now().Sub(c.loop.Now()).Round(time.Minute).Seconds())
}

// jumpedSince reports whether the cluster's time has jumped forward since it had some correction.
func (c *Controller) jumpedSince(correction int64) bool {
	return c.correction()-correction > int64(clockDoubt.Seconds())
}

func (c *Controller) noteClock(r *app.Record) {
	r.Correction, r.Seconded = c.correction(), c.node.TimeIsSeconded()
}

// mayHaveJumped is jumpedSince for the record's correction. Where others agreed
// with the time both then and now, only the leader's own clock has changed.
func (c *Controller) mayHaveJumped(r *app.Record) bool {
	return c.jumpedSince(r.Correction) && (!r.Seconded || !c.node.TimeIsSeconded())
}

// runsOf leaves out those from before the app was last removed.
func runsOf(a *tracked) message.Runs {
	if run := a.Known.Run; run.Claim.ID == 0 || run.Claim.Generation > max(a.Record.Removed, a.Record.Purged) {
		return run.Runs
	}
	return message.Runs{}
}

// shownRuns is runsOf for a report. Failures say nothing against a return to a deploy from before them all.
func shownRuns(a *tracked) message.Runs {
	runs := runsOf(a)
	runs.Failing = runs.Failing && a.Record.TargetOrigin() >= a.Known.Run.Blamed
	return runs
}

// due reports whether a time of the schedule has passed since the last run, and while it
// was in force. However many were missed, one run makes up for them.
func (c *Controller) due(a *tracked, job *order.Version) bool {
	now, runs := c.node.Now(), runsOf(a)
	if removed := max(a.Record.Removed, a.Record.Purged); a.scheduledAt.IsZero() || a.scheduledAt.After(now) || a.scheduledAfter != removed || c.jumpedSince(a.scheduledCorrection) {
		a.scheduledAt, a.scheduledAfter = now, removed
	}
	a.scheduledCorrection = c.correction()
	since := time.Unix(runs.Last, 0)
	if runs.Count == 0 || since.After(now.Add(clockDoubt)) {
		since = a.scheduledAt
	} else if since.After(now) && a.Known.Run.Covered.Schedule == job.Spec.Schedule { // that says which of the times to come have had a run
		since = slices.MaxFunc([]time.Time{since.Add(-clockDoubt), a.scheduledAt}, time.Time.Compare)
	}
	// The first time may have passed under another leader, or none.
	if from := time.Unix(a.Record.Scheduled, 0); !from.After(now) && (from.After(since) || runs.Count == 0 && a.Record.ScheduledBy == a.Record.Generation) {
		since = from
	}
	// Another schedule was in force until then.
	if r := a.Record; r.Phase.Undecided() && r.SettledSchedule() != job.Spec.Schedule && r.Dropped.Until <= now.Unix() {
		since = time.Unix(max(since.Unix(), r.Dropped.Until), 0)
	}
	// The keepers that the crew gave up may have seen to any time before that.
	if givenUp := time.Unix(c.givenUpAt(a), 0); givenUp.After(since) {
		since = givenUp
	}
	// The ground may have heard of a later run than is remembered here.
	if heard := time.Unix(a.Known.Floor.Attended, 0); heard.After(since) && !heard.After(now.Add(time.Minute)) {
		since = heard
	}
	passed := func(since time.Time, late int64) bool {
		next := nextUncovered(job, c.covered(a, job), since)
		return !next.IsZero() && c.reached(next.Unix()+late)
	}
	// A time that a jump may have passed over counts only once it would have come without the jump.
	if c.mayHaveJumped(a.Record) && a.scheduledAt.After(since) {
		return runs.State == message.RunDeclined || passed(a.scheduledAt, 0) || passed(since, c.correction()-a.Record.Correction)
	}
	return runs.State == message.RunDeclined || passed(since, 0)
}

// mayHaveSkipped reports whether a time of the schedule has had no run that is known, and keepers that were given up may have seen to it.
// If a later time is due, its run makes up for that.
func (c *Controller) mayHaveSkipped(a *tracked, job *order.Version) bool {
	givenUp, since := c.givenUpAt(a), max(runsOf(a).Last, a.Record.Scheduled)
	if floor := a.Known.Floor; floor.Attended != 0 && runsOf(a).Count == 0 && a.Record.ScheduledBy <= floor.Settled { // it began anew after a loss
		givenUp, since = max(givenUp, since), min(since, floor.Attended)
	}
	since = max(since, a.Known.Floor.Attended)
	if since == 0 || givenUp <= since || givenUp > c.now() {
		return false
	}
	next := nextUncovered(job, c.covered(a, job), time.Unix(since, 0))
	return !next.IsZero() && next.Unix() <= givenUp && !c.due(a, job)
}

func (c *Controller) nextRun(a *tracked, job *order.Version, s *place.Slot) known.Run {
	run := known.Run{Declared: max(a.Known.Run.Declared, c.keeper.Site().Declared), Number: a.Known.Run.Number + 1, Runs: runsOf(a), Blamed: a.Known.Run.Blamed}
	run.Claim = known.Claim{ID: c.loop.Rand().Uint64() | 1, Generation: a.Record.Generation, Machine: s.Machine, Incarnation: c.machines[s.Machine].Incarnation}
	run.Covered, run.Terms = c.coveredByRun(a, job), known.TermsOf(job)
	run.Runs.Count += uint64(oneIf(run.Runs.State != message.RunDeclined))
	run.Runs.Last, run.Runs.State = c.now(), message.RunOpen
	return run
}

// followRun sees an open run to its end, and reports whether there is one. Nothing
// else happens to the app meanwhile, so no two runs overlap, nor a run and a purge.
func (c *Controller) followRun(a *tracked) bool {
	run, job := a.Known.Run, a.Record.InForce()
	if run.Runs.State != message.RunOpen {
		return false
	}
	claim, wanted := run.Claim, a.Known.May().Hook == run.Claim.ID && app.Scheduled(job)
	lost := func(why string) { c.closeRun(a, message.RunUnknown, "its outcome is unknown: "+why, nil) }
	if claim.ID == 0 {
		if !slices.ContainsFunc(c.present(a), func(s *place.Slot) bool { return s.Hook.State == order.HookRunning }) {
			lost("two controllers claimed it")
		}
		return true
	}
	if c.givenUp(a, claim.Machine, claim.Incarnation) {
		lost(fmt.Sprintf("machine %d was retired", claim.Machine))
		return true
	}
	if !c.canAnswerFor(claim.Machine, claim.Incarnation) {
		c.noteStuck(a, c.view(a).AwaitedRun() != "")
		if terms := cmp.Or(run.Terms, known.TermsOf(job)); terms == (known.Terms{}) || c.mustHaveEnded(terms, claim.Machine) {
			lost(fmt.Sprintf("machine %d went silent", claim.Machine))
		}
		return true
	}
	s := c.slot(a, claim.Machine)
	switch state := s.Hook.State; {
	case s.Hook.ID == claim.ID && state == order.HookSucceeded:
		if !c.noteWork(a, claim, job) {
			c.closeRun(a, message.RunSucceeded, "", nil)
		}
	case s.Hook.ID == claim.ID && state == order.HookFailed && s.Hook.Failure != nil:
		c.closeRun(a, message.RunFailed, fmt.Sprintf("on machine %d: %s", s.Machine, s.Hook.Failure.Problem), s.Hook.Failure)
	case s.Hook.ID == claim.ID && state == order.HookDeclined:
		c.shunDecliner(a, s)
		c.closeRun(a, message.RunDeclined, "", nil)
	case s.Hook.ID == claim.ID && c.postpone(a, s, job):
	case s.Hook.ID == claim.ID && state.Open() && wanted:
		c.permitHook(a, s, job)
	case state.Open():
		c.cancelStrayHooks(a, []*place.Slot{s})
	case s.Hook.ID == claim.ID || c.machines[claim.Machine].Incarnation != claim.Incarnation || !wanted:
		lost(fmt.Sprintf("machine %d lost track of it", claim.Machine))
	default:
		version := *job
		version.Spec = job.Spec.AsRun()
		c.order(a, s, order.Order{Hook: &order.Hook{ID: claim.ID, Generation: claim.Generation, Version: version}})
	}
	return true
}

// mustHaveEnded reports whether a run on a silent machine is over. Its shim stops it at its timeout,
// and kills it after its grace period. It dies with that shim. But its machine may only be paused, so that takes onSilence: giveUp.
func (c *Controller) mustHaveEnded(terms known.Terms, machine int) bool {
	longest := time.Duration(terms.Timeout) + c.wall(terms.Stop+place.Hiccup)
	return !terms.Waits && c.passed(silentSince(c, machine), longest+c.grace())
}

// silentSince is the latest that a machine which is out of reach can have begun something. An earlier leader may have reached it long after this one lost it.
func silentSince(c *Controller, machine int) time.Duration {
	return max(c.machines[machine].Since, c.tenureSince)
}

// noteWork has the keepers record where a job has succeeded, before its claim is closed.
// With no instances, nothing else shows where its latest data is. It reports whether it is recording.
func (c *Controller) noteWork(a *tracked, claim known.Claim, job *order.Version) bool {
	last, run := a.Known.Worked, a.Known.Run
	now := known.Worked{Generation: claim.Generation, Declared: run.Declared, Run: run.Number, Machine: claim.Machine, Once: claim.ID != run.Claim.ID}
	if job != nil {
		now.Lineage = known.Lineage(job)
	}
	news := now.Generation != last.Generation || now.Machine != last.Machine || now.Lineage != last.Lineage
	if news && now.Compare(last) > 0 {
		c.recordValue(a, known.App{Worked: now}, func() { c.reporter.changed(true) }) // a wave may be waiting
	}
	return a.committing
}

func (c *Controller) closeRun(a *tracked, state message.RunState, why string, failure *order.Failure) {
	c.endRun(a, a.Known.Run, state, why, failure)
}

func (c *Controller) endRun(a *tracked, run known.Run, state message.RunState, why string, failure *order.Failure) {
	run.Runs.State = state
	if why != "" {
		if origin := a.Record.GoodOrigin(); !run.Runs.Failing || origin < run.Blamed {
			run.Blamed = origin
		}
		run.Runs.Failures, run.Runs.Failed, run.Runs.Why = run.Runs.Failures+1, run.Runs.Last, truncate(why, app.LongestNote)
	}
	run.Runs.Failing = why != "" || run.Runs.Failing && state != message.RunSucceeded
	c.recordValue(a, known.App{Run: run}, func() {
		// The log also orders reports, so this entry makes the next one news.
		c.change(a, func(r *app.Record) {
			c.noteClock(r)
			c.keepLog(r, run.Claim.Machine, failure)
		})
	})
}
