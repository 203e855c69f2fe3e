package cluster

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
)

// standIn is the home on which a rollout that lowers replicas is proven, if none that remains can
// have a machine until it has settled. It is the highest that could be taken then. Its replica
// keeps its number and its data meanwhile, so a revert finds all that it needs.
func (c *Controller) standIn(a *tracked, version *order.Version) (home int, found bool) {
	r, remaining := a.Record, homesOf(a, version)
	if r.Phase != app.Hooking && r.Phase != app.Rolling || version != r.Version || !app.IsStateful(r.Good) {
		return 0, false
	}
	stopping := homesOf(a, r.Good)[min(len(remaining), len(homesOf(a, r.Good))):]
	if len(stopping) == 0 || slices.ContainsFunc(remaining, func(home int) bool { return !c.mayMove(a, home) }) ||
		len(c.best(a, version, 1, r.Homes)) > 0 || c.rebooting() || c.stoppedHome(a, version, r.Homes) != nil {
		return 0, false
	}
	for at, home := range slices.Backward(stopping) {
		if c.originalAtHand(home) && c.eligible(a, version, home) && !c.slot(a, home).Foreign(len(remaining)+at, r.Purged) {
			return home, true
		}
	}
	return 0, false
}

// failHomeless fails a generation that would need a stand-in, and has a hook or is a job's one run.
// That would prepare data which is then set aside.
func (c *Controller) failHomeless(a *tracked) bool {
	r := a.Record
	if len(r.Version.Spec.Hooks.BeforeRollout) == 0 || r.Hook != nil || r.Version.Spec.Job && r.Phase != app.Hooking || !r.Version.Spec.Stateful {
		return false
	}
	if _, found := c.standIn(a, r.Version); found {
		c.change(a, func(r *app.Record) {
			r.Fail("replica 0 has no machine, and the others hold data that a revert would need; add a machine, or first lower replicas in a deploy with no hook", c.now())
		})
	}
	return a.committing
}
