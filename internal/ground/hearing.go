package ground

import (
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
)

// hear finds the clusters that can open their waves for each other, and draws their ticket.
// That asks of every cluster about every earlier one, and so is done off the loop.
func (g *Ground) hear(submit ledger.Submit, clusters []string, done func(ledger.Submit)) {
	if submit.Submission.Waves == nil {
		done(submit)
		return
	}
	fleet, router, now := g.ledger.Fleet(), g.config.Node.Router(), g.config.Node.Now()
	g.loop.Go(func() {
		searched := map[contact.Node]*contact.Routes{}
		submit.Hearing = fleet.Hearing(submit, clusters, func(from, to contact.Node) bool {
			if searched[from] == nil {
				searched[from] = new(router.From(from, now))
			}
			_, planned := searched[from].Arrival(to)
			return planned
		})
	}, func() {
		if submit.Hearing != nil {
			for i := range submit.Hearing.Ticket {
				submit.Hearing.Ticket[i] = byte(g.loop.Rand().Uint32())
			}
		}
		done(submit)
	})
}
