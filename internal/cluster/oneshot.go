package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/protocol/message"
)

// advance begins a cluster's next generation, minding the jobs that run once on either side of it.
func (c *Controller) advance(a *app, r *record, intent message.Intent) {
	now := c.now()
	if r.Phase == rolling && r.Version.Spec.Job && !scheduled(r.Version) { // its run has succeeded
		r.finish(now)
	}
	r.Homes = c.followedHomes(a, r)
	before := *r
	r.begin(intent, now)
	r.Former = c.formerSecrets(a, r)
	// A rollback of a generation that never began here has nothing to undo, so it runs no earlier job a second time.
	if r.Phase != hooking || !r.Version.Spec.Job || intent.Undoes <= before.Generation || intent.Origin > before.Generation {
		return
	}
	switch {
	case slices.Contains(intent.AlsoUndoes, before.Generation) && r.Version.ID != idOf(before.Version):
		// It takes the place of a rollback that would have run the job.
	case r.Version.ID == idOf(before.Good):
		r.settle(running, now)
	case r.Version.ID == idOf(before.Version) && before.Phase != hooking: // under that, its run has yet to start
		r.fail(fmt.Sprintf("the job of generation %d did not succeed here; deploy it to run it again", intent.Origin), now)
	}
}
