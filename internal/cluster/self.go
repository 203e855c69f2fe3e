package cluster

import (
	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/replica"
)

// Target is the version of an app that the cluster runs or is moving to, which
// is nil if none should run. ok is false if the log has no such app, or cannot
// be trusted yet.
func (c *Controller) Target(app string) (version *order.Version, generation uint64, ok bool) {
	a := c.apps[app]
	if a == nil || a.Record.Generation < max(1, c.keeper.App(app).Begun.Generation) || a.Record.Behind() || c.group.Status().Phase != replica.Running {
		return nil, 0, false
	}
	return a.Record.Target(), a.Record.Generation, true
}

// Held reports whether the crew's hold stops an app's rollout.
func (c *Controller) Held(name string) bool {
	a := c.apps[name]
	return a != nil && a.Record.Phase.InProgress() && a.Record.Phase != app.Reverting && c.controls.holds(name)
}
