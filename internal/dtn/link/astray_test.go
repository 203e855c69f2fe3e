package link_test

import (
	"net/netip"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

func TestABudgetHoldsWhenARouterSwitchesDuringAnUpload(t *testing.T) {
	t.Parallel()
	var flaps []emulator.Spell
	for start := 70 * time.Second; start < 5*time.Minute; start += 20 * time.Second {
		flaps = append(flaps, emulator.Spell{Start: start, End: start + 4*time.Second})
	}
	for _, down := range [][]emulator.Spell{from(70 * time.Second), flaps} {
		best, s := lte(), certus()
		best.Via, best.real.Routed, best.real.Rate, best.real.Delay, best.real.Down = "", true, 200*mbit, 0.05, down
		s.Via, s.real.Routed, s.real.Address, s.SeenFrom = "", true, netip.MustParseAddr("198.51.100.7"), []string{"198.51.100.0/24"}
		s.Budget = contact.Budget{Bytes: 1e6}
		v := sail(t, 1, best, s)
		v.ship[0].send(ground, link.Urgent, 2000, piece)
		v.Run(5 * time.Minute)
		if worst, counted := v.overspent(s), v.ship[0].links.Ways(ground)[1].Used; worst > 1 || counted < v.billed(s.Name)-16<<10 {
			t.Errorf("after %d switches, %.0f%% of the budget was used, and %d bytes counted", len(down), 100*worst, counted)
		}
	}
}

func TestAHubCountsForASiteThatKnowsNoBearer(t *testing.T) {
	t.Parallel()
	sat, elsewhere := lte(), certus()
	sat.Budget, elsewhere.SeenFrom = contact.Budget{Bytes: 50e6}, []string{"198.51.100.0/24"}
	v := bearer{rate: 2 * mbit, roundTrip: leo, mute: true}.start(t)
	v.shore[0].links.SetPlan(v.plan.WithBearers(planWith(sat, elsewhere).AllBearers()))
	_, cost := v.deliver(link.Routine, 2e6)
	ways := v.shore[0].links.Ways(relay)
	if counted := float64(ways[1].Used) / 2e6; counted < 0.99*cost || counted > 1.01*cost || !ways[1].Crossed || ways[2].Used > 0 {
		t.Errorf("2 MB cost %.2f times that, and the ways are %+v", cost, ways)
	}
}
