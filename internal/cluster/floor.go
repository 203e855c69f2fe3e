package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/place"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// An app is below its floor while a generation that the cluster may have begun, and forgotten, has yet to
// begin again. That may take long. Nothing starts meanwhile, but what is known still forbids, and a stop
// cannot break the order.

// onlyRemoves reports whether a removal is under way, and no machine has anything newer. It may then end below the floor.
func onlyRemoves(r *app.Record, slots []*place.Slot) bool {
	hasNewer := func(s *place.Slot) bool { return s.Generation > r.Generation && !atLaterPurge(r, s) }
	return r.Phase == app.Removing && !slices.ContainsFunc(slots, hasNewer)
}

// atLaterPurge reports whether a machine has caught up with a purge that the record has yet to reach. It has
// that number, and so ignores the record's orders, but it runs nothing.
func atLaterPurge(r *app.Record, s *place.Slot) bool {
	return r.Purged > r.Generation && s.Generation == r.Purged
}

// stopLeftovers carries out the stops that a settled generation still owes to machines that were out of
// reach. An instance in Kubernetes runs on, since a forgotten generation may have taken its objects over.
func (c *Controller) stopLeftovers(a *tracked, slots []*place.Slot) {
	r := a.Record
	var planned []place.Move
	if r.Phase != app.Unborn && !r.Phase.InProgress() {
		plan := c.plan(a)
		planned = place.Moves(slots, plan.Places, plan.Budget)
	}
	for _, s := range slots {
		unwanted := slices.ContainsFunc(planned, func(m place.Move) bool { return m.Machine == s.Machine && m.Action == place.Stop })
		ended := unwanted && s.Generation <= r.Generation && s.Version != app.IDOf(r.Target())
		replaced := missedReplacement(r, s) && !c.controls.holds(a.Name) && !awaitsReplacement(r, s, slots, c.config.Depot.Has)
		if (ended || replaced) && !s.Watched {
			c.move(a, []place.Move{{Machine: s.Machine, Action: place.Stop}})
		}
	}
}

// missedReplacement reports whether a slot has a version that the last good one has replaced, by succeeding or
// by a revert. An agent's own program is left, since a stop would only take it back to the installed one.
func missedReplacement(r *app.Record, s *place.Slot) bool {
	if r.Good == nil || s.Version == 0 || s.Detail == nil || r.App == spec.SelfApp {
		return false
	}
	reverted := r.Phase == app.Failed && s.Generation <= r.Generation
	return (s.Generation < r.Proven || reverted) && known.Lineage(s.Detail) != known.Lineage(r.Good)
}

// awaitsReplacement reports whether such a slot is all that serves, and the site has yet to get the good
// release. The app would be down for a whole transfer. A release that has failed, or was rolled back, is not kept.
func awaitsReplacement(r *app.Record, s *place.Slot, slots []*place.Slot, has func(digest.Sum) bool) bool {
	undone := r.Phase == app.Failed && s.Version == app.IDOf(r.Version) || r.Rollback && r.Proven == r.Generation
	standsIn := func(other *place.Slot) bool { return other.Up() && !missedReplacement(r, other) }
	return s.Up() && !undone && !has(r.Good.Release) && !slices.ContainsFunc(slots, standsIn)
}

func belowFloor(r *app.Record) string {
	return fmt.Sprintf("nothing starts until generation %d or a newer one begins, since the cluster lost its record of whether "+
		"that ran; if it waits for something, cancel it or deploy again", r.Floor.Generation)
}

// withFloor says so if an app's instances may not start, since a newer generation may have run and been forgotten.
func withFloor(status message.AppStatus, r *app.Record) message.AppStatus {
	if !r.Behind() {
		return status
	}
	status.Floor = r.Floor.Generation
	heldBack := func(w message.Waiting) bool {
		return slices.Contains([]message.Reason{message.ForResume, message.ForNeed, message.ForGroup, message.ForFreeze, message.ForWindow, message.ForTimeAfterLoss}, w.Reason)
	}
	// With every disk lost the record has no target. The floor may not show that the app had run either,
	// since the report which said so can reach the ground after the request for an epoch.
	mayHaveRun := r.Target() != nil || r.Generation == 0 && slices.ContainsFunc(status.Waiting, heldBack)
	if lacking := status.Healthy < status.Replicas || status.Replicas == 0; (lacking || r.Phase.InProgress()) && mayHaveRun {
		status.Note, status.Stuck = belowFloor(r), true
		for _, w := range status.Waiting {
			if until := map[message.Reason]string{message.ForFreeze: "the freeze ends", message.ForWindow: "its window opens"}[w.Reason]; until != "" {
				status.Note = "nothing starts until " + until + ", since the cluster lost its record of what ran; `rollout break-freeze` lets the newest generation begin"
			}
		}
	}
	return status
}
