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
		if home := s.leader().ground.ledger.Fleet().Addresses(); !slices.Equal(home, s.addresses) {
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

// vouchAt restarts two replicas at some addresses while the third is gone, and vouches for them.
func (s *trio) vouchAt(addresses ...string) {
	s.t.Helper()
	s.addresses = addresses
	for _, m := range s.members {
		m.host.Kill()
	}
	s.members[0].host.Start()
	s.members[1].host.Start()
	s.Run(time.Minute)
	if err := s.members[0].ground.Vouch(lt.Admin); err != nil {
		s.t.Fatal(err)
	}
	s.Run(time.Minute)
	s.members[2].host.Start()
	s.Run(time.Minute)
}

func TestAGroundThatWasVouchedForAtHomeCanMoveWithItsDisks(t *testing.T) {
	s := newTrio(t, 3)
	s.moveTo("192.0.2.1:7400")
	s.vouchAt("192.0.2.1:7400")
	for _, address := range []string{"192.0.2.2:7400", "192.0.2.3:7400"} {
		s.moveTo(address)
		if g := s.leader().ground; g.elsewhere() || !slices.Equal(g.ledger.Fleet().Addresses(), s.addresses) {
			t.Fatalf("at %s its ledger has %v: %s", address, g.ledger.Fleet().Addresses(), g.notice())
		}
	}
	s.vouchAt("192.0.2.1:7400")
	if !s.leader().ground.elsewhere() {
		t.Error("a drill on the computers that it left counts as the ground")
	}
	if s.moveTo("192.0.2.4:7400"); !s.leader().ground.elsewhere() {
		t.Error("a drill that has moved counts as the ground")
	}
}
