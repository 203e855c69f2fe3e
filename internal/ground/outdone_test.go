package ground

import (
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestAGroundWhoseClockWentBackPassesTheVouchingThatItLost(t *testing.T) {
	s := newTrio(t, 3)
	g, lost := s.leader().ground, ledger.EpochAt(s.leader().ground.config.Node.Now().Add(24*time.Hour).Unix())
	hear := func(index, heard uint64) {
		report := message.Report{Epoch: 1, Index: index, Heard: heard}
		g.propose(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: report}}, func(uint64, error) {})
		s.Run(time.Minute)
	}
	apply := func(move bool) (err error) {
		input := api.NewFleet{Fleet: lt.Fleet(), Members: wire.Encode(g.ledger.Fleet().Charter.Members), MoveGround: move, RequestID: s.Now().String()}
		g.ApplyFleet(lt.Admin, input, func(_ api.Amendment, failure error) { err = failure })
		s.Run(time.Minute)
		return err
	}
	// leastEpoch is among the notices that wait for the cluster.
	leastEpoch := func() (least uint64) {
		for i, signed := range g.config.Node.Carry(g.ledger.Fleet().Node("a")) {
			if notice, _ := message.ParseNotice(signed); i == 0 || notice.Stamp.Epoch < least {
				least = notice.Stamp.Epoch
			}
		}
		return least
	}
	if hear(1, 1); g.notice() != "" {
		t.Fatal(g.notice())
	}
	hear(2, lost)
	hear(3, 1) // from a controller that has restarted
	if number := s.save(lt.Deploy(1, "b")); number <= lost+1000 {
		t.Errorf("generation %d may have been used in epoch %d", number, lost)
	}
	if err := apply(false); err == nil || !strings.Contains(g.notice(), "--move-ground") || leastEpoch() >= lost {
		t.Fatalf("without an admin's word: %v, the notice %q and epoch %d", err, g.notice(), leastEpoch())
	}
	if err := apply(true); err != nil || g.notice() != "" || leastEpoch() <= lost || g.config.Node.Charter().Version <= lost+1000 {
		t.Fatalf("with it: %v, the notice %q, epoch %d and charter %d", err, g.notice(), leastEpoch(), g.config.Node.Charter().Version)
	}
	if hear(4, lost); g.ledger.Site("a").Moment != nil {
		t.Error("a report from before that is taken for fresh")
	}
	if hear(5, leastEpoch()); g.ledger.Site("a").Moment == nil || g.notice() != "" {
		t.Errorf("a fresh report is not taken: %s", g.notice())
	}
}
