// Package planner decides which patches each cluster is sent.
package planner

import (
	"time"

	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/loop"
	"lodestar/internal/message"
	"lodestar/internal/replica"
)

// Tag is the planner's state machine in the ground's group.
const Tag = "planner"

// Config is what a planner is made of.
type Config struct {
	Loop  loop.Loop
	Group *replica.Group
	Depot depot.Ground
	Node  *custody.Node
}

// Demand is what the ledger knows of one app on one cluster.
type Demand struct {
	Cluster contact.Node
	App     string
	// Intents are those with a release, oldest first, from the last one that
	// the cluster has reported settled and running. A removal clears them.
	Intents []Intent
	// Held are the app's releases that the latest report says are whole. For
	// an app that was imported and has not reported, they are those exported.
	Held []digest.Sum
	// Keep is the newest intent's.
	Keep []digest.Short
	// Damaged is from the latest report.
	Damaged []message.Damage
}

// Intent is the part of an intent that bears on what to send.
type Intent struct {
	Release  digest.Sum
	Priority message.Priority
	Saved    time.Time
	// Needed is set on the newest intent, and on required ones that are
	// neither settled nor abandoned.
	Needed bool
	// Open is set until the cluster reports this generation, or a newer one,
	// settled. A superseded intent still lends its priority while it is open.
	Open bool
}

// Planner runs on every ground replica, and acts on the leader.
type Planner struct{}

// New registers the planner with the group, which must not have started.
func New(config Config) *Planner { return &Planner{} }

// Lead is called after the node is activated, and with false when it is
// deactivated.
func (p *Planner) Lead(leading bool) { panic("pending") }

// Set is called on every replica for each app and cluster when the ledger is
// loaded, and whenever its intents or what the cluster holds change.
func (p *Planner) Set(demand Demand) { panic("pending") }

// Releases lists those that the ground must retain for patches yet to be built.
func (p *Planner) Releases() []digest.Sum { panic("pending") }

// Forecast is when a release should be on its cluster, and how it gets there.
type Forecast struct {
	// Arrives is zero if no planned contact can carry it.
	Arrives time.Time
	// Bytes are those not yet known to be on the cluster.
	Bytes int64
	// Building is set while a patch is being made, so that Bytes is a guess.
	Building bool
	// Route is the way that the last piece takes.
	Route []custody.Hop
	// Places says where the bytes are, as far as is known.
	Places []custody.Place
	// Delays names the apps and clusters that would arrive later for it.
	Delays []custody.Delay
}

// Forecast covers an app's newest intent on a cluster. It works on any replica.
func (p *Planner) Forecast(cluster contact.Node, app string) Forecast { panic("pending") }

// Quote forecasts a deploy of about this many new bytes that is not saved yet.
func (p *Planner) Quote(cluster contact.Node, app string, priority message.Priority, bytes int64) Forecast {
	panic("pending")
}
