package link_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

// routedPair is a free bearer and one with a monthly budget, which a router chooses between.
func routedPair(budget int64, outages ...emulator.Spell) (best, other service) {
	best, other = lte(), certus()
	best.Via, best.real.Routed, best.real.Down = "", true, outages
	other.Via, other.real.Routed, other.real.Down = "", true, outages
	other.real.Address, other.SeenFrom, other.Budget = netip.MustParseAddr("198.51.100.7"), []string{"198.51.100.0/24"}, contact.Budget{Bytes: budget}
	return best, other
}

// backAfter restarts the shore as an outage ends, so that only the ship can call, and returns how long that takes.
func (v *voyage) backAfter(outage emulator.Spell) time.Duration {
	v.Run(outage.End - v.Now())
	for _, replica := range v.shore {
		replica.host.Kill()
		replica.host.Start()
	}
	v.Run(time.Second)
	v.shore[0].links.SetActive(true)
	v.RunUntil(24*time.Hour, func() bool {
		return slices.ContainsFunc(v.shore[0].links.Ways(relay), func(way link.Way) bool { return way.State == link.Up })
	})
	return v.Now() - outage.End
}

func TestRoutedBearersReturnSoonAfterAShortOutage(t *testing.T) {
	t.Parallel()
	for _, budget := range []int64{1e6, 3e6, 50e6} {
		for _, length := range []time.Duration{11 * time.Second, time.Minute, 100 * time.Second} {
			outage := emulator.Spell{Start: 2 * time.Minute, End: 2*time.Minute + length}
			best, other := routedPair(budget, outage)
			took := sail(t, 1, best, other).backAfter(outage)
			if t.Log(budget, length, took); took > 2*time.Minute {
				t.Errorf("with %d bytes a month, the ship was back %v after an outage of %v", budget, took, length)
			}
		}
	}
}

func TestSavingsLastForAnOutageEveryFewHours(t *testing.T) {
	t.Parallel()
	var outages []emulator.Spell
	for start := time.Hour; start < week; start += 6 * time.Hour {
		outages = append(outages, emulator.Spell{Start: start, End: start + time.Minute})
	}
	best, other := routedPair(50e6, outages...)
	v := sail(t, 1, best, other)
	for _, outage := range outages {
		if took := v.backAfter(outage); took > 2*time.Minute {
			t.Fatalf("the ship was back %v after the outage at %v", took, outage.Start)
		}
	}
}

func TestALeaderThatTookOverInAnOutageHasSavingsToo(t *testing.T) {
	t.Parallel()
	outage := emulator.Spell{Start: 2 * time.Minute, End: 5 * time.Minute}
	best, other := routedPair(50e6, outage)
	v := sail(t, 1, best, other)
	v.Run(3 * time.Minute)
	v.ship[0].links.SetActive(false)
	v.ship[1].links.SetActive(true)
	if took := v.backAfter(outage); took > 2*time.Minute {
		t.Errorf("the ship was back after %v", took)
	}
}

func TestCallsInALongOutageKeepToTheirShare(t *testing.T) {
	t.Parallel()
	for _, budget := range []int64{1e6, 3e6, 50e6} {
		best, other := routedPair(budget, from(2*time.Minute)...)
		other.real.Down, other.real.Deaf = nil, from(2*time.Minute)
		v := sail(t, 1, best, other)
		v.Run(4 * week)
		if t.Log(budget, v.overspent(other)); v.overspent(other) > 0.06 {
			t.Errorf("calls and their echoes took %.1f%% of %d bytes", 100*v.overspent(other), budget)
		}
	}
}
