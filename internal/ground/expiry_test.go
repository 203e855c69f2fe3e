package ground

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAClockThatJumpsForAWhileExpiresNothing(t *testing.T) {
	s := newTrio(t, 3)
	s.save(lt.Deploy(1, "a"))
	removed := message.AppStatus{App: lt.App, Generation: s.save(lt.Act(api.Remove, "a")), State: message.Removed}
	body := message.Report{Epoch: 1, Index: 1, Machines: 3, Apps: []message.AppStatus{removed}}
	s.leader().ground.commit(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: body}}, func(uint64, error) {})
	check := func(after time.Duration, want int) {
		t.Helper()
		s.Run(after)
		for _, m := range s.members {
			if kept := m.ground.ledger.Releases(m.ground.ledger.App(lt.App)); len(kept) != want {
				t.Fatalf("a replica keeps %d releases, want %d", len(kept), want)
			}
		}
	}
	check(expiryGap/2, 1)
	s.leader().host.Skew(365 * 24 * time.Hour)
	check(expiryGap-time.Minute, 1)
	s.leader().host.Skew(0)
	leader := s.leader()
	first, _ := s.bothFollowers()
	leader.ground.config.Accounts = func() []api.Replica { return []api.Replica{{Clock: first.ground.config.Node.Now()}, {}} }
	leader.host.Skew(40 * 24 * time.Hour)
	check(3*time.Hour, 1)
	leader.host.Skew(0)
	check(29*24*time.Hour, 1)
	check(25*time.Hour, 0)
}
