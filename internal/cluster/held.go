package cluster

import (
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// replacedWhileAway reports whether a machine has come back to a held failure with an
// instance whose place another has taken. Those that were there have the failure's number.
func (c *Controller) replacedWhileAway(a *app, s *slot, slots []*slot) bool {
	r, replicas := a.record, 0
	if s.Version == r.Version.ID || s.OrderedBy >= r.Generation || r.Good == nil {
		return false
	}
	for _, version := range []*order.Version{r.Good, r.Version} {
		if version.Spec.Replicas == spec.All || version.Spec.Stateful && slices.Contains(homesOf(a, version), s.machine) {
			return false
		}
		replicas = max(replicas, int(version.Spec.Replicas))
	}
	// The failed version stands in for no instance that it could not have replaced in place.
	apart := !c.eligible(a, r.Version, s.machine)
	if apart {
		replicas = int(r.Good.Spec.Replicas)
	}
	// One that runs gives way only to healthy ones, and not as the failure is first held.
	runs := s.Phase != order.Idle
	for _, other := range slots {
		replicas -= oneIf(other != s && other.Version != 0 && (!apart || other.Version != r.Version.ID) && (!runs || other.Phase >= order.Healthy))
	}
	return replicas <= 0 && (!runs || c.loop.Elapsed()-a.progressed > c.wall(hiccup))
}
