// Package ground is one ground replica: it saves operators' intents, offers
// them to the clusters, and keeps what the clusters report.
//
// Its methods are called on the node's loop, and their callbacks run there. An
// error of kind api.Unavailable means: ask again, with the same request id.
package ground

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lodestar/internal/api"
	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/disk"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/ground/status"
	"lodestar/internal/lan"
	"lodestar/internal/loop"
	"lodestar/internal/message"
	"lodestar/internal/replica"
	"lodestar/internal/spec"
)

// retryAfter is the wall time before a replica repeats what its group failed.
const retryAfter = 250 * time.Millisecond

// Config is what a ground replica is made of.
type Config struct {
	Loop loop.Loop
	// KV is shared with the node, and has had replica.Init if the group is new.
	KV    disk.KV
	Net   lan.Net
	Index int // 0, 1 or 2
	Depot depot.Ground
	// Node is this replica's store-and-forward node, not yet activated.
	Node *custody.Node
	// Keys are the ground's, the same that Node signs with.
	Keys Keys
	// Fleet and AdminToken, the hash of the first token, are those from
	// installation. The ledger takes them up once, and has its own from then on.
	Fleet      spec.Fleet
	AdminToken digest.Sum
	// Version is that of this program. CheckPeers, if set, blocks, and fails
	// unless all three replicas are known to read the ledger's second format.
	Version    string
	CheckPeers func() error
}

// Keys is the part of a keys.Ring that the ground uses.
type Keys interface {
	message.Trust
	Seal(to contact.Node, label string, secret []byte) ([]byte, error)
	Holds(public message.PublicKeys) bool
}

// Ground is one of the three replicas.
type Ground struct {
	config  Config
	loop    loop.Loop
	group   *replica.Group
	ledger  *ledger.Ledger
	planner *planner.Planner
	view    status.View
	demands demands
	outbox  outbox
	stock   *stock
	// relays reviews their status, and reporting is set while one is being committed.
	relays    *loop.Alarm
	reporting bool

	// leading is the epoch and term for which the node is active, or zero.
	leading  message.Stamp
	founding bool
	changes  map[ledger.Change]bool
	watchers []*watcher
}

type watcher struct{ changed func(cluster, app string) }

// New starts a replica. Call it on the loop. It fails on state from a newer version.
func New(config Config) (*Ground, error) {
	group, err := replica.New(replica.Config{Loop: config.Loop, KV: config.KV, Net: config.Net, Index: config.Index})
	if err != nil {
		return nil, err
	}
	g := &Ground{config: config, loop: config.Loop, group: group, changes: map[ledger.Change]bool{}}
	g.ledger = ledger.New(g.note)
	if err := ledger.CheckFormat(group.Register(ledger.Tag, g.ledger)); err != nil {
		return nil, err
	}
	g.planner = planner.New(planner.Config{Loop: config.Loop, Group: group, Depot: config.Depot, Node: config.Node})
	g.view = status.View{Ledger: g.ledger, Planner: g.planner, Network: config.Node}
	g.demands = demands{ledger: g.ledger, set: g.planner.Set, told: map[ledger.Change]planner.Demand{}}
	g.outbox = outbox{ledger: g.ledger, node: config.Node, posted: map[ledger.Change][]slot{}}
	g.stock = newStock(g)
	g.relays = loop.NewAlarm(g.loop, g.reviewRelays)
	config.Node.OnStatus(func() { g.relays.Within(0) })
	g.listen()
	group.Start()
	group.Watch(func(replica.Status) {
		g.flush()
		g.stock.retry()
	})
	return g, nil
}

// Watch calls changed after this replica has applied a change to an app on a
// cluster. An empty name stands for all of them. The result ends the watch.
func (g *Ground) Watch(changed func(cluster, app string)) (stop func()) {
	w := &watcher{changed}
	g.watchers = append(g.watchers, w)
	return func() {
		g.watchers = slices.DeleteFunc(slices.Clone(g.watchers), func(other *watcher) bool { return other == w })
	}
}

// Replica is this replica's view of its group.
func (g *Ground) Replica() replica.Status { return g.group.Status() }

func (g *Ground) note(change ledger.Change) {
	if len(g.changes) == 0 {
		g.loop.Post(g.flush)
	}
	g.changes[change] = true
}

