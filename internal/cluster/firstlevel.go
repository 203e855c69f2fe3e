package cluster

import (
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

// Release 7496711 has no keepers. These rules serve a site until it has left that.

// hasOldController reports whether one in reach runs release 7496711, which keeps no value.
func (c *Controller) hasOldController() bool {
	return slices.ContainsFunc(c.holdings.peers[:], func(peer *peerState) bool { return peer != nil && peer.Level == level.First })
}

// trustsLog reports whether the leader's log must stand in for the keepers: before
// the first roster, and while the site is on its way to or from release 7496711.
func (c *Controller) trustsLog() bool {
	if c.role != order.Leader || !c.machinesHeard {
		return false
	}
	present, old := 0, 0
	for _, m := range c.machines {
		present, old = present+oneIf(m.present), old+oneIf(m.present && m.level == level.First)
	}
	return len(c.keeper.Site().Rosters) == 0 || c.hasOldController() || present > 0 && old == present && c.level == level.First
}

// canBegin is canRecord for one app. Where only agents on that release are missed, the log
// stands in for the keepers of Lodestar's own app, whose upgrade brings them back.
func (c *Controller) canBegin(a *app) bool {
	return c.canRecord() || a.mayPresume() && c.keeper.CanPresume()
}

// mayPresume is false for an app of that name on another runtime, which could run a hook.
func (a *app) mayPresume() bool {
	own := func(version *order.Version) bool { return version == nil || version.Spec.Runtime == spec.Self }
	return a.name == spec.SelfApp && own(a.record.Version) && own(a.record.Good)
}
