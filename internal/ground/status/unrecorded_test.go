package status_test

import (
	"testing"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAnAppThatTheGroundHasLostIsShownAndCanBeRemoved(t *testing.T) {
	t.Parallel()
	for _, targets := range []api.Targets{lt.On("a"), {}} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "b"))
		other := lt.Deploy(1, "a")
		other.App = "other"
		d.Submit(other)
		d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 7, State: message.Running, Release: 5, Healthy: 1, Replicas: 1}}})
		rows, err := view(d, lt.Admin).Status(api.Query{App: lt.App})
		if err != nil || len(rows) != 2 || rows[0].Cluster != "a" || rows[0].Desired.Generation != 0 || rows[0].Observed.Generation != 7 || rows[0].Observed.Reason == "" {
			t.Fatalf("%+v, %v", rows, err)
		}
		if journeys, err := view(d, lt.Admin).Explain(api.Query{App: lt.App}); err != nil || journeys[0].Outcome.State != api.StateUnknown {
			t.Fatalf("%+v, %v", journeys, err)
		}
		remove := lt.Act(api.Remove)
		remove.Targets = targets
		if result := d.Submit(remove); result.Refusal != nil || result.Number <= 7 {
			t.Fatalf("the removal got %+v", result)
		}
		if pair := d.Pair("a", lt.App); !d.Intent(pair, pair.Newest()).Remove {
			t.Errorf("the cluster is sent %+v", pair.Newest())
		}
	}
}
