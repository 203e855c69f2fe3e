// Package agent runs one machine's instances on its controllers' orders.
//
// It owns the machine's slots, one for each app. It decides neither what runs nor
// where: each start needs a permit, but for the one case in alone.go. Processes
// and files belong to the runtimes.
package agent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/outbox"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/recorder"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

const slotPrefix = "agent/slot/"

// slotsPerMessage keeps the largest specs within one message.
const slotsPerMessage = 32

// Config is what an agent is made of.
type Config struct {
	Loop loop.Loop
	// KV may be shared; the agent uses the keys that start with "agent/".
	KV disk.KV
	// Known is its keeper's, and may be the same.
	Known disk.KV
	Tags  DataTags
	// OnVoters, if set, is told which controllers vote, at the start and when that changes.
	OnVoters func(known.Seats)
	// Alone is set if the controllers' group has one place.
	Alone bool
	// Hosted is set if the agent runs in its controller's process.
	Hosted bool
	// OnLevel, if set, is told the site's level by each controller that greets the agent.
	OnLevel func(level.Level)
	// Machines is how many the cluster had when this one was installed.
	Machines int
	// AskMachines soon gives what each of some machines that is in reach knows of
	// an app. It is nil where machines cannot reach each other.
	AskMachines func(machines []int, app string, done func([]Account))
	// Freezes counts the times that the agent could not run for some seconds.
	Freezes  func() int
	Net      lan.Net
	Depot    depot.Depot
	Runtimes map[spec.Runtime]Runtime
	// Cluster is the cluster's name, and Machine this machine's index in it.
	Cluster string
	Machine int
	// Host gives the name or address by which the other machines reach this one
	// now. It is nil where no instance could use it.
	Host func() string
	// Labels are what a spec's machines selector matches.
	Labels map[string]string
	// Offer is what apps may reserve, and Hardware the memory and cores that the machine has.
	Offer    spec.Offer
	Hardware spec.Resources
	// MostEntries is release.EntriesWithin the machine's memory.
	MostEntries int
	// Architecture is the machine's.
	Architecture spec.Architectures
	// Publish tells this machine's instances the addresses of an app. It is nil
	// where no instance could read them.
	Publish func(order.Service)
	// Copied is set if the data was last used elsewhere. Claim ends that, for later starts too.
	Copied bool
	Claim  func()
	// Upgraded is set if this process is not the installed program.
	Upgraded bool
	// Files is nil where apps have none.
	Files DataFiles
	// Boxes are the folders of the apps' outboxes, or nil. Crates holds what is packed from them.
	Boxes  outbox.Folders
	Crates outbox.Store
	// Logbook holds the events that no leader has yet. Without it, KV does.
	Logbook disk.KV
	// Measure blocks, and reads the machine and its apps. Without it, nothing is sampled.
	Measure func(apps map[string]logbook.Footing) []logbook.Reading
}

// Agent is one machine's agent. Its slots need not outlive it: the keepers, who are
// asked before each start, keep the promises whatever it forgets.
type Agent struct {
	// addresses is nil until SetAddresses.
	addresses *[]string

	// handed is how far a leader had come with each snapshot.
	handed map[uint64]handedParts

	config      Config
	loop        loop.Loop
	keeper      *keeper.Keeper
	incarnation uint64
	slots       map[string]*slot
	// listeners hear the events of live instances, by ID.
	listeners map[string]func(Event)
	loans     map[string]loan
	retained  []digest.Sum
	recorder  *recorder.Recorder
	outbox    *outbox.Machine
	sampling  bool

	sessions [lan.MostControllers]session
	// fence is the newest leader's. Orders from any other are dropped.
	fence order.Fence
	// startEpoch is as in order.FromAgent.
	startEpoch uint64
	// rewired is when a session last came or went, and ledUntil when the last leader's did.
	started, rewired, ledUntil time.Duration
	// freezes is their count when a leader last spoke, if heardLeader is set.
	freezes     int
	heardLeader bool
}

