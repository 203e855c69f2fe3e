// Package cluster is the controller: it decides what runs on a cluster's
// machines, and tells the ground.
//
// The keepers hold what is known to have happened to each app (value.go), and
// that alone says what may start (permit.go). The log holds the leader's working
// copy, with what waits (package app). The agents say what is so (machines.go).
// Whenever any of these changes, the leader takes that app one step (step.go): to the
// generation whose turn it is (package turn), and towards what package place wants for that.
//
// It runs on one loop, starts no process itself, and shares only messages with the ground.
package cluster

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/intake"
	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/outbox"
	"lodestar/internal/cluster/place"
	"lodestar/internal/cluster/site"
	"lodestar/internal/cluster/turn"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/logbook/binder"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// commitRetry is in wall time.
const commitRetry = time.Second

// Config is what a controller is made of.
type Config struct {
	Loop loop.Loop
	// KV is shared with the node, and has had replica.Init if the group is new.
	KV disk.KV
	// KeptEntries is as in replica.Config.
	KeptEntries uint64
	// Member must hold a place among the voters.
	Member *site.Member
	Depot  depot.Cluster
	// Crates holds the files of outboxes. HostsAgent is set if this process also runs the machine with its number.
	Crates outbox.Store
	// Blobs is shared with Node.
	Blobs      disk.Blobs
	HostsAgent bool
	// Node is this controller's store-and-forward node, not yet activated.
	Node   *custody.Node
	Ground contact.Node
	// Machines counts the cluster's agents, which are numbered from 0.
	Machines int
	// Stored, if set, gives the bytes in Depot.
	Stored func() int64
	// PatchFormat is the newest patch format that Depot applies.
	PatchFormat uint8
	// Cores is how many this controller has to apply patches with, or 0 if that is not known.
	Cores int
	// Listening counts the machines, from 0, that have an address. Only those can decode for it.
	Listening int
	// Version is that of this program.
	Version string
	// OldPackage is as in a message.Report.
	OldPackage bool
	// Unseal opens a secret that was sealed to this cluster.
	Unseal func(label string, sealed []byte) ([]byte, error)
	// CheckSigned, if set, refuses a version that needs a signature and lacks a good one.
	CheckSigned func(app string, release digest.Sum, wanted spec.App) error
}

// uplink is the part of the store-and-forward node that a controller uses.
type uplink interface {
	site.Link
	binder.Link
	outbox.Link
	OnHigherEpoch(heard func(epoch uint64))
	Lift() uint64
	Post(kind message.Kind, to contact.Node, key string, body []byte)
	PostPart(key string, body []byte, handed func())
	WithdrawPart(key string)
	CanSendParts() bool
	AnswerTime() time.Duration
	PostLazily(kind message.Kind, to contact.Node, key string, body []byte)
	Handle(kind message.Kind, receive func(notice message.Notice, done func()))
	OnContact(f func())
	TimeIsSeconded() bool
	ReportsQuickly() bool
}

// arrivals is the part of the intake that a controller uses.
type arrivals interface {
	Needed() []digest.Sum
	Progress(app string, release digest.Sum) (arrived, total int64)
	LacksPieces(release digest.Sum) bool
}

