// Package agent runs one machine's instances on its controllers' orders.
package agent

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/disk"
	"lodestar/internal/lan"
	"lodestar/internal/loop"
	"lodestar/internal/spec"
)

const slotPrefix = "agent/slot/"

// Config is what an agent is made of.
type Config struct {
	Loop loop.Loop
	// KV may be shared; the agent uses the keys that start with "agent/".
	KV       disk.KV
	Net      lan.Net
	Depot    depot.Depot
	Runtimes map[spec.Runtime]Runtime
	// Cluster is the cluster's name, and Machine this machine's index in it.
	Cluster string
	Machine int
	// Host is the name or address by which the other machines reach this one.
	Host string
	// Labels are what a spec's machines selector matches.
	Labels map[string]string
	// Publish tells this machine's instances the addresses of an app. It is nil
	// where no instance could read them.
	Publish func(app string, addresses []string)
}

// Agent is one machine's agent. Nothing that it does waits for its disk: the
// controllers' log and their permits keep the promises, whatever it forgets.
type Agent struct {
	config      Config
	loop        loop.Loop
	incarnation uint64
	slots       map[string]*slot
	// listeners hear the events of live instances, by ID.
	listeners map[string]func(Event)
	retained  []digest.Sum

	sessions [lan.Replicas]session
	// fence is the newest leader's. Orders from any other are dropped.
	fence order.Fence
	// rewired is when a session last came or went.
	rewired time.Duration
}

type session struct {
	up   bool
	role order.Role
}

// New starts an agent. Call it on the loop. It fails on state from a newer version.
func New(config Config) (*Agent, error) {
	a := &Agent{config: config, loop: config.Loop, slots: map[string]*slot{}, listeners: map[string]func(Event){}}
	a.incarnation = a.draw()
	var err error
	config.KV.Scan(slotPrefix, func(key string, value []byte) bool {
		s := a.slot(key[len(slotPrefix):])
		s.stored, err = order.Decode[stored](value)
		return err == nil
	})
	if err != nil {
		return nil, fmt.Errorf("reading the agent's state: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(config.Runtimes)) {
		runtime := config.Runtimes[name]
		for _, survivor := range runtime.Watch(a.hear) {
			a.slot(survivor.App).adopt(runtime, survivor)
		}
	}
	for _, s := range a.sorted() {
		if s.hook == nil && s.Hook.State.Open() {
			s.Hook.State = order.HookLost
		}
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
		a.slots[app] = &slot{agent: a, app: app}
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
	}
	if listener != nil {
		listener(event)
	}
}

// retain tells the depot and the runtimes which releases are still of use.
func (a *Agent) retain() {
	var releases []digest.Sum
	for _, s := range a.slots {
		releases = s.appendReleases(releases)
	}
	slices.SortFunc(releases, digest.Sum.Compare)
	releases = slices.Compact(slices.DeleteFunc(releases, digest.Sum.IsZero))
	if slices.Equal(releases, a.retained) {
		return
	}
	a.retained = releases
	a.config.Depot.Retain(releases)
	for _, name := range slices.Sorted(maps.Keys(a.config.Runtimes)) {
		a.config.Runtimes[name].Retain(releases)
	}
}

// tell sends news to the leader and the caretakers.
func (a *Agent) tell(news []byte) {
	for index, s := range a.sessions {
		if s.role != order.Follower {
			a.config.Net.Send(lan.Replica(index), lan.Agents, news)
		}
	}
}

// Instances counts the live instances and hooks.
func (a *Agent) Instances() int { return len(a.listeners) }

// Connected reports whether any controller is in reach.
func (a *Agent) Connected() bool {
	return slices.ContainsFunc(a.sessions[:], func(s session) bool { return s.up })
}

// handler is the agent as the LAN sees it.
type handler Agent

func (h *handler) Up(peer lan.Peer)   { (*Agent)(h).rewire(peer, true) }
func (h *handler) Down(peer lan.Peer) { (*Agent)(h).rewire(peer, false) }

func (a *Agent) rewire(peer lan.Peer, up bool) {
	if peer.Machine {
		return
	}
	a.sessions[peer.Index], a.rewired = session{up: up}, a.loop.Elapsed()
	if !a.Connected() {
		for _, s := range a.sorted() {
			s.changed()
		}
	}
}

func (h *handler) Receive(peer lan.Peer, data []byte) {
	a := (*Agent)(h)
	received, err := order.Decode[order.ToAgent](data)
	switch {
	case err != nil || peer.Machine:
		a.loop.Log().Warn("dropping a message", "from", peer, "error", err)
	case received.Hello != nil:
		a.greet(peer.Index, *received.Hello)
	case received.Order != nil && a.sessions[peer.Index].role == order.Leader:
		a.slot(received.Order.App).obey(*received.Order)
	case received.Permit != nil && a.slots[received.Permit.App] != nil:
		a.slots[received.Permit.App].permit(peer.Index, *received.Permit)
	case received.Service != nil && a.sessions[peer.Index].role != order.Follower && a.config.Publish != nil:
		a.config.Publish(received.Service.App, received.Service.Addresses)
	case received.Read != nil:
		a.read(peer, *received.Read)
	}
}

func (a *Agent) read(asker lan.Peer, read order.Read) {
	a.runtime(a.slot(read.App).Runtime).Tail(read.App, read.Hook, read.Limit, func(text []byte, dropped int64) {
		a.config.Net.Send(asker, lan.Agents, order.Encode(order.FromAgent{Tail: &order.Tail{Request: read.Request, Text: text, Dropped: dropped}}))
	})
}

func (a *Agent) greet(controller int, hello order.Hello) {
	if hello.Role == order.Leader {
		if hello.Fence.Epoch < a.fence.Epoch {
			a.config.Net.Send(lan.Replica(controller), lan.Agents, order.Encode(order.FromAgent{Epoch: a.fence.Epoch}))
		}
		if hello.Fence.Compare(a.fence) < 0 {
			return
		}
		a.fence = hello.Fence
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
	answer := order.FromAgent{Incarnation: a.incarnation, Hello: hello.Seq, Host: a.config.Host, Labels: a.config.Labels}
	for _, s := range a.sorted() {
		if hello.Role == order.Leader {
			s.ack = hello.Seq
		}
		status := s.status()
		status.Detail, status.Good = s.Version, s.Good
		answer.Slots = append(answer.Slots, status)
	}
	a.config.Net.Send(lan.Replica(controller), lan.Agents, order.Encode(answer))
}
