package ground

import (
	"fmt"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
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

func TestKnownBugBelowLevel3ADeployCanBeRepeatedAfterARelabelling(t *testing.T) {
	repeat := func(at level.Level) (result ledger.Result) {
		g, d := newTrioAt(t, 3, at).leader().ground, lt.NewAt(at)
		for artifact := range 2 { // the labels choose one of a file's artifacts
			if result.Refusal != nil {
				t.Fatal(result.Refusal)
			}
			deploy := lt.Deploy(artifact, "a")
			deploy.RequestID, deploy.Choices = "once", lt.Release(9)
			request := g.storableRequest(g.requestOf(lt.Admin, deploy))
			result = d.Do(ledger.Command{Caller: &lt.Admin, Request: request, Submit: &ledger.Submit{Submission: deploy}})
		}
		return result
	}
	if refusal := repeat(level.Top).Refusal; refusal != nil {
		t.Fatal(refusal)
	}
	refusal := repeat(level.Previous).Refusal
	knownbug.ShowsIf(t, refusal != nil, fmt.Sprint(refusal))
}
