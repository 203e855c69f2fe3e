package ledger_test

import (
	"maps"
	"testing"
	"time"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/wire"
)

func TestARestorePassesEveryNumberHoweverManyVouchingsItsBackupMissed(t *testing.T) {
	t.Parallel()
	d := lt.New()
	vouchAndDeploy := func() uint64 {
		d.Now = d.Now.Add(2 * time.Second)
		d.NewEpoch(d.State, max(d.Reformed()+1, ledger.EpochAt(d.Now.Unix())), wire.Encode(ledger.Vouching{By: "ada"}))
		return d.Submit(lt.Deploy(1, "a")).Number
	}
	vouchAndDeploy()
	backup := maps.Clone(d.State)
	var lost uint64
	for range 5 {
		lost = vouchAndDeploy()
	}
	d.State = backup
	d.Load(d.State)
	if next := vouchAndDeploy(); lost == 0 || next <= lost || next >= 1<<53 {
		t.Fatalf("generation %d follows %d", next, lost)
	}
}
