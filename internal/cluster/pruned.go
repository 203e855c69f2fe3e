package cluster

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

// stillNeeded reports whether a pruned app must stay, since one of its former users may need it, directly or through others.
func (c *Controller) stillNeeded(pruned *tracked, ties message.Ties) bool {
	own := c.reachedFrom([]string{pruned.Name}, c.possibleNeeds)
	// Pruned apps that need each other would each wait for the other.
	leaving := slices.DeleteFunc(slices.Clone(ties.Outlasts), func(user string) bool { return own[user] })
	users := slices.Concat(leaving, slices.Sorted(maps.Keys(ties.Awaits)))
	return c.reachedFrom(users, c.possibleNeeds)[pruned.Name] && !c.crowdsOut(pruned, users)
}

// reachedFrom has some apps, and all that they lead to, directly or through others.
func (c *Controller) reachedFrom(apps []string, leads func(*tracked) []string) map[string]bool {
	seen := map[string]bool{}
	for next := slices.Clip(apps); len(next) > 0; next = next[1:] {
		if user := c.apps[next[0]]; user != nil && !seen[user.Name] {
			seen[user.Name], next = true, append(next, leads(user)...)
		}
	}
	return seen
}

// possibleNeeds are those of the version that runs, of required ones that wait, and of any that its own failure, or its group's, would bring back.
func (c *Controller) possibleNeeds(a *tracked) (needs []string) {
	r := a.Record
	versions := []*order.Version{r.Target(), r.Fallback()}
	for name, member := range r.Ties.Group {
		if other := c.apps[name]; other == nil || !c.isSkipped(other.Record, member) && other.Record.MayFailAs(r) {
			versions = append(versions, r.GroupFallback())
			break
		}
	}
	for _, version := range versions {
		if version != nil && (!version.Spec.RunsOnce() || version == r.Version && r.Required && r.Phase == app.Hooking) {
			needs = slices.AppendSeq(needs, maps.Keys(version.Spec.AllNeeds()))
		}
	}
	for _, intent := range r.Waiting {
		if intent.Required {
			needs = slices.AppendSeq(needs, maps.Keys(intent.Spec.AllNeeds()))
		}
	}
	return needs
}

// isSkipped reports whether a generation will never begin, since a removal that waits has taken it back.
func (c *Controller) isSkipped(r *app.Record, generation uint64) bool {
	return r.Generation < generation && slices.ContainsFunc(r.Waiting, func(w message.Intent) bool {
		return w.Remove && w.Generation > generation && r.After(w) < generation && !w.Paused && c.reached(w.NotBefore)
	})
}

// crowdsOut reports whether a former user, or an app that it waits for, is stuck, and wants the port or the resources that a pruned app has.
// Each would wait for the other, as when an app with a fixed port is renamed.
func (c *Controller) crowdsOut(pruned *tracked, users []string) bool {
	heirs := c.reachedFrom(users, func(a *tracked) []string {
		awaited := a.Record.Ties.Group
		for _, intent := range a.Record.Waiting {
			awaited = awaited.AtLeast(intent.Ties.Group).AtLeast(intent.Spec.Needs)
		}
		return slices.Collect(maps.Keys(awaited))
	})
	return pruned.Record.Target() != nil && slices.ContainsFunc(slices.Sorted(maps.Keys(heirs)), func(name string) bool {
		heir := c.apps[name]
		if heir == nil || heir == pruned || !heir.Record.Phase.Undecided() || heir.Record.Version == nil {
			return false
		}
		return c.view(heir).CrowdedOutBy(&pruned.App) && c.plan(heir).Reason.Stuck
	})
}
