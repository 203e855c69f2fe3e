package cluster

import "lodestar/internal/protocol/level"

// retags is false for an agent of release 25c844c, which ignores order.Order.Retag.
func (m *machine) retags() bool { return m.Level >= level.Third }
