package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestALedgerThatMayHaveLostARaiseRemovesNoUpgrade(t *testing.T) {
	d := lt.NewAt(level.First)
	expect := func(when string, refused bool) {
		t.Helper()
		if refusal := d.CheckLevels(api.Submission{Action: api.Remove, App: spec.SelfApp}, []string{"a"}); (refusal != nil) != refused {
			t.Errorf("%s: %v", when, refusal)
		}
		if refusal := d.CheckLevels(api.Submission{Action: api.Remove, App: lt.App}, []string{"a"}); refusal != nil {
			t.Errorf("%s, another app's removal: %v", when, refusal)
		}
	}
	expect("with nothing lost", false)
	d.NewEpoch(d.State, d.Reformed()+1000, wire.Encode(ledger.Vouching{By: lt.Admin.Name, Suspend: true}))
	expect("after a restore", true)
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: lt.Fleet(), KeepLevels: true}})
	expect("on the admin's word", false)
	d.Do(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: message.Report{Epoch: 1, Index: 1, Heard: d.Reformed()}, Encrypted: true}})
	expect("once the cluster has shown its level", true)
	if refusal := raiseAll(d); refusal != nil {
		t.Fatal(refusal)
	}
	expect("raised again, with no record of its upgrade", true)
}
