package node

import (
	"net/netip"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/udp"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// How long a lookup is kept, on the wall clock.
const (
	keepFound  = 5 * time.Minute
	keepFailed = 2 * time.Second
)

// addressBook says where to send each neighbour's datagrams. It follows the
// charter, so a relay reaches a new site without anyone visiting the relay.
// It is used on the loop.
type addressBook struct {
	loop     loop.Loop
	self     contact.Node
	roles    map[contact.Node]message.Role
	radio    spec.Address
	siblings func() []spec.Address
	members  map[contact.Node][]spec.Address
	lookups  map[spec.Address]*lookup
}

// lookup is what a host name last stood for.
type lookup struct {
	found []netip.AddrPort
	// stale is when to look again, by Elapsed. busy is set meanwhile.
	stale time.Duration
	busy  bool
}

func (b *addressBook) adopt(charter message.Charter) {
	b.members = map[contact.Node][]spec.Address{}
	b.roles = map[contact.Node]message.Role{}
	for _, member := range charter.Members {
		b.roles[member.Node] = member.Role
		for _, text := range member.CalledAt() {
			var address spec.Address
			if address.UnmarshalText([]byte(text)) == nil {
				b.members[member.Node] = append(b.members[member.Node], address)
			}
		}
	}
}

func (b *addressBook) addresses(peer contact.Node) []netip.AddrPort {
	if !b.radio.IsZero() {
		return b.resolve(b.radio)
	}
	return b.direct(peer)
}

func (b *addressBook) direct(peer contact.Node) []netip.AddrPort {
	return b.resolveAll(b.members[peer])
}

// dials lists where tunnels may go. They lead towards the ground, since clusters take none.
func (b *addressBook) dials(peer contact.Node, way contact.BearerID) (hosts []string) {
	if role := b.roles[peer]; role != message.Cluster && role <= b.roles[b.self] && (way != 0 || b.radio.IsZero()) {
		for _, address := range b.members[peer] {
			hosts = append(hosts, address.String())
		}
	}
	return hosts
}

func (b *addressBook) siblingAddresses() []netip.AddrPort { return b.resolveAll(b.siblings()) }

func (b *addressBook) resolveAll(addresses []spec.Address) (found []netip.AddrPort) {
	for _, address := range addresses {
		found = append(found, b.resolve(address)...)
	}
	return found
}

// resolve never waits. A name that is not known yet loses a few datagrams.
func (b *addressBook) resolve(address spec.Address) []netip.AddrPort {
	l := b.lookups[address]
	if l == nil {
		l = &lookup{}
		b.lookups[address] = l
		if literal, err := netip.ParseAddrPort(address.String()); err == nil {
			l.found, l.busy = []netip.AddrPort{udp.Plain(literal)}, true // for good
		}
	}
	if !l.busy && b.loop.Elapsed() >= l.stale {
		b.lookUp(address, l)
	}
	return l.found
}

func (b *addressBook) lookUp(address spec.Address, l *lookup) {
	var found []netip.AddrPort
	var err error
	l.busy = true
	b.loop.Go(func() { found, err = spec.Resolve([]spec.Address{address}) }, func() {
		keep := keepFailed
		if err == nil {
			l.found, keep = found, keepFound
		} else {
			b.loop.Log().Warn("cannot look up a neighbour", "error", err)
		}
		l.busy, l.stale = false, b.loop.Elapsed()+loop.Wall(b.loop, keep)
	})
}
