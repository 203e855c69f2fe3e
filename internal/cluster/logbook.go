package cluster

import (
	"fmt"
	"strings"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/binder"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// A controller's shelf takes leastShelf bytes at most, and shelfPerMachine for each machine.
const leastShelf, shelfPerMachine = 16 << 20, 256 << 10

// outageLife is how many seconds the summary prefers an outage to a later and shorter one.
const outageLife = 24 * 60 * 60

func newBinder(c *Controller) *binder.Binder {
	return binder.New(binder.Config{
		Loop: c.loop, KV: c.config.KV, Link: c.node, Net: c.net, Away: c.absences, Unnoticed: c.wall(unnoticed),
		Limit:   func() int64 { return leastShelf + shelfPerMachine*int64(c.size) },
		OnDisks: func() { c.reporter.changed(true) },
		Acknowledge: func(machine int, seq uint64) {
			c.send(machine, order.ToAgent{Ack: &logbook.Ack{Seq: seq, Time: c.now()}})
		},
	})
}

// Note adds an event to the logbook.
func (c *Controller) Note(event logbook.Event) {
	c.binder.Note(event)
}

// Sample adds readings of this controller's own computer.
func (c *Controller) Sample(readings []logbook.Reading) {
	c.binder.Sample(c.now(), readings)
}

// askForEntries is the part of a greeting that has a machine send its logbook.
func (c *Controller) askForEntries(index int) *logbook.Ack {
	c.binder.Forget(index)
	if c.office.Role != order.Leader {
		return nil
	}
	return &logbook.Ack{Time: c.now()}
}

// noteDeparture comes before a machine is marked as out of reach.
func (c *Controller) noteDeparture(index int) {
	c.binder.Forget(index)
	if !c.office.Established || !c.machines[index].Present {
		return
	}
	c.Note(logbook.Event{Kind: logbook.MachineDown, Source: lan.Machine(index).String()})
	for _, s := range c.machines[index].Slots {
		if a := c.apps[s.App]; s.Up() {
			a.lostSight = c.now()
		} else {
			a.lostSight = max(a.lostSight, s.Ailing)
		}
	}
}

// noteReturn comes before a machine is marked as in reach.
func (c *Controller) noteReturn(index int) {
	if m := c.machines[index]; c.office.Established && c.machinesHeard && !m.Up {
		c.Note(logbook.Event{Kind: logbook.MachineUp, Source: lan.Machine(index).String(), Since: c.timeOf(m.Since)})
	}
}

// timeOf converts a moment of this process to Unix seconds, and leaves 0 as it is.
func (c *Controller) timeOf(moment time.Duration) int64 {
	if moment == 0 {
		return 0
	}
	return c.now() - int64((c.loop.Elapsed()-moment)/time.Second)
}

func (c *Controller) noteCrew(action message.CrewAction) {
	if c.office.Established {
		c.Note(logbook.Event{Kind: logbook.Crew, App: action.App, Text: strings.TrimSuffix(action.Action+": "+action.Detail, ": ")})
	}
}

// noteDuty is for a duty that the ground has assigned. Its text stands alone, since a ground of 3.0 does not know the kind.
func (c *Controller) noteDuty(duty known.Duty, givenUp string) {
	text := strings.TrimSuffix(fmt.Sprintf("by an operator, %v: %s", duty.Action, givenUp), ": ")
	c.Note(logbook.Event{Kind: logbook.Duty, Source: lan.Machine(duty.Machine).String(), Text: text, Request: duty.Request})
}

// noteOutage comes before the news of a slot that ends one. It began when the last instance
// lost its health, or its machine. If nobody knows when that was, the result is empty.
func (c *Controller) noteOutage(a *tracked) (outage message.Outage) {
	outage.From, a.lostSight = a.lostSight, 0
	for _, s := range c.present(a) {
		outage.From = max(outage.From, s.Ailing)
	}
	outage.From = min(outage.From, c.now())
	c.Note(logbook.Event{Kind: logbook.Outage, App: a.Name, Generation: a.Record.Generation, Since: outage.From})
	if outage.From == 0 {
		return message.Outage{}
	}
	return message.Outage{From: outage.From, To: c.now()}
}

// outweighs reports whether an outage should replace an earlier one in the summary. It
// must be longer by a minute, or a crash loop would cost a log entry for each crash.
func outweighs(outage, earlier message.Outage) bool {
	stale := max(outage.To-earlier.To, earlier.To-outage.To) > outageLife
	return outage.To != 0 && (stale || outage.To-outage.From > earlier.To-earlier.From+60)
}

// summarize adds an app's part of the summary to its status.
func (c *Controller) summarize(a *tracked, tally place.Tally, status *message.AppStatus) {
	if status.LastDown != 0 && c.now()-status.LastDown <= outageMemory && status.LastDown-a.Record.Outage.To <= outageLife {
		status.Outage = a.Record.Outage
	}
	sum, streaks := &status.Exits, []message.Exits{}
	for _, s := range c.present(a) {
		if s.Exits.Count == 0 || s.Version != app.IDOf(tally.Version) {
			continue
		}
		sum.Count, streaks = sum.Count+s.Exits.Count, append(streaks, s.Exits)
		if s.Exits.Last >= sum.Last {
			sum.Last, sum.Problem = s.Exits.Last, s.Exits.Problem
		}
	}
	for _, exits := range streaks {
		if sum.Last-exits.Last <= message.StreakGap {
			sum.Streak = max(sum.Streak, exits.Streak)
		}
	}
}
