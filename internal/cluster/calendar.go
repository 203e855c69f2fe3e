package cluster

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// The calendar decides only when a generation or a restart begins. What has begun goes on, as do
// healing, reverts and scheduled runs: a rollout that stood half done for a week would be worse.

// takeCalendar calls then once the keepers have recorded a calendar, or a later one, unless this controller ceases to lead.
func (c *Controller) takeCalendar(calendar message.Calendar, then func()) {
	if calendar.Version <= c.calendar.Version {
		then()
		return
	}
	tenure := c.office.Number
	c.keeper.Record(known.Value{Site: &known.Site{Calendar: calendar}}, func() {
		if tenure != c.office.Number {
			return
		}
		c.calendar = c.calendar.Merge(calendar)
		c.reporter.changed(true)
		c.wake.Within(0)
		then()
	})
}

// awaitsCalendar says what keeps some work from beginning now, if anything. The apps take a step when that ends.
func (c *Controller) awaitsCalendar(work message.Work) (reason message.Reason, waits bool) {
	calendar, margin := c.calendar.Merge(c.keeper.Site().Calendar), message.FreezeMargin
	if len(calendar.Freezes) > 0 && !c.node.TimeIsSeconded() {
		margin = clockDoubt
	}
	now := c.node.Now()
	begins, freeze := calendar.Admits(now, work, margin)
	if !begins.After(now) {
		return 0, false
	}
	// The clock may be put right meanwhile, or be seconded.
	const lookAgain = 10 * time.Minute
	left := min(begins.Sub(now), time.Hour)
	if margin == clockDoubt {
		left = min(left, lookAgain)
	}
	c.wake.Within(left)
	if freeze.ID != 0 {
		return message.ForFreeze, true
	}
	return message.ForWindow, true
}

// untimely is awaitsCalendar for a waiting intent.
func (c *Controller) untimely(r *app.Record, intent message.Intent) (reason message.Reason, waits bool) {
	if r.PassesCalendar(intent, c.reached) {
		return 0, false
	}
	reason, waits = c.untimelyForUsers(r, intent)
	if waits {
		return reason, true
	}
	work := r.WorkOf(intent, c.size)
	// After a loss nothing older may start, so an app that is down would stay so until its window.
	serves := func(s *place.Slot) bool { return s.Phase >= order.Healthy }
	if r.Behind() && !slices.ContainsFunc(c.present(c.app(r.App)), serves) {
		work.Window = spec.Window{}
	}
	// Its group starts in turn, and a freeze must not fall between a migration and the app that needs it.
	for _, name := range slices.Sorted(maps.Keys(intent.Ties.Group)) {
		if other := c.apps[name]; other != nil && name != r.App {
			work.Length += other.Record.TimeFor(intent.Ties.Group[name], c.size)
		}
	}
	return c.awaitsCalendar(work)
}

// restartWaits reports whether the crew, the calendar or a want of keepers keeps a restart from beginning.
// Half recorded, it would keep the app from healing.
func (c *Controller) restartWaits(request message.Request) bool {
	if c.controls.holds(request.App) || !c.office.CanRecord() {
		return true
	}
	a := c.apps[request.App]
	if request.BreaksFreeze || a == nil || a.Record.Target() == nil || a.Record.Restart >= request.ID {
		return false
	}
	running := a.Record.Target().Spec
	_, waits := c.awaitsCalendar(message.RestartOf(running, c.size))
	return waits && !running.Job
}
