package cluster

import (
	"cmp"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
)

// healUnrecorded replaces lost replicas while a write waits for keepers that are down, which it may do for good.
// A pause, say, has no bearing on what has settled. Each start still needs its permit from the keepers that are left.
func healUnrecorded(c *Controller, a *tracked) {
	r, value := a.Record.Clone(), c.keeper.App(a.Name)
	r.RequestRestart(value.Restart) // if that is the write, permits already go by it
	settled := r.Phase == app.Running || r.Phase == app.Failed
	moves := r.Target() != nil && !r.Target().Spec.Stateful
	if !settled || !moves || r.Behind() {
		return
	}
	stands := value.Begun.Generation == r.Generation && value.AtRest() && value.May().Allows(r.Target().ID)
	if !stands || value.Failed() != (r.Phase == app.Failed) {
		return
	}
	v := c.view(a)
	v.App = new(a.App)
	v.Record = r
	plan := place.Want(*v)
	c.wakeAt(plan.WakeAt)
	c.move(a, place.Moves(v.Present(), plan.Places, plan.Budget))
}

// view is the site and one app as they are now. Whatever it finds to be only a
// matter of time brings another step then.
func (c *Controller) view(a *tracked) *place.View {
	site := c.keeper.Site()
	c.clock.Now = c.loop.Elapsed()
	return &place.View{App: &a.App, Clock: &c.clock, Site: place.Site{
		Machines: c.machines, Size: c.size, Apps: c.placed,
		Controls: site.Controls, InDoubt: site.Doubt.Open(), Rebuilt: site.Declared * uint64(oneIf(!site.Declaration.ByHand)), Level: levelOfApps(c),
	}}
}

// plan is what the app's machines should have. Orders and status both come from it.
func (c *Controller) plan(a *tracked, waiting ...*order.Version) place.Plan {
	v := c.view(a)
	v.Waiting, v.DataObstacle = waiting, c.dataObstacle(a)
	v.Untimely = lateNote(c, v)
	return place.Want(*v)
}

// planWithHomes first gives homes to the versions that the plan may start. It may be recording those.
func (c *Controller) planWithHomes(a *tracked) place.Plan {
	var waiting []*order.Version
	if target := a.Record.Target(); c.view(a).NeedsHomes() && c.settleHomes(a, target) {
		waiting = append(waiting, target)
	}
	plan := c.plan(a, waiting...)
	if plan.FallbackNeedsHomes && !a.committing && c.settleHomes(a, plan.Fallback) {
		return c.plan(a, append(waiting, plan.Fallback)...)
	}
	return plan
}

// pursue carries out as much of the app's plan as it can, and records how far that has come.
func (c *Controller) pursue(a *tracked) {
	r, v := a.Record, c.view(a)
	if lost := v.Lost(); !slices.Equal(lost, r.Lost) && c.office.CanRecord() {
		c.change(a, func(r *app.Record) { r.Lost = lost })
		return
	}
	place.NoteUnfit(r, v.Present())
	plan := c.planWithHomes(a)
	c.wakeAt(plan.WakeAt)
	awaitsClock := plan.Runner != nil && c.repeatedTimes(a, plan.Job) != ""
	c.noteStuck(a, plan.Reason.Stuck || awaitsClock || v.AwaitedRun() != "" || r.Phase == app.Rolling && c.juryOf(a).awaited().Stuck)
	switch {
	case a.committing:
		return
	case plan.Reached == place.Ready:
		c.change(a, func(r *app.Record) { r.Untried, r.Unplaced = false, false })
		return
	case plan.Reached == place.Passed:
		c.change(a, func(r *app.Record) { r.Passed = true })
		return
	}
	c.move(a, place.Moves(v.Present(), plan.Places, plan.Budget))
	if r.Phase.InProgress() {
		c.warn(a, place.Next(a.Slots, plan.Places, plan.Budget))
		keepRound(c, a, plan)
	}
	switch {
	case r.Target() == nil:
		c.markEmpty(a, plan.Reached == place.Done)
	case plan.Reached == place.Done && r.JudgedByUsers():
		c.juryOf(a).finish()
	case plan.Reached == place.Done && c.isOutrun(a):
	case plan.Reached == place.Done:
		c.finish(a)
	case plan.Runner != nil && c.runIfDue(a, plan.Job, plan.Runner):
	case r.Phase == app.Hooking && r.Hook == nil && !v.OnHold():
		c.claimHook(a, plan.HookSeat)
	}
}

