package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestARefusalNamesNoClusterThatItsCallerCannotSee(t *testing.T) {
	t.Parallel()
	onlyA := api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Deployer, Clusters: []string{"a"}}}}
	deploy := lt.Deploy(1)
	deploy.Targets = api.Targets{Labels: map[string]string{"ring": "main"}}
	refused(t, proposedAs(lt.New(), onlyA, deploy), api.Forbidden, "not a deployer of nav on every cluster that this would reach")
	refused(t, proposedAs(lt.New(), onlyA, lt.Deploy(1, "b")), api.Forbidden, "not a deployer of nav on b")
}

func TestBelowLevel3ARefusedSteeringOrRequestIsToldWithoutAHiddenCluster(t *testing.T) {
	t.Parallel()
	onlyA := api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Deployer, Clusters: []string{"a"}}}}
	labelled := api.Targets{Labels: map[string]string{"ring": "main"}}
	for _, command := range []ledger.Command{
		{Caller: &onlyA, Steer: &api.Steering{Verb: api.Pause, App: lt.App, Targets: labelled}},
		{Caller: &onlyA, Ask: &api.OneOff{Action: "restart", App: lt.App, Targets: labelled}},
	} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a", "b", "c"))
		refused(t, d.Do(command), api.Forbidden, "not a deployer of nav on every cluster that this would reach")
	}
}
