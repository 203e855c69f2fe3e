package ground

import (
	"slices"
	"sync"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

// sealer seals to the sites' keys as the ledger has them now. It may be used off the loop. A wide fleet's
// charter takes a moment to reach the ring, which until then would seal to a key that has just been revoked.
func sealer(g *Ground) func(to contact.Node, label string, secret []byte) ([]byte, error) {
	if g.ledger.Fleet() == nil {
		return g.config.Keys.Seal
	}
	saved, adopted := g.ledger.Fleet().Charter, g.config.Node.Charter()
	lagging := sync.OnceValue(func() map[contact.Node]bool { return restated(adopted, saved) })
	return func(to contact.Node, label string, secret []byte) ([]byte, error) {
		// A site's first key is not given to a later ticket, unless a member is there to hand it over.
		if lagging()[to] || g.config.Keys.LeavesOrigin(to) {
			return nil, api.Errorf(api.Unavailable, "its keys are being changed")
		}
		return g.config.Keys.Seal(to, label, secret)
	}
}

// restated has the sites about whose keys a later charter has other statements. Those of the ground bear on all.
func restated(earlier, later message.Charter) map[contact.Node]bool {
	if earlier.Version >= later.Version {
		return nil
	}
	had, sites := map[contact.Node][]signing.Statement{}, map[contact.Node]bool{}
	for _, member := range earlier.Members {
		had[member.Node] = member.Statements
	}
	differs := func(m message.Member) bool { return !slices.EqualFunc(had[m.Node], m.Statements, signing.Statement.Is) }
	all := differs(later.Ground())
	for _, member := range later.Members {
		sites[member.Node] = all || differs(member)
	}
	return sites
}
