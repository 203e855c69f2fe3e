package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// claimHook claims the hook for a slot, if one is ready. Only then may it start. The keepers
// hold the claim first, so a later leader that finds no claim knows that the hook has not run.
func (c *Controller) claimHook(a *tracked, s *place.Slot) {
	r := a.Record
	if a.Known.Floor.Bars(app.HookGeneration(r)) {
		c.change(a, func(r *app.Record) {
			if c.succeededBefore(a) || app.RepeatsPastHook(r, a.Known.Floor) {
				r.Phase = app.Rolling
			} else {
				r.LoseHook("the cluster lost its record of it", c.now())
			}
		})
		return
	}
	if s != nil && !c.awaitsServices(a, r.Version) {
		hook := &app.OpenHook{ID: c.loop.Rand().Uint64() | 1, Machine: s.Machine, Incarnation: c.machines[s.Machine].Incarnation, Generation: r.Generation}
		c.change(a, func(r *app.Record) { r.Hook = hook })
	}
}

// followHook sees an open hook to its end. It reports whether it committed.
func (c *Controller) followHook(a *tracked) bool {
	r := a.Record
	hook, wanted := *r.Hook, a.Known.May().Hook == r.Hook.ID
	silent := !c.canAnswerFor(hook.Machine, hook.Incarnation)
	if c.givenUp(a, hook.Machine, hook.Incarnation) {
		c.closeHook(a, order.HookStatus{State: order.HookLost})
		return true
	}
	m := &c.machines[hook.Machine]
	if silent {
		// The claim stays open, since the machine may only be cut off. So the
		// generation can fail now, but it cannot go on.
		if r.Phase == app.Hooking && r.Version.Spec.Hooks.OnUnknown != spec.Continue && c.passed(silentSince(c, hook.Machine), c.grace()) {
			c.change(a, func(r *app.Record) { r.LoseHook(fmt.Sprintf("machine %d went silent", hook.Machine), c.now()) })
		}
		return a.committing
	}
	s := c.slot(a, hook.Machine)
	switch {
	case s.Hook.ID == hook.ID && s.Hook.State == order.HookSucceeded && r.Phase == app.Hooking && r.Version.Spec.Job && c.noteWork(a, c.claim(a), r.Version):
	case s.Hook.ID == hook.ID && !s.Hook.State.Open():
		c.closeHook(a, s.Hook)
	case s.Hook.ID == hook.ID && c.postpone(a, s, r.Version):
	case s.Hook.ID == hook.ID && wanted:
		c.permitHook(a, s, r.Version)
	case s.Hook.State.Open():
	case m.Incarnation != hook.Incarnation:
		c.closeHook(a, order.HookStatus{State: order.HookLost})
	case c.claim(a).Generation < r.Generation:
		c.closeHook(a, order.HookStatus{State: order.HookDeclined})
	default: // one that is not wanted is then called off, so that the agent itself declines it
		ordered := order.Hook{ID: hook.ID, Generation: r.Generation, Version: *r.Version, Rollback: r.Rollback}
		if r.Good != nil {
			ordered.Previous = r.Good.Release
		}
		c.order(a, s, order.Order{Hook: &ordered})
	}
	return a.committing
}

// postpone calls off a hook or a run that has yet to start when the crew's hold comes, or when
// it would wait for another app, and reports whether it is one. Once declined, it is claimed
// again when it can run. Meanwhile an open claim would keep every later generation waiting.
func (c *Controller) postpone(a *tracked, s *place.Slot, version *order.Version) bool {
	if s.Hook.State != order.HookPending {
		return false
	}
	crowdedOut := reserves(version) && version.Spec.Job && c.view(a).Misfit(version, s.Machine) != ""
	postponed := c.controls.holds(a.Name) || c.view(a).AwaitedNeed(version).Stuck || crowdedOut
	if postponed && s.Acknowledged() {
		c.order(a, s, order.Order{CancelHook: true})
	}
	return postponed
}

// shunDecliner sends the next claim elsewhere, unless the last one was called off. The app's data may be here.
func (c *Controller) shunDecliner(a *tracked, s *place.Slot) {
	if !c.controls.holds(a.Name) && !s.Hook.CalledOff {
		s.ShunnedUntil, s.Fetch, s.Fetched = c.loop.Elapsed()+shunFor, 0, false
	}
}

// cancelStrayHooks calls off the hooks that wait for a permit which will not come.
func (c *Controller) cancelStrayHooks(a *tracked, slots []*place.Slot) {
	for _, s := range slots {
		if s.Hook.State == order.HookPending && a.Known.May().Hook != s.Hook.ID && s.Acknowledged() {
			c.order(a, s, order.Order{CancelHook: true})
		}
	}
}

// claim is the open hook's.
func (c *Controller) claim(a *tracked) known.Claim {
	return a.Known.Claims[slices.IndexFunc(a.Known.Claims, func(claim known.Claim) bool { return claim.ID == a.Record.Hook.ID })]
}

func (c *Controller) closeHook(a *tracked, status order.HookStatus) {
	c.change(a, func(r *app.Record) {
		machine := r.Hook.Machine
		r.Closed = c.claim(a)
		r.Closed.State = known.Spent
		if status.State == order.HookDeclined {
			r.Closed.State = known.Declined
		}
		r.Hook = nil
		if r.Phase != app.Hooking || r.Closed.Generation != r.Generation {
			return
		}
		switch status.State {
		case order.HookSucceeded:
			r.Phase = app.Rolling
		case order.HookFailed:
			c.fail(r, r.HookCause(), r.HookName(), machine, status.Failure)
		case order.HookLost:
			r.LoseHook(fmt.Sprintf("machine %d lost track of it", machine), c.now())
		default: // declined, so it can go to another machine
			if s := a.Slots[machine]; s != nil {
				c.shunDecliner(a, s)
			}
		}
	})
}

// fail fails the current generation, and keeps the failure's log for the ground.
func (c *Controller) fail(r *app.Record, cause message.Cause, what string, machine int, failure *order.Failure) {
	if failure == nil {
		failure = &order.Failure{Problem: "it failed"}
	}
	c.keepLog(r, machine, failure)
	r.Fail(cause, fmt.Sprintf("%s on machine %d: %s", what, machine, failure.Problem), c.now())
}

func (c *Controller) keepLog(r *app.Record, machine int, failure *order.Failure) {
	if failure != nil && len(failure.Tail) > 0 {
		r.AddLog(message.Log{
			ID: c.loop.Rand().Uint32(), App: r.App, Generation: r.Generation, Machine: machine,
			Tail: failure.Tail, Dropped: failure.Dropped,
		})
	}
}
