package custody

import (
	"slices"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

func TestSitesKeepRevocationsAndGiveThemBackToARestoredGround(t *testing.T) {
	t.Parallel()
	const stolen contact.Node = 11
	for name, version := range map[string]uint64{"with the backup's charter": 1, "with a charter that has passed theirs": 1000} {
		net := newNetwork(t, ample, twoBranches(minutesADay))
		backup := net.nodes[ground].Charter()
		statement := net.authority.State(signing.Claim{Revoke: &signing.Signer{Name: "ops"}})
		net.recharter(func(c *message.Charter) {
			*c, _ = c.WithStatements([]signing.Statement{statement}).Without(net.fleet, stolen)
			c.Retired = []contact.Node{stolen}
		})
		revoked := net.nodes[ground].Charter().Revoked()
		net.runUntil(20)
		net.restart(2, 10)
		net.wipe(ground)
		backup.Version = version
		net.nodes[ground].Govern(backup)
		if net.runUntil(90); !net.nodes[ground].Revoked().Covers(revoked) {
			t.Errorf("%s, the ground has been given %v", name, net.nodes[ground].Revoked())
		}
		for _, site := range []contact.Node{2, 10} {
			if net.restart(site); !net.nodes[site].Charter().Revoked().Covers(revoked) {
				t.Errorf("%s, node %d has forgotten at a restart", name, site)
			}
		}
	}
}

func TestARestoredGroundTakesNoRevocationThatItNeverSigned(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, twoBranches(minutesADay))
	net.runUntil(20)
	forged := net.nodes[2].flood.SignOnce(message.Slot{Kind: message.KindMembers, From: ground, To: 2}, wire.Encode(message.MemberSlice{Retired: []contact.Node{10}}))
	net.nodes[2].revocations = [][]byte{forged}
	net.nodes[2].returnPlan()
	if net.runUntil(60); !net.nodes[ground].governor.answered[2] || slices.Contains(net.nodes[ground].Revoked().Sites, 10) {
		t.Errorf("the relay has answered: %v, and the ground has %v", net.nodes[ground].governor.answered[2], net.nodes[ground].Revoked())
	}
}

func TestARestoredGroundAwaitsNoProofOfWhatItsCharterHas(t *testing.T) {
	t.Parallel()
	const stolen contact.Node = 11
	net := newNetwork(t, ample, twoBranches(minutesADay))
	net.runUntil(20)
	restored, told := net.nodes[ground], false
	unproven := net.nodes[2].flood.SignOnce(message.Slot{Kind: message.KindMembers, From: ground, To: 2}, wire.Encode(message.MemberSlice{Retired: []contact.Node{stolen}}))
	net.nodes[2].revocations = [][]byte{unproven}
	restored.AskForRevocations(7)
	if net.runUntil(90); restored.HasAllRevocations() {
		t.Fatal("it has all, with a revocation that is neither proven nor in its charter")
	}
	restored.OnRevoked(func() { told = told || restored.HasAllRevocations() })
	net.recharter(func(c *message.Charter) {
		*c, _ = c.Without(net.fleet, stolen)
		c.Retired = []contact.Node{stolen}
	})
	if net.runUntil(91); !told {
		t.Errorf("it still awaits %d sites' proofs", len(restored.governor.unchecked))
	}
}

func TestEachSiteAnswersEachRestoredGroundsQuestionAfresh(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, twoBranches(minutesADay))
	net.runUntil(20)
	net.nodes[ground].AskForRevocations(7)
	if net.runUntil(90); !net.nodes[ground].HasAllRevocations() {
		t.Errorf("only these have answered: %v", net.nodes[ground].governor.witnesses)
	}
	if net.nodes[ground].AskForRevocations(8); net.nodes[ground].HasAllRevocations() {
		t.Error("an answer from before a restore counts after it")
	}
}

func TestTheGroundKnowsWhichNeighboursLackACharter(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, twoBranches(minutesADay))
	net.recharter(func(c *message.Charter) { *c = c.WithGroundAt([]string{"192.0.2.1:7400"}) })
	net.runUntil(20)
	version := net.nodes[ground].Charter().Version
	if confirmed, next := net.nodes[ground].NeighboursBefore(version), net.nodes[ground].NeighboursBefore(version+1); len(confirmed) > 0 || !slices.Contains(next, 2) || slices.Contains(next, 10) {
		t.Errorf("%v lack this charter, and %v the next", confirmed, next)
	}
}
