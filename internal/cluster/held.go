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
	// One that runs as the failure is first held has not been away.
	asItFails := s.Phase != order.Idle && c.loop.Elapsed()-a.progressed <= c.wall(hiccup)
	if r.Good == nil || s.Version == r.Version.ID && s.Version != r.Good.ID || s.OrderedBy >= r.Generation || asItFails {
		return false
	}
	for _, version := range []*order.Version{r.Good, r.Version} {
		if version.Spec.Replicas == spec.All || version.Spec.Stateful && slices.Contains(homesOf(a, version), s.machine) {
			return false
		}
		replicas = max(replicas, int(version.Spec.Replicas))
	}
	// A broken instance takes the place only of one that has stopped, on a machine that was given up.
	since := c.machines[s.machine].since
	givenUp := s.Phase == order.Idle && since != 0 && c.loop.Elapsed()-since > c.grace()
	for _, other := range slots {
		// A version that moves the app to other machines has replaced nothing here.
		inPlace := other.Version == s.Version || other.Detail != nil && c.eligible(a, other.Detail, s.machine)
		replicas -= oneIf(other != s && inPlace && (other.Phase == order.Proven || givenUp))
	}
	return replicas <= 0
}
