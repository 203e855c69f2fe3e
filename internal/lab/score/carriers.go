package score

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// checkCarriers finds each carrier that was given more than its rate, and each period in which its bearers passed its budget.
func checkCarriers(c *checker, events []record.Event) {
	type period struct {
		carrier contact.Carrier
		number  int64
	}
	totals, listed := map[period]int64{}, c.scenario.Bearers()
	for _, e := range events {
		if e.Kind == record.Carrier {
			c.Carriers = append(c.Carriers, e)
		}
		if e.Kind == record.Carrier && e.Over > 0 {
			c.broke(Budget, "carrier %s was given %d bytes beyond its rate", e.Name, e.Over)
		}
		if b := listed[contact.Node(e.From)][e.Name]; e.Kind == record.Bill && b.Pooled() {
			totals[period{b.Carrier, b.Budget.Period(scenario.Epoch.Add(time.Duration(e.T) * time.Second))}] += e.Bytes
		}
	}
	for _, p := range slices.SortedFunc(maps.Keys(totals), func(a, b period) int {
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.carrier.Name, b.carrier.Name))
	}) {
		budget, began := p.carrier.Budget, int64(1)
		for _, bearers := range listed {
			for _, b := range bearers {
				if b.Carrier == p.carrier {
					began = max(began, c.counts(b, budget.Start(p.number)))
				}
			}
		}
		if totals[p] > budget.Bytes*began {
			c.broke(Budget, "carrier %s carried %d bytes from %s, over its budget of %d", p.carrier.Name, totals[p], budget.Start(p.number).Format(time.DateOnly), budget.Bytes)
		}
	}
}
