package sim

import (
	"fmt"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/spec"
)

// changeLength counts the commands that are given together, from one on.
func changeLength(first usage.Command) int {
	if first.Leads {
		return 2
	}
	return 1
}

// attemptTogether saves two deploys as one change. The user names no generation of what it needs.
func (c *commander) attemptTogether(needed, user *usage.Given) attempt {
	needed.With, user.With = user, needed
	change := api.Change{RequestID: fmt.Sprint("change-", len(c.Given)), Members: []api.Member{
		{Submission: c.neverAhead.mark(c.submissionOf(needed, ""))}, {Submission: c.neverAhead.mark(c.submissionOf(user, "")), Described: []string{needed.App}},
	}}
	if needed.App != usage.Model {
		change.Members[1].Submission.Spec.Needs = spec.Needs{needed.App: 0}
	}
	for i, member := range change.Members {
		change.Members[i].Submission = c.neverAhead.mark(member.Submission)
	}
	return func(n *node, done func(api.Saved, uint64, error)) {
		ground, left := n.ground, len(change.Members)
		answer := func(saved api.SavedChange, err error) {
			switch {
			case user.To != usage.Never:
			case err == nil:
				user.To, user.Generation, user.Targets = c.now(), saved.Apps[1].Generation, saved.Apps[1].Clusters
				if needed.App != usage.Model {
					user.Needed = saved.Apps[0].Generation
				}
				done(saved.Apps[0], 0, nil)
			case isRefusal(err):
				user.To, user.Refusal = c.now(), err.Error()
				done(api.Saved{}, 0, err)
			}
		}
		for _, member := range change.Members {
			n.depot.Upload(member.Submission.Release, func(err error) {
				if err == nil {
					left--
				}
				if left == 0 {
					ground.SaveChange(administrator, change, answer)
				}
			})
		}
	}
}

// startsEarly is usage.Process.Early.
func (c *commander) startsEarly(cluster, app string, generation uint64) bool {
	at := slices.IndexFunc(c.Given, func(g *usage.Given) bool { return g.App == app && g.Generation == generation && g.Leads })
	if at < 0 {
		return false
	}
	user := c.Given[at].With
	here := func(target api.Target) bool {
		var release digest.Sum
		if target.Name != cluster || release.UnmarshalText([]byte(target.Release)) != nil || release.IsZero() {
			return target.Name == cluster // it needs no bytes
		}
		for index := range c.controllers(cluster) {
			if c.controllerOf(cluster, index).depot.Has(release) {
				return true
			}
		}
		return false
	}
	return !slices.ContainsFunc(c.Given, func(g *usage.Given) bool {
		return g.App == user.App && (g.To == usage.Never || g.Generation >= user.Generation && slices.ContainsFunc(g.Targets, here))
	})
}
