package score

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/spec"
)

// bearerLinks gives both directions of each bearer that the weather has.
func bearerLinks(s *scenario.Scenario) (links []*link) {
	listed := s.Bearers()
	for _, real := range s.Weather.Bearers {
		b := listed[real.Node][real.Name]
		for _, ends := range []contact.Link{{From: b.Hub, To: b.Site}, {From: b.Site, To: b.Hub}} {
			l := &link{from: uint64(ends.From), to: uint64(ends.To), paid: b.Paid(), capacity: never} // what it drops is billed too
			l.windows = []window{{0, s.End().Seconds(), float64(real.Rate), real.Delay}}
			spells := real.Down
			if ends.To == b.Site {
				spells = slices.Concat(real.Down, real.Deaf)
			}
			for _, spell := range spells {
				l.cut(spell.Start.Seconds(), spell.End.Seconds())
			}
			links = append(links, l)
		}
	}
	return links
}

// counts is how often a bearer's count began in a period. It starts again if its relay and its site's
// only controller are wiped at once, since no other disk has it.
func (c *checker) counts(b contact.Bearer, start time.Time) int64 {
	relays, began := c.scenario.Fleet.Relays, int64(1)
	for _, hub := range c.scenario.Faults {
		ours := slices.ContainsFunc(relays, func(r spec.Relay) bool { return r.Node == b.Hub && r.Name == hub.Target.Site })
		if hub.Kind != scenario.Wipe || !ours || b.Budget.Period(scenario.Epoch.Add(hub.At)) != b.Budget.Period(start) {
			continue
		}
		for _, s := range c.sites {
			atOnce := func(f scenario.Fault) bool {
				return f.Kind == scenario.Wipe && during(f).from < s.growing.from && f.At <= hub.At+hub.For && hub.At <= f.At+f.For
			}
			if s.node == uint64(b.Site) && s.small == 1 && slices.ContainsFunc(s.onControllers, atOnce) {
				began++
			}
		}
	}
	return began
}

// checkBills sums what was paid for, and finds each period in which a budget was passed.
func (c *checker) checkBills(events []record.Event) {
	r, s := c.Result, c.scenario
	type period struct {
		site   contact.Node
		bearer string
		start  time.Time
	}
	totals, listed := map[period]int64{}, s.Bearers()
	for _, e := range events {
		if e.Kind == record.Link && s.Plan.Metered(contact.Node(e.From), contact.Node(e.To)) {
			r.PaidBytes += e.Bytes
		}
		b, known := listed[contact.Node(e.From)][e.Name]
		if e.Kind != record.Bill || !known {
			continue
		}
		start := scenario.Epoch.Add(time.Duration(e.T) * time.Second)
		if !b.Budget.Daily {
			start = start.AddDate(0, 0, 1-start.Day())
		}
		totals[period{b.Site, b.Name, start}] += e.Bytes
		if b.Paid() {
			r.PaidBytes, r.Cost = r.PaidBytes+e.Bytes, r.Cost+b.Cost*float64(e.Bytes)/1e6
		}
	}
	for _, p := range slices.SortedFunc(maps.Keys(totals), func(a, b period) int {
		return cmp.Or(a.start.Compare(b.start), cmp.Compare(a.site, b.site), cmp.Compare(a.bearer, b.bearer))
	}) {
		if b := listed[p.site][p.bearer]; b.Budget.Bytes > 0 && !b.Pooled() && totals[p] > b.Budget.Bytes*c.counts(b, p.start) {
			r.broke(Budget, "bearer %s of node %d carried %d bytes from %s, over its budget of %d", b.Name, b.Site, totals[p], p.start.Format(time.DateOnly), b.Budget.Bytes)
		}
	}
}
