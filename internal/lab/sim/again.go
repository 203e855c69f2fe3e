package sim

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/spec"
)

// attemptApplied saves a deploy as a change of its own, which may take the other app along.
func attemptApplied(c *commander, given *usage.Given, id string) attempt {
	member := api.Member{Submission: c.neverAhead.mark(c.submissionOf(given, ""))}
	if given.Settings.Needs {
		member.Described, member.Submission.Spec.Needs = []string{usage.Other(given.App)}, spec.Needs{usage.Other(given.App): 0}
		given.Needed = min(given.Needed, 1) // each cluster needs the generation that it was sent last
	}
	for _, other := range c.Given {
		if other.App != given.App && other.With != nil && other.Generation != 0 {
			given.With = other // whose group it may join
		}
	}
	return func(n *node, done func(api.Saved, uint64, error)) {
		ground := n.ground
		answer := func(saved api.SavedChange, err error) {
			var own api.Saved
			for _, app := range saved.Apps {
				if app.Again == 0 {
					own = app
				} else if given.To == usage.Never {
					noteRepeat(c, app, given)
				}
			}
			done(own, 0, err)
		}
		n.depot.Upload(member.Submission.Release, func(err error) {
			if err == nil {
				ground.SaveChange(administrator, api.Change{RequestID: id, Members: []api.Member{member}}, answer)
			}
		})
	}
}

// noteRepeat notes a generation that a deploy took along, as if the deploy that it repeats had been given again.
func noteRepeat(c *commander, saved api.Saved, cause *usage.Given) {
	at := slices.IndexFunc(c.Given, func(g *usage.Given) bool {
		return g.App == saved.App && g.Verb == usage.Deploy && g.Generation == saved.Again
	})
	repeat := *c.Given[at]
	repeat.From, repeat.To, repeat.Generation, repeat.Targets, repeat.Again = cause.From, c.now(), saved.Generation, saved.Clusters, saved.Again
	repeat.With, repeat.Leads, repeat.Required, repeat.Abandon, repeat.BreakFreeze = cause, false, false, false, cause.BreakFreeze
	repeat.Clusters = nil
	for _, target := range saved.Clusters {
		repeat.Clusters = append(repeat.Clusters, target.Name)
	}
	cause.With, c.Given = &repeat, append(c.Given, &repeat)
}
