package cluster

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// stallAfter is how long a protected rollout may prove no instance before a
// newer generation displaces it after all.
const stallAfter = 15 * time.Minute

// burst is how long generations may go on displacing each other before one is
// left to finish. Most of a window's backlog arrives within it.
const burst = time.Minute

// next is the waiting intent to begin now: the newest that nothing holds back.
func (c *Controller) next(a *tracked, r *app.Record) (message.Intent, bool) {
	for _, intent := range slices.Backward(r.Waiting) {
		if _, waits := c.obstacle(a, r, intent); !waits {
			// Begun on too few keepers, it would keep the last good release from restarting.
			return intent, c.office.CanRecord()
		}
	}
	return message.Intent{}, false
}

// obstacle says what a waiting intent waits for, if anything.
func (c *Controller) obstacle(a *tracked, r *app.Record, intent message.Intent) (reason message.Reason, waits bool) {
	slots := c.present(a)
	intent.Paused = c.paused(a, r, intent)
	reason, waits = r.Obstacle(intent, c.config.Depot.Has, c.reached)
	if waits {
		// The cancellation that it gives way to may be waiting for the calendar too.
		if calendar, untimely := c.untimely(r, intent); untimely && reason == message.ForRollout {
			reason = calendar
		}
		return reason, true
	}
	intent.Ties.Group = c.awaitedGroup(intent)
	tie, tied := c.tiedUp(a, r, intent)
	hooked, barred := r.RunsHook(intent), a.Known.Floor.Bars(intent.Generation)
	switch {
	case hooked && !barred && c.keeper.Site().Doubt.Open(), c.office.Bars(a.Name):
		return message.ForGround, true
	// Its failure would let later generations pass a hook that may never have run.
	case hooked && barred && intent.Required && intent.Spec.Hooks.OnUnknown != spec.Continue && intent.Generation > r.Floor.Settled:
		return message.ForDecision, true
	case c.controls.holds(a.Name):
		return message.ForCrew, true
	case intent.Purge && c.controls.fetches(a.Name):
		return message.ForFetch, true
	case !intent.LastGood && !c.view(a).NeedsMet(intent.Spec): // a hotfix keeps the needs of the version that runs
		return message.ForNeed, true
	case tied:
		return tie, true
	case r.Hook != nil || a.Known.Run.Runs.State == message.RunOpen || slices.ContainsFunc(slots, func(s *place.Slot) bool { return s.Hook.State.Open() && !c.unstoppable(s) }):
		return message.ForHook, true
	case r.Phase.InProgress() && !r.Behind() && !c.yields(a, r, intent, slots), r.JudgedByUsers() && c.juryOf(a).holdsBack(intent):
		return message.ForRollout, true
	}
	return c.untimely(r, intent)
}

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

// reached reports whether a time, in Unix seconds, has come. It looks again
// within the hour, since the clock may be put right meanwhile.
func (c *Controller) reached(when int64) bool {
	left := time.Unix(when, 0).Sub(c.node.Now())
	return when == 0 || c.passed(c.loop.Elapsed(), min(left, time.Hour))
}

// yields reports whether an unfinished generation gives way to a newer one.
func (c *Controller) yields(a *tracked, r *app.Record, intent message.Intent, slots []*place.Slot) bool {
	switch {
	case r.Phase == app.Removing:
		return false
	case r.Required && r.Phase != app.Reverting:
		if r.After(intent) >= r.Generation {
			return false
		} // it has been waived, and may still finish unless it stalls
	case intent.Remove, c.isOutrun(a):
		return true
	case r.Phase == app.Rolling && !intent.Rollback && c.nearlyDone(a, slots):
	case r.Phase == app.Rolling && r.Good == nil: // there would be nothing to turn back to
	case intent.Rollback || r.Phase != app.Reverting && (!r.Protected || c.loop.Elapsed() < a.burstEnds):
		return true
	}
	patience := stallAfter
	if r.Version != nil {
		patience += time.Duration(r.Version.Spec.Rollout.MinHealthy)
	}
	return c.passed(a.Progressed, patience)
}

// nearlyDone reports whether no instance is left of any other version, or on a machine that
// the rollout leaves, and at least one is healthy.
func (c *Controller) nearlyDone(a *tracked, slots []*place.Slot) bool {
	version := a.Record.Version
	left := func(s *place.Slot) bool {
		return s.Phase != order.Idle && (s.Version != version.ID || c.view(a).Misfit(version, s.Machine) != "")
	}
	return !slices.ContainsFunc(slots, left) && slices.ContainsFunc(slots, func(s *place.Slot) bool { return s.Phase >= order.Healthy })
}
