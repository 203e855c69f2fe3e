package link_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/platform/knownbug"
)

func leavesRoom(t *testing.T, b bearer) {
	knownbug.Shows(t, func() error {
		if _, theirs := b.beside(t, link.Bulk); theirs < 0.3 {
			return fmt.Errorf("a download keeps %.0f%% of the link", 100*theirs)
		}
		return nil
	})
}

// The download gets 44% of this one even when it is alone.
func TestKnownBugBulkSharesAShortQueueOnALongRoundTrip(t *testing.T) {
	leavesRoom(t, bearer{rate: 5 * mbit, roundTrip: geo, queue: 20 * time.Millisecond})
}

func TestKnownBugBulkSharesAVerySlowLink(t *testing.T) {
	leavesRoom(t, bearer{rate: 88 * kbit, roundTrip: geo})
}

func keepsTo(t *testing.T, v *voyage, s service) {
	knownbug.Shows(t, func() error {
		if worst := v.overspent(s); worst > 1 {
			return fmt.Errorf("%.0f%% of the budget was used", 100*worst)
		}
		return nil
	})
}

func TestKnownBugASpentBudgetOutlastsAnyNumberOfLostDisks(t *testing.T) {
	s := lte()
	s.Budget = contact.Budget{Bytes: 1e6}
	v := sail(t, 1, s)
	v.shore[0].send(relay, link.Routine, 10, piece)
	for range 200 {
		v.Run(time.Minute)
		for _, replica := range v.ship {
			replica.host.Kill()
			replica.host.Disk().Wipe()
			replica.host.Start()
		}
		v.Run(time.Second)
		v.ship[0].links.SetActive(true)
	}
	keepsTo(t, v, s)
}

func TestKnownBugABudgetHoldsWhenARouterSwitchesDuringAnUpload(t *testing.T) {
	best, s := lte(), certus()
	best.Via, best.real.Routed, best.real.Rate, best.real.Delay, best.real.Down = "", true, 200*mbit, 0.05, from(70*time.Second)
	s.Via, s.real.Routed, s.real.Address, s.SeenFrom = "", true, netip.MustParseAddr("198.51.100.7"), []string{"198.51.100.0/24"}
	s.Budget = contact.Budget{Bytes: 1e6}
	v := sail(t, 1, best, s)
	v.ship[0].send(ground, link.Urgent, 2000, piece)
	v.Run(time.Minute)
	keepsTo(t, v, s)
}

func TestKnownBugAnOutageKeepsItsAgeUnderANewLeader(t *testing.T) {
	s := lte()
	s.real.Down = from(70 * time.Second)
	v := sail(t, 1, s)
	began := func(leader *station) int64 {
		v.Run(90 * time.Second)
		ways := leader.links.Ways(relay)
		if len(ways) != 1 || !ways[0].State.Failed() {
			t.Fatalf("the dead bearer is shown as %+v", ways)
		}
		return ways[0].Since
	}
	first := began(v.shore[0])
	v.shore[0].links.SetActive(false)
	v.shore[1].links.SetActive(true)
	second := began(v.shore[1])
	knownbug.Shows(t, func() error {
		if second > first {
			return fmt.Errorf("the new leader dates the outage %d s later", second-first)
		}
		return nil
	})
}
