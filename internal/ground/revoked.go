package ground

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// hasRevokedMember reports whether the ledger's fleet has a site that another has shown to be revoked.
func (g *Ground) hasRevokedMember() bool {
	fleet := g.ledger.Fleet()
	return fleet != nil && slices.ContainsFunc(g.config.Node.Revoked().Sites, func(node contact.Node) bool { return fleet.Name(node) != "" })
}

// recallRevocations commits those that the sites have given back. It waits for the `fleet apply` of a
// restore, whose directory still lists a revoked site, and until which the ledger's fleet must not spread.
func (g *Ground) recallRevocations() {
	fleet, revoked := g.ledger.Fleet(), g.config.Node.Revoked()
	if fleet == nil || g.leading == (message.Stamp{}) {
		return
	}
	g.reviewSuspension()
	if fleet.Charter.Revoked().Covers(revoked) || g.unconfirmed() || g.rival() != "" {
		return
	}
	g.amend(api.Administrator(spec.GroundName), ledger.Request{}, false, func(_ api.Amendment, err error) {
		if err != nil {
			g.loop.Log().Warn("cannot record the revocations that the sites have given back", "error", err)
			g.loop.After(loop.Wall(g.loop, retryAfter), g.recallRevocations)
		}
	}, func() drafter {
		now, facts := g.config.Node.Now(), g.facts()
		return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
			return amend.Recall(fleet, charter, revoked, facts, now)
		}
	})
}
