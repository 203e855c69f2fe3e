package score

import (
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// Grants is the contact time towards the clusters, in seconds.
type Grants struct {
	// Planned is that of the scenario's plan while operators act. Extra is all that was granted, even for later.
	Planned float64 `json:"planned"`
	Extra   float64 `json:"extra"`
}

func grantsOf(s *scenario.Scenario, events []record.Event) (g Grants) {
	clusters := map[contact.Node]bool{}
	for _, cluster := range s.Fleet.Clusters {
		clusters[cluster.Node] = true
	}
	outbound := func(from, to contact.Node) bool { return !clusters[from] && to != s.Fleet.Ground.Node }
	for _, e := range events {
		if e.Kind == record.Granted && outbound(contact.Node(e.From), contact.Node(e.To)) {
			g.Extra += e.Seconds
		}
	}
	for _, l := range s.Plan.Links() {
		for c := range s.Plan.Contacts(l.From, l.To, scenario.Epoch) {
			start, end := max(0, c.Start.Sub(scenario.Epoch)), min(s.Duration, c.End.Sub(scenario.Epoch))
			if start >= end || !outbound(l.From, l.To) {
				break
			}
			g.Planned += (end - start).Seconds()
		}
	}
	return g
}
