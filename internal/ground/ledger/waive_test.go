package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAWaiverIsSentToJustItsClustersAndKeepsLaterRequirements(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 4; version++ {
		submission := lt.Deploy(version, "a", "b")
		submission.Required = version%2 == 1
		d.Submit(submission)
	}
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.RollingOut, Waiting: []message.Waiting{{Generation: 2}, {Generation: 3}, {Generation: 4}}}}})
	waiver := ledger.Command{Caller: &api.Caller{Name: "viewer"}, Steer: &api.Steering{Verb: api.Waive, App: lt.App, Generation: 2, Targets: lt.On("a")}}
	if d.Do(waiver).Refusal == nil {
		t.Error("a waiver needs no rights")
	}
	waiver.Caller = &lt.Admin
	if first, second := d.Do(waiver).Refusal, d.Do(waiver).Refusal; first != nil || second == nil {
		t.Fatal(first, second)
	}
	d.Load(d.State)
	pair := d.Pair("a", lt.App)
	unsent := pair.Unsent()
	if len(unsent) != 2 || d.Intent(pair, *unsent[0]).After+d.Intent(pair, *unsent[1]).After != 0 || pair.Newest().After != 3 || d.Pair("b", lt.App).Steps[1].After != 1 {
		t.Errorf("%+v", pair.Steps)
	}
}
