package cluster

import (
	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

// Settled is the version that an app's newest generation has left running, or nil if
// none. ok is false while that is not known.
func (m *Member) Settled(app string) (version *order.Version, generation uint64, ok bool) {
	value := m.keeper.App(app)
	self, _ := m.keeper.Node(lan.Replica(m.config.Number))
	return value.May().Good, value.Begun.Generation, self.Trust == known.Sure && value.AtRest() && value.Begun.Generation >= max(1, value.Floor.Generation)
}

// Target is the version of an app that the cluster runs or is moving to, which
// is nil if none should run. ok is false if the log has no such app, or cannot
// be trusted yet.
func (c *Controller) Target(app string) (version *order.Version, generation uint64, ok bool) {
	a := c.apps[app]
	if a == nil || a.Record.Generation < max(1, c.keeper.App(app).Begun.Generation) || c.group.Status().Phase != replica.Running {
		return nil, 0, false
	}
	return a.Record.Target(), a.Record.Generation, true
}

// Held reports whether the crew's hold stops an app's rollout.
func (c *Controller) Held(name string) bool {
	a := c.apps[name]
	return a != nil && a.Record.Phase.InProgress() && a.Record.Phase != app.Reverting && c.controls.holds(name)
}
