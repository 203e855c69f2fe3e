package cluster

import (
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/level"
)

// retags is false for an agent of release 2.0, which ignores order.Order.Retag.
func retags(m *place.Machine) bool { return m.Level >= level.Third }

// mayTellStalled is false while the ground may run release 2.0, which answers any epoch request.
func (c *Controller) mayTellStalled() bool { return c.level >= level.Third }

// hasOutboxes is false while the site may run release 2.0, which never says which crates it holds.
func (c *Controller) hasOutboxes() bool { return c.level >= level.Third }
