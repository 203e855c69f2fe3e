package ground

import (
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/wire"
)

func TestKnownBugBelowLevel3ADirectoryAsOldAsTheBackupDropsNoMachine(t *testing.T) {
	s, fleet := newTrioAt(t, 3, level.Previous), lt.Fleet()
	fleet.Clusters[0].Machines = 9
	apply := func() (machines int) {
		members := wire.Encode(keys.SeededAuthority(1).Charter(fleet, nil).Members)
		s.leader().ground.ApplyFleet(lt.Admin, api.NewFleet{Fleet: fleet, Members: members}, func(_ api.Amendment, err error) {
			if err != nil {
				t.Fatal(err)
			}
		})
		s.Run(time.Minute)
		member, _ := s.leader().ground.config.Node.Charter().Member(fleet.Clusters[0].Node)
		return member.Machines
	}
	apply()
	s.vouchForOne()
	knownbug.ShowsIf(t, apply() == 9, "a site that may have grown is told of the backup's count before it has reported")
}
