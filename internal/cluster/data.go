package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/homes"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
)

// Package homes decides where each stateful replica's data is, and whether it may be used.
// The controller records those decisions, and gives the orders.

func (c *Controller) homesView(a *tracked, value known.App) homes.View {
	r, site, v := a.Record, c.keeper.Site(), c.view(a)
	view := homes.View{
		App: a.Name, Value: value, Machines: make([]homes.Machine, len(c.machines)), Good: r.Good, Target: r.Target(),
		Rolling: r.Phase.InProgress(), Removed: r.Removed, Declared: site.Declared, ByHand: site.Declaration.ByHand, Booting: !c.passed(0, c.wall(place.Hiccup)),
		Rank: func(version *order.Version) []int { return v.Best(version, len(c.machines), nil) },
		Copy: func(version *order.Version, machine int) order.Copy {
			return c.copyFor(a, version.Spec.Restore, machine)
		},
	}
	var empty order.Slot
	for index := range c.machines {
		m := &c.machines[index]
		seen := homes.Machine{
			Slot: &empty, FirstEpoch: m.FirstEpoch, StartEpoch: m.StartEpoch, Present: m.Present, Heard: m.Heard, Copied: m.Copied, Drained: c.controls.excused(index), Retired: c.controls.retired(index),
			Restarting: !m.Present && !c.passed(m.Since, c.wall(place.Hiccup)), Rebooting: !m.Present && !c.passed(m.Since, c.grace()),
		}
		seen.MayRun = v.MayRunOn(index)
		if s := a.Slots[index]; s != nil {
			seen.Slot, seen.Stopping = &s.Slot, v.Stopping(s)
		}
		view.Machines[index] = seen
	}
	return view
}

// trackHomes keeps the homes level with what the machines have, in any phase. It reports whether it is recording.
func (c *Controller) trackHomes(a *tracked) bool {
	if a.Record.Replicated() == nil && len(a.Known.Homes.Machines)+len(a.decisions) == 0 && !a.Known.HomesForgotten() {
		return false
	}
	for _, home := range a.Known.Homes.Machines { // a lower count may have dropped it
		if home != known.NoHome {
			c.track(home + 1)
		}
	}
	c.noteNewest(a)
	if doubts := c.doubts(a); !slices.Equal(doubts, a.doubts) {
		a.doubts = doubts
		c.reporter.changed(true)
	}
	view := c.homesView(a, a.Known)
	if !c.office.CanRecord() || c.stepDecision(a, view) || c.giveUpForRestore(a, view) {
		return a.committing
	}
	if recalled, losses, changed := view.Recall(); changed {
		c.recordLosses(losses)
		c.recordHomes(a, recalled)
	} else if followed := view.Followed(); !slices.Equal(followed, a.Known.Homes.Machines) {
		c.recordHomes(a, view.Moved(followed))
	} else if unwaived, changed := view.Unwaived(a.Known.Homes.Waiver.Absence != 0 && c.outbox.HeardEnough()); changed {
		c.recordHomes(a, unwaived)
	} else if written, changed := view.Written(); changed {
		c.recordHomes(a, written)
	} else if used, losses, changed := view.Mileage(); changed {
		c.recordLosses(losses)
		c.recordHomes(a, used)
	} else {
		losses := view.Losses()
		c.recordLosses(losses)
		for _, machine := range view.Outdated() {
			c.orderIfHomesStand(a, a.Slots[machine], order.Order{Retag: order.Stale})
		}
		for index, m := range view.Machines {
			if s, mark := a.Slots[index], m.Awaits(losses); mark != 0 && s.Acknowledged() {
				told := known.Site{Losses: c.keeper.Site().Losses.With(losses...)}
				c.keeper.Record(known.Value{Site: &told}, func() {
					if c.office.Established && a.Slots[index] == s && c.atHand(index) && s.Acknowledged() {
						c.order(a, s, order.Order{Noted: mark})
					}
				})
			}
		}
	}
	return a.committing
}

func (c *Controller) recordHomes(a *tracked, next known.Homes) {
	a.Settling = next.Machines
	for _, home := range next.Machines {
		if c.atHand(home) {
			c.slot(a, home) // by which other apps find it
		}
	}
	c.recordValue(a, known.App{Homes: next.Revise(c.keeper.Site(), next.Machines)}, func() { c.agree(a) })
}

func (c *Controller) recordLosses(losses []message.Loss) {
	c.reviseLosses(c.keeper.Site().Losses.With(losses...))
}

func (c *Controller) reviseLosses(next known.Losses) {
	if !slices.Equal(next, c.keeper.Site().Losses) {
		c.keeper.Record(known.Value{Site: &known.Site{Losses: next}}, func() {})
	}
}

// settleHomes gives a home to each replica that has none. It reports whether it is recording, or the version must wait.
func (c *Controller) settleHomes(a *tracked, version *order.Version) bool {
	if !version.Spec.Stateful && !mayAwaitData(a.Record) {
		return false
	}
	view := c.homesView(a, a.Known)
	// The last good version waits too. Healed on another machine, it would draw the home there.
	if _, waits := view.Awaited(); waits {
		c.permitRestarts(a, c.present(a))
		return true
	}
	if !version.Spec.Stateful {
		return false
	}
	machines, setAside := view.Settle(version)
	for _, machine := range place.MayClear(c.view(a), version, machines, setAside) {
		c.orderIfHomesStand(a, c.slot(a, machine), order.Order{Stop: true, SetAside: true})
	}
	a.Settling = nil
	if !slices.Equal(machines, a.Known.Homes.Machines) {
		c.recordHomes(a, view.Moved(machines))
	}
	// A hook or a run that is claimed, and then cannot start, would keep every later generation waiting.
	claims := version.Spec.Job || a.Record.Phase == app.Hooking && version == a.Record.Version
	return a.committing || claims && len(view.Doubts(version)) > 0
}

