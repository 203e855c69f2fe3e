// Package cluster is the controller: it decides what runs on a cluster's
// machines, and tells the ground.
//
// The log holds what is wanted of each app (record.go). The agents say what is
// so (machines.go). Whenever either changes, the leader takes that app one step
// (rollout.go), by a commit or by orders.
package cluster

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/cluster/intake"
	"lodestar/internal/cluster/order"
	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/disk"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/lan"
	"lodestar/internal/loop"
	"lodestar/internal/message"
	"lodestar/internal/replica"
	"lodestar/internal/spec"
	"lodestar/internal/wire"
)

// commitRetry is in wall time.
const commitRetry = time.Second

// Config is what a controller is made of.
type Config struct {
	Loop loop.Loop
	// KV is shared with the node, and has had replica.Init if the group is new.
	KV    disk.KV
	Net   lan.Net
	Depot depot.Cluster
	// Node is this controller's store-and-forward node, not yet activated.
	Node   *custody.Node
	Ground contact.Node
	// Index is 0, 1 or 2.
	Index int
	// Machines counts the cluster's agents, which are numbered from 0.
	Machines int
	// PatchFormat is the newest patch format that Depot applies.
	PatchFormat uint8
	// Version is that of this program.
	Version string
	// Unseal opens a secret that was sealed to this cluster.
	Unseal func(label string, sealed []byte) ([]byte, error)
}

// uplink is the part of the store-and-forward node that a controller uses.
type uplink interface {
	Activate(epoch, term uint64)
	Deactivate()
	Post(kind message.Kind, to contact.Node, key string, body []byte)
	PostLazily(kind message.Kind, to contact.Node, key string, body []byte)
	Withdraw(kind message.Kind, to contact.Node, key string)
	Handle(kind message.Kind, receive func(notice message.Notice, done func()))
	OnContact(f func())
	Now() time.Time
}

// arrivals is the part of the intake that a controller uses.
type arrivals interface {
	Needed() []digest.Sum
	Progress(app string) (arrived, total int64)
}

// Controller is one of a cluster's three.
type Controller struct {
	config Config
	loop   loop.Loop
	group  *replica.Group
	node   uplink
	intake arrivals
	broken error
	// heard is the highest epoch of the ground's notices.
	heard uint64

	apps     map[string]*app
	sorted   []*app // by name
	machines []machine
	// chartered is the newest size heard here. early holds the agents in reach
	// that are not yet among the machines.
	chartered size
	early     map[int]bool
	// seq numbers greetings and orders.
	seq uint64

	role  order.Role
	fence order.Fence
	// reign changes with the role, which voids callbacks from before.
	reign      int
	reignBegan time.Duration
	// mustered is true once every machine in reach has answered in this reign.
	mustered bool
	dirty    []*app
	// wake makes every app take a step. An app that waits for a time sets it.
	wake *loop.Alarm

	holdings *holdings
	reporter *reporter
	recovery *recovery
	desk     *desk
}

// app is one app's record, and what the leader knows besides.
type app struct {
	name   string
	record *record
	// slots holds what each machine last said, amended by the orders since.
	slots    map[int]*slot
	inOrder  []*slot // the same, by machine, or nil once they have changed
	requests []request

	dirty, committing bool
	// progressed is when the generation began or last proved an instance.
	progressed time.Duration
	// burstEnds is a burst after the app last left a settled state, if this leader saw that.
	burstEnds time.Duration
	// witnessed is the highest generation that any machine has told of, which
	// outlasts that machine's disk.
	witnessed uint64
}

// New starts a controller, with its replica group and its intake. Call it on
// the loop. It fails on state from a newer version.
func New(config Config) (*Controller, error) {
	return start(config, config.Node, func(changed func()) arrivals {
		return intake.New(config.Loop, config.Node, config.Depot, changed)
	})
}

func start(config Config, node uplink, newIntake func(changed func()) arrivals) (*Controller, error) {
	group, err := replica.New(replica.Config{Loop: config.Loop, KV: config.KV, Net: config.Net, Index: config.Index})
	if err != nil {
		return nil, err
	}
	c := &Controller{
		config: config, loop: config.Loop, group: group, node: node,
		apps: map[string]*app{}, machines: make([]machine, config.Machines), early: map[int]bool{},
	}
	c.wake = loop.NewAlarm(c.loop, c.touchAll)
	c.holdings, c.reporter, c.recovery = newHoldings(c), newReporter(c), newRecovery(c)
	c.intake = newIntake(c.holdings.now)
	group.Register(appsTag, (*ledger)(c))
	c.desk = newDesk(c)
	group.Start()
	if c.broken != nil {
		return nil, c.broken
	}
	group.Watch(c.watch)
	config.Net.Handle(lan.Agents, (*agents)(c))
	handle(c, message.KindIntent, c.receiveIntent)
	handle(c, message.KindReceipt, c.receiveReceipt)
	return c, nil
}

// Replica is the state of this controller's part in the group.
func (c *Controller) Replica() replica.Status { return c.group.Status() }

