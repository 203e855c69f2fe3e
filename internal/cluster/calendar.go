package cluster

import (
	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
)

// The calendar decides only when a generation or a restart begins. What has changed anything goes on, as do
// healing, reverts and scheduled runs: a rollout that stood half done for a week would be worse.

// lateNotes are for a generation that has begun, and has yet to change anything.
var lateNotes = map[message.Reason]string{
	message.ForFreeze: "it could not start in time, and waits for the end of the freeze; to go on now, repeat its command with --break-freeze",
	message.ForWindow: "it could not start in time, and waits for its next window; to go on now, repeat its command with --break-freeze",
}

// lateNote says so if the calendar keeps an app's generation from its first act.
func lateNote(c *Controller, v *place.View) string {
	clock := clockOf(c)
	reason, waits := clock.Late(v, calendarOf(c))
	lookAgain(c, clock)
	if !waits {
		return ""
	}
	return lateNotes[reason]
}

// lateFiles says so if the calendar keeps a user from the generation of some Files that has begun.
func lateFiles(c *Controller, files *tracked, user *app.Record) string {
	clock := clockOf(c)
	reason, waits := clock.LateFor(c.view(files), user, calendarOf(c))
	lookAgain(c, clock)
	if !waits {
		return ""
	}
	return lateNotes[reason]
}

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

func calendarOf(c *Controller) message.Calendar { return c.calendar.Merge(c.keeper.Site().Calendar) }

// restartWaits reports whether the crew, the calendar or a want of keepers keeps a restart from beginning.
// Half recorded, it would keep the app from healing.
func (c *Controller) restartWaits(request message.Request) bool {
	if c.controls.holds(request.App) || !canRecord(c, request.App) {
		return true
	}
	a := c.apps[request.App]
	if request.BreaksFreeze || a == nil || a.Record.Target() == nil || a.Record.Restart >= request.ID {
		return false
	}
	running := a.Record.Target().Spec
	clock := clockOf(c)
	_, waits := clock.Awaits(calendarOf(c), message.RestartOf(running, c.size))
	lookAgain(c, clock)
	return waits && !running.Job
}
