package cluster

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/spec"
)

// A rollout may wait without limit: for its hook, for the crew, or for a machine that
// can take it. The last good version goes on meanwhile.

// heal keeps that version at its count of replicas, or on its schedule.
func (c *Controller) heal(a *tracked, slots []*place.Slot) {
	good := a.Record.Good
	if c.permitRestarts(a, slots); app.Scheduled(good) {
		c.keepSchedule(a, slots)
		return
	}
	if !c.mayHeal(a) || c.settleHomes(a, good) {
		return
	}
	p, away := c.choose(a, good, slots), c.instancesAway(a)
	missing := missingOf(good, slots) - away
	for _, s := range p.chosen {
		// The machine that is away may come back with the replica that this one would replace.
		if s.Version == 0 && (away == 0 || missing > 0 || good.Spec.Stateful || good.Spec.Replicas == spec.All) {
			missing--
			c.order(a, s, order.Order{Run: good})
		}
	}
	if away > 0 || len(p.chosen) == 0 || slices.ContainsFunc(p.chosen, func(s *place.Slot) bool { return s.Phase != order.Proven }) {
		return
	}
	instances := len(p.chosen) + len(p.spare)
	for _, s := range p.spare {
		// With too few machines, whatever else serves may be all that there is.
		if (!p.short || c.controls.excused(s.Machine)) && !c.added(a, s, instances) {
			instances--
			c.order(a, s, order.Order{Stop: true})
		}
	}
}

// added reports whether an instance is one that this rollout, or one that it displaced, has
// given a further replica or other machines. The last good version has no place for it, and it stays.
func (c *Controller) added(a *tracked, s *place.Slot, instances int) bool {
	r, version := a.Record, s.Detail
	if version == nil || s.Version != r.Version.ID && (s.Phase < order.Healthy && !c.unchecked(s) || !slices.Contains(r.Left, known.Lineage(version))) {
		return false
	}
	if version.Spec.Stateful {
		return slices.Contains(c.atHome(a, version), s.Machine)
	}
	fits := version.Spec.Replicas == spec.All || instances <= int(version.Spec.Replicas) || !c.eligible(a, r.Good, s.Machine)
	return fits && c.eligible(a, version, s.Machine)
}

// prepareTrial heals until a machine is ready for an untried version, and then records that it may run.
func (c *Controller) prepareTrial(a *tracked, chosen, slots []*place.Slot) {
	version := a.Record.Version
	for _, s := range chosen {
		if s.Version == version.ID || s.Fetch == version.Release.Short() && s.Fetched {
			c.change(a, func(r *app.Record) { r.Untried = false })
			return
		}
	}
	for _, s := range chosen {
		c.prefetch(a, s, version)
	}
	c.heal(a, slots)
}

// keepsOldCodeOut reports whether onFailure: hold keeps the last good version from starting anew,
// since it could meet what a hook or an instance of a later one has written.
func (c *Controller) keepsOldCodeOut(a *tracked) bool {
	r := a.Record
	return r.Version.Spec.Rollout.OnFailure == spec.Hold && (!r.NothingTried() || a.Known.Floor.Bars(r.Generation) || c.keeper.Site().Doubt.Open())
}

// mayHeal reports whether the last good version is to start anew, under a rollout that has stood still.
func (c *Controller) mayHeal(a *tracked) bool {
	r := a.Record
	return r.Good != nil && !r.Good.Spec.Job && !c.keepsOldCodeOut(a) && !app.UndoesOutside(r.Good, r.Version) && c.passed(a.Progressed, c.grace())
}

// instancesAway counts the machines that may have an instance, and may only be restarting.
func (c *Controller) instancesAway(a *tracked) (away int) {
	for index, m := range c.machines {
		mayHold := !m.Heard || a.Slots[index] != nil && a.Slots[index].Version != 0
		away += oneIf(!m.Present && mayHold && !c.controls.excused(index) && !c.passed(m.Since, c.grace()))
	}
	return away
}

// leftBehind reports whether a machine suits the last good version and not the rollout's.
func (c *Controller) leftBehind(a *tracked, machine int) bool {
	return c.eligible(a, a.Record.Good, machine) && !c.eligible(a, a.Record.Version, machine)
}

// healLeftBehind is for an unproven version that moves the app to other machines. The
// last good one's lost replicas cannot come back on those.
func (c *Controller) healLeftBehind(a *tracked) {
	good, slots := a.Record.Good, c.present(a)
	missing := missingOf(good, slots)
	for _, s := range slots {
		missing += oneIf(s.Version == a.Record.Version.ID && s.Stuck != "" && s.Phase < order.Healthy)
	}
	if missing <= 0 || good.Spec.Stateful || !c.mayHeal(a) {
		return
	}
	missing -= c.instancesAway(a)
	for _, index := range c.best(a, good, len(c.machines), nil) {
		if missing > 0 && c.leftBehind(a, index) && c.slot(a, index).Version == 0 {
			missing--
			c.order(a, c.slot(a, index), order.Order{Run: good})
		}
	}
}

// keepSchedule runs the last good job while no machine can take the generation that replaces it.
func (c *Controller) keepSchedule(a *tracked, slots []*place.Slot) {
	r := a.Record
	// A job that follows jobs needs no mark, which a lost log would take.
	untouched := len(r.Left) == 0 && r.Version.Spec.Job && (app.Scheduled(r.Version) || r.Phase == app.Hooking)
	if r.Hook != nil || c.keepsOldCodeOut(a) && !untouched || c.placeable(a, r.Version) || c.instancesAway(a) > 0 ||
		slices.ContainsFunc(slots, func(s *place.Slot) bool { return s.Busy || s.Version != 0 }) || c.settleHomes(a, r.Good) {
		return
	}
	c.runIfDue(a, r.Good, c.readyFor(a, r.Good, slots))
}
