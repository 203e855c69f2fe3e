// Package planner decides which patches each cluster is sent.
//
// Only the catalogue of patches is replicated. Shipments follow from it and
// from the ledger, so a new leader works them out again and ships the same.
package planner

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/disk"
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
	Group Group
	Depot depot.Ground
	Node  *custody.Node
}

// Group is the part of a replica.Group that the planner uses.
type Group interface {
	Register(tag replica.Tag, machine replica.Machine) disk.Reader
	Propose(tag replica.Tag, command []byte, done func(result any, err error))
}

// Demand is what the ledger knows of one app on one cluster.
type Demand struct {
	Cluster contact.Node
	App     string
	// Team is that of the newest of Intents.
	Team string
	// Intents are those with a release, oldest first, from the last one that
	// the cluster has reported settled and running. A removal clears them.
	Intents []Intent
	// Held are the app's releases that the latest report says are whole. For
	// an app that was imported and has not reported, they are those exported.
	Held []digest.Sum
	// Keep is the newest intent's.
	Keep []digest.Short
	// Plain is set if the cluster cannot read this version's byte-level patches.
	Plain bool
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
type Planner struct {
	loop  loop.Loop
	group Group
	depot depot.Ground
	node  *custody.Node
	// lookUp is how far a patch has come towards a cluster.
	lookUp func(contact.Node, message.Patch) custody.Progress

	leading  bool
	clusters map[contact.Node]*cluster
	// stale holds the clusters that have a pair to plan again.
	stale map[contact.Node]bool
	alarm *loop.Alarm
	// watchers are the unfinished pairs that a patch to each release bears on.
	watchers map[digest.Short]map[*pair]bool

	catalogue
	builds map[string]*build
	// fetching holds the patches that are being copied from another replica.
	fetching map[digest.Sum]bool
	sweeper  *loop.Alarm
}

type cluster struct {
	pairs map[string]*pair
	// rejected patches did not apply there.
	rejected map[digest.Short]bool
}

// pair is one app on one cluster.
type pair struct {
	Demand
	stale bool
	jobs  []message.Job
	// path is the patches of jobs.
	path []*edge
	// passing holds the bases in path that some shipment has led to and on from.
	passing map[digest.Short]bool
	// weighed are the merged patches that it would order again if they went.
	weighed  []*edge
	watching []digest.Short
	// building is set while a patch that it needs is being made.
	building bool
}

// New registers the planner with the group, which must not have started.
func New(config Config) *Planner {
	p := &Planner{
		loop: config.Loop, group: config.Group, depot: config.Depot, node: config.Node, lookUp: config.Node.Progress,
		clusters: map[contact.Node]*cluster{}, stale: map[contact.Node]bool{}, watchers: map[digest.Short]map[*pair]bool{},
		builds: map[string]*build{}, fetching: map[digest.Sum]bool{},
	}
	p.alarm, p.sweeper = loop.NewAlarm(p.loop, p.planStale), loop.NewAlarm(p.loop, p.sweep)
	p.group.Register(Tag, machine{p})
	p.node.OnMissing(p.fetch)
	p.node.OnRejected(p.reject)
	return p
}

// Lead is called after the node is activated, and with false when it is
// deactivated.
func (p *Planner) Lead(leading bool) {
	if p.leading = leading; leading {
		p.replan(func(*pair) bool { return true })
	}
}

// Set is called on every replica for each app and cluster when the ledger is
// loaded, and whenever its intents or what the cluster holds change.
func (p *Planner) Set(demand Demand) {
	c := p.cluster(demand.Cluster)
	if c.pairs[demand.App] == nil {
		c.pairs[demand.App] = &pair{}
	}
	c.pairs[demand.App].Demand = demand
	for app, other := range c.pairs {
		// A first install may draw on this app's releases.
		if app == demand.App || slices.ContainsFunc(other.path, (*edge).borrows) {
			p.markStale(other)
		}
	}
}

// Releases lists those that the ground must retain for patches yet to be built.
func (p *Planner) Releases() (releases []digest.Sum) {
	for _, b := range p.builds {
		releases = append(append(releases, b.order.Target, b.order.Base), b.order.Others...)
	}
	slices.SortFunc(releases, digest.Sum.Compare)
	return slices.DeleteFunc(slices.Compact(releases), digest.Sum.IsZero)
}

func (p *Planner) cluster(node contact.Node) *cluster {
	if p.clusters[node] == nil {
		p.clusters[node] = &cluster{pairs: map[string]*pair{}, rejected: map[digest.Short]bool{}}
	}
	return p.clusters[node]
}

func (p *Planner) reject(node contact.Node, patches []digest.Short) {
	c := p.cluster(node)
	for _, patch := range patches {
		if !c.rejected[patch] {
			p.loop.Log().Error("a patch did not apply on a cluster; it will be sent the release another way", "node", node, "patch", patch)
			c.rejected[patch] = true
			p.replan(func(one *pair) bool { return one.Cluster == node })
		}
	}
}

func (p *Planner) replan(chosen func(*pair) bool) {
	for _, c := range p.clusters {
		for _, one := range c.pairs {
			if chosen(one) {
				p.markStale(one)
			}
		}
	}
}

func (p *Planner) replanFor(release digest.Short) {
	for one := range p.watchers[release] {
		p.markStale(one)
	}
}

// watch has a pair planned again when a patch that it might use comes or goes.
func (p *Planner) watch(one *pair) {
	for _, release := range one.watching {
		if delete(p.watchers[release], one); len(p.watchers[release]) == 0 {
			delete(p.watchers, release)
		}
	}
	if one.watching = nil; !one.building && len(one.path) == 0 {
		return
	}
	for _, intent := range one.Intents {
		one.watching = append(one.watching, intent.Release.Short())
	}
	for _, damage := range one.Damaged {
		one.watching = append(one.watching, damage.Release.Short())
	}
	for _, e := range one.path {
		one.watching = append(one.watching, e.Patch.Target)
	}
	for _, release := range one.watching {
		if p.watchers[release] == nil {
			p.watchers[release] = map[*pair]bool{}
		}
		p.watchers[release][one] = true
	}
}

func (p *Planner) markStale(one *pair) {
	one.stale, p.stale[one.Cluster] = true, true
	p.alarm.Within(0)
}

func (p *Planner) planStale() {
	nodes := slices.Sorted(maps.Keys(p.stale))
	clear(p.stale)
	for _, node := range nodes {
		c := p.clusters[node]
		var shipment message.Shipment
		for _, app := range slices.Sorted(maps.Keys(c.pairs)) {
			one := c.pairs[app]
			if one.stale {
				one.stale = false
				p.plan(c, one)
				p.watch(one)
			}
			if len(one.Intents)+len(one.Held) == 0 {
				delete(c.pairs, app)
			}
			shipment.Jobs = append(shipment.Jobs, one.jobs...)
		}
		p.node.Ship(node, shipment)
	}
}
