package ground

import (
	"fmt"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestAFileDiffersWhereALostGenerationHasReplacedIt(t *testing.T) {
	d := lt.New()
	g, deploy := &Ground{ledger: d.Ledger}, lt.Deploy(1, "a")
	d.Submit(deploy)
	d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{By: "ada"}))
	for differing, generation := range []uint64{1, 2} {
		d.Report("a", generation, message.Running, int(generation))
		if got := g.compare(lt.Admin, deploy); got.Refusal != nil || len(got.Differing) != differing {
			t.Errorf("with generation %d running: %+v", generation, got)
		}
	}
}

func TestKnownBugAnUnraisedGroundRollsBackByItsBackup(t *testing.T) {
	d := lt.NewAt(level.First)
	for version := 1; version <= 2; version++ {
		d.Submit(lt.Deploy(version, "a"))
		d.Report("a", uint64(version), message.Running, version)
	}
	d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{By: "ada"}))
	refusal := d.Submit(lt.Act(api.Rollback, "a")).Refusal
	knownbug.Shows(t, func() error {
		if step := d.Pair("a", lt.App).Newest(); refusal == nil && step.Guess == 0 {
			return fmt.Errorf("it returns to generation %d, whatever the cluster has had since the backup", step.Origin)
		}
		return nil
	})
}
