// Package status turns the ledger, the planner's forecasts and the contact plan
// into the answers that operators read. It proposes nothing, and changes nothing that
// is stored.
package status

import (
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/dtn/wanted"
	"lodestar/internal/ground/builds"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// Planner is the part of the planner that a view reads.
type Planner interface {
	Forecast(cluster contact.Node, app string) planner.Forecast
	Quote(guesses []custody.Guess) []planner.Forecast
	PatchSize(base, target digest.Sum) (size int64, known bool)
}

// Network is the part of the store-and-forward node that a view reads.
type Network interface {
	Now() time.Time
	Arrival(from, to contact.Node, leaving time.Time) (time.Time, bool)
	Setback(to contact.Node, route []schedule.Hop) (time.Duration, bool)
	Charter() message.Charter
	Plan() *contact.Plan
	Router() *contact.Router
	Loads() []schedule.Load
	Survey(contact.Link) (contact.Survey, bool)
	Relays() []custody.RelayUse
	Ways() *custody.Ways
}

// Group is the part of the ground's replica group that a view reads.
type Group interface {
	Status() replica.Status
	TroubleOf(index int) replica.Trouble
}

// Subject is an app on a cluster.
type Subject struct {
	Cluster contact.Node
	App     string
}

// View is for one goroutine. Its answers share nothing that changes later.
type View struct {
	Ledger  *ledger.Ledger
	Planner Planner
	// SentAhead is the planner's Ahead for some clusters.
	SentAhead func(clusters []contact.Node, app string) []planner.Ahead
	// Gains blocks. It covers at least a site's and an app's releases, or all if those are zero.
	Gains func(terms wanted.Terms, site contact.Node, app string) []wanted.Gain
	// Prepare, if set, is told of the forecasts that the Planner is about to be asked for.
	Prepare func([]Subject)
	Network Network
	// Weigh blocks. It gives the bytes of an app's releases, and those that only the going ones have.
	Weigh func(app string, staying, going []digest.Sum) (all, freed int64)
	// Notice, if set, is what an admin has yet to do after a restore, or empty.
	// Mute says whether the ground sends nothing until then.
	Notice func() string
	Mute   func() bool
	Group  Group
	// Started is when this replica did. It could hear no site before.
	Started func() time.Time
	// Noted is when an alert that the group has on record began.
	Noted func(key string) (since time.Time, noted bool)
	// Board, if set, is the state of the leader's builds.
	Board func() builds.Board
	// Lost, if set, gives the releases that no replica has.
	Lost func() map[digest.Sum]bool
	// Percent, if set, is how much has come of a fetched file.
	Percent func(site *ledger.Site, request uint64) int
	// OpenWebhook unseals one. PeerAlerts, if set, are those that the replica has of the three.
	OpenWebhook func(ledger.Webhook) (ledger.OpenedWebhook, error)
	PeerAlerts  func(now time.Time) []api.Alert
	// Holder, if set, is the number of the computer in a place of the group.
	Holder func(place int) int
	// Another, if set, gives a view of the same moment for another goroutine.
	Another func() *View
	// Shared is made by the first call of For, if it is not set.
	Shared *Shared

	excerpt Excerpt
	caller  api.Caller
	now     time.Time
	memo    *memo
}

// memo remembers the route searches of one answer.
type memo struct {
	overdue  map[reportOf]bool
	failures map[releaseOf]*ledger.Failure
	silent   map[contact.Node]time.Time
	cutOff   map[string][]string
	guesses  map[guessKey]guess
	edits    edits
	// needed holds the ETAs of the steps that others need.
	needed   map[guessKey]*time.Time
	canaries map[ledger.Rollout]heldCanaries
	// arrivals is set during a dry run, and has when each drafted generation should be on its cluster.
	arrivals map[ledger.Change]time.Time
}

// For is the view that one caller has at this moment. It leaves out the apps
// and clusters that the caller may not see.
func (v *View) For(caller api.Caller) View {
	if v.Shared == nil {
		v.Shared = &Shared{}
	}
	view := *v
	view.now = v.Network.Now().UTC().Truncate(time.Second)
	view.caller, view.memo = caller, &memo{edits: edits{}, cutOff: map[string][]string{}, overdue: map[reportOf]bool{}, failures: map[releaseOf]*ledger.Failure{}, needed: map[guessKey]*time.Time{}, guesses: map[guessKey]guess{}}
	view.memo.canaries = map[ledger.Rollout]heldCanaries{}
	return view
}

// Now is the ground's time.
func (v View) Now() time.Time { return v.now }

// Caller is who asks.
func (v View) Caller() api.Caller { return v.caller }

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
	return new(api.Unix(t.Unix()))
}
