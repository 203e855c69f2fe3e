package sim

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/spec"
)

// scriptAppSize is that of the apps that a script deploys.
const scriptAppSize = 200_000

// withScriptApps is a scenario whose catalog has their releases too.
func withScriptApps(s *scenario.Scenario, script Script) *scenario.Scenario {
	more := *s
	more.Apps, more.Ops = slices.Clip(s.Apps), slices.Clip(s.Ops)
	add := func(app string, versions int) {
		if versions > 0 {
			more.Apps = append(more.Apps, scenario.App{Name: app, Size: scriptAppSize, Kind: scenario.Binary})
		}
		for i := range versions {
			more.Ops = append(more.Ops, scenario.Op{Kind: scenario.Deploy, App: app, Version: i + 1, Change: 0.1})
		}
	}
	add(spec.SelfApp, len(script.Upgrades))
	add(jobApp, len(script.Jobs))
	for _, app := range []string{usage.Web, usage.DB, usage.Model} {
		extra := 1 // for the operator on call
		if app == usage.Model {
			extra = mostModelMends
		}
		if last := lastDeploy(script.Commands, app); last.Version > 0 {
			add(app, last.Version+extra)
		}
	}
	return &more
}

// deploy submits one of those, until it is saved.
func (r *run) deploy(at time.Duration, submission api.Submission, then func(generation uint64)) {
	var generation uint64
	r.insist(at, func(succeeded func()) {
		r.history.submissions++
		n := r.lastingReplica()
		if n == nil {
			return
		}
		ground := n.ground
		submit := func(error) { // after a failed upload, the submission fails in turn
			ground.Submit(administrator, r.neverAhead.mark(submission), func(saved api.Saved, err error) {
				r.world.Logger("lab").Info("deploying", "app", submission.App, "sites", submission.Targets.Clusters, "generation", saved.Generation, "error", err)
				r.history.submissions++
				if err == nil {
					generation = saved.Generation
					succeeded()
				}
			})
		}
		if submission.Action == api.Deploy {
			n.depot.Upload(submission.Release, submit)
		} else {
			submit(nil)
		}
	}, func() { then(generation) })
}
