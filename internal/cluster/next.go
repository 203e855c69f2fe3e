package cluster

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/place"
	"lodestar/internal/cluster/turn"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// burst is how long generations may go on displacing each other before one is
// left to finish. Most of a window's backlog arrives within it.
const burst = time.Minute

// next is the waiting intent to begin now. r is the app's record, or that with some changes.
func (c *Controller) next(a *tracked, r *app.Record) (message.Intent, bool) {
	if len(r.Waiting) == 0 {
		return message.Intent{}, false
	}
	v := turnsOf(c, a, r)
	intent, ok := v.Next()
	lookAgain(c, v.Clock)
	// Begun on too few keepers, it would keep the last good release from restarting.
	return intent, ok && canRecord(c, a.Name)
}

// obstacle says what a waiting intent waits for, if anything.
func (c *Controller) obstacle(a *tracked, r *app.Record, intent message.Intent) (reason message.Reason, waits bool) {
	v := turnsOf(c, a, r)
	reason, waits = v.Obstacle(intent)
	lookAgain(c, v.Clock)
	return reason, waits
}

func turnsOf(c *Controller, a *tracked, r *app.Record) *turn.View {
	view := c.view(a)
	return &turn.View{
		Clock: clockOf(c), Record: r, Place: view, Others: others{c, a, r},
		Calendar: calendarOf(c), Tickets: c.successes, Has: c.config.Depot.Has, BurstEnds: a.burstEnds,
		Barred: c.office.Bars(a.Name), OnHold: c.controls.holds(a.Name), Fetching: c.controls.fetches(a.Name),
		HookOpen: slices.ContainsFunc(view.Present(), func(s *place.Slot) bool { return s.Hook.State.Open() && !c.unstoppable(s) }),
	}
}

func clockOf(c *Controller) turn.Clock {
	return turn.Clock{Time: c.node.Now(), Seconded: c.node.TimeIsSeconded(), Elapsed: c.loop.Elapsed()}
}

// lookAgain has the apps take another step when an answer that depended on a clock may change.
func lookAgain(c *Controller, clock turn.Clock) {
	if clock.LookAgain != 0 {
		c.wake.Within(clock.LookAgain)
	}
}

// others is the turn.Others of one app.
type others struct {
	c *Controller
	a *tracked
	r *app.Record
}

func (o others) Group(intent message.Intent) spec.Needs { return o.c.awaitedGroup(intent) }

func (o others) TiedUp(intent message.Intent) (reason message.Reason, waits bool) {
	return o.c.tiedUp(o.a, o.r, intent)
}

func (o others) Outrun() bool { return o.c.isOutrun(o.a) }

func (o others) StillJudging(intent message.Intent) bool { return o.c.juryOf(o.a).holdsBack(intent) }

// awaitedGroup is an intent's group, less the members of an earlier change that the crew has reverted. The crew stops only the app that it names.
func (c *Controller) awaitedGroup(intent message.Intent) spec.Needs {
	group := maps.Clone(groupOf(c.apps, intent))
	maps.DeleteFunc(group, func(name string, member uint64) bool {
		other := c.apps[name]
		if other != nil && intent.Required && other.Record.PutsBack(member) { // its release may never come, and this one cannot be skipped
			return true
		}
		reverted := other != nil && other.Record.Generation == member && other.Record.Cause == message.ByCrew
		return reverted && other.Record.Ties.Group[intent.App] < intent.Generation
	})
	return group
}

// reached is turn.Clock.Reached. The apps take another step when it is.
func (c *Controller) reached(when int64) bool {
	clock := turn.Clock{Time: c.node.Now()}
	reached := clock.Reached(when)
	lookAgain(c, clock)
	return reached
}
