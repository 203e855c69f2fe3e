package emulator

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
)

// IPSite is a site with no radio. Its nodes send to their peers' addresses, through
// a router, and every copy of a datagram crosses the link.
type IPSite struct {
	Node contact.Node `yaml:"node"`
	// Forgets, if set, makes the router a firewall. It lets in only answers to what
	// has gone out within that time.
	Forgets time.Duration `yaml:"forgets"`
	// NAT also gives each exchange an address of its own, which nobody can foresee.
	NAT bool `yaml:"nat"`
	// Moves are the times at which all those addresses change.
	Moves []time.Duration `yaml:"moves"`
	NoUDP []Spell         `yaml:"noUDP"`
	// TLS lets a simulated site dial out, whatever happens to UDP.
	TLS bool `yaml:"tls"`
}

// Spell lasts from Start until End, which count from the epoch.
type Spell struct {
	Start time.Duration `yaml:"start"`
	End   time.Duration `yaml:"end"`
}

// Validate checks a row as it is read.
func (s *IPSite) Validate() error {
	switch {
	case s.Node == 0:
		return errors.New("node must be a site's number")
	case s.Forgets < 0 || s.NAT && s.Forgets == 0:
		return errors.New("forgets must say how long the router remembers an exchange, such as 30s")
	case len(s.Moves) > 0 && !s.NAT:
		return errors.New("only a site with nat moves")
	}
	return nil
}

// Validate checks a row as it is read.
func (s *Spell) Validate() error {
	if s.End <= s.Start {
		return errors.New("it must start before it ends")
	}
	return nil
}

// OnIP reports whether a site has no radio.
func (w Weather) OnIP(node contact.Node) bool {
	return slices.ContainsFunc(w.IP, func(s IPSite) bool { return s.Node == node })
}

// router stands between a site and its links. A nil one passes everything.
type router struct {
	IPSite
	// address, if valid, is the NAT's.
	address netip.Addr
	// mappings are by the site's own address, and answers by the one that the remote sees.
	mappings, answers map[exchange]*mapping
}

type exchange struct{ local, remote netip.AddrPort }

type mapping struct {
	inside, outside netip.AddrPort
	used            time.Duration
}

// ports supplies a NAT's addresses.
type ports interface {
	// openPort gives one at a NAT's own address, unless that is not valid.
	openPort(inside netip.AddrPort, nat netip.Addr) netip.AddrPort
	closePort(outside netip.AddrPort)
}

func newRouters(w Weather) map[contact.Node]*router {
	routers := map[contact.Node]*router{}
	for _, site := range w.IP {
		routers[site.Node] = newRouter(site)
	}
	return routers
}

func newRouter(site IPSite) *router {
	return &router{IPSite: site, mappings: map[exchange]*mapping{}, answers: map[exchange]*mapping{}}
}

func (r *router) blocks(remote netip.AddrPort, t time.Duration) bool {
	return r != nil && !link.IsTunnel(remote) && during(r.NoUDP, t)
}

func (r *router) remembers(m *mapping, t time.Duration) bool {
	return m != nil && t-m.used < r.Forgets && !slices.ContainsFunc(r.Moves, func(move time.Duration) bool { return m.used < move && move <= t })
}

// out returns the address that a remote sees a datagram come from, unless it is dropped.
func (r *router) out(inside, remote netip.AddrPort, t time.Duration, nat ports) (netip.AddrPort, bool) {
	if r == nil || r.Forgets == 0 || r.blocks(remote, t) {
		return inside, !r.blocks(remote, t)
	}
	m := r.mappings[exchange{inside, remote}]
	if !r.remembers(m, t) {
		if m != nil && r.NAT {
			delete(r.answers, exchange{m.outside, remote})
			nat.closePort(m.outside)
		}
		m = (&mapping{inside: inside, outside: inside})
		if r.NAT {
			m.outside = nat.openPort(inside, r.address)
		}
		r.mappings[exchange{inside, remote}], r.answers[exchange{m.outside, remote}] = m, m
	}
	m.used = t
	return m.outside, true
}

// in returns whom a remote's datagram reaches, unless it is dropped. As in the
// strictest routers, it keeps no mapping alive.
func (r *router) in(outside, remote netip.AddrPort, t time.Duration) (netip.AddrPort, bool) {
	if r == nil || r.Forgets == 0 || r.blocks(remote, t) {
		return outside, !r.blocks(remote, t)
	}
	if m := r.answers[exchange{outside, remote}]; r.remembers(m, t) {
		return m.inside, true
	}
	return outside, false
}
