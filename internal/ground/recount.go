package ground

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// recount has the leader send the counts of machines that were held back after a restore, once reports allow that.
func (g *Ground) recount() {
	if g.recounting || g.leading == (message.Stamp{}) || !slices.ContainsFunc(g.ledger.Fleet().Uncounted, g.hasNoMoreMachines) || g.unconfirmed() || g.notice() != "" {
		return
	}
	g.recounting = true
	g.amend(api.Administrator(spec.GroundName), ledger.Request{}, false, func(api.Amendment, error) {
		g.loop.After(loop.Wall(g.loop, retryAfter), func() { g.recounting = false; g.recount() })
	}, func() drafter {
		facts := g.facts()
		return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
			return amend.Recount(fleet, charter, facts), nil
		}
	})
}

func (g *Ground) hasNoMoreMachines(name string) bool {
	cluster, listed := g.ledger.Fleet().Cluster(name)
	site := g.ledger.Site(name)
	return listed && site != nil && site.Moment != nil && site.Report.Machines <= cluster.Machines
}