type session struct {
	up   bool
	role order.Role
	// program is from its last greeting.
	program level.Level
}

// New starts an agent. Call it on the loop. It fails on state from a newer version.
func New(config Config) (*Agent, error) {
	config.Runtimes = maskAll(config.Runtimes)
	a := &Agent{handed: map[uint64]handedParts{}, config: config, loop: config.Loop, slots: map[string]*slot{}, listeners: map[string]func(Event){}, loans: map[string]loan{}}
	a.started, a.incarnation, a.recorder = a.loop.Elapsed(), a.draw(), recorder.Open(a.loop, cmp.Or(config.Logbook, config.KV))
	a.outbox = outbox.NewMachine(outbox.MachineConfig{
		Loop: a.loop, KV: config.KV, Net: config.Net, Machine: config.Machine, Store: config.Crates, Folders: config.Boxes,
		MakeRoom: func() { dropSpares(a) },
		Ignores:  func(controller lan.Peer) bool { return keeper.HidesFrom(a.keeper, controller) },
	})
	var err error
	config.KV.Scan(slotPrefix, func(key string, value []byte) bool {
		s := a.slot(key[len(slotPrefix):])
		s.stored, err = order.Decode[stored](value)
		return err == nil
	})
	if err != nil {
		return nil, fmt.Errorf("reading the agent's state: %w", err)
	}
	if a.keeper, err = keeper.New(keeper.Config{Loop: a.loop, KV: config.Known, Net: config.Net, Self: lan.Machine(config.Machine), Alone: config.Alone, Hosted: config.Hosted, Changed: a.tellVoters}); err != nil {
		return nil, err
	}
	a.tellVoters("")
	if err := a.loadTags(); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(config.Runtimes)) {
		runtime := config.Runtimes[name]
		for _, survivor := range runtime.Watch(a.hear) {
			a.noteLoan(survivor)
			a.slot(survivor.App).adopt(runtime, survivor)
			a.outbox.Open(survivor.App, survivor.Generation, survivor.Spec.Outbox)
		}
	}
	for _, s := range a.sorted() {
		a.outbox.Find(s.app, s.DataSince)
		s.recall()
		if s.hook == nil && s.Hook.State.Open() {
			s.Hook.State = order.HookLost
		}
		s.recordLoss()
		s.changed()
	}
	config.Net.Handle(lan.Agents, (*handler)(a))
	return a, nil
}

// draw returns a random number other than 0.
func (a *Agent) draw() uint64 { return a.loop.Rand().Uint64() | 1 }

func (a *Agent) wall(d time.Duration) time.Duration { return loop.Wall(a.loop, d) }

func (a *Agent) slot(app string) *slot {
	if a.slots[app] == nil {
		s := &slot{agent: a, app: app, stored: stored{KeepsTags: true}}
		a.slots[app], s.odometer.slot = s, s
	}
	return a.slots[app]
}

func (a *Agent) sorted() []*slot {
	slots := make([]*slot, 0, len(a.slots))
	for _, app := range slices.Sorted(maps.Keys(a.slots)) {
		slots = append(slots, a.slots[app])
	}
	return slots
}

func (a *Agent) hear(event Event) {
	listener := a.listeners[event.ID]
	if event.Exited {
		delete(a.listeners, event.ID)
		a.endLoan(event.ID)
	}
	if listener != nil {
		listener(event)
	}
}

// retain tells the depot and the runtimes which releases are still of use.
func (a *Agent) retain() {
	releases, changed := make([]digest.Sum, 0, 8), false
	for _, s := range a.slots {
		if own := s.appendReleases(releases); !slices.Equal(own, s.retained) {
			s.retained, changed = slices.Clone(own), true
		}
	}
	if !changed {
		return
	}
	for _, s := range a.slots {
		releases = append(releases, s.retained...)
	}
	slices.SortFunc(releases, digest.Sum.Compare)
	releases = slices.Compact(slices.DeleteFunc(releases, digest.Sum.IsZero))
	if slices.Equal(releases, a.retained) {
		return
	}
	a.retained = releases
	retainAgain(a)
}

