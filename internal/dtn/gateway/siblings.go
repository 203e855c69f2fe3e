package gateway

import (
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/wire"
)

// Only a site's leader is called, and the next proof may be a whole window away. So the
// replicas tell each other where the last one came from, and a new leader serves that address.

// proofs is one message between replicas.
type proofs struct {
	Hosts map[contact.Node]string `cbor:"1,keyasint,omitempty"`
	// Leading is set by the active replica, whose word is the newest. Any other's only fills gaps.
	Leading bool `cbor:"2,keyasint,omitempty"`
	// Asks for the same back, since what was sent before this replica listened was lost.
	Asks bool `cbor:"3,keyasint,omitempty"`
}

func (l *Links) tellSibling(to lan.Peer, asks bool) {
	m := proofs{Hosts: map[contact.Node]string{}, Leading: l.active, Asks: asks}
	for node, p := range l.peers {
		if p.provedHost != "" {
			m.Hosts[node] = p.provedHost
		}
	}
	l.config.LAN.Send(to, lan.Gateways, wire.Encode(m))
}

func (l *Links) tellSiblings() {
	if l.config.LAN == nil {
		return
	}
	for index := range lan.Replicas { // it has no session with itself
		l.tellSibling(lan.Replica(index), false)
	}
}

// siblings is the links as the LAN sees them.
type siblings Links

func (s *siblings) Up(from lan.Peer) {
	if !from.Machine {
		(*Links)(s).tellSibling(from, true)
	}
}

func (*siblings) Down(lan.Peer) {}

func (s *siblings) Receive(from lan.Peer, data []byte) {
	m, err := wire.Decode[proofs](data)
	if err != nil || from.Machine {
		s.loop.Log().Warn("dropping a message", "from", from, "error", err)
		return
	}
	for node, host := range m.Hosts {
		if p := s.peers[node]; p != nil && (p.provedHost == "" || m.Leading && p.proved() == nil) {
			p.provedHost = host
			p.alarm.Within(0)
		}
	}
	if m.Asks {
		(*Links)(s).tellSibling(from, false)
	}
}
