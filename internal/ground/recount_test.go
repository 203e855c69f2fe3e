package ground

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestADirectoryAsOldAsTheBackupDropsNoMachine(t *testing.T) {
	for reported, want := range map[int]int{8: 9, 9: 9, 10: 0} {
		s, fleet := newTrio(t, 3), lt.Fleet()
		apply := func(machines int) {
			fleet.Clusters = slices.Clone(fleet.Clusters)
			fleet.Clusters[0].Machines = machines
			members := wire.Encode(keys.SeededAuthority(1).Charter(fleet, nil).Members)
			s.leader().ground.ApplyFleet(lt.Admin, api.NewFleet{Fleet: fleet, Members: members}, func(_ api.Amendment, err error) {
				if err != nil {
					t.Fatal(err)
				}
			})
		}
		sends := func(when string, want int) {
			s.Run(time.Minute)
			if member, _ := s.leader().ground.config.Node.Charter().Member(fleet.Clusters[0].Node); member.Machines != want {
				t.Errorf("%s, a site with %d machines is told of %d, not %d", when, reported, member.Machines, want)
			}
		}
		apply(9)
		sends("before the restore", 9)
		s.vouchForOne()
		apply(9)
		sends("before its report", 0)
		g := s.leader().ground
		report := message.Report{Heard: g.ledger.Reformed(), Machines: reported}
		g.propose(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: report}}, func(uint64, error) {})
		sends("after its report", want)
		apply(9)
		sends("after a second apply", want)
		apply(7)
		sends("after the count is lowered", 7)
	}
}