// orderIfHomesStand asks the keepers before it has a machine give up the app's data, since
// a leader that was deposed unawares would take a replica's new home for a machine to clear.
func (c *Controller) orderIfHomesStand(a *tracked, s *place.Slot, o order.Order) {
	if s.Clearing || s.Version == 0 && s.Busy || !s.Acknowledged() {
		return
	}
	s.Clearing = true
	decidedOn := a.Known.Homes
	c.consult(a, func(value known.App, err error) {
		s.Clearing = false
		if err == nil && value.Homes.Compare(decidedOn) == 0 && a.Slots[s.Machine] == s && c.atHand(s.Machine) {
			c.order(a, s, o)
		} else {
			c.wake.Within(c.wall(commitRetry))
		}
	})
}

// mayStartReplica gives the number of the replica that a machine may start. A hook or run that was
// claimed there is called off if a doubt has come up since, or a declaration has dropped the homes.
// Those are recalled only once no claim is open, so it would wait for ever.
func (c *Controller) mayStartReplica(a *tracked, s *place.Slot, ask uint64, value known.App) (replica int, may bool) {
	view := c.homesView(a, value)
	cannotStart := view.InDoubt(s.Machine) || !slices.Contains(value.Homes.Machines, s.Machine)
	if forHook := ask == s.Hook.Ask && s.Acknowledged(); c.office.Established && cannotStart && forHook {
		c.order(a, s, order.Order{CancelHook: true})
	}
	return view.MayStart(s.Machine)
}

func (c *Controller) doubts(a *tracked) []message.DataDoubt {
	if version := a.Record.Replicated(); version != nil {
		return c.homesView(a, c.keeper.App(a.Name)).Doubts(version)
	}
	return nil
}

func (c *Controller) vacated(a *tracked) message.Bitmap {
	if len(a.Known.Homes.Machines) == 0 && a.Known.Floor.Vacated.Machines == "" {
		return nil
	}
	return c.homesView(a, a.Known).Vacated()
}

// mayAwaitData reports whether an app's target is stateful, or may be the first since a removal. Others need no homesView.
func mayAwaitData(r *app.Record) bool {
	return app.IsStateful(r.Target()) || r.Phase.Undecided() && r.Good == nil && r.Removed > r.Purged
}

// dataObstacle says what the app's replicas wait for on account of their data, if anything.
func (c *Controller) dataObstacle(a *tracked) string {
	if mayAwaitData(a.Record) {
		return c.homesView(a, c.keeper.App(a.Name)).Obstacle(a.Record.Target())
	}
	return ""
}

// laterData is app.Unreached.LaterData for a generation that is about to settle.
func (c *Controller) laterData(a *tracked) []int {
	if !mayAwaitData(a.Record) {
		return nil
	}
	return c.homesView(a, a.Known).LaterData()
}

// laterDataNote says so if the generation has started without what may be its latest data.
func laterDataNote(r *app.Record) string {
	if left := r.Unreached; left.Generation == r.Generation && len(left.LaterData) > 0 {
		return fmt.Sprintf("it has started without machine %d, which may have later data from before its removal", left.LaterData[0])
	}
	return ""
}

// decision is a request to adopt or discard a machine's data.
type decision struct {
	message.Request
	done func(error)
	// decided is set once its homes are being recorded. Its Retag is cleared once that has been ordered.
	decided *homes.Decision
}

// decideData is Crew.Decide with no entry in the crew's log, as for the ground's request.
func (c *Controller) decideData(request message.Request, done func(error)) {
	switch a := c.apps[request.App]; {
	case !c.office.Established:
		done(c.office.Refusal())
	case a == nil:
		done(fmt.Errorf("this cluster has no app %q", request.App))
	case request.Machine < 0 || request.Machine >= c.size:
		done(fmt.Errorf("this cluster's machines are 0 to %d", c.size-1))
	default:
		a.decisions = append(a.decisions, &decision{Request: request, done: done})
		c.touch(a)
	}
}

// stepDecision takes the oldest decision one step, and reports whether there is one.
func (c *Controller) stepDecision(a *tracked, view homes.View) bool {
	if len(a.decisions) == 0 {
		return false
	}
	d := a.decisions[0]
	finish := func(err error) {
		a.decisions = a.decisions[1:]
		c.touch(a)
		d.done(err)
	}
	switch {
	case d.decided == nil:
		decided, err := view.Discard(d.Machine)
		if d.Action == message.Adopt {
			decided, err = view.Adopt(d.Machine, d.Replica)
		}
		d.decided = &decided
		if err != nil {
			finish(err)
		} else {
			c.recordHomes(a, decided.Homes)
		}
	case !c.atHand(d.Machine):
		finish(fmt.Errorf("machine %d went out of reach meanwhile; see the app's status before you ask again", d.Machine))
	case d.decided.Retag != 0:
		c.order(a, c.slot(a, d.Machine), order.Order{Retag: d.decided.Retag, Generation: d.decided.Since})
		d.decided.Retag = 0
	case c.slot(a, d.Machine).Acknowledged():
		finish(nil)
	}
	return true
}
