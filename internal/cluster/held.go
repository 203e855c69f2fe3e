package cluster

import (
	"cmp"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/spec"
)

// replacedWhileAway reports whether a machine has come back to a held failure with an
// instance whose place another has taken.
func (c *Controller) replacedWhileAway(a *tracked, s *place.Slot, slots []*place.Slot) bool {
	r := a.Record
	// One that runs as the failure is first held has not been away.
	if s.Detail == nil || s.Phase != order.Idle && c.loop.Elapsed()-a.Progressed <= c.wall(hiccup) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(slots), func(other *place.Slot) bool { return other == s || other.Detail == nil })
	versions := []*order.Version{r.Version, cmp.Or(r.Good, s.Detail)}
	own := s.Version == r.Version.ID && s.Version != app.IDOf(r.Good)
	if own { // only the failed version can have taken its place, beside any that it was replacing
		if !slices.ContainsFunc(others, func(other *place.Slot) bool { return other.Version == s.Version }) {
			return false
		}
		for _, other := range others {
			versions = append(versions, other.Detail)
		}
	} else if s.OrderedBy >= r.Generation { // those that were there have the failure's number
		return false
	}
	replicas := 0
	for _, version := range versions {
		if version.Spec.Replicas == spec.All || version.Spec.Stateful && slices.Contains(homesOf(a, version), s.Machine) {
			return false
		}
		replicas = max(replicas, int(version.Spec.Replicas))
	}
	// A broken instance takes the place only of one that has stopped, on a machine that was given up.
	since := c.machines[s.Machine].Since
	givenUp := s.Phase == order.Idle && since != 0 && c.loop.Elapsed()-since > c.grace()
	// An older instance counts against a failed one only if that has been away. It may be the one that has returned.
	wasLost := slices.Contains(r.Lost, s.Machine) || givenUp && s.Failure == nil
	for _, other := range others {
		// A version that moves the app to other machines has replaced nothing here.
		inPlace := other.Version == s.Version || c.eligible(a, other.Detail, s.Machine) && (!own || wasLost && c.eligible(a, r.Version, other.Machine))
		replicas -= oneIf(inPlace && (other.Phase == order.Proven || givenUp))
	}
	return replicas <= 0
}
