package ground

import (
	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// checkProject refuses to put one Compose project's service in the place of another's, whose data it would get.
func checkProject(book *ledger.Ledger, submission api.Submission, clusters []string) *api.Error {
	project := submission.Spec.Env[spec.ProjectVariable]
	if project == "" || submission.Action != api.Deploy {
		return nil
	}
	for _, cluster := range clusters {
		pair := book.Pair(cluster, submission.App)
		if pair == nil || len(pair.Steps) == 0 {
			continue
		}
		step, found := pair.Newest(), true
		for found && step.Origin == 0 && !step.Purge {
			step, found = book.StepBefore(cluster, submission.App, step.Generation)
		}
		origin, _ := book.Generation(submission.App, step.Origin)
		old := origin.Spec
		if other := old.Env[spec.ProjectVariable]; other != "" && other != project && (old.Stateful || !pair.Newest().Removes()) {
			return api.Errorf(api.Conflict, "%s on %s is a service of the Compose project %s, and %s's would take its place and its data; "+
				"rename the service and convert again or, if they are one project, set env.%s to %[3]s", submission.App, cluster, api.Excerpt(other), api.Excerpt(project), spec.ProjectVariable)
		}
	}
	return nil
}
