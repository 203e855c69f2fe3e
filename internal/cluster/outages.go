package cluster

import (
	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/spec"
)

// These are in seconds.
const (
	// outageMemory is how long reports repeat an outage. It outlasts a cluster's longest silence.
	outageMemory = 30 * 24 * 60 * 60
	// outageSpacing keeps a crash loop from costing a log entry for each crash. An alert lasts longer.
	outageSpacing = 5 * 60
)

// endsOutage reports whether news of a slot makes its instance the only healthy one, when the app should have had one all along.
// An outage is known by its end: an agent that is silent may still have its instance, and no leader outlives a power cut.
func (c *Controller) endsOutage(a *tracked, s *place.Slot, news order.Slot) bool {
	// A slot that is new to this session has no Version.
	recovers := s.Version == news.Version && !s.Up() && news.Phase >= order.Healthy
	if !recovers || a.Name == spec.SelfApp || a.Record.Phase.InProgress() || a.Record.Target() == nil {
		return false
	}
	// Pods run on while the machine that watches them changes.
	ailed := s.Failure != nil || s.Sick != ""
	if (s.Watched || s.Rebinding || c.restarting(a)) && !ailed {
		return false
	}
	for index, m := range c.machines {
		if other := a.Slots[index]; other != nil && other.Up() && (m.Present || c.loop.Elapsed()-m.Since < c.wall(place.Hiccup)) {
			return false
		}
	}
	return true
}

// recordOutage puts in the log an outage that has just ended. A commit that fails is not
// repeated, since that would keep the app from being healed.
func (c *Controller) recordOutage(a *tracked) {
	if !a.outageEnded || a.committing {
		return
	}
	a.outageEnded = false
	if now, outage, unsure := c.now(), a.outage, !c.node.TimeIsSeconded(); outweighs(outage, a.Record.Outage) {
		c.change(a, func(r *app.Record) { r.LastDown, r.LastDownUnsure, r.Outage = now, unsure, outage })
	} else if now-a.Record.LastDown > outageSpacing || now < a.Record.LastDown {
		c.change(a, func(r *app.Record) { r.LastDown, r.LastDownUnsure = now, unsure })
	}
}

func (c *Controller) lastDown(r *app.Record) int64 {
	if c.now()-r.LastDown > outageMemory && !r.LastDownUnsure {
		return 0
	}
	return r.LastDown
}