// Controller is one of a cluster's three, or its only one.
type Controller struct {
	config Config
	loop   loop.Loop
	group  *replica.Group
	keeper *keeper.Keeper
	// net names controllers by place, and place is this one's.
	net    lan.Net
	place  int
	node   uplink
	intake arrivals
	broken error
	// heard is the highest epoch of the ground's notices.
	heard uint64
	// level is the site's.
	level level.Level
	// tenureSince is when its role last changed, by the loop's elapsed time.
	tenureSince time.Duration

	apps   map[string]*tracked
	sorted []*tracked // by name
	// placed has the same apps, as a place.Site lists them.
	placed   map[string]*place.App
	machines []place.Machine
	sessions []session
	// size counts the machines that belong to the cluster. chartered is the newest size heard here.
	size      int
	chartered known.Size
	// copies holds the computers that are kept out, by the node that each claims to be.
	copies map[string]sighting
	// successes holds the tickets that other clusters have sent in this tenure.
	successes turn.Tickets
	// forgotten is from the last receipt of this tenure.
	forgotten []uint64
	// succeeded is the last receipt's too.
	succeeded map[string]uint64
	// calendar is the last that this controller, as leader, has seen recorded.
	calendar message.Calendar
	// seq numbers greetings and orders.
	seq uint64

	// recording is CanRecord as the apps last acted on it, and barred is BarsStarts.
	recording, barred bool
	// machinesHeard is true once every machine in reach has answered in this tenure.
	machinesHeard bool
	dirty         []*tracked
	// wake makes every app take a step. An app that waits for a time sets it.
	wake *loop.Alarm
	// clock is that of every view.
	clock     place.Clock
	seenDoubt seenDoubt

	sealer   sealer
	holdings *holdings
	reporter *reporter
	office   *site.Office
	controls *controls
	binder   *binder.Binder
	outbox   *outbox.Dock
}

// tracked is one app's record, and what the leader knows besides.
type tracked struct {
	place.App
	// judging names the Files that it was a juror of at its last step.
	judging []string
	// agreed is the record that was last found level with Known.
	agreed   *app.Record
	requests []request
	// decisions are people's words on its data, oldest first. doubts are those that a report was last called for.
	decisions []*decision
	doubts    []message.DataDoubt

	dirty, committing bool
	pacer             pacer
	// lostSight is when an instance was last known to be healthy on a machine that then left, in Unix seconds.
	lostSight int64
	// outageEnded is set until recordOutage has seen it.
	outageEnded bool
	outage      message.Outage
	// relapses has each machine that has proven the target in this phase, and counts how
	// often its proven instance has exited.
	relapses map[int]int
	// scheduledAt is when this leader first looked at a job's schedule, since the removal scheduledAfter.
	scheduledAt    time.Time
	scheduledAfter uint64
	// scheduledCorrection is the correction at its last look.
	scheduledCorrection int64
	// burstEnds is a burst after the app last left a settled state, if this leader saw that.
	burstEnds time.Duration
	probation *probationer
	// wait is what its starts last waited for.
	wait place.Reason
	// stuck is whether its last step found that it cannot go on by itself.
	stuck bool
}

// New starts a controller, with its replica group and its intake. Call it on
// the loop. It fails on state from a newer version.
func New(config Config) (*Controller, error) {
	return start(config, config.Node, func(c *Controller) arrivals {
		config.Node.Keys.OnRekey(func() {
			c.outbox.Resend()
			c.controls.resendFiles()
		})
		in := intake.New(config.Loop, config.Node, config.Depot, c.holdings.now)
		in.BeforeApply = c.holdings.refresh
		in.OnApply, in.Share, in.Terms = c.expect, c.holdings.share, lending{c}.terms
		return in
	})
}

