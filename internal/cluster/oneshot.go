package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/turn"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// advance begins a cluster's next generation, minding the jobs that run once on either side of it.
func (c *Controller) advance(a *tracked, r *app.Record, intent message.Intent) {
	now := c.now()
	if r.Phase == app.Rolling && r.Version.Spec.Job && !app.Scheduled(r.Version) { // its run has succeeded
		r.Finish(now)
	}
	if len(r.Homes) > 0 { // they follow that job before the next generation takes them over
		view := c.homesView(a, r.Extend(a.Known))
		view.Good, view.Target = r.Good, r.Target()
		r.Homes = view.Followed()
	}
	before, failing := *r, shownRuns(a).Failing
	if turn.IsTimed(r, intent, c.reached) {
		r.Timed = intent.Generation
	}
	r.ReviewGood(a.Known.Worked, c.config.Unseal, now)
	origin := app.WithTarget(r, intent).Origin
	begin(c, a, r, intent)
	if len(r.Replaced) > 0 && failing && app.Scheduled(r.Replaced[0].Version) { // the job before it is the better stopgap
		r.Replaced[0].Settled = false
	}
	if len(r.Replaced) > 0 && !r.Replaced[0].Settled && awaitedUsers(c, a.Name, r.Replaced[0].Version) {
		r.Replaced = r.Replaced[1:]
	}
	r.InheritHold(&before)
	r.NotePairing(&before, func() map[string]digest.Sum { return c.releasesInUse(a.Name) })
	c.bind(r)
	r.Former = r.FormerSecrets(a.Record, c.config.Unseal)
	if failure := a.Known.Floor.Failure; failure.Generation == r.Generation && r.Phase.Undecided() {
		r.Fail(failure.Cause, failure.Note, now)
	}
	// A rollback of a generation that never began here has nothing to undo, so it runs no earlier job a second time.
	if r.Phase != app.Hooking || !r.Version.Spec.Job || intent.Undoes <= before.Generation || origin > before.Generation {
		return
	}
	switch {
	case slices.Contains(intent.AlsoUndoes, before.Generation) && !order.SameButForFiles(r.Version, before.Version):
		// It takes the place of a rollback that would have run the job.
	case order.SameButForFiles(r.Version, before.Good):
		r.Settle(app.Running, now)
	case order.SameButForFiles(r.Version, before.Version) && before.Phase != app.Hooking: // under that, its run has yet to start
		r.Fail(message.Untried, fmt.Sprintf("the job of generation %d did not succeed here; deploy it to run it again", intent.Origin), now)
	}
}
