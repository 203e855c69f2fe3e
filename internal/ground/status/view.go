// Package status turns the ledger, the planner's forecasts and the contact plan
// into the answers that operators read.
package status

import (
	"time"

	"lodestar/internal/api"
	"lodestar/internal/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/message"
)

// Planner is the part of the planner that a view reads.
type Planner interface {
	Forecast(cluster contact.Node, app string) planner.Forecast
	Quote(app string, guesses []custody.Guess) []planner.Forecast
	PatchSize(base, target digest.Sum) (size int64, known bool)
}

// Network is the part of the store-and-forward node that a view reads.
type Network interface {
	Now() time.Time
	Arrival(from, to contact.Node, leaving time.Time) (time.Time, bool)
	Charter() message.Charter
	Plan() *contact.Plan
	Loads() []custody.Load
	Relays() []custody.RelayUse
}

// View reads on the node's loop. Its answers share nothing that changes later.
type View struct {
	Ledger  *ledger.Ledger
	Planner Planner
	Network Network

	caller api.Caller
	now    time.Time
	// overdue remembers the route searches of one answer.
	overdue map[sighting]bool
	// guesses are shared by all the answers of one second. Each books the whole
	// backlog afresh, and every watcher asks for the same ones at once.
	guesses map[guessKey]planner.Forecast
}

// For is the view that one caller has at this moment. It leaves out the apps
// and clusters that the caller may not see.
func (v *View) For(caller api.Caller) View {
	if now := v.Network.Now().UTC().Truncate(time.Second); !now.Equal(v.now) {
		v.now, v.guesses = now, map[guessKey]planner.Forecast{}
	}
	view := *v
	view.caller, view.overdue = caller, map[sighting]bool{}
	return view
}

// Now is the ground's time.
func (v View) Now() time.Time { return v.now }

func (v View) sees(app, cluster string) bool { return v.caller.May(api.Viewer, app, cluster) }

func (v View) name(node contact.Node) string { return v.Ledger.Fleet().Name(node) }

func (v View) outbound(cluster string, leaving time.Time) (time.Time, bool) {
	fleet := v.Ledger.Fleet()
	return v.Network.Arrival(fleet.Spec.Ground.Node, fleet.Node(cluster), leaving)
}

func (v View) inbound(cluster string, leaving time.Time) (time.Time, bool) {
	fleet := v.Ledger.Fleet()
	return v.Network.Arrival(fleet.Node(cluster), fleet.Spec.Ground.Node, leaving)
}

// optional is null in JSON unless ok.
func optional(t time.Time, ok bool) *time.Time {
	if !ok {
		return nil
	}
	return new(t.UTC().Truncate(time.Second))
}