func start(config Config, node uplink, newIntake func(*Controller) arrivals) (*Controller, error) {
	member := config.Member
	index, _ := member.Place()
	group, err := replica.New(replica.Config{Loop: config.Loop, KV: config.KV, Net: member.Net(), Index: index, Alone: member.Keeper().Seats().Alone, KeptEntries: config.KeptEntries})
	if err != nil {
		return nil, err
	}
	c := &Controller{
		config: config, loop: config.Loop, group: group, node: node, keeper: member.Keeper(), net: member.Net(), place: index, copies: map[string]sighting{},
		apps: map[string]*tracked{}, placed: map[string]*place.App{}, clock: place.Clock{Speed: config.Loop.Speed()},
		size: config.Machines, successes: turn.Tickets{},
	}
	c.sealer.c = c
	c.track(config.Machines)
	c.wake = loop.NewAlarm(c.loop, c.touchAll)
	desk := &site.Desk{OnUnreadable: c.unreadable, OnSize: c.recount, OnCrew: c.noteCrew, OnApplied: func(news bool) {
		c.reporter.changed(news)
		c.outbox.Review()
		c.wake.Within(0)
	}}
	c.holdings, c.reporter, c.controls = newHoldings(c), newReporter(c), &controls{c: c, Desk: desk}
	c.binder, c.outbox = newBinder(c), newDock(c)
	c.office = site.NewOffice(site.Config{
		Member: member, Group: group, Link: node, Ground: config.Ground, Desk: desk,
		Facts: func() site.Facts {
			return site.Facts{Machines: c.machines, Size: c.size, Heard: c.machinesHeard, Broken: c.broken != nil, Level: max(c.level, keeper.Level(c.keeper))}
		},
		OnTenure: c.beginTenure, OnEstablished: c.takeOffice, Announce: c.holdings.announceOffice,
		OnNews: func() { c.reporter.changed(true) }, OnUnblocked: func() { c.wake.Within(0) },
	})
	member.Watch(c.keeperChanged)
	c.noteDoubt()
	c.recount()
	for _, name := range c.keeper.Apps() {
		c.app(name)
	}
	c.intake = newIntake(c)
	group.Register(appsTag, (*appLog)(c))
	group.Register(controlsTag, desk)
	group.Start()
	if c.broken != nil {
		return nil, c.broken
	}
	group.Watch(func(status replica.Status) {
		c.office.Watch(status)
		c.loop.Post(c.sealer.catchUp)
		c.holdings.now()
	})
	// A receipt cannot tell of a copy's epoch once the ground has been restored or vouched for.
	c.node.OnHigherEpoch(func(epoch uint64) {
		if c.office.Established {
			c.office.HearFromGround(known.Position{Epoch: epoch}, false)
		}
	})
	handle(c, message.KindEpoch, c.receiveEpoch)
	handle(c, message.KindRequest, c.controls.receive)
	c.net.Handle(lan.Agents, (*agents)(c))
	handle(c, message.KindCalendar, c.takeCalendar)
	handle(c, message.KindIntent, c.receiveIntent)
	handle(c, message.KindReceipt, c.receiveReceipt)
	c.node.Handle(message.KindSuccess, c.receiveSuccess)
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
		case c.office.Established || kind == message.KindEpoch || kind == message.KindRequest:
			if notice.Stamp.Epoch > c.heard {
				c.heard = notice.Stamp.Epoch
				c.outbox.Review()
				c.reporter.changed(c.heard > replica.FirstEpoch)
			}
			receive(body, done)
		}
	})
}

func (c *Controller) receiveIntent(intent message.Intent, done func()) {
	intent = intent.Unseal()
	if err := spec.CheckAppName(intent.App); err != nil {
		c.loop.Log().Warn("dropping an intent", "error", err)
		done()
		return
	}
	// Other apps wait for the answer that brings their holds. A later upgrade would not, so the ground must send that again.
	if message.Public(intent.App) && len(intent.Held) > 0 && site.FinishesUpgrade(c.keeper) {
		done()
		return
	}
	if epoch := intent.WentBack; epoch != 0 {
		intent.WentBack = 0
		c.office.HearFromGround(known.Position{Epoch: epoch}, true)
	}
	if at := intent.Reported; at[0] != 0 {
		intent.Reported = [2]uint64{}
		c.office.HearFromGround(known.Position{Epoch: at[0], Index: at[1]}, false)
	}
	c.takeCalendar(intent.Calendar, func() {
		c.office.TakeHolds(intent.Held, func() {
			c.takeDumps(intent, func() {
				intent.Calendar, intent.Held, intent.Dumps = message.Calendar{}, nil, message.Dumps{}
				c.request(c.app(intent.App), func(r *app.Record) bool { return r.Accept(intent, c.now()) }, done)
			})
		})
	})
}

