package ground

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/wire"
)

func (s *trio) moveTo(addresses ...string) {
	s.addresses = addresses
	for _, m := range s.members {
		m.host.Kill()
		m.host.Start()
	}
	s.Run(time.Minute)
}

func TestTheLedgerFollowsAGroundThatMovesWithItsDisks(t *testing.T) {
	s := newTrio(t, 3)
	for _, address := range []string{"192.0.2.1:7400", "192.0.2.2:7400"} {
		s.moveTo(address)
		if home := s.leader().ground.home(); !slices.Equal(home, s.addresses) {
			t.Errorf("the ground is at %s, and its ledger has %v", address, home)
		}
	}
}

func TestADrillNeitherMovesTheGroundNorExports(t *testing.T) {
	s, d := newTrio(t, 3), lt.New()
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: lt.Fleet(), Remarks: ledger.Remarks{Home: []string{"192.0.2.1:7400"}}}})
	d.NewEpoch(d.State, 5_000_000, wire.Encode(ledger.Vouching{By: "ada"}))
	g := s.leader().ground
	g.ledger, g.config.Addresses = d.Ledger, []string{"192.0.2.2:7400"}
	var err error
	g.Export(lt.Admin, "a", 0, func(_ Cargo, failure error) { err = failure })
	if s.Run(time.Minute); api.KindOf(err) != api.Conflict || g.moved() {
		t.Errorf("the export gave %v, and the drill counts as a move: %v", err, g.moved())
	}
}