// noteStuck schedules a report when that changes. It may do so by the passing of time alone.
func (c *Controller) noteStuck(a *tracked, stuck bool) {
	if stuck != a.stuck {
		a.stuck = stuck
		c.reporter.changed(false)
	}
}

// move gives the orders for each start and stop of an app's instances.
func (c *Controller) move(a *tracked, moves []place.Move) {
	for _, m := range moves {
		switch s := c.slot(a, m.Machine); m.Action {
		case place.Fetch:
			c.order(a, s, order.Order{Fetch: new(m.Version.Fetch())})
		case place.Run, place.Replace:
			// An instance is not stopped for one that would then wait for its permit.
			if m.Action == place.Run || !c.awaitsServices(a, m.Version) {
				c.order(a, s, order.Order{Run: m.Version})
			}
		case place.Permit:
			c.permitStart(a, s)
		case place.Stop:
			c.order(a, s, order.Order{Stop: true, Settled: emptied(a.Record)})
		}
	}
}

// catchUp tells machines of a purge that they have missed, and of a generation that judges their version anew.
func (c *Controller) catchUp(a *tracked, slots []*place.Slot) {
	r := a.Record
	if r.Phase == app.Removing && lateNote(c, c.view(a)) != "" {
		return
	}
	// While a purge is the newest generation, data of unknown age is older.
	purging := r.Phase == app.Removing && r.Purged == r.Generation
	for _, s := range slots {
		older := s.DataSince != 0 && s.DataSince < r.Purged
		// A purge that is repeated below the floor must not stop what came after it, since nothing could start again.
		passed := r.Behind() && s.Generation > r.Purged
		if (older || purging && s.Purged < r.Purged) && !passed {
			s.Purged = r.Purged
			c.order(a, s, order.Order{Stop: true, Purge: true, PurgedBy: r.Purged})
		}
		if awaitsJudging(s, r) && !r.Behind() {
			c.order(a, s, order.Order{})
		}
	}
}

// finish settles a generation whose instances have reached its target.
func (c *Controller) finish(a *tracked) {
	target := a.Record.Target()
	left := app.Unreached{Generation: a.Record.Generation, Machines: c.view(a).Unreached(), LaterData: c.laterData(a)}
	outlived, since := c.outlivedPurge(a), c.inForceSince(a, target)
	c.change(a, func(r *app.Record) {
		if r.Phase == app.Reverting && r.Note != "" && outlived != "" {
			r.Note = truncate(r.WithCause(outlived), app.LongestNote)
		}
		r.Unreached, r.Note = left, cmp.Or(r.Note, outlived)
		r.Finish(c.now())
		if app.Scheduled(target) {
			r.Scheduled, r.ScheduledBy = since, r.Generation
			c.noteClock(r)
		}
	})
}

// mark tells the machines how the generation settled, and ends needless fetches.
// It comes before the next generation can begin.
func (c *Controller) mark(a *tracked) {
	r, target := a.Record, a.Record.Target()
	if settled := r.Phase == app.Running || r.Phase == app.Failed; !settled || target == nil || r.Behind() {
		return
	}
	settled := order.Settled{Generation: r.Generation, Intent: r.Intent, State: r.Phase.State(), Good: target.ID, Homes: r.Homes, Watch: a.probation.watch()}
	settled.Revocable, settled.GivesBack = c.mayReturnToKubernetes(a), givesBack(r)
	for _, s := range c.present(a) {
		if s.Generation > r.Generation { // it ignores the order, which would be given again at each answer until heedMachines has its turn
			continue
		}
		marked := s.Settled.Generation == r.Generation && s.Settled.Good == target.ID && slices.Equal(s.Settled.Homes, r.Homes)
		marked = marked && !s.Settled.Left && (s.Settled.Watch == nil) == (settled.Watch == nil)
		marked = marked && (settled.Revocable || !s.Settled.Revocable) // an agent of release 3.0 never says that it is
		forRuns := app.Scheduled(target) && s.Fetch == target.Fetch().Key()
		if s.Version == target.ID && !marked {
			c.order(a, s, order.Order{Run: target, Settled: &settled})
		} else if s.Version == 0 && s.Fetch != 0 && !forRuns {
			c.order(a, s, order.Order{Stop: true})
		}
	}
}
