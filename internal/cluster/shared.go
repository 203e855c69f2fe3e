package cluster

import (
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
)

// SharedDepot is the depot for an agent in this controller's process, so that one disk holds each release once.
func (c *Controller) SharedDepot() depot.Depot { return sharedDepot{c.config.Depot, c.holdings} }

type sharedDepot struct {
	depot.Holder
	holdings *holdings
}

// Retain goes through the controller's next review. A list of the agent's alone would let go of what has just been built.
func (s sharedDepot) Retain(releases []digest.Sum) {
	s.holdings.shared = releases
	s.holdings.soon()
}

// Lent implements depot.Lent.
func (sharedDepot) Lent() {}

// Hurry implements depot.RoomJudge.
func (s sharedDepot) Hurry(release digest.Short) {
	if judge, ok := s.Holder.(depot.RoomJudge); ok {
		judge.Hurry(release)
	}
}

// IsUrgent implements depot.RoomJudge.
func (s sharedDepot) IsUrgent(release digest.Short) bool {
	judge, ok := s.Holder.(depot.RoomJudge)
	return ok && judge.IsUrgent(release)
}