func (c *Controller) receiveReceipt(receipt message.Receipt, done func()) {
	// A receipt repeats a stamp, whose term is the group's plus the lift.
	term := receipt.Term - min(receipt.Term, c.node.Lift())
	c.office.HearFromGround(known.Position{Epoch: receipt.Epoch, Term: term, Index: receipt.Index}, receipt.WentBack)
	c.reporter.overrideHeard = receipt.Override
	c.reporter.confirmLosses(receipt.Losses)
	if receipt.WentBack { // it is not of a report that this log made
		done()
		return
	}
	c.office.HearOfReport(order.Fence{Epoch: receipt.Epoch, Term: term})
	c.office.HearOfLifted(receipt.Lifted)
	open := 1
	finish := func() {
		open--
		if open == 0 {
			done()
		}
	}
	for _, a := range c.sorted {
		if r := a.Record; len(r.Outcomes)+len(r.Logs) > 0 || receipt.Unlist && r.PurgedForGood() && r.Listed(c.heard) {
			open++
			c.request(a, func(r *app.Record) bool { return r.Confirm(receipt, c.office.Fence.Epoch, c.heard) }, finish)
		}
	}
	c.hearOfForgotten(receipt)
	c.controls.hearOfFiles(receipt)
	c.controls.confirm(receipt.Answers, receipt.Crew, finish)
}

// takeOffice is called just as the keepers have recorded every value.
func (c *Controller) takeOffice() {
	for _, name := range c.keeper.Apps() {
		c.app(name)
	}
	for _, a := range c.sorted {
		a.Known, a.agreed = c.keeper.App(a.Name), nil
	}
	c.calendar = c.keeper.Site().Calendar
	c.sealer.compare()
	c.binder.Lead(true)
	c.outbox.Lead(true)
	c.controls.markSeeded()
	c.controls.logged = map[uint64]bool{}
	c.controls.recallDeeds()
	c.commitSize()
	c.office.ReviewMembers()
	c.reporter.changed(true)
	c.touchAll()
}

// keeperChanged follows each change of an app's value, or with "" any other news
// from the keepers.
func (c *Controller) keeperChanged(name string) {
	c.noteDoubt()
	if name == "" || name == message.Rest {
		c.recount()
		c.office.Review()
		c.office.ReviewMembers()
		c.controls.review()
		if recording, barred := c.office.CanRecord(), c.office.BarsStarts(); recording != c.recording || barred != c.barred {
			c.recording, c.barred = recording, barred
			c.wake.Within(0)
		}
		c.reporter.review()
		return
	}
	a := c.app(name)
	for _, s := range a.Slots { // what was refused may now be allowed
		s.Permitted, s.HookPermitted = 0, 0
	}
	c.holdings.soon()
	c.outbox.Review()
	c.touch(a)
}

// SetLevel takes up the site's level from a charter, and tells the agents of a raise.
func (c *Controller) SetLevel(site level.Level) {
	raised := site > c.level
	c.level = site
	keeper.NoteLevel(c.keeper, site)
	if raised {
		c.sealer.compare()
	}
	c.outbox.Review()
	for index, m := range c.machines {
		if raised && m.Up && c.office.Role != order.Follower {
			c.greet(index)
		}
	}
}

// beginTenure forgets all that belonged to the last role.
func (c *Controller) beginTenure() {
	c.machinesHeard, c.tenureSince = false, c.loop.Elapsed()
	// An agent of the first level does not acknowledge an order that has the number of the last leader's last.
	c.seq += uint64(digest.Of(wire.Encode(c.office.Fence)).Short()) >> 32
	clear(c.successes)
	c.reporter.reset()
	c.binder.Lead(false)
	c.outbox.Lead(false)
	c.controls.oneOffs, c.forgotten = nil, nil
	for _, a := range c.sorted {
		a.ForgetAll()
		a.lostSight, a.pacer.round = 0, nil
		a.requests, a.committing, a.Progressed = nil, false, c.loop.Elapsed()
		a.decisions, a.probation.judge = nil, nil
	}
	for index := range c.machines {
		m := &c.machines[index]
		m.Heard, m.Present, m.Slots, c.sessions[index].services = false, false, nil, nil
		if m.Up {
			c.greet(index)
		}
	}
	c.touchAll()
}

