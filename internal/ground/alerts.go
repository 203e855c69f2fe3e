package ground

import (
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
)

// Alerting gives the ledger, on a leader that should note alerts and post them. A
// drill of a restore must not call people in the name of the real ground.
func (g *Ground) Alerting() (*ledger.Ledger, bool) {
	return g.ledger, g.leading != (message.Stamp{}) && !g.elsewhere() && g.group.Status().Leading && g.ledger.Fleet() != nil
}

// CatchUp calls done once this replica knows all that was saved before the call, and so whether it still leads.
func (g *Ground) CatchUp(done func(error)) { g.read(done) }

// NoteAlerts commits what the leader has found, or posted.
func (g *Ground) NoteAlerts(news ledger.Alerting, done func(error)) {
	g.propose(ledger.Command{Alerting: &news}, func(_ uint64, err error) { done(err) })
}
