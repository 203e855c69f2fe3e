package cluster

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// stillNeeded reports whether a pruned app must stay, since one of its former users may need it, directly or through others.
func (c *Controller) stillNeeded(pruned *tracked, ties message.Ties) bool {
	own := c.neededBy([]string{pruned.Name})
	// Pruned apps that need each other would each wait for the other.
	leaving := slices.DeleteFunc(slices.Clone(ties.Outlasts), func(user string) bool { return own[user] })
	users := slices.Concat(leaving, slices.Sorted(maps.Keys(ties.Awaits)))
	return c.neededBy(users)[pruned.Name] && !c.crowdsOut(pruned, users)
}

// neededBy has some apps, and all that they may need, directly or through others.
func (c *Controller) neededBy(apps []string) map[string]bool {
	seen := map[string]bool{}
	for next := apps; len(next) > 0; next = next[1:] {
		if user := c.apps[next[0]]; user != nil && !seen[user.Name] {
			seen[user.Name], next = true, append(next, c.possibleNeeds(user)...)
		}
	}
	return seen
}

// possibleNeeds are those of the version that runs, of required ones that wait, and of any that its own failure, or its group's, would bring back.
func (c *Controller) possibleNeeds(a *tracked) (needs []string) {
	r := a.Record
	versions := []*order.Version{r.Target(), r.Fallback()}
	for name, member := range r.Ties.Group {
		if other := c.apps[name]; other == nil || other.Record.MayFailAs(member, other.Record.Ties.Group[a.Name] == r.Generation) {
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

// crowdsOut reports whether a former user, or another of its group, is stuck, and wants the port or the resources that a pruned app has.
// Each would wait for the other, as when an app with a fixed port is renamed.
func (c *Controller) crowdsOut(pruned *tracked, users []string) bool {
	old, heirs := pruned.Record.Target(), spec.Needs{}
	for _, name := range users {
		if user := c.apps[name]; user != nil {
			heirs = heirs.AtLeast(user.Record.Ties.Group).AtLeast(spec.Needs{name: 1})
			for _, intent := range user.Record.Waiting {
				heirs = heirs.AtLeast(intent.Ties.Group).AtLeast(intent.Spec.Needs)
			}
		}
	}
	return old != nil && slices.ContainsFunc(slices.Sorted(maps.Keys(heirs)), func(name string) bool {
		heir := c.apps[name]
		if heir == nil || heir == pruned || !heir.Record.Phase.Undecided() || heir.Record.Version == nil {
			return false
		}
		return c.view(heir).CrowdedOutBy(&pruned.App) && c.plan(heir).Reason.Stuck
	})
}
