package ground

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/wire"
)

// replaceKey has a replica apply version 1 of the ground's key.
func (s *trio) replaceKey(at *member, revoke ...string) error {
	fleet, result := lt.Fleet(), fmt.Errorf("no answer")
	fleet.Ground.KeyVersion = 1
	input := api.NewFleet{Fleet: fleet, Members: wire.Encode(keys.SeededAuthority(1).Members(fleet)), RevokeKey: revoke}
	at.ground.ApplyFleet(lt.Admin, input, func(_ api.Amendment, err error) { result = err })
	s.Run(time.Minute)
	return result
}

func (s *trio) installKey(members ...*member) {
	for _, m := range members {
		m.keyVersion = 1
		m.host.Kill()
		m.host.Start()
		s.Run(time.Minute)
	}
}

func TestTheGroundsKeyIsReplacedOnlyOnceEveryReplicaHasIt(t *testing.T) {
	s := newTrio(t, 3)
	s.installKey(s.members[0], s.members[2])
	if err := s.replaceKey(s.members[0]); api.KindOf(err) != api.Conflict || !strings.Contains(err.Error(), "replica 1 lacks") {
		t.Fatalf("while one lacks it: %v", err)
	}
	s.members[1].host.Kill()
	s.Run(time.Minute)
	if err := s.replaceKey(s.members[0]); api.KindOf(err) != api.Unavailable || !strings.Contains(err.Error(), "replica 1 is out of reach") {
		t.Fatalf("while that one is down: %v", err)
	}
	s.installKey(s.members[1])
	if err := s.replaceKey(s.members[0]); err != nil {
		t.Fatal(err)
	}
}

func TestAGroundReplicaThatLacksTheKeyGivesWayAndIsNamed(t *testing.T) {
	s := newTrio(t, 3)
	lacking := s.leader()
	var others []*member
	for _, m := range s.members {
		if m != lacking {
			others = append(others, m)
		}
	}
	s.installKey(others...)
	if s.leader() != lacking {
		t.Fatal("the lead has moved already")
	}
	if err := s.replaceKey(others[0], "ground"); err != nil {
		t.Fatal(err)
	}
	if s.leader() == lacking || lacking.ground.Health().Healthy || !strings.Contains(s.alertOn(lacking), "lacks the site's key") {
		t.Errorf("it says %+v, and the alert %q", lacking.ground.Health(), s.alertOn(lacking))
	}
	if s.installKey(lacking); s.alertOn(lacking) != "" {
		t.Errorf("with the key, the alert says %q", s.alertOn(lacking))
	}
}

func TestAfterAVouchingTheKeyOfAnUnheardSiteIsReplacedOnlyIfThatIsMeant(t *testing.T) {
	s, fleet := newTrio(t, 3), lt.Fleet()
	s.vouchAt()
	fleet.Clusters[0].KeyVersion = 1
	apply := func(revoke ...string) error {
		result := fmt.Errorf("no answer")
		input := api.NewFleet{Fleet: fleet, Members: wire.Encode(keys.SeededAuthority(1).Members(fleet)), RevokeKey: revoke}
		s.leader().ground.ApplyFleet(lt.Admin, input, func(_ api.Amendment, err error) { result = err })
		s.Run(time.Minute)
		return result
	}
	if err := apply(); api.KindOf(err) != api.Conflict || !strings.Contains(err.Error(), "--revoke-key a;") {
		t.Fatalf("with no report: %v", err)
	}
	if err := apply("a"); err != nil {
		t.Fatal(err)
	}
}
