// Package gateway reaches some neighbours through other people's bundle nodes.
//
// Such a relay needs to know only BPv7. To the contact plan and to custody it is
// part of the link between two sites, and it is not trusted: each bundle crosses
// it inside another, under a BPSec integrity block that only the sites can make.
package gateway

import (
	"context"
	"net"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// Gateway is another bundle node, and the neighbours that lie behind it.
type Gateway struct {
	// Simple selects STCP in place of TCPCL version 4.
	Simple bool
	// Connect is the node's address, and Listen is where it connects to. TCPCL
	// needs one of them, and STCP both.
	Connect, Listen string
	Peers           []contact.Node
}

// Network makes connections.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, network, address string) (net.Conn, error)
}

// Config is a node's gateways.
type Config struct {
	Self contact.Node
	Plan *contact.Plan
	Keys link.Keys
	// Hellos, unless nil, follow changes of keys.
	Hellos   link.Hellos
	Gateways []Gateway
	Network  Network
	// LAN is nil at a site of one node.
	LAN lan.Net
}

// Links sends each peer's bundles through its gateway, or else over the direct
// links. Only the active replica of a site connects or listens.
type Links struct {
	link.Links // direct

	loop   loop.Loop
	config Config
	user   link.User
	trunks []*trunk
	peers  map[contact.Node]*peer
	active bool
	// sequence starts at random, so that no restart repeats a bundle's identity.
	sequence uint32
	check    clockCheck

	ctx    context.Context // until Close
	cancel context.CancelFunc
	pause  context.CancelFunc // ends this spell of activity
}

// New puts gateways in front of the direct links. Call it on the loop, or before
// the loop runs.
func New(lp loop.Loop, direct link.Links, config Config) *Links {
	l := &Links{Links: direct, loop: lp, config: config, peers: map[contact.Node]*peer{}, sequence: lp.Rand().Uint32()}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	for _, g := range config.Gateways {
		t := &trunk{Links: l, Gateway: g}
		l.trunks = append(l.trunks, t)
		for _, node := range g.Peers {
			l.peers[node] = newPeer(t, node)
		}
	}
	l.SetPlan(config.Plan)
	if config.LAN != nil {
		config.LAN.Handle(lan.Gateways, (*siblings)(l))
	}
	return l
}

// Close ends every connection. It may be called from any goroutine.
func (l *Links) Close() error {
	l.cancel()
	return nil
}

// Start implements link.Links.
func (l *Links) Start(user link.User) {
	l.user = user
	l.Links.Start(user)
	l.wakeAll()
}

func (l *Links) wakeAll() {
	for _, p := range l.peers {
		p.alarm.Within(0)
	}
}

// SetPlan implements link.Links.
func (l *Links) SetPlan(plan *contact.Plan) {
	l.config.Plan = plan
	s := plan.Schedule()
	s.Contacts = slices.DeleteFunc(slices.Clone(s.Contacts), func(c contact.Contact) bool {
		return c.From == l.config.Self && l.peers[c.To] != nil
	})
	direct, err := contact.NewPlan(s)
	if err != nil {
		panic(err) // a part of a valid plan is valid
	}
	l.Links.SetPlan(direct.WithBearers(plan.AllBearers()).WithCarriers(plan.Carriers()))
	l.wakeAll()
	for _, g := range l.config.Gateways {
		for _, node := range g.Peers {
			if g.Connect == "" && plan.IsOneWay(l.config.Self, node) {
				l.loop.Log().Warn("the plan has no contact back from a peer, so no caller may prove to be its gateway; give that gateway `connect`", "node", node)
			}
		}
	}
}

// SetActive implements link.Links.
func (l *Links) SetActive(active bool) {
	l.Links.SetActive(active)
	if active == l.active {
		return
	}
	l.active = active
	if active {
		var ctx context.Context
		ctx, l.pause = context.WithCancel(l.ctx)
		for _, t := range l.trunks {
			t.start(ctx)
		}
		return
	}
	l.pause()
	for _, t := range l.trunks {
		t.lines = nil
	}
	for _, p := range l.peers {
		p.forget()
	}
}

// Wake implements link.Links.
func (l *Links) Wake(node contact.Node) {
	if p := l.peers[node]; p != nil {
		p.alarm.Within(0)
		return
	}
	l.Links.Wake(node)
}

// Cancel implements link.Links.
func (l *Links) Cancel(node contact.Node, tag uint64) {
	if p := l.peers[node]; p != nil {
		delete(p.tracked, tag)
		return
	}
	l.Links.Cancel(node, tag)
}

// Heard implements link.Links.
func (l *Links) Heard(node contact.Node) time.Time {
	if p := l.peers[node]; p != nil {
		return p.heard
	}
	return l.Links.Heard(node)
}

// Mends implements link.Links.
func (l *Links) Mends(node contact.Node) bool { return l.peers[node] == nil && l.Links.Mends(node) }

// Goodput implements link.Links.
func (l *Links) Goodput(node contact.Node) float64 {
	if l.peers[node] != nil {
		return 1 // a gateway's rate is of bundles
	}
	return l.Links.Goodput(node)
}

// Room implements link.Links.
func (l *Links) Room(node contact.Node) int64 {
	if p := l.peers[node]; p != nil {
		return p.room()
	}
	return l.Links.Room(node)
}

// Stats implements link.Links.
func (l *Links) Stats(node contact.Node) link.Stats {
	if p := l.peers[node]; p != nil {
		return p.stats
	}
	return l.Links.Stats(node)
}
