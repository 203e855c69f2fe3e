package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/lab/usage"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// PrepareUsed implements agent.FilesGiver.
func (r *runtime) PrepareUsed(app string, release digest.Sum, done func(error)) {
	r.Prepare(app, release, done)
}

// giveModel notes which model a process has. An instance with no flaw of its own takes on the model's.
func (r *runtime) giveModel(in *instance) {
	release, given := in.Spec.Used[usage.Model]
	if !given {
		return
	}
	in.process.ModelRelease = release.Short().String()
	if !r.depot.Intact(release) {
		in.process.Flaw = "a missing or damaged model"
	}
	for _, deploy := range r.run.commander.Given {
		if deploy.App != usage.Model || deploy.Verb != usage.Deploy || r.run.catalog.Release(usage.Model, deploy.Version) != release {
			continue
		}
		in.process.Model = deploy.Version
		if !in.Hook {
			in.conduct, in.process.Tainted = cmp.Or(in.conduct, deploy.Settings.Program), deploy.Settings.Program != ""
		}
	}
}

// mostModelMends is how many more versions of the model the operator on call has, for all clusters.
const mostModelMends = 4

// mendModel deploys one if status asks for that with cause: a commit of both has failed, or a loss has taken the
// model of earlier code. Any other wait is left for the checks to find.
func (c *commander) mendModel(cluster string, report message.Report) []usage.Command {
	var committed, mendedOfLate bool
	var version int
	for _, g := range c.Given {
		if g.App == usage.Model && g.Verb == usage.Deploy {
			here := slices.Contains(g.Clusters, cluster)
			committed, version = committed || here && g.Leads, max(version, g.Version)
			mendedOfLate = mendedOfLate || here && g.From >= max(c.onCall.since, c.now()-24*time.Hour)
		}
	}
	asks := func(status message.AppStatus) bool {
		lost := strings.HasPrefix(status.Note, "it waits for the files of") && report.Epoch > replica.FirstEpoch
		return status.Stuck && (lost || strings.Contains(status.Note, "deploy it again to give it to the earlier code"))
	}
	givenUp := version >= lastDeploy(c.planned, usage.Model).Version+mostModelMends
	if !committed || mendedOfLate || givenUp || !slices.ContainsFunc(report.Apps, asks) {
		return nil
	}
	return []usage.Command{{Verb: usage.Deploy, App: usage.Model, Version: version + 1, Priority: message.Routine}}
}
