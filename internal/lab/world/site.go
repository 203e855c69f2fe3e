package world

import (
	"fmt"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// How long a session survives silence.
const (
	ReplicaTimeout = 1500 * time.Millisecond
	AgentTimeout   = 4 * time.Second
)

// lanByte is how long a byte takes at 1 Gbit/s.
const lanByte = 8 * time.Nanosecond

// Site is one LAN: the ground, or a cluster.
type Site struct {
	world    *World
	name     string
	replicas []socket
	machines []socket
}

// NewSite returns a LAN with no hosts.
func (w *World) NewSite(name string) *Site { return &Site{world: w, name: name} }

// Add adds a host named after the site and the peer. It is down until Start,
// and every start calls boot on the new process's loop.
func (s *Site) Add(peer lan.Peer, boot func(*Process)) *Host {
	return s.AddNamed(s.name+"/"+peer.String(), peer, boot)
}

// AddNamed is Add with a name of the caller's choice.
func (s *Site) AddNamed(name string, peer lan.Peer, boot func(*Process)) *Host {
	h := s.world.NewHost(name, boot)
	h.peer = peer
	s.Plug(h, peer)
	return h
}

// Plug gives a host one more identity, with sessions of its own to the other hosts. They come through Process.GuestNet.
func (s *Site) Plug(h *Host, peer lan.Peer) {
	connect := func(others []socket) {
		for _, other := range others {
			if other.host != h {
				c := &cable{world: s.world, hosts: [2]*Host{other.host, h}, peers: [2]lan.Peer{other.peer, peer}, busy: [2]time.Duration{s.world.now, s.world.now}}
				other.host.cables, h.cables = append(other.host.cables, c), append(h.cables, c)
			}
		}
	}
	connect(s.replicas)
	if peer.Machine {
		s.machines = append(s.machines, socket{h, peer})
	} else {
		connect(s.machines)
		s.replicas = append(s.replicas, socket{h, peer})
	}
}

// socket is one identity of a host.
type socket struct {
	host *Host
	peer lan.Peer
}

// Cut parts two hosts of a site from each other alone.
func Cut(a, b *Host) { setCut(a, b, true) }

// Mend ends a Cut.
func Mend(a, b *Host) { setCut(a, b, false) }

func setCut(a, b *Host, cut bool) {
	for _, c := range a.cables {
		if c.hosts == [2]*Host{a, b} || c.hosts == [2]*Host{b, a} {
			c.cut = cut
			c.update()
		}
	}
}

// Connected reports whether two hosts of a site can fetch from each other.
func Connected(a, b *Host) bool {
	return a.Reachable() && b.Reachable() && (a.peer.Machine || b.peer.Machine || !a.split && !b.split)
}

// cable joins two hosts that keep a session. It behaves as TCP with heartbeats
// would, but has an event only when something changes.
type cable struct {
	world   *World
	hosts   [2]*Host
	peers   [2]lan.Peer
	cut     bool
	session *session
	// timer dials if there is no session, and otherwise gives up on silence.
	timer loop.Timer
	// busy is when the last thing sent to each side arrives.
	busy [2]time.Duration
}

type session struct {
	processes [2]*Process
	held      []func() // sends that wait for a partition to heal
}

func (c *cable) open() bool {
	a, b := c.hosts[0], c.hosts[1]
	split := (a.split || b.split) && !c.peers[0].Machine && !c.peers[1].Machine
	return !c.cut && !split && !a.partitioned && !b.partitioned
}

// update reacts to a change in either host.
func (c *cable) update() {
	working := c.open() && c.hosts[0].Reachable() && c.hosts[1].Reachable()
	if s := c.session; s != nil {
		c.release(s)
		for side, p := range s.processes {
			if p.dead && c.open() && !c.hosts[side].dark {
				c.hangUp()
				return
			}
		}
	}
	switch {
	case working == (c.session != nil):
		c.stopTimer()
	case c.timer != nil:
	case working:
		c.timer = c.world.After(c.world.between(time.Millisecond, 100*time.Millisecond), c.dial)
	default:
		timeout := ReplicaTimeout
		if c.peers[0].Machine || c.peers[1].Machine {
			timeout = AgentTimeout
		}
		c.timer = c.world.After(c.world.between(timeout*4/5, timeout), c.hangUp)
	}
}

func (c *cable) release(s *session) {
	if !c.open() {
		return
	}
	for _, send := range s.held {
		send()
	}
	s.held = nil
}

func (c *cable) stopTimer() {
	if c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
}

func (c *cable) dial() {
	c.timer = nil
	s := &session{processes: [2]*Process{c.hosts[0].process, c.hosts[1].process}}
	c.session = s
	for side, p := range s.processes {
		v := &view{cable: c, session: s, far: 1 - side, peer: c.peers[1-side]}
		c.deliver(p, side, 0, func() { p.netOf(c.peers[side]).up(v) })
	}
}

func (c *cable) hangUp() {
	c.stopTimer()
	for side, p := range c.session.processes {
		c.deliver(p, side, 0, func() { p.netOf(c.peers[side]).down(c.peers[1-side]) })
	}
	c.session = nil
	c.update()
}

// deliver runs f on one side, after everything sent that way before.
func (c *cable) deliver(p *Process, side, size int, f func()) {
	arrival := c.world.now + c.world.between(100*time.Microsecond, 600*time.Microsecond)
	c.busy[side] = max(c.busy[side], arrival) + time.Duration(size)*lanByte
	c.world.schedule(p, c.busy[side], f)
}

// view is a session as one process knows it, which lags the truth.
type view struct {
	cable   *cable
	session *session
	far     int
	peer    lan.Peer
	told    [channels]bool // which handlers have had their Up
}

const channels = 16

// endpoint is a process's lan.Net.
type endpoint struct {
	process  *Process
	handlers [channels]lan.Handler
	views    map[lan.Peer]*view
}

func (e *endpoint) Handle(channel lan.Channel, handler lan.Handler) {
	e.handlers[channel] = handler
	if len(e.views) == 0 {
		return
	}
	e.process.Post(func() {
		for _, c := range e.process.host.cables {
			for _, peer := range c.peers {
				if v := e.views[peer]; v != nil {
					e.tell(v, channel)
				}
			}
		}
	})
}

func (e *endpoint) Send(to lan.Peer, channel lan.Channel, message []byte) {
	if len(message) > lan.MaxMessage {
		panic(fmt.Sprintf("world: %v sent %d bytes on channel %d", e.process.host, len(message), channel))
	}
	v := e.views[to]
	if v == nil || e.process.dead || v.cable.session != v.session {
		return
	}
	e.process.host.did(Send)
	if !v.cable.open() {
		v.session.held = append(v.session.held, func() { e.transmit(v, channel, message) })
		return
	}
	e.transmit(v, channel, message)
}

func (e *endpoint) transmit(v *view, channel lan.Channel, message []byte) {
	far, from := v.session.processes[v.far], v.cable.peers[1-v.far]
	v.cable.deliver(far, v.far, len(message), func() {
		if net := far.netOf(v.peer); net.tell(net.views[from], channel) {
			net.handlers[channel].Receive(from, message)
		}
	})
}

// tell gives a channel its Up if that is owed, and reports whether it listens.
func (e *endpoint) tell(v *view, channel lan.Channel) bool {
	if !v.told[channel] && e.handlers[channel] != nil && !e.process.dead {
		v.told[channel] = true
		e.handlers[channel].Up(v.peer)
	}
	return v.told[channel] && !e.process.dead
}

func (e *endpoint) up(v *view) {
	if e.views == nil {
		e.views = map[lan.Peer]*view{}
	}
	e.views[v.peer] = v
	for channel := range lan.Channel(channels) {
		e.tell(v, channel)
	}
}

func (e *endpoint) down(peer lan.Peer) {
	v := e.views[peer]
	delete(e.views, peer)
	for channel, told := range v.told {
		if told && !e.process.dead {
			e.handlers[channel].Down(peer)
		}
	}
}
