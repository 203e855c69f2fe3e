package ground

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestRevocationsThatASiteGivesBackAreInForceAgain(t *testing.T) {
	s, authority := newTrio(t, 3), keys.SeededAuthority(1)
	s.vouchAt()
	g := s.leader().ground
	charter, honest, stolen := g.ledger.Fleet().Charter, lt.Fleet().Clusters[0], lt.Fleet().Clusters[1]
	ops := signing.Signer{Name: "ops", Key: keys.SeededAuthority(2).Signer().PublicKey().Marshal()}
	slice := message.MemberSlice{Retired: []contact.Node{stolen.Node}, Members: charter.WithStatements([]signing.Statement{authority.State(signing.Claim{Revoke: &ops})}).Members}
	proof := message.Notice{Slot: message.Slot{Kind: message.KindMembers, From: charter.Ground().Node, To: honest.Node}, Body: wire.Encode(slice)}
	answer := message.Notice{
		Slot: message.Slot{Kind: message.KindPlanCopy, From: honest.Node, To: charter.Ground().Node},
		Body: wire.Encode(message.PlanCopy{Revocations: [][]byte{message.Sign(proof, g.config.Keys)}}),
	}
	if err := g.config.Node.Inject(message.Sign(answer, keys.NewRing(authority.Private(honest.Site), charter))); err != nil {
		t.Fatal(err)
	}
	if s.Run(time.Minute); g.checkConfirmed() == nil || len(g.signingRules().Revoked) != 1 {
		t.Errorf("before the fleet is applied, secrets are refused: %v, and the revoked signers are %v", g.checkConfirmed(), g.signingRules().Revoked)
	}
	g.ApplyFleet(lt.Admin, api.NewFleet{Fleet: lt.Fleet(), Members: wire.Encode(charter.Members)}, func(_ api.Amendment, err error) {
		if err != nil {
			t.Error(err)
		}
	})
	s.Run(time.Minute)
	after := g.ledger.Fleet().Charter
	if g.ledger.Site(stolen.Name) != nil || !slices.Equal(after.Retired, slice.Retired) || len(g.config.Keys.Rules(after.Ground().Statements).Revoked) != 1 || g.notice() != "" {
		t.Errorf("the ledger has %v, and the notice is %q", after.Revoked(), g.notice())
	}
}

func TestARestoredGroundBelievesNoSiteThatAnotherMayKnowToBeRevoked(t *testing.T) {
	authority, first, second := keys.SeededAuthority(1), lt.Fleet().Clusters[0], lt.Fleet().Clusters[1]
	for _, then := range []string{"it answers for itself", "another knows nothing", "another has the revocation", "an admin resumes"} {
		s := newTrio(t, 3)
		s.vouchAt()
		s.vouchForOne()
		g := s.leader().ground
		charter := g.ledger.Fleet().Charter
		hear := func(from spec.Cluster, kind message.Kind, body any) {
			notice := message.Notice{Slot: message.Slot{Kind: kind, From: from.Node, To: charter.Ground().Node}, Body: wire.Encode(body)}
			if err := g.config.Node.Inject(message.Sign(notice, keys.NewRing(authority.Private(from.Site), charter))); err != nil {
				t.Fatal(err)
			}
			s.Run(3 * time.Second)
		}
		check := func(when string, want bool) {
			if believed := g.ledger.Site(first.Name).Moment != nil; believed != want {
				t.Errorf("%s: the report is believed: %v", when, believed)
			}
		}
		hear(first, message.KindReport, message.Report{Epoch: 1, Index: 1, Heard: g.ledger.Reformed()})
		check("at first", false)
		answer := message.PlanCopy{Asked: wire.Encode(g.ledger.Suspension().Epoch)}
		switch then {
		case "it answers for itself":
			hear(first, message.KindPlanCopy, answer)
			check(then, false)
			s.Run(time.Minute)
			check("with no other site in contact", true)
		case "another knows nothing":
			hear(second, message.KindPlanCopy, message.PlanCopy{}) // as release 3.0 answers
			check(then, true)
		case "another has the revocation":
			slice := message.MemberSlice{Retired: []contact.Node{first.Node}, Members: charter.Members[:1]}
			proof := message.Notice{Slot: message.Slot{Kind: message.KindMembers, From: charter.Ground().Node, To: second.Node}, Body: wire.Encode(slice)}
			answer.Revocations = [][]byte{message.Sign(proof, g.config.Keys)}
			hear(second, message.KindPlanCopy, answer)
			s.Run(time.Minute)
			check(then, false)
		default:
			g.ChangeKeys(lt.Admin, api.KeyChange{Resume: true}, func(api.Amendment, error) {})
			s.Run(3 * time.Second)
			check(then, true)
		}
	}
}
