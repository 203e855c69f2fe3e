package cluster

import (
	"slices"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/message"
	"lodestar/internal/spec"
)

// secondChance is how long a surplus instance of an unproven version, as a power
// cut can leave, has to prove it.
const secondChance = 30 * time.Second

// step takes an app as far as it can go now. It commits at most once, and the
// commit brings the next step.
func (c *Controller) step(a *app) {
	if c.role == order.Follower || c.broken != nil || a.committing {
		return
	}
	if c.role == order.Leader && c.mustered {
		c.mark(a)
	}
	if len(a.requests) > 0 && c.serve(a) || !c.ready() {
		return
	}
	r, slots := a.record, c.present(a)
	for _, s := range slots {
		c.publish(s.machine, s.Detail)
	}
	if c.role == order.Caretaker {
		c.permitRestarts(a, slots)
		return
	}
	if c.relearn(a, slots) || r.Hook != nil && c.followHook(a) {
		return
	}
	c.cancelStrayHooks(a, slots)
	if intent, ok := c.next(a, r); ok {
		c.change(a, func(r *record) { r.begin(intent, c.now()) })
		return
	}
	if r.Phase == unborn || c.behind(r, slots) {
		c.permitRestarts(a, slots)
		return
	}
	for _, s := range slots {
		if s.DataSince != 0 && s.DataSince < r.Purged {
			c.order(a, s, order.Order{Stop: true, Purge: true, PurgedBy: r.Purged})
		}
	}
	if r.Phase.inProgress() && r.target() != nil {
		c.callWitnesses(a, slots, func(s *slot) bool { return s.Generation == r.Generation }, nil)
	}
	switch target := r.target(); {
	case r.Phase.inProgress() && r.Phase != reverting && c.desk.holds(a.name):
		c.permitRestarts(a, slots)
	case (r.Phase == hooking || r.Phase == rolling) && c.failUnreadable(a):
	case r.Phase == hooking:
		c.permitRestarts(a, slots)
		if r.Hook == nil {
			c.startHook(a, slots)
		}
	case r.Phase == held:
		c.hold(a, slots)
	case target == nil:
		c.empty(a, slots)
	default:
		c.converge(a, target, slots)
	}
}

// failUnreadable fails a generation whose secrets this cluster cannot open,
// before anything is stopped for it.
func (c *Controller) failUnreadable(a *app) bool {
	_, err := a.record.Version.Spec.Unseal(a.name, c.config.Unseal)
	if err != nil {
		c.change(a, func(r *record) { r.fail(err.Error(), c.now()) })
	}
	return err != nil
}

// hold leaves each machine with what it has, under the failed generation's number.
func (c *Controller) hold(a *app, slots []*slot) {
	for _, s := range slots {
		if s.Detail != nil && s.VersionGeneration() < a.record.Generation {
			c.order(a, s, order.Order{Run: s.Detail})
		}
	}
	c.permitRestarts(a, slots)
}

// empty stops every instance. At least one machine must be in reach, to
// remember that it was done.
func (c *Controller) empty(a *app, slots []*slot) {
	r := a.record
	if first := slices.IndexFunc(c.machines, func(m machine) bool { return m.present }); len(slots) == 0 && first >= 0 && r.Phase.inProgress() {
		slots = append(slots, c.slot(a, first))
	}
	settled := order.Settled{Generation: r.Generation, Intent: r.Intent, State: message.Failed, Homes: r.Homes}
	if r.Phase == removing || r.Phase == removed {
		settled.State = message.Removed
	}
	for _, s := range slots {
		if s.Version != 0 || s.Fetch != 0 || s.Settled.Generation < r.Generation {
			c.order(a, s, order.Order{Stop: true, Settled: &settled})
		}
	}
	if r.Phase.inProgress() && len(slots) > 0 && !slices.ContainsFunc(slots, func(s *slot) bool { return s.Busy || !s.acknowledged() }) {
		c.finish(a)
	}
}

func (c *Controller) finish(a *app) {
	outcome := map[phase]phase{rolling: running, reverting: failed, removing: removed}[a.record.Phase]
	c.change(a, func(r *record) { r.settle(outcome, c.now()) })
}

