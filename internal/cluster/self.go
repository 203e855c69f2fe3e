package cluster

import (
	"lodestar/internal/cluster/order"
	"lodestar/internal/replica"
)

// Target is the version of an app that the cluster runs or is moving to, which
// is nil if none should run. ok is false if the log has no such app, or cannot
// be trusted yet.
func (c *Controller) Target(app string) (version *order.Version, generation uint64, ok bool) {
	a := c.apps[app]
	if a == nil || a.record.Generation == 0 || c.group.Status().Phase != replica.Running {
		return nil, 0, false
	}
	return a.record.target(), a.record.Generation, true
}
