package ledger_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/wire"
)

func TestLimitARestoreUnderAnEarlierClockNumbersTooLowUntilAReport(t *testing.T) {
	d := lt.New()
	vouchAndDeploy := func(now time.Time) uint64 {
		d.NewEpoch(d.State, ledger.EpochAt(now.Unix()), wire.Encode(ledger.Vouching{By: "ada"}))
		return d.Submit(lt.Deploy(1, "a")).Number
	}
	backup := maps.Clone(d.State)
	lost := vouchAndDeploy(d.Now)
	d.State = backup
	d.Load(d.State)
	next := vouchAndDeploy(d.Now.Add(-time.Hour))
	if lost == 0 || next == 0 {
		t.Fatal("a deploy was refused")
	}
	knownbug.Shows(t, func() error {
		if next <= lost {
			return fmt.Errorf("generation %d follows %d", next, lost)
		}
		return nil
	})
}