// retainAgain also follows a preparation that was called off, whose release was spared while it was being worked on.
func retainAgain(a *Agent) {
	releases := a.retained
	for _, name := range slices.Sorted(maps.Keys(a.config.Runtimes)) {
		a.config.Runtimes[name].Retain(releases)
	}
	a.config.Depot.Retain(releases) // last, since a runtime may hold a release whose tree it makes a spare of
}

func (a *Agent) host() string {
	if a.config.Host == nil {
		return ""
	}
	return order.Brief(a.config.Host())
}

// SetAddresses takes all of the machine's own, at first and after each change.
func (a *Agent) SetAddresses(addresses []string) {
	if a.addresses == nil || !slices.Equal(addresses, *a.addresses) {
		a.addresses = new(append([]string{}, addresses...)) // nil would be sent as no news
		a.tell(spec.SelfApp, order.Encode(order.FromAgent{Addresses: a.addresses}))
	}
}

// tell sends news of an app to the leader, and to the controllers that have none.
func (a *Agent) tell(app string, news []byte) {
	for index, s := range a.sessions {
		if s.role != order.Follower && a.shows(index, app) {
			a.config.Net.Send(lan.Replica(index), lan.Agents, news)
		}
	}
}

// Outbox is the machine's part in its apps' outboxes.
func (a *Agent) Outbox() *outbox.Machine { return a.outbox }

// Instances counts the live instances and hooks.
func (a *Agent) Instances() int { return len(a.listeners) }

// Cleared reports whether the machine has been told that an app's last generation left
// nothing to run, and has a leader that could say otherwise. A slot that is merely empty may
// have been lost with the disk, and one that fetches is about to be filled.
func (a *Agent) Cleared(app string) bool {
	s := a.slots[app]
	return s != nil && s.Version == nil && s.fetch == nil && s.Settled.Generation >= max(1, s.Generation) && a.led()
}

func (a *Agent) led() bool {
	return slices.ContainsFunc(a.sessions[:], func(s session) bool { return s.role == order.Leader && !keeper.Hides(a.keeper, s.program) })
}

// Connected reports whether any controller is in reach, other than a standby.
func (a *Agent) Connected() bool {
	return slices.ContainsFunc(a.keeper.Seats().All(), func(voter int) bool { return voter < len(a.sessions) && a.sessions[voter].up })
}

func (a *Agent) tellVoters(string) {
	if a.config.OnVoters != nil {
		a.config.OnVoters(a.keeper.Seats())
	}
}

// handler is the agent as the LAN sees it.
type handler Agent

func (h *handler) Up(peer lan.Peer)   { (*Agent)(h).rewire(peer, true) }
func (h *handler) Down(peer lan.Peer) { (*Agent)(h).rewire(peer, false) }

func (a *Agent) rewire(peer lan.Peer, up bool) {
	if peer.Machine {
		return
	}
	a.noteLed()
	a.sessions[peer.Index], a.rewired = session{up: up, program: level.Top}, a.loop.Elapsed()
	if !a.Connected() {
		for _, s := range a.sorted() {
			s.changed()
		}
	}
}

