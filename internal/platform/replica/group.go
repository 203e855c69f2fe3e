package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"time"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// stallAfter is how long a sync may take before the disk counts as stalled.
// Like every duration in this package, it is wall time.
const stallAfter = 1500 * time.Millisecond

// lateMemory is how long such a sync marks the group's disks as slow.
const lateMemory = 5 * time.Minute

// Config is what a replica runs on. It uses the keys under "replica/".
type Config struct {
	Loop  loop.Loop
	KV    disk.KV
	Net   lan.Net
	Index int // 0, 1 or 2
	// Alone makes a group of one, whose Index is 0. Its log can later be given to a group of three.
	Alone bool
	// KeptEntries replaces keptEntries if it is set. A replica that is further behind copies the whole state.
	KeptEntries uint64
}

// Group is one replica's part in the group.
//
// Events only record what happened and call wake. One step then draws all the
// consequences, so that whatever arrives together shares a write and a sync.
type Group struct {
	loop  loop.Loop
	kv    disk.KV
	net   lan.Net
	log   *slog.Logger
	index int
	kept  uint64 // entries

	store   *store
	spaces  []*space
	peers   []*peer
	backups []*dump

	joining
	consensus
	requests
	ability

	started, awake bool
	syncs          int // under way
	votes          int // of those, the ones that record a term or a vote
	stall          *loop.Alarm
	stalled, late  bool
	stalledAt      time.Duration
	pace
	// lateUntil ends the time for which a late sync, here or on a peer, is remembered.
	lateUntil time.Duration
	leave     *loop.Alarm

	watchers []func(Status)
	watched  Status
}

// New reads the replica's disk. It fails on a format from the future.
func New(config Config) (*Group, error) {
	all := membersOf(config.Alone)
	s, err := openStore(config.KV, all)
	if err != nil {
		return nil, fmt.Errorf("opening the replicated log: %w", err)
	}
	g := &Group{
		kept: cmp.Or(config.KeptEntries, keptEntries),
		loop: config.Loop, kv: config.KV, net: config.Net, index: config.Index,
		log: config.Loop.Log(), store: s,
	}
	for index := range all.count() {
		if index != g.index {
			g.peers = append(g.peers, &peer{index: index})
		}
	}
	g.durable = s.Identity
	g.ability = newAbility(g)
	g.proposer = g.loop.Rand().Uint64()
	g.stall = loop.NewAlarm(g.loop, func() {
		g.log.Warn("a write to the disk has not finished; the disk may be full, failing or only busy")
		if !g.stalled {
			g.stalled, g.stalledAt = true, g.loop.Elapsed()
		}
		g.wake()
	})
	g.leave = loop.NewAlarm(g.loop, g.wake)
	g.lapse = loop.NewAlarm(g.loop, g.reformLapsed)
	g.election = loop.NewAlarm(g.loop, g.campaign)
	g.nudge = loop.NewAlarm(g.loop, g.heartbeat)
	g.expiry = loop.NewAlarm(g.loop, g.expire)
	return g, nil
}

// alone reports whether this is a group of one.
func (g *Group) alone() bool { return len(g.peers) == 0 }

// Register adds a machine, before Start, and returns its key space.
func (g *Group) Register(tag Tag, machine Machine) disk.Reader {
	taken := slices.ContainsFunc(g.spaces, func(s *space) bool { return s.tag == tag })
	if g.started || taken || tag == "" || strings.Contains(string(tag), "/") {
		panic(fmt.Sprintf("replica: cannot register %q", tag))
	}
	s := &space{store: g.store, tag: tag, machine: machine}
	s.locate()
	g.spaces = append(g.spaces, s)
	return s
}

func (g *Group) space(tag Tag) *space {
	for _, s := range g.spaces {
		if s.tag == tag {
			return s
		}
	}
	// Skipping the command would leave this replica different from the others.
	panic(fmt.Sprintf("replica: this program has no state machine %q", tag))
}

