package link_test

import (
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
)

func onCarrier(name string, own, budget int64) service {
	s := lte()
	s.Name, s.Via, s.Budget = name, name, contact.Budget{Bytes: own}
	s.Carrier = contact.Carrier{Name: "sims", Hub: ground, Budget: contact.Budget{Bytes: budget}}
	return s
}

func TestACarriersBudgetHoldsThroughAChangeOfItsBearers(t *testing.T) {
	t.Parallel()
	const budget = 32e6
	a, b, c := onCarrier("a", 4e6, budget), onCarrier("b", 4e6, budget), onCarrier("c", 4e6, budget)
	for name, after := range map[string][]service{
		"one leaves":       {onCarrier("a", 8e6, budget)},
		"one joins":        {a, b, c},
		"the budget rises": {onCarrier("a", 8e6, budget+1e6), onCarrier("b", 8e6, budget+1e6)},
	} {
		for _, restarts := range []bool{false, true} {
			v := sail(t, 1, a, b, c)
			replan := func(services ...service) {
				v.plan = planWith(services...)
				for _, station := range append(v.shore[:], v.ship[:]...) {
					station.links.SetPlan(v.plan)
				}
			}
			replan(a, b)
			v.shore[0].send(relay, link.Routine, 300, piece)
			v.Run(20 * time.Minute)
			before := v.billed("a") + v.billed("b")
			replan(after...)
			if restarts {
				v.Run(time.Millisecond)
				v.shore[0].host.Kill()
				v.shore[0].host.Start()
			}
			v.Run(20 * time.Minute)
			if all := v.billed("a") + v.billed("b") + v.billed("c"); before < 0.9*budget || all > after[0].Carrier.Budget.Bytes {
				t.Errorf("%s, and a restart is %v: %d bytes had crossed, and then %d", name, restarts, before, all)
			}
		}
	}
}

func TestACarrierKeepsABudgetThatWasLowered(t *testing.T) {
	t.Parallel()
	const budget, lowered = 32e6, 30e6
	v := sail(t, 1, onCarrier("a", 4e6, budget), onCarrier("b", 4e6, budget))
	v.Run(time.Minute)
	v.shore[0].links.Borrow(relay, contact.Bearer{Name: "a"}.ID(), 27e6, true)
	v.Run(time.Minute)
	limits := func() (sum int64) {
		for _, way := range v.shore[0].links.Ways(relay) {
			sum += 4e6 + way.Lent
		}
		return sum
	}
	before := limits()
	v.shore[0].links.SetPlan(planWith(onCarrier("a", 4e6, lowered), onCarrier("b", 4e6, lowered)))
	if v.Run(time.Second); before <= lowered || limits() > lowered {
		t.Errorf("its bearers could spend %d bytes, and then %d", before, limits())
	}
}

func TestAnOwnPartGrowsIfItsCarrierHasTheBytes(t *testing.T) {
	t.Parallel()
	v := sail(t, 1, onCarrier("a", 4e6, 32e6), onCarrier("b", 4e6, 32e6))
	v.shore[0].links.SetPlan(planWith(onCarrier("a", 8e6, 32e6)))
	v.Run(time.Minute)
	if way := v.shore[0].links.Ways(relay)[0]; way.Lent != 0 || way.Unlisted == 0 {
		t.Errorf("it has %d bytes beyond its part, and the one that left has used %d", way.Lent, way.Unlisted)
	}
}