// flush brings the planner, the node and the watchers up to date with the ledger.
func (g *Ground) flush() {
	state := g.group.Status()
	if state.Leading && g.ledger.Fleet() == nil && !g.founding {
		g.founding = true
		g.found(func(error) { g.loop.After(loop.Wall(g.loop, retryAfter), func() { g.founding = false; g.flush() }) })
	}
	changes := g.takeChanges()
	for _, change := range changes {
		g.demands.update(change)
		g.stock.update(change)
	}
	activated := g.lead(state)
	if g.ledger.Upgraded() && (activated || slices.ContainsFunc(changes, func(c ledger.Change) bool { return c.App == "" })) {
		g.relays.Within(0)
	}
	if activated {
		g.outbox.update(ledger.Change{})
	} else if g.leading != (message.Stamp{}) {
		for _, change := range changes {
			g.outbox.update(change)
		}
	}
	for _, change := range changes {
		for _, w := range g.watchers {
			g.loop.Post(func() { w.changed(change.Cluster, change.App) })
		}
	}
}

// takeChanges leaves out those that a wider one covers.
func (g *Ground) takeChanges() []ledger.Change {
	changes := slices.SortedFunc(maps.Keys(g.changes), compareChanges)
	changes = slices.DeleteFunc(changes, func(c ledger.Change) bool {
		return (c.Cluster != "" && g.changes[ledger.Change{}]) || (c.App != "" && g.changes[ledger.Change{Cluster: c.Cluster}])
	})
	clear(g.changes)
	return changes
}

// lead makes the node follow the group's leadership, and reports whether it
// has just been activated.
func (g *Ground) lead(state replica.Status) bool {
	var leading message.Stamp
	if state.Leading && g.ledger.Fleet() != nil {
		leading = message.Stamp{Epoch: state.Epoch, Term: state.Term}
	}
	if leading == g.leading {
		return false
	}
	if g.leading != (message.Stamp{}) {
		g.planner.Lead(false)
		g.config.Node.Deactivate()
		clear(g.outbox.posted)
	}
	if g.leading = leading; leading == (message.Stamp{}) {
		return false
	}
	g.config.Node.Activate(leading.Epoch, leading.Term)
	g.planner.Lead(true)
	return true
}

func (g *Ground) found(done func(error)) {
	founding := ledger.Founding{Fleet: g.config.Fleet, AdminToken: g.config.AdminToken, Charter: g.config.Node.Charter()}
	g.propose(ledger.Command{Found: &founding}, func(_ uint64, err error) { done(err) })
}

// propose commits a command, and gives the number that it made or its refusal.
func (g *Ground) propose(command ledger.Command, done func(uint64, error)) {
	novelty := command.Novelty()
	if novelty == "" {
		g.commit(command, done)
		return
	}
	g.checkPeers(func(err error) {
		if err != nil {
			done(0, api.Errorf(api.Conflict, "%s needs all three ground replicas up and upgraded: %v", novelty, err))
			return
		}
		g.commit(command, done)
	})
}

// checkPeers fails unless every replica is known to read the ledger's second format.
func (g *Ground) checkPeers(done func(error)) {
	if g.ledger.Upgraded() || g.config.CheckPeers == nil {
		done(nil)
		return
	}
	var err error
	g.loop.Go(func() { err = g.config.CheckPeers() }, func() { done(err) })
}

func (g *Ground) commit(command ledger.Command, done func(uint64, error)) {
	command.Time = g.config.Node.Now().Unix()
	g.group.Propose(ledger.Tag, command.Encode(), func(result any, err error) {
		if err != nil {
			done(0, g.unavailable(err))
			return
		}
		g.flush()
		done(outcome(result.(ledger.Result)))
	})
}

func outcome(result ledger.Result) (uint64, error) {
	if result.Refusal != nil {
		return 0, result.Refusal
	}
	return result.Number, nil
}

// read calls done once this replica knows all that was saved before the call.
func (g *Ground) read(done func(error)) {
	g.group.Barrier(func(err error) {
		switch {
		case err != nil:
			done(g.unavailable(err))
		case g.ledger.Fleet() == nil:
			g.found(done)
		default:
			g.flush()
			done(nil)
		}
	})
}

func (g *Ground) unavailable(err error) error {
	if errors.Is(err, replica.ErrTooLarge) {
		return api.Errorf(api.Invalid, "%v", err)
	}
	if state := g.group.Status(); state.Phase == replica.Waiting {
		return api.Errorf(api.Unavailable, "ground replica %d cannot trust its disk until it has heard from both the others; see `lodestar replicas`", g.config.Index)
	}
	return api.Errorf(api.Unavailable, "ground replica %d: %v", g.config.Index, err)
}

// Read answers a question from a view that holds everything saved before the call.
func Read[T any](g *Ground, caller api.Caller, question func(status.View) (T, error), done func(T, error)) {
	g.read(func(err error) {
		if err != nil {
			var none T
			done(none, err)
			return
		}
		done(question(g.view.For(caller)))
	})
}

// Status is a linearizable read, in order of app and then cluster.
func (g *Ground) Status(caller api.Caller, query api.Query, done func([]api.Status, error)) {
	Read(g, caller, func(view status.View) ([]api.Status, error) { return view.Status(query) }, done)
}