// handle gives the leader each of the ground's notices of one kind.
func handle[T any](c *Controller, kind message.Kind, receive func(body T, done func())) {
	c.node.Handle(kind, func(notice message.Notice, done func()) {
		body, err := wire.Decode[T](notice.Body)
		switch {
		case err != nil || notice.Slot.From != c.config.Ground:
			c.loop.Log().Warn("dropping a notice", "kind", kind, "from", notice.Slot.From, "error", err)
			done()
		case c.role == order.Leader || kind == message.KindEpoch:
			if notice.Stamp.Epoch > c.heard {
				c.heard = notice.Stamp.Epoch
				c.reporter.changed(c.heard > replica.FirstEpoch)
			}
			receive(body, done)
		}
	})
}

func (c *Controller) receiveIntent(intent message.Intent, done func()) {
	if err := spec.CheckAppName(intent.App); err != nil {
		c.loop.Log().Warn("dropping an intent", "error", err)
		done()
		return
	}
	c.request(c.app(intent.App), func(r *record) bool { return r.accept(intent, c.now()) }, done)
}

func (c *Controller) receiveReceipt(receipt message.Receipt, done func()) {
	if c.recovery.hearOfEpoch(receipt.Epoch); c.role != order.Leader {
		return
	}
	open := 1
	finish := func() {
		if open--; open == 0 {
			done()
		}
	}
	for _, a := range c.sorted {
		if len(a.record.Outcomes)+len(a.record.Logs) > 0 {
			open++
			c.request(a, func(r *record) bool { return r.confirm(receipt, c.fence.Epoch) }, finish)
		}
	}
	c.desk.confirm(receipt.Answers, finish)
}

func (c *Controller) watch(status replica.Status) {
	status = c.recovery.discount(status)
	fence := order.Fence{Epoch: status.Epoch, Term: status.Term}
	c.recovery.watch(status)
	switch {
	case status.Leading && c.broken == nil:
		if c.role != order.Leader || c.fence != fence {
			c.become(order.Leader, fence)
			c.node.Activate(fence.Epoch, fence.Term)
			c.commitSize()
		}
	case c.role == order.Leader || c.role == order.Caretaker && led(status):
		c.become(order.Follower, order.Fence{})
	}
	c.holdings.now()
}

func led(status replica.Status) bool {
	return status.Phase == replica.Running && status.Leader != replica.NoLeader
}

func (c *Controller) become(role order.Role, fence order.Fence) {
	if c.role == order.Leader {
		c.node.Deactivate()
	}
	c.role, c.fence, c.mustered, c.reignBegan = role, fence, false, c.loop.Elapsed()
	c.reign++
	c.reporter.reset()
	c.desk.errands = nil
	for _, a := range c.sorted {
		a.slots, a.inOrder, a.requests, a.committing, a.progressed = map[int]*slot{}, nil, nil, false, c.loop.Elapsed()
	}
	for index := range c.machines {
		m := &c.machines[index]
		m.heard, m.present, m.slots, m.services = false, false, nil, nil
		if m.up {
			c.greet(index)
		}
	}
	c.touchAll()
}

func (c *Controller) app(name string) *app {
	if c.apps[name] == nil {
		a := &app{name: name, record: &record{App: name}, slots: map[int]*slot{}}
		at, _ := slices.BinarySearchFunc(c.sorted, name, func(a *app, name string) int { return cmp.Compare(a.name, name) })
		c.apps[name], c.sorted = a, slices.Insert(c.sorted, at, a)
	}
	return c.apps[name]
}

// recorded follows each change of a record, on every controller.
func (c *Controller) recorded(a *app, previous *record) {
	r := a.record
	c.holdings.soon()
	if c.role != order.Leader {
		return
	}
	if r.Phase.inProgress() && !previous.Phase.inProgress() {
		a.burstEnds = c.loop.Elapsed() + burst
	}
	if r.Generation != previous.Generation || r.Phase != previous.Phase {
		a.progressed = c.loop.Elapsed()
		c.loop.Log().Info("generation", "app", a.name, "generation", r.Generation, "state", r.Phase.state(), "note", r.Note)
	}
	c.touch(a)
	c.touchUsers(a)
	c.reporter.changed(len(r.Outcomes) > len(previous.Outcomes) || r.Phase != previous.Phase && !r.Phase.inProgress() || len(r.Logs) > len(previous.Logs))
}

// touch makes an app take a step soon.
func (c *Controller) touch(a *app) {
	if a.dirty || c.role == order.Follower {
		return
	}
	a.dirty = true
	if c.dirty = append(c.dirty, a); len(c.dirty) == 1 {
		c.loop.Post(func() {
			dirty := c.dirty
			c.dirty = nil
			for _, a := range dirty {
				a.dirty = false
				c.step(a)
			}
		})
	}
}

func (c *Controller) touchAll() {
	for _, a := range c.sorted {
		c.touch(a)
	}
	if c.role != order.Follower && c.ready() {
		c.desk.work()
	}
}

// passed reports whether d has passed since a moment. If not, the apps take
// another step when it has.
func (c *Controller) passed(since, d time.Duration) bool {
	left := since + d - c.loop.Elapsed()
	if left > 0 {
		c.wake.Within(left)
	}
	return left <= 0
}

func (c *Controller) wall(d time.Duration) time.Duration { return loop.Wall(c.loop, d) }

// now is the time for reports. It decides nothing.
func (c *Controller) now() int64 { return c.node.Now().Unix() }
