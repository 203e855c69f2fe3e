package ground

import (
	"lodestar/api"
	"lodestar/internal/ground/ledger"
)

// opened reports whether the ledger has been founded, and has this release's form.
func (g *Ground) opened() bool {
	_, due := g.ledger.Migration()
	return g.ledger.Fleet() != nil && !due && !g.ledger.Strayed()
}

// open takes the next step towards opened.
func (g *Ground) open(done func(error)) {
	switch migration, due := g.ledger.Migration(); {
	case g.ledger.Fleet() == nil:
		g.found(done)
	case due && g.group.Status().Leading:
		g.commit(migration, func(_ uint64, err error) { done(err) })
	default:
		if g.ledger.Strayed() {
			g.group.CopyLeader()
		}
		done(api.Errorf(api.Unavailable, "ground replica %d is converting its ledger", g.number()))
	}
}

// guardWaves is for a new leader, whose ledger release 3.0 may have stored last.
func (g *Ground) guardWaves() {
	if rollouts := g.ledger.BehindStanding(); len(rollouts) > 0 {
		g.record(ledger.Command{Guard: rollouts}, g.leading, func() {})
	}
}
