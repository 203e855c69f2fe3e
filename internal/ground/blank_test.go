package ground

import (
	"testing"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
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
		if got := g.compare(g.ledger, lt.Admin, deploy, func(checkouts) bool { return false }); got.Refusal != nil || len(got.Differing) != differing {
			t.Errorf("with generation %d running: %+v", generation, got)
		}
	}
}
