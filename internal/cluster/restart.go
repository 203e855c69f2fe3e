package cluster

import (
	"slices"
)

// answerRestarts ends the requests to restart an app once it is known what came
// of them. Answering when one is recorded would call a restart done that has
// taken the app down. A rollout meanwhile replaces the instances too, and is waited for.
func (c *Controller) answerRestarts(a *tracked) {
	waits := func(e *oneOff) bool { return e.restarting && e.App == a.Name }
	if a.Record.Phase.InProgress() || !slices.ContainsFunc(c.controls.oneOffs, waits) {
		return
	}
	problem, known := c.view(a).RestartOutcome()
	for _, e := range slices.Clone(c.controls.oneOffs) {
		if known && waits(e) {
			c.controls.finish(e, problem)
		}
	}
}
