package cluster

import (
	"lodestar/internal/cluster/place"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/level"
)

// retags is false for an agent of release 2.0, which ignores order.Order.Retag.
func retags(m *place.Machine) bool { return m.Level >= level.Third }

// mayTellStalled is false while the ground may run release 2.0, which answers any epoch request.
func (c *Controller) mayTellStalled() bool { return c.level >= level.Third }

// hasOutboxes is false while the site may run release 2.0, which never says which crates it holds.
func (c *Controller) hasOutboxes() bool { return c.level >= level.Third }

// toldInUse is empty while the ground may run release 2.0, whose replicas would not all store it.
func (c *Controller) toldInUse() []digest.Short {
	if c.level < level.Third {
		return nil
	}
	return c.holdings.inUse
}
