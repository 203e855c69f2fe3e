package cluster

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A generation may begin before the group of the one before it has passed. If all of that group can go back with it,
// it falls back to before both. Otherwise a failure must take no member from under an app that stays.

// begin makes a waiting intent an app's generation. r is the record that is being changed.
func begin(c *Controller, a *tracked, r *app.Record, intent message.Intent) {
	if standsAside(c.apps, intent) {
		intent.Ties.Aside, intent.Ties.Awaits = true, r.Ties.Awaits
	}
	undecided := !intent.Ties.Aside && !partnersHavePassed(c.apps, r, intent)
	failed := failedPartner(c.apps, r, app.WithTarget(r, intent))
	intent.Ties.Group = groupOf(c.apps, intent)
	overtakes := intent.Overtakes
	if overtakes.Generation != 0 && (r.Prior == nil || !canRevertTo(c, a, r.Prior)) {
		intent.Overtakes = message.Overtaken{}
	}
	whole, repeats := allMayRevert(c, a, intent), app.Repeats(r, intent)
	succession := app.ByProbation
	switch {
	case undecided && c.mayFollowGroup(a) && (repeats || whole && !intent.Spec.IsFiles()): // Files wait for their users' verdict instead
		succession = app.Reopened
	case !whole && !repeats && !intent.Rollback && intent.Hotfix == nil && isReliedOn(c, a):
		succession = app.Needed
	}
	if !repeats {
		before := *r
		app.BeginInGroup(r, intent, succession, c.now())
		app.SpareHook(r, &before)
		if failed != "" && r.Phase.Undecided() {
			r.Fail(message.WithGroup, failed+", which changed with the deploy that it returns to, has failed", c.now())
		}
		app.FallBackPastUndone(r, &before, overtakes, func(good *order.Version) bool { return canRevertTo(c, a, good) })
		return
	}
	if !whole && r.Phase == app.Running && (undecided || r.OnProbation()) && !intent.Ties.Aside {
		intent.Ties.Group = earlierGroup(c.apps, r, intent.Ties.Group)
	}
	app.BeginAgain(r, intent, succession, c.now())
}

// allMayRevert reports whether a failure of an intent's group would leave all of the app's present one as it was before
// both. One that stays, as a stateful app does, must not be left with the others' older code, and nor must a later change.
func allMayRevert(c *Controller, a *tracked, intent message.Intent) bool {
	for name, member := range a.Record.Ties.Group {
		if c.apps[name] == nil || !goesBackPast(c, c.apps[name], member, intent.Ties.Group[name]) {
			return false
		}
	}
	return intent.Spec.RevertsWithGroup() && c.mayFollowGroup(a) && !c.awaitedOutside(a)
}

// goesBackPast is allMayRevert for one member, whose generation in the later group may be 0.
func goesBackPast(c *Controller, other *tracked, member, later uint64) bool {
	p := other.Record
	wouldStay := func(w message.Intent) bool { return w.Generation <= later && !w.Spec.RevertsWithGroup() }
	switch {
	case p.Phase.TurnedBack() && p.GoodOrigin() < member:
		return p.Cause != message.ByCrew // the crew reverts only the app that it names
	case later == 0, slices.ContainsFunc(p.Waiting, wouldStay):
		return false
	case p.Generation < member:
		return p.Good != nil
	case p.Generation > member:
		return app.FallsBackPast(p, member)
	}
	return c.mayFollowGroup(other) && !c.awaitedOutside(other)
}

// isReliedOn reports whether any app has begun on the strength of this one's generation.
func isReliedOn(c *Controller, a *tracked) bool {
	for _, user := range c.apps {
		if app.ReliesOnGeneration(user.Record, a.Record) {
			return true
		}
	}
	return false
}

// earlierGroup is a repeat's group if it is not to follow the failures of the later commit: its own earlier one, less what that commit changes.
func earlierGroup(apps map[string]*tracked, r *app.Record, later spec.Needs) spec.Needs {
	group := maps.Clone(r.Ties.Group.AtLeast(later))
	maps.DeleteFunc(group, func(name string, member uint64) bool {
		if later[name] == 0 || apps[name] == nil {
			return later[name] != 0
		}
		other := apps[name].Record
		_, waits := app.WaitingRepeat(other, member)
		return !waits && (other.Generation != member || other.Ties.Again == 0)
	})
	return group
}

// failedPartner is for a cancellation that would start again what has been reverted. It names a
// member that stays reverted. The ground had not heard of that, or it would not have gone there.
func failedPartner(apps map[string]*tracked, r *app.Record, back message.Intent) string {
	if !back.Rollback || back.Ties.Retries || !r.Phase.TurnedBack() || r.GoodOrigin() >= back.Origin {
		return ""
	}
	for _, name := range slices.Sorted(maps.Keys(back.Ties.Group)) {
		other, member := apps[name], back.Ties.Group[name]
		if other != nil && other.Record.Phase.TurnedBack() && other.Record.Generation >= member && !other.Record.HasBegun(member) {
			return name
		}
	}
	return ""
}
