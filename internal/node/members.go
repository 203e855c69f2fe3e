package node

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"slices"

	"lodestar/internal/node/config"
	"lodestar/internal/node/guard"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/lan/tlsnet"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

// membership keeps a node's own keys, and passes statements around its site, so that a spare is known
// with no link, and a revocation reaches the agents and standbys, which hear none. It is used on the loop.
type membership struct {
	*guard.Guard
	node    config.Node
	secrets config.Secrets
	loop    loop.Loop
	file    config.OwnFile
	// unsaved is set until the file is first written.
	unsaved bool
	origin  signing.Origin
	// ring is nil on an agent.
	ring     *keys.Ring
	sessions []*gossip
}

func newMembership(node config.Node, l loop.Loop, credentials config.Credentials) *membership {
	m := &membership{node: node, secrets: credentials.Secrets, loop: l, file: credentials.OwnFile, unsaved: credentials.Unsaved, origin: credentials.Guard.Origin}
	m.Guard = guard.New(credentials.Guard, m.file.Own)
	m.Met = func(shown []signing.Statement) { l.Post(func() { m.learn(shown) }) }
	return m
}

// openRing is for a node that has its site's keys.
func (m *membership) openRing(private keys.Private, charter message.Charter) *keys.Ring {
	keeping := keys.Keeping{Own: m.file.Own, Save: m.save, Random: rand.Reader}
	if m.node.Role == config.Controller {
		keeping.Issuer = m.file.Issuer
	}
	// Nobody may hear of a key that a restart would lose. A full disk must not keep a node down, so it goes on without one.
	if m.unsaved && m.save(m.file.Own) != nil && m.file.Own.Inbox == (keys.Secret{}) {
		keeping, m.file.Own = keys.Keeping{}, keys.Own{}
	}
	m.ring = keys.OpenRing(private, charter, keeping)
	m.ring.OnChange(func(keys.Change) { m.know(m.ring.Kept()) })
	m.know(m.ring.Kept())
	return m.ring
}

func (m *membership) save(own keys.Own) error {
	next := m.file
	next.Own = own
	if err := m.node.KeepOwn(next); err != nil {
		m.loop.Log().Warn("cannot save this node's own keys beside node.yaml", "error", err)
		return err
	}
	m.file, m.unsaved = next, false
	return nil
}

// adopt follows a change of the site's derived key.
func (m *membership) adopt(charter message.Charter) {
	if _, listed := charter.Member(m.origin.Site); listed && m.secrets.OriginUnder(charter) != m.origin {
		m.origin = m.secrets.OriginUnder(charter)
		m.know(m.ring.Kept())
	}
}

func (m *membership) learn(statements []signing.Statement) {
	if m.ring != nil {
		m.ring.Learn(statements)
		return
	}
	had, own := m.Chain(), m.file.Own
	own.Statements = signing.Union(had, statements)
	if len(own.Statements) == len(had) {
		return
	}
	own.Statements = guard.New(guard.Config{Fleet: m.file.Owner.Fleet, Origin: m.origin}, own).Chain()
	if !slices.EqualFunc(own.Statements, had, signing.Statement.Is) {
		_ = m.save(own) // it is logged, and the controllers repeat it after a restart
		m.know(own.Statements)
	}
}

func (m *membership) know(statements []signing.Statement) {
	own := m.file.Own
	own.Statements = statements
	m.Know(m.origin, own)
	for _, sessions := range m.sessions {
		sessions.net.Recheck()
		sessions.compose(statements)
	}
}

// identify is tlsnet.Config.Identify.
func (m *membership) identify(state tls.ConnectionState) (lan.Peer, error) {
	if err := m.Check(state); err != nil {
		return lan.Peer{}, err
	}
	return keys.PeerOf(state)
}

// share sends statements over some sessions, from now on.
func (m *membership) share(net *tlsnet.Net) {
	sessions := &gossip{m: m, net: net, peers: map[lan.Peer]bool{}}
	m.sessions = append(m.sessions, sessions)
	if m.ring != nil {
		sessions.compose(m.ring.Kept())
	} else {
		sessions.compose(m.Chain())
	}
	net.Handle(lan.Statements, sessions)
}

// gossip tells each peer when its session begins, and again when there is more.
type gossip struct {
	m     *membership
	net   *tlsnet.Net
	peers map[lan.Peer]bool
	// A site may have thousands of machines, so those are told only once a signer has said anything about it.
	forReplicas, forMachines []byte
}

func (g *gossip) compose(all []signing.Statement) {
	var forReplicas, forMachines []byte
	if len(all) > 0 {
		forReplicas = wire.Encode(all)
	}
	if len(g.m.Roll().Chain()) > 0 {
		forMachines = wire.Encode(g.m.Chain())
	}
	changed := map[bool]bool{false: !bytes.Equal(forReplicas, g.forReplicas), true: !bytes.Equal(forMachines, g.forMachines)}
	g.forReplicas, g.forMachines = forReplicas, forMachines
	for peer := range g.peers {
		if changed[peer.Machine] {
			g.Up(peer)
		}
	}
}

func (g *gossip) Up(peer lan.Peer) {
	g.peers[peer] = true
	told := g.forReplicas
	if peer.Machine {
		told = g.forMachines
	}
	if told != nil {
		g.net.Send(peer, lan.Statements, told)
	}
}

func (g *gossip) Down(peer lan.Peer) { delete(g.peers, peer) }

func (g *gossip) Receive(peer lan.Peer, encoded []byte) {
	statements, err := wire.Decode[[]signing.Statement](encoded)
	if err != nil {
		return
	}
	if peer.Machine {
		statements = guard.FromAStranger(statements)
	}
	g.m.learn(statements)
}