// Start loads the machines, before it returns, and begins to read the peers.
func (g *Group) Start() {
	g.started = true
	g.load()
	g.net.Handle(lan.Raft, handler{g})
	g.wake()
}

func (g *Group) load() {
	for _, s := range g.spaces {
		s.locate()
	}
	for _, s := range g.spaces {
		s.machine.Load(s)
	}
	g.sweep(statePrefix)
}

// Status is the replica's present view.
func (g *Group) Status() Status {
	s := Status{
		Leader: NoLeader, Stalled: g.stalled,
		Epoch: g.store.AppliedEpoch, Term: g.store.Term, Applied: g.store.Applied,
		HighestEpoch: g.highestEpoch(), Blank: true,
	}
	restored := false
	count := func(i identity, term uint64) {
		restored = restored || i.Members == 0 && i.Lineage.Epoch != 0
		if term <= origin.Term {
			return
		}
		s.Blank = false
		if i.Members != 0 && i.Lineage.Epoch == s.HighestEpoch {
			s.Holders++
		}
	}
	count(g.store.Identity, g.store.Term)
	for _, p := range g.peers {
		if p.heard != nil {
			s.Connected++
			count(p.heard.Identity, p.heard.Term)
		}
	}
	if restored { // a reform may go on from the backup, whatever the others hold
		s.Holders = 0
	}
	switch {
	case g.node != nil:
		s.Phase, s.Leader = Running, g.route.leader()
		s.Leading = s.Leader == g.index && g.store.at(s.Applied).Term == s.Term
	case g.fetch != nil || g.admitting:
		s.Phase = CatchingUp
	default:
		for _, p := range g.peers {
			if g.awaited.has(p.index) {
				s.WaitingFor = append(s.WaitingFor, p.index)
				s.Blocked = s.Blocked || p.heard != nil && p.heard.Stalled && g.countPeers(writes) > 0
			}
		}
	}
	return s
}

// Watch calls watcher soon, and after each change of Status other than in its counts.
func (g *Group) Watch(watcher func(Status)) {
	g.watchers = append(g.watchers, watcher)
	g.loop.Post(func() { watcher(g.Status()) })
}

func (g *Group) wake() {
	if g.started && !g.awake {
		g.awake = true
		g.loop.Post(g.step)
	}
}

func (g *Group) step() {
	g.awake = false
	g.dropStalledCopies()
	g.join()
	g.follow()
	g.giveWay()
	g.submit()
	g.advance()
	g.announce()
	g.transmit()
	g.answerBarriers()
	g.reviewTroubles()
	g.notify()
}

func (g *Group) notify() {
	status := g.Status()
	g.watched.Applied, g.watched.Connected, g.watched.Holders = status.Applied, status.Connected, status.Holders
	g.watched.Blank = status.Blank
	if reflect.DeepEqual(status, g.watched) {
		return
	}
	g.watched = status
	g.log.Info("replica group", "phase", status.Phase, "waitingFor", status.WaitingFor,
		"leader", status.Leader, "epoch", status.Epoch, "term", status.Term, "applied", status.Applied)
	for _, watcher := range g.watchers {
		watcher(status)
	}
}

// sync is KV.Sync, watched for a stall.
func (g *Group) sync(done func()) {
	g.syncs++
	began := g.loop.Elapsed()
	g.stall.Within(g.wall(stallAfter))
	g.kv.Sync(func() {
		g.noteSync(began)
		g.stalled, g.late = false, g.loop.Elapsed()-began >= g.wall(stallAfter)
		if g.late {
			g.noteLate()
		}
		g.stall.Stop()
		g.syncs--
		if g.syncs > 0 {
			g.stall.Within(g.wall(stallAfter))
		}
		done()
		g.wake()
	})
}

func (g *Group) noteLate() { g.lateUntil = g.loop.Elapsed() + g.wall(lateMemory) }

func (g *Group) wall(d time.Duration) time.Duration { return loop.Wall(g.loop, d) }
