package ground

import (
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
)

// LeadersView is everything that this replica knows, if it leads. It costs no
// message, and so may be a moment old.
func (g *Ground) LeadersView() (status.View, bool) {
	if !g.group.Status().Leading || g.ledger.Fleet() == nil {
		return status.View{}, false
	}
	return g.view.For(api.Administrator("")), true
}

// Alerting is LeadersView for a leader that should note alerts and post them. A
// drill of a restore must not call people in the name of the real ground.
func (g *Ground) Alerting() (status.View, bool) {
	if g.leading == (message.Stamp{}) || g.elsewhere() {
		return status.View{}, false
	}
	return g.LeadersView()
}

// CatchUp calls done once this replica knows all that was saved before the call, and so whether it still leads.
func (g *Ground) CatchUp(done func(error)) { g.read(done) }

// NoteAlerts commits what the leader has found, or posted.
func (g *Ground) NoteAlerts(news ledger.Alerting, done func(error)) {
	g.propose(ledger.Command{Alerting: &news}, func(_ uint64, err error) { done(err) })
}

func (g *Ground) noted(key string) (time.Time, bool) {
	alert, noted := g.ledger.NotedAlert(key)
	return alert.Since.UTC(), noted
}
