package ground

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/wire"
)

func TestAfterARestoreADirectoryAsOldAsTheBackupDropsNoMachine(t *testing.T) {
	s, fleet := newTrio(t, 3), lt.Fleet()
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
	if apply() == 9 {
		t.Error("a site that may have grown is told of the backup's count before it has reported")
	}
}

func TestADeployCanBeRepeatedAfterARelabelling(t *testing.T) {
	g, d := newTrio(t, 3).leader().ground, lt.New()
	for artifact := range 2 { // the labels choose one of a file's artifacts
		deploy := lt.Deploy(artifact, "a")
		deploy.RequestID, deploy.Choices = "once", lt.Release(9)
		result := d.Do(ledger.Command{Caller: &lt.Admin, Request: g.requestOf(lt.Admin, deploy), Submit: &ledger.Submit{Submission: deploy}})
		if result.Refusal != nil {
			t.Fatal(result.Refusal)
		}
	}
}
