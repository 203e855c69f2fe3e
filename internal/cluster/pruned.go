package cluster

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// stillNeeded reports whether a pruned app must stay, since one of its former users may need it, directly or through others.
func (c *Controller) stillNeeded(pruned *tracked, users spec.Needs) bool {
	seen := map[string]bool{}
	for next := slices.Sorted(maps.Keys(users)); len(next) > 0; next = next[1:] {
		if user := c.apps[next[0]]; user != nil && !seen[user.Name] {
			seen[user.Name], next = true, append(next, c.possibleNeeds(user)...)
		}
	}
	return seen[pruned.Name] && !c.crowdsOut(pruned, users)
}

// possibleNeeds are those of the version that runs, and of any that its own failure, or its group's, would bring back.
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
		if version != nil && !version.Spec.RunsOnce() {
			needs = slices.AppendSeq(needs, maps.Keys(version.Spec.AllNeeds()))
		}
	}
	return needs
}

// crowdsOut reports whether a former user, or another of its group, is stuck, and wants the port or the resources that a pruned app has.
// Each would wait for the other, as when an app with a fixed port is renamed.
func (c *Controller) crowdsOut(pruned *tracked, users spec.Needs) bool {
	old, heirs := pruned.Record.Target(), users
	for name := range users {
		if user := c.apps[name]; user != nil {
			heirs = heirs.AtLeast(user.Record.Ties.Group)
			for _, intent := range user.Record.Waiting {
				heirs = heirs.AtLeast(intent.Ties.Group)
			}
		}
	}
	return old != nil && slices.ContainsFunc(slices.Sorted(maps.Keys(heirs)), func(name string) bool {
		heir := c.apps[name]
		if heir == nil || heir == pruned || !heir.Record.Phase.Undecided() || heir.Record.Version == nil {
			return false
		}
		wanted := heir.Record.Version.Spec
		competes := wanted.Port != 0 && wanted.Port == old.Spec.Port
		for resource, amount := range wanted.Resources.All() {
			competes = competes || amount > 0 && old.Spec.Resources.Of(resource) > 0
		}
		return competes && c.plan(heir).Reason.Stuck
	})
}
