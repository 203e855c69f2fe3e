package cluster

import (
	"cmp"
	"slices"

	"lodestar/internal/cluster/place"
)

// answerRestarts ends the requests to restart an app once it is known what came
// of them. Answering when one is recorded would call a restart done that has
// taken the app down. A rollout meanwhile replaces the instances too, and is waited for.
func (c *Controller) answerRestarts(a *tracked) {
	if a.Record.Phase.InProgress() || !c.restarting(a) {
		return
	}
	if problem, known := c.view(a).RestartOutcome(); known {
		c.endRestarts(a, cmp.Or(problem, unrestarted(c.view(a))))
	}
}

func unrestarted(v *place.View) string {
	for _, s := range v.Present() {
		if s.Unrestarted != "" {
			return "pods of " + s.Unrestarted + " were not replaced, because of its updateStrategy; delete them by hand"
		}
	}
	return ""
}

func (c *Controller) endRestarts(a *tracked, problem string) {
	for _, e := range slices.Clone(c.controls.oneOffs) {
		if a.restartedBy(e) {
			c.controls.finish(e, problem)
		}
	}
}

// restarting reports whether an operator's restart is replacing an app's instances.
func (c *Controller) restarting(a *tracked) bool {
	return slices.ContainsFunc(c.controls.oneOffs, a.restartedBy)
}

func (a *tracked) restartedBy(e *oneOff) bool { return e.restarting && e.App == a.Name }
