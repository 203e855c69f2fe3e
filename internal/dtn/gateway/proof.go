package gateway

import (
	"bytes"
	"slices"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
)

// Anyone can call a port, and a gateway has no key. So a caller proves itself by bringing
// a bundle that the peer signed. A peer with nothing to say sends a greeting: when it
// connects, as a contact opens, and when a greeting asks for one.

const (
	// askGap is the least time between two greetings to a caller that has proved nothing.
	askGap = 5 * time.Minute
	// longestRun is how far apart the numbers of two bundles from one process are taken to lie.
	longestRun = 1 << 24
)

// greeting is a custody signal that says nothing.
func greeting(from, to contact.Node, asks bool) []byte {
	b := bundle.Bundle{
		Flags: bundle.NoFragment | bundle.AdminRecord, CRC: bundle.CRC16, Lifetime: bundle.Forever,
		Source: bundle.IPN(from, 0), Destination: bundle.IPN(to, 0), Payload: bundle.Signal{}.Encode(),
	}
	b.SetAge(0)
	if asks {
		b.Sequence = 1
	}
	return b.Encode()
}

// usable lists the lines that may carry the peer's bundles.
func (p *peer) usable() []*line {
	if l := p.proved(); l != nil {
		return []*line{l}
	}
	lines := slices.Clone(p.lines)
	if !p.needsProof() {
		return lines
	}
	// A gateway may call anew for each contact, and have nothing to bring in one that leads away from here.
	return slices.DeleteFunc(lines, func(l *line) bool { return l.host == "" || l.host != p.provedHost || l.only != 0 && l.only != p.node })
}

// proved is the line that brought the peer's newest bundle, which a replay cannot better. It may be nil.
func (p *peer) proved() (best *line) {
	var newest uint64
	for _, l := range p.lines {
		if l.newest[p.node] > newest {
			best, newest = l, l.newest[p.node]
		}
	}
	return best
}

func (p *peer) needsProof() bool { return p.Connect == "" }

// credit takes a signed bundle for its line's proof, unless its sender's later ones have come already.
func (p *peer) credit(l *line, b bundle.Bundle) {
	created := max(b.Created, 1)
	if created <= p.lastCreated && p.lastSequence-uint32(b.Sequence) < longestRun {
		return
	}
	if p.provedHost != l.host {
		p.provedHost = l.host
		p.tellSiblings()
	}
	l.newest[p.node] = max(l.newest[p.node], created)
	if created >= p.lastCreated {
		p.lastCreated, p.lastSequence = created, uint32(b.Sequence)
	}
}

// takeGreeting reports whether a payload is one.
func (p *peer) takeGreeting(payload []byte) bool {
	asks := bytes.Equal(payload, p.greetings.asking)
	p.owesGreeting = p.owesGreeting || asks
	return asks || bytes.Equal(payload, p.greetings.plain)
}

// greet sends what is owed. While no line is proved, it has each carry a request for the
// peer's greeting, since two sites that both listen would otherwise wait for each other.
func (p *peer) greet(inContact bool) {
	if l := p.line(); l != nil && p.owesGreeting {
		p.owesGreeting = false
		p.hand(l, link.Outgoing{Bytes: greeting(p.config.Self, p.node, false)})
	}
	if !p.needsProof() || p.proved() != nil {
		return
	}
	now := p.loop.Elapsed()
	for _, l := range p.lines {
		if at, asked := l.asked[p.node]; l.waiting < lineDepth && (!asked || inContact && now-at >= askGap) {
			l.asked[p.node] = now
			p.hand(l, link.Outgoing{Bytes: greeting(p.config.Self, p.node, true)})
		}
		p.alarm.Within(askGap)
	}
}