func (h *handler) Receive(peer lan.Peer, data []byte) {
	a := (*Agent)(h)
	received, err := order.Decode[order.ToAgent](data)
	defer func() {
		if !peer.Machine && a.sessions[peer.Index].role == order.Leader {
			a.heardLeader, a.freezes = true, a.config.Freezes()
		}
	}()
	switch {
	case err != nil || peer.Machine:
		a.loop.Log().Warn("dropping a message", "from", peer, "error", err)
	case a.isOlder(peer.Index) && !isForUpgrade(received):
	case received.Hello != nil:
		a.greet(peer.Index, *received.Hello)
	case received.Order != nil && a.sessions[peer.Index].role == order.Leader:
		a.slot(received.Order.App).obey(*received.Order)
	case received.Permit != nil && a.slots[received.Permit.App] != nil:
		a.slots[received.Permit.App].permit(peer.Index, *received.Permit)
	case received.Service != nil && a.sessions[peer.Index].role != order.Follower && a.config.Publish != nil:
		a.config.Publish(*received.Service)
	case received.Enlist && a.config.Copied:
		a.config.Copied = false
		a.config.Claim()
	case a.slots[received.Next] != nil:
		a.slots[received.Next].precheck()
	case !received.Expect.IsZero():
		if expecter, ok := a.config.Depot.(depot.Expecter); ok {
			expecter.Expect(received.Expect, peer)
		}
	case received.Ack != nil && a.sessions[peer.Index].role == order.Leader:
		a.recorder.Acknowledge(*received.Ack)
	case received.Read != nil:
		a.read(peer, *received.Read)
	case received.ReadFile != nil:
		a.readFile(peer, *received.ReadFile)
	}
}

func (a *Agent) read(asker lan.Peer, read order.Read) {
	answer := func(text []byte, dropped int64) {
		a.config.Net.Send(asker, lan.Agents, order.Encode(order.FromAgent{Tail: &order.Tail{Request: read.Request, Text: text, Dropped: dropped}}))
	}
	if s := a.slot(read.App); read.Search != nil {
		search(s, read, answer)
	} else {
		tailWithFailure(a.runtime(s.Runtime), read, answer)
	}
}

func (a *Agent) greet(controller int, hello order.Hello) {
	a.noteLed()
	keeper.NoteLevel(a.keeper, hello.Level)
	a.sessions[controller].program = hello.Program
	if a.config.OnLevel != nil {
		a.config.OnLevel(hello.Level)
	}
	if hello.Role == order.Leader {
		if hello.Fence.Compare(a.fence) < 0 {
			a.config.Net.Send(lan.Replica(controller), lan.Agents, order.Encode(order.FromAgent{Epoch: a.fence.Epoch, Term: a.fence.Term}))
			return
		}
		a.fence, a.startEpoch = hello.Fence, cmp.Or(a.startEpoch, hello.Fence.Epoch)
		a.noteGreeting(hello)
		for index := range a.sessions {
			if a.sessions[index].role == order.Leader {
				a.sessions[index].role = order.Follower
			}
		}
	}
	a.sessions[controller].role = hello.Role
	if hello.Role == order.Follower {
		return
	}
	answer := order.FromAgent{
		Incarnation: a.incarnation, Hello: hello.Seq, Host: a.host(), Labels: a.config.Labels, FirstEpoch: a.firstEpoch(), StartEpoch: a.startEpoch,
		Level: level.Top, Architecture: a.config.Architecture, MostEntries: a.config.MostEntries, Copied: a.config.Copied, Upgraded: a.config.Upgraded,
		Offer: a.config.Offer.Total(), Hardware: a.config.Hardware, Addresses: a.addresses,
	}
	for _, s := range a.sorted() {
		if !a.shows(controller, s.app) {
			continue
		}
		if len(answer.Slots) == slotsPerMessage {
			answer.More = true
			a.config.Net.Send(lan.Replica(controller), lan.Agents, order.Encode(answer))
			answer = order.FromAgent{}
		}
		if hello.Role == order.Leader {
			// This leader numbers its orders afresh, so its news may be the very bytes that the last was told.
			s.ack, s.told = hello.Seq, nil
		}
		status := s.status()
		status.Detail = s.Version
		answer.Slots = append(answer.Slots, status)
	}
	a.config.Net.Send(lan.Replica(controller), lan.Agents, order.Encode(answer))
	a.followLeader(controller, hello)
}
