package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/message"
)

// startHook fetches the release on every chosen machine, and names one of them
// in the log as the hook's. Only then may the hook start.
func (c *Controller) startHook(a *app, slots []*slot) {
	r := a.record
	if r.Generation <= r.Floor.Generation {
		c.change(a, func(r *record) {
			if r.Generation <= r.Floor.Settled {
				r.Phase = rolling
			} else {
				r.loseHook("the controllers lost their log", c.now())
			}
		})
		return
	}
	if c.settleHomes(a, r.Version, slots) {
		return
	}
	chosen := c.choose(a, r.Version, slots).chosen
	for _, s := range chosen {
		c.prefetch(a, s, r.Version)
	}
	// The hook goes where the app's data is, if any chosen machine has some.
	withData := slices.ContainsFunc(chosen, func(s *slot) bool { return s.DataSince != 0 })
	for _, s := range chosen {
		if s.Fetched && !s.Hook.State.Open() && (s.DataSince != 0) == withData {
			hook := &openHook{ID: c.loop.Rand().Uint64() | 1, Machine: s.machine, Incarnation: c.machines[s.machine].incarnation}
			c.change(a, func(r *record) { r.Hook = hook })
			return
		}
	}
}

// followHook sees an open hook to its end. It reports whether it committed.
func (c *Controller) followHook(a *app) bool {
	r := a.record
	hook, wanted := *r.Hook, r.Phase == hooking
	if hook.Machine >= len(c.machines) || c.desk.retired(hook.Machine) && !c.machines[hook.Machine].present {
		c.closeHook(a, order.HookStatus{State: order.HookLost})
		return true
	}
	m := &c.machines[hook.Machine]
	if !m.present {
		if wanted && c.passed(m.since, c.grace()) {
			// The hook stays open, since the machine may only be cut off.
			c.change(a, func(r *record) { r.loseHook(fmt.Sprintf("machine %d went silent", hook.Machine), c.now()) })
		}
		return a.committing
	}
	s := c.slot(a, hook.Machine)
	switch {
	case s.Hook.ID == hook.ID && !s.Hook.State.Open():
		c.closeHook(a, s.Hook)
	case s.Hook.ID == hook.ID && wanted && !c.behind(r, nil):
		c.permit(a, s, r.Version, s.Hook.Ask, &s.hookPermitted, r.Generation)
	case s.Hook.State.Open():
	case m.incarnation != hook.Incarnation || r.Generation <= r.Floor.Generation:
		c.closeHook(a, order.HookStatus{State: order.HookLost})
	case !wanted:
		c.closeHook(a, order.HookStatus{State: order.HookDeclined})
	default:
		ordered := order.Hook{ID: hook.ID, Generation: r.Generation, Version: *r.Version, Rollback: r.Rollback}
		if r.Good != nil {
			ordered.Previous = r.Good.Release
		}
		c.order(a, s, order.Order{Hook: &ordered})
	}
	return a.committing
}

// cancelStrayHooks calls off the hooks that wait for a permit which will not come.
func (c *Controller) cancelStrayHooks(a *app, slots []*slot) {
	r := a.record
	for _, s := range slots {
		wanted := r.Phase == hooking && r.Hook != nil && r.Hook.ID == s.Hook.ID && !c.behind(r, nil)
		if s.Hook.State == order.HookPending && !wanted && s.acknowledged() {
			c.order(a, s, order.Order{CancelHook: true})
		}
	}
}

func (c *Controller) closeHook(a *app, status order.HookStatus) {
	c.change(a, func(r *record) {
		machine := r.Hook.Machine
		if r.Hook = nil; r.Phase != hooking {
			return
		}
		switch status.State {
		case order.HookSucceeded:
			r.Phase = rolling
		case order.HookFailed:
			c.fail(r, "the hook", machine, status.Failure)
		case order.HookLost:
			r.loseHook(fmt.Sprintf("machine %d lost track of it", machine), c.now())
		default: // declined, so it can go to another machine
			if s := a.slots[machine]; s != nil {
				s.shunnedUntil, s.Fetch, s.Fetched = c.loop.Elapsed()+shunFor, 0, false
			}
		}
	})
}

// fail fails the current generation, and keeps the failure's log for the ground.
func (c *Controller) fail(r *record, what string, machine int, failure *order.Failure) {
	if failure == nil {
		failure = &order.Failure{Problem: "it failed"}
	}
	if len(failure.Tail) > 0 {
		r.addLog(message.Log{
			ID: c.loop.Rand().Uint32(), App: r.App, Generation: r.Generation, Machine: machine,
			Tail: failure.Tail, Dropped: failure.Dropped,
		})
	}
	r.fail(fmt.Sprintf("%s on machine %d: %s", what, machine, failure.Problem), c.now())
}