func (c *Controller) app(name string) *tracked {
	if c.apps[name] == nil {
		a := &tracked{App: place.App{Name: name, Record: &app.Record{App: name}}}
		a.probation = newProbationer(c, a)
		c.placed[name] = &a.App
		at, _ := slices.BinarySearchFunc(c.sorted, name, func(a *tracked, name string) int { return cmp.Compare(a.Name, name) })
		c.apps[name], c.sorted = a, slices.Insert(c.sorted, at, a)
	}
	return c.apps[name]
}

// recorded follows each change of a record, on every controller.
func (c *Controller) recorded(a *tracked, previous *app.Record) {
	r := a.Record
	c.holdings.soon()
	if !c.office.Established {
		return
	}
	if r.Phase.InProgress() && !previous.Phase.InProgress() {
		a.burstEnds = c.loop.Elapsed() + burst
	}
	if r.Generation != previous.Generation || r.Phase != previous.Phase {
		a.Progressed, a.relapses = c.loop.Elapsed(), nil
		c.loop.Log().Info("generation", "app", a.Name, "generation", r.Generation, "state", r.Phase.State(), "note", r.Note)
	}
	kept := previous.Fallback()
	groupMoved := len(previous.Ties.Group) > 0 && (r.Phase != previous.Phase || r.OnProbation() != previous.OnProbation())
	if groupMoved || kept != nil && (kept.Spec.Port != 0 || reserves(kept)) && kept.ID != app.IDOf(r.Fallback()) {
		c.wake.Within(0) // an app may be waiting for what was kept for a revert
	}
	promised := previous.HomePort() != 0 || app.IsStateful(previous.Target()) && reserves(previous.Target())
	if promised && (r.Phase != previous.Phase || r.Generation != previous.Generation || !slices.Equal(r.Homes, previous.Homes)) {
		c.wake.Within(0) // an app may be waiting for a port, or room, that was promised
	}
	if r.Progress().Stage != previous.Progress().Stage && r.Generation == previous.Generation { // a wave may be waiting
		c.reporter.changed(true)
	}
	c.touch(a)
	c.touchUsers(a)
	if len(r.Outcomes) > len(previous.Outcomes) {
		c.reporter.settled()
	}
	c.reporter.changed(len(r.Outcomes) > len(previous.Outcomes) || r.Phase != previous.Phase && !r.Phase.InProgress() || len(r.Logs) > len(previous.Logs))
}

// touch makes an app take a step soon.
func (c *Controller) touch(a *tracked) {
	a.pacer.round = nil
	c.schedule(a)
}

func (c *Controller) schedule(a *tracked) {
	if a.dirty || c.office.Role == order.Follower {
		return
	}
	a.dirty = true
	c.dirty = append(c.dirty, a)
	if len(c.dirty) == 1 {
		c.loop.Post(func() {
			dirty := c.dirty
			c.dirty = nil
			for _, a := range dirty {
				a.dirty = false
				c.step(a)
			}
			c.controls.answerDrains()
			c.wakeAt(c.clock.NextChange)
			c.clock.NextChange = 0
		})
	}
}

func (c *Controller) touchAll() {
	for _, a := range c.sorted {
		c.touch(a)
	}
	if c.office.Role != order.Follower && c.ready() && c.office.Established {
		c.renewMarks()
		c.outbox.Recall(lostDumps(c))
		c.controls.work()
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

// wakeAt has the apps take another step at a moment, unless that is 0.
func (c *Controller) wakeAt(moment time.Duration) {
	if moment != 0 {
		c.wake.Within(max(0, moment-c.loop.Elapsed()))
	}
}

func (c *Controller) grace() time.Duration { return c.clock.Grace() }

func (c *Controller) wall(d time.Duration) time.Duration { return loop.Wall(c.loop, d) }

// now is the time for reports. It decides nothing.
func (c *Controller) now() int64 { return c.node.Now().Unix() }
