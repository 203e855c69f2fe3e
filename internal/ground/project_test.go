package ground

import (
	"testing"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestOneProjectsServiceDoesNotReplaceAnothers(t *testing.T) {
	d := lt.New()
	of := func(project string) api.Submission {
		deploy := lt.Deploy(1, "a")
		deploy.Spec.Stateful, deploy.Spec.Env = true, map[string]string{spec.ProjectVariable: project}
		return deploy
	}
	refuses := func(when, project, cluster string, want bool) {
		if err := checkProject(d.Ledger, of(project), []string{cluster}); (err != nil) != want {
			t.Errorf("%s, %s on %s: %v", when, project, cluster, err)
		}
	}
	first := d.Submit(of("wiki")).Number
	refuses("on its way", "till", "a", true)
	d.Report("a", first, message.Running, 1)
	refuses("running", "till", "a", true)
	refuses("running", "wiki", "a", false)
	refuses("running", "till", "b", false)
	removal := api.Submission{Action: api.Remove, App: lt.App, Targets: of("").Targets}
	d.Report("a", d.Submit(removal).Number, message.Removed, 0)
	refuses("with its data kept", "till", "a", true)
	removal.Purge = true
	d.Submit(removal)
	refuses("purged", "till", "a", false)
}
