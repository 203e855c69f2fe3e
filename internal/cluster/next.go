package cluster

import (
	"slices"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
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
func (c *Controller) next(a *app, r *record) (message.Intent, bool) {
	for _, intent := range slices.Backward(r.Waiting) {
		if _, waits := c.obstacle(a, r, intent); !waits {
			// Begun on too few keepers, it would keep the last good release from restarting.
			return intent, c.canRecord()
		}
	}
	return message.Intent{}, false
}

// obstacle says what a waiting intent waits for, if anything.
func (c *Controller) obstacle(a *app, r *record, intent message.Intent) (reason message.Reason, waits bool) {
	slots := c.present(a)
	intent.Paused = intent.Paused && !c.gateOpen(a, r, intent)
	if reason, waits = r.obstacle(intent, c.config.Depot.Has, c.reached); waits {
		return reason, true
	}
	hooked, barred := len(intent.Spec.Hooks.BeforeRollout) > 0, a.known.Floor.Bars(intent.Generation)
	switch {
	case hooked && !barred && c.keeper.Site().Doubt.Open():
		return message.ForGround, true
	// Its failure would let later generations pass a hook that may never have run.
	case hooked && barred && intent.Required && intent.Spec.Hooks.OnUnknown != spec.Continue && intent.Generation > r.Floor.Settled:
		return message.ForDecision, true
	case c.controls.holds(a.name):
		return message.ForCrew, true
	case !c.needsMet(intent):
		return message.ForNeed, true
	case r.Hook != nil || a.known.Run.Runs.State == message.RunOpen || slices.ContainsFunc(slots, func(s *slot) bool { return s.Hook.State.Open() && !c.unstoppable(s) }):
		return message.ForHook, true
	case r.Phase.inProgress() && !r.behind() && !c.yields(a, r, intent, slots):
		return message.ForRollout, true
	}
	return 0, false
}

// obstacle is the part that follows from the generations alone, on any site.
func (r *record) obstacle(intent message.Intent, has func(digest.Sum) bool, reached func(when int64) bool) (reason message.Reason, waits bool) {
	unsettled := func(required uint64) bool {
		return required > max(r.Settled, r.Floor.Settled) && required >= r.Generation
	}
	forgotten := func(required uint64) bool {
		return unsettled(required) && required <= r.Floor.Generation && (required != r.Generation || r.behind())
	}
	purgesFirst := func(w message.Intent) bool {
		return w.Purge && w.Generation < intent.Generation && !w.Paused && reached(w.NotBefore)
	}
	// A deploy that a rollback or a removal has taken back does not run while that waits.
	undoes := func(w message.Intent) bool {
		return (w.Rollback || w.Remove) && !intent.Rollback && w.Generation > intent.Generation && !w.Paused && reached(w.NotBefore)
	}
	after := r.after(intent)
	switch {
	case intent.Required && len(intent.Spec.Hooks.BeforeRollout) > 0 && forgotten(intent.Generation):
		return message.ForDecision, true
	case forgotten(after) && !r.mayRepeat(after), r.stranded(intent, has):
		return message.ForDecision, true
	case unsettled(after) || slices.ContainsFunc(r.Waiting, purgesFirst):
		return message.ForRequired, true
	case !intent.Required && !intent.Remove && slices.ContainsFunc(r.Waiting, undoes):
		return message.ForRollout, true
	case !intent.Release.IsZero() && !has(intent.Release):
		return message.ForRelease, true
	case intent.Paused:
		return message.ForResume, true
	case !reached(intent.NotBefore):
		return message.ForTime, true
	}
	return 0, false
}

// after is the required generation that a waiting intent must follow. Later
// intents wait for a purge, so what they waive is waived for the purge too.
func (r *record) after(intent message.Intent) uint64 {
	after := r.follows(intent)
	if !intent.Purge {
		return after
	}
	for _, later := range r.Waiting {
		if later.Generation > intent.Generation {
			after = min(after, r.follows(later))
		}
	}
	return after
}

// reached reports whether a time, in Unix seconds, has come. It looks again
// within the hour, since the clock may be put right meanwhile.
func (c *Controller) reached(when int64) bool {
	left := time.Unix(when, 0).Sub(c.node.Now())
	return when == 0 || c.passed(c.loop.Elapsed(), min(left, time.Hour))
}

// mayRepeat reports whether a waiting generation has no hook, so that it does
// no harm to apply it even if the cluster once did.
func (r *record) mayRepeat(generation uint64) bool {
	at, waiting := slices.BinarySearchFunc(r.Waiting, generation, byGeneration)
	return waiting && len(r.Waiting[at].Spec.Hooks.BeforeRollout) == 0
}

// yields reports whether an unfinished generation gives way to a newer one.
func (c *Controller) yields(a *app, r *record, intent message.Intent, slots []*slot) bool {
	switch {
	case r.Phase == removing:
		return false
	case r.Required && r.Phase != reverting:
		if r.after(intent) >= r.Generation {
			return false
		} // it has been waived, and may still finish unless it stalls
	case intent.Remove:
		return true
	case r.Phase == rolling && c.nearlyDone(a, slots):
	case r.Phase == rolling && r.Good == nil: // there would be nothing to turn back to
	case intent.Rollback || r.Phase != reverting && (!r.Protected || c.loop.Elapsed() < a.burstEnds):
		return true
	}
	patience := stallAfter
	if r.Version != nil {
		patience += time.Duration(r.Version.Spec.Rollout.MinHealthy)
	}
	return c.passed(a.progressed, patience)
}

// nearlyDone reports whether no instance is left of any other version, or on a machine that
// the rollout leaves, and at least one is healthy.
func (c *Controller) nearlyDone(a *app, slots []*slot) bool {
	version := a.record.Version
	left := func(s *slot) bool {
		return s.Phase != order.Idle && (s.Version != version.ID || c.misfit(a, version, s.machine) != "")
	}
	return !slices.ContainsFunc(slots, left) && slices.ContainsFunc(slots, func(s *slot) bool { return s.Phase >= order.Healthy })
}

// behind reports whether the cluster may once have applied a newer generation
// than the record's, which must then not be acted on.
func (r *record) behind() bool { return r.Generation < r.Floor.Generation }