// converge moves the instances to the target version, a few at a time.
func (c *Controller) converge(a *app, target *order.Version, slots []*slot) {
	r := a.record
	failing := slices.IndexFunc(slots, func(s *slot) bool { return s.Version == target.ID && s.Failure != nil })
	if failing >= 0 && r.Phase == rolling {
		c.change(a, func(r *record) { c.fail(r, "the instance", slots[failing].machine, slots[failing].Failure) })
		return
	}
	// If the last good one fails too, or is lost, nothing better is to be had.
	if r.Phase == reverting && (failing >= 0 || stuck(slots) != "" && c.passed(a.progressed, c.grace())) {
		c.finish(a)
		return
	}
	if c.settleHomes(a, target, slots) {
		return
	}
	p := c.choose(a, target, slots)
	if len(p.chosen) == 0 && r.Phase == rolling {
		c.permitRestarts(a, slots)
		return
	}
	switch {
	case r.Phase != rolling || r.Passed || r.Good == nil || r.Good.ID == target.ID:
		c.replace(a, target, p.chosen, slots, len(p.chosen))
	case slices.ContainsFunc(slots, func(s *slot) bool { return s.Version == target.ID && s.Phase == order.Proven }):
		c.change(a, func(r *record) { r.Passed = true })
		return
	default:
		c.try(a, target, p.chosen, slots)
	}
	proven := !slices.ContainsFunc(p.chosen, func(s *slot) bool { return s.Version != target.ID || s.Phase != order.Proven })
	for _, s := range p.spare {
		if proven || s.Phase < order.Healthy || r.Phase != rolling && s.Version != target.ID {
			c.order(a, s, order.Order{Stop: true})
		}
	}
	for _, s := range p.chosen {
		if s.Version == target.ID {
			c.permit(a, s, target, s.Ask, &s.permitted, r.Generation)
		}
		// An instance that can stay counts only once its machine has answered.
		if s.Version == target.ID && s.Generation < r.Generation {
			c.order(a, s, order.Order{Run: target})
		}
	}
	lingering := slices.ContainsFunc(slots, func(s *slot) bool { return s.Version == 0 && s.Busy || s.Version != 0 && !s.acknowledged() })
	if r.Phase.inProgress() && proven && !lingering && (!p.short || c.absencesCertain()) {
		c.finish(a)
	}
}

// try gives an unproven version to no more machines than can be spared. Other
// replicas that are lost meanwhile come back with the last good version.
func (c *Controller) try(a *app, target *order.Version, chosen, slots []*slot) {
	good, most := a.record.Good, target.Spec.Rollout.MaxUnavailable
	c.replace(a, target, chosen, slots, most)
	proving := slices.ContainsFunc(chosen, func(s *slot) bool { return s.Version == target.ID && s.Phase == order.Healthy })
	if proving || target.Spec.Rollout.OnFailure == spec.Hold {
		return
	}
	missing := int(good.Spec.Replicas)
	for _, s := range slots {
		missing -= rank(s.Version != 0)
	}
	for _, s := range chosen {
		switch {
		case s.Version == target.ID && (most > 0 || s.Ran && !c.passed(s.ordered, secondChance)):
			most--
		case s.Version == good.ID:
			c.permit(a, s, good, s.Ask, &s.permitted, a.record.Generation)
		case s.Phase < order.Healthy && (s.Version != 0 || missing > 0) && c.eligible(a, good, s.machine):
			missing -= rank(s.Version == 0)
			c.order(a, s, order.Order{Run: good})
		}
	}
}

// replace gives the target to as many chosen machines as can be spared, until
// most of them have it.
func (c *Controller) replace(a *app, target *order.Version, chosen, slots []*slot, most int) {
	spareable := target.Spec.Rollout.MaxUnavailable - len(chosen)
	for _, s := range slots {
		spareable += rank(s.Phase == order.Proven || s.Phase == order.Healthy && s.Version != target.ID)
	}
	for _, s := range chosen {
		most -= rank(s.Version == target.ID)
	}
	var serving []*slot
	for _, s := range chosen {
		switch {
		case s.Version == target.ID:
		case s.Phase < order.Healthy && most > 0: // nothing is lost by replacing it
			c.order(a, s, order.Order{Run: target})
			most--
		default:
			c.prefetch(a, s, target)
			serving = append(serving, s)
		}
	}
	// What a displaced rollout left behind goes before the last good version.
	if good := a.record.Good; good != nil {
		slices.SortStableFunc(serving, func(x, y *slot) int { return rank(x.Version == good.ID) - rank(y.Version == good.ID) })
	}
	for _, s := range serving {
		if s.Fetched && spareable > 0 && most > 0 {
			c.order(a, s, order.Order{Run: target})
			spareable, most = spareable-1, most-1
		}
	}
}

func (c *Controller) prefetch(a *app, s *slot, version *order.Version) {
	if s.Fetch != version.Release.Short() {
		c.order(a, s, order.Order{Fetch: &order.Fetch{Release: version.Release, Runtime: version.Spec.Runtime}})
	}
}

// mark tells the machines how the generation settled, and ends needless fetches.
// It comes before the next generation can begin.
func (c *Controller) mark(a *app) {
	r, target, slots := a.record, a.record.target(), c.present(a)
	if r.Phase != running && r.Phase != failed || target == nil || c.behind(r, slots) {
		return
	}
	settled := order.Settled{Generation: r.Generation, Intent: r.Intent, State: r.Phase.state(), Good: target.ID, Homes: r.Homes}
	for _, s := range slots {
		marked := s.Good != nil && s.Settled.Generation == r.Generation && s.Settled.Good == target.ID && slices.Equal(s.Settled.Homes, r.Homes)
		if s.Version == target.ID && !marked {
			c.order(a, s, order.Order{Run: target, Settled: &settled})
		} else if s.Version == 0 && s.Fetch != 0 {
			c.order(a, s, order.Order{Stop: true})
		}
	}
	c.callWitnesses(a, slots, func(s *slot) bool { return s.Settled.Generation == r.Generation }, &settled)
}
