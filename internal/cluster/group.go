package cluster

import (
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// The apps of one change that need each other arrive, start and revert together, as message.Ties says. Nothing
// is stored about a group as a whole. Each app decides from the others' records, so any leader comes to the same.

// tiedUp says what an intent waits for because of its Ties, if anything.
func (c *Controller) tiedUp(a *tracked, r *app.Record, intent message.Intent) (reason message.Reason, waits bool) {
	switch ties := intent.Ties; {
	// One that ran before the cluster lost its record must come back, whatever has become of the others since.
	case intent.Generation <= max(r.Floor.Settled, r.Generation):
	case ties.IsZero():
		return message.ForNeed, intent.Generation > r.Floor.Generation && c.lacksOwnFiles(intent)
	case intent.Remove:
		return message.ForNeed, c.stillNeeded(a, ties)
	case len(ties.WhileNeededBy) > 0 && !c.reachedFrom(ties.WhileNeededBy, c.possibleNeeds)[a.Name]:
		return message.ForRollout, true
	case !c.view(a).NeedsMet(spec.App{Needs: c.stillAwaited(a, intent)}):
		return message.ForNeed, true
	case intent.Generation <= r.Floor.Generation: // nothing older may start after that loss, so the app is down while it waits
		return message.ForGroup, r.Advances(intent) && c.groupOnItsWay(ties.Group)
	case c.lacksOwnFiles(intent):
		return message.ForNeed, true
	case !r.Advances(intent): // a rollback never waits for a group
	case !c.groupReady(ties.Group, map[memberOf]bool{{a.Name, intent.Generation}: true}):
		return message.ForGroup, true
	}
	return 0, false
}

type memberOf struct {
	app        string
	generation uint64
}

// groupReady reports whether each member has begun, or waits only for others of its group. A later generation that
// stands for a member may have a group of its own, which must be ready too. ready has the answers so far.
func (c *Controller) groupReady(group spec.Needs, ready map[memberOf]bool) bool {
	for _, name := range slices.Sorted(maps.Keys(group)) {
		other := c.apps[name]
		if other == nil {
			return false
		}
		isReady := func(w message.Intent) bool {
			key := memberOf{name, w.Generation}
			if _, known := ready[key]; !known && app.StandsFor(w, group[name]) {
				ready[key] = true // for the members that lead back to it
				ready[key] = c.hasArrived(other, w) && c.groupReady(c.awaitedGroup(w), ready)
			}
			return ready[key] && app.StandsFor(w, group[name])
		}
		if !other.Record.HasBegun(group[name]) && !slices.ContainsFunc(other.Record.Waiting, isReady) {
			return false
		}
	}
	return true
}

// groupOnItsWay reports whether some member has yet to reach the cluster, and so has every later generation of its app.
func (c *Controller) groupOnItsWay(group spec.Needs) bool {
	return slices.ContainsFunc(slices.Sorted(maps.Keys(group)), func(name string) bool {
		other := c.apps[name]
		if other == nil {
			return true
		}
		isHere := func(w message.Intent) bool { return w.Generation >= group[name] && c.hasReleases(other, w) }
		return max(other.Record.Generation, other.Record.Floor.Settled) < group[name] && !slices.ContainsFunc(other.Record.Waiting, isHere)
	})
}

// hasReleases reports whether a waiting intent has its release, and that of any required one before it.
func (c *Controller) hasReleases(a *tracked, intent message.Intent) bool {
	return !slices.ContainsFunc(a.Record.Waiting, func(w message.Intent) bool {
		counts := w.Generation == intent.Generation || w.Required && w.Generation <= a.Record.After(intent)
		return counts && !w.Release.IsZero() && !c.config.Depot.Has(w.Release)
	})
}

// hasArrived reports whether a waiting intent hasReleases, and nobody holds it back.
func (c *Controller) hasArrived(a *tracked, intent message.Intent) bool {
	stopped := c.paused(a, a.Record, intent) || a.Record.TakenBack(intent, c.reached)
	return c.hasReleases(a, intent) && !stopped && c.reached(intent.NotBefore) && !c.controls.holds(a.Name)
}

// followGroup reverts an app because another of its group has failed, and reports whether it has committed.
func (c *Controller) followGroup(a *tracked) bool {
	culprit := c.culprit(a, map[string]bool{})
	if culprit == "" || !c.mayFollowGroup(a) || !c.office.CanRecord() || c.awaitedOutside(a) {
		return false
	}
	// Its users go first, and one that stays keeps it too. Of apps that need each other, the first by name goes first.
	for _, name := range slices.Sorted(maps.Keys(a.Record.Ties.Group)) {
		user := c.apps[name]
		if user == nil || !app.Needs(user.Record.Version, a.Name) {
			continue
		}
		inCircle := a.Name < name && c.mayFollowGroup(user) && c.needsThrough(a, name, map[string]bool{})
		reverting := user.Record.Phase == app.Reverting && !c.passed(user.Progressed, stallAfter)
		if reverting || !inCircle && (user.Record.HasBegun(a.Record.Ties.Group[name]) || user.Record.Phase == app.Held) {
			return false
		}
	}
	note := fmt.Sprintf("generation %d of %s, which changed with it, has failed", c.apps[culprit].Record.Generation, culprit)
	c.change(a, func(r *app.Record) { r.RevertWithGroup(note, c.now()) })
	return true
}

// culprit names another app of an app's group that has failed by its own fault, unless a generation that may mend it is here.
// A later commit may have joined it to others, so a member that was reverted leads on to its own group.
func (c *Controller) culprit(a *tracked, seen map[string]bool) string {
	r := a.Record
	seen[a.Name] = true
	for _, name := range slices.Sorted(maps.Keys(r.Ties.Group)) {
		other := c.apps[name]
		if other == nil || seen[name] || !other.Record.FailedAs(r.Ties.Group[name], other.Record.Ties.Group[a.Name] == r.Generation) {
			continue
		}
		if slices.ContainsFunc(other.Record.Waiting, func(w message.Intent) bool { return app.StandsFor(w, r.Ties.Group[name]) && c.hasArrived(other, w) }) {
			continue
		}
		if other.Record.Cause == message.WithGroup {
			name = c.culprit(other, seen)
		}
		if name != "" {
			return name
		}
	}
	return ""
}

// awaitedOutside reports whether an app of a later change has begun on the strength of this one's generation.
func (c *Controller) awaitedOutside(a *tracked) bool {
	for _, name := range slices.Sorted(maps.Keys(c.apps)) {
		user := c.apps[name].Record
		if a.Record.Ties.Group[name] == 0 && user.ReliesOn(a.Name, a.Record.Generation) {
			return true
		}
	}
	return false
}

func (c *Controller) mayFollowGroup(a *tracked) bool {
	fallback := a.Record.GroupFallback()
	if fallback == nil || c.controls.holds(a.Name) {
		return false
	}
	// Files stop nothing by going back, so they can wait until the ground has sent a lost release again.
	return (app.IsFiles(fallback) || c.config.Depot.Has(fallback.Release)) && c.cannotReturn(a, fallback) == ""
}

// needsThrough reports whether an app needs another, or needs one of its group that does.
func (c *Controller) needsThrough(user *tracked, name string, seen map[string]bool) bool {
	seen[user.Name] = true
	return app.Needs(user.Record.Version, name) || slices.ContainsFunc(slices.Sorted(maps.Keys(user.Record.Ties.Group)), func(next string) bool {
		return !seen[next] && c.apps[next] != nil && app.Needs(user.Record.Version, next) && c.needsThrough(c.apps[next], name, seen)
	})
}
