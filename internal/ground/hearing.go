package ground

import (
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
)

// findHearing finds the clusters that can open their waves for each other, and draws their ticket.
// That asks of every cluster about every earlier one, and so is done off the loop.
func findHearing(s *saving, next func(error)) {
	g, submit := s.g, &s.submit
	if submit.Submission.Waves == nil {
		next(nil)
		return
	}
	fleet, router, now := g.ledger.Fleet(), g.config.Node.Router(), g.config.Node.Now()
	atlas := custody.AtlasOf(g.config.Node)
	g.loop.Go(func() {
		searched := map[contact.Node]*contact.Routes{}
		submit.Hearing = fleet.Hearing(*submit, s.clusters, func(from, to contact.Node) bool {
			if !atlas.Knows(to, from) { // it could not verify the word
				return false
			}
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
		next(nil)
	})
}
