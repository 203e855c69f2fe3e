package status_test

import (
	"errors"
	"slices"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/upgrade"
)

func TestTheGroundsUpgradeIsStuckOnlyWhileAReplicaIsOutOfReach(t *testing.T) {
	t.Parallel()
	d, deploy := newRelayed(t), lt.Deploy(1, spec.GroundName)
	deploy.App, deploy.Spec.Runtime, deploy.Spec.Hooks = spec.SelfApp, spec.Self, spec.Hooks{}
	if refusal := d.Do(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: deploy, RelayOrGround: true}}).Refusal; refusal != nil {
		t.Fatal(refusal)
	}
	pair, progress := d.Pair(spec.GroundName, spec.SelfApp), upgrade.Progress{}
	progress.Status.App, progress.Waiting = spec.SelfApp, []message.Intent{d.Intent(pair, pair.Newest())}
	for _, fault := range []error{nil, errors.New("replica 1 does not answer"), nil} {
		progress.Step(d.Fixture.Now.Unix(), func(digest.Sum) bool { return true }, []upgrade.Member{{Name: "replica 0"}, {Name: "replica 1", Err: fault}})
		d.Hear(spec.GroundName, progress.Report(nil))
		alerts, _ := d.view(lt.Admin).Alerts()
		stuck := slices.ContainsFunc(alerts, func(a api.Alert) bool { return a.Kind == api.RolloutStuck })
		if progress.Status.State != message.RollingOut || stuck != (fault != nil) {
			t.Errorf("with the fault %v it is %v, and the alerts are %+v", fault, progress.Status.State, alerts)
		}
	}
}
