package custody

import (
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/flood"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

const (
	// pullWindow is how many pieces are asked of a sibling at once.
	pullWindow = 16
	// shareBatch bounds the flights in one message.
	shareBatch = 4096
	// catchUpRate is the bytes of notices that a returning sibling is sent in a
	// second. Given all at once it could fall so far behind as to lose its session.
	catchUpRate = 16 << 20
	// noticeCost is the least that a notice counts for, since even a small one must be verified.
	noticeCost = 4 << 10
)

// siblings keeps a site's replicas alike. All three hear a radio, so this is
// only for what one has missed, and for what the leader has sent.
// A nil *siblings, a relay's, does nothing.
type siblings struct {
	node *Node
	up   [lan.Replicas]bool
	// missed is the notices that each has yet to be sent, since it came up.
	missed [lan.Replicas][][]byte
	// offers is what each has said that it holds, less what was asked for.
	offers [lan.Replicas][]fleet.Holding
	// pulling is set while a sibling owes an answer.
	pulling    [lan.Replicas]bool
	unshared   []sharedFlight
	shareAlarm *loop.Alarm
	offerAlarm *loop.Alarm
	catchAlarm *loop.Alarm
}

type siblingMessage struct {
	Notice  []byte         `cbor:"1,keyasint,omitempty"`
	Flights []sharedFlight `cbor:"2,keyasint,omitempty"`
	// AskForOffer is answered with Offer, and Pull with pieces and then Pulled.
	AskForOffer bool            `cbor:"3,keyasint,omitempty"`
	Offer       []fleet.Holding `cbor:"4,keyasint,omitempty"`
	Pull        []fleet.Holding `cbor:"5,keyasint,omitempty"`
	Piece       []byte          `cbor:"6,keyasint,omitempty"`
	Pulled      bool            `cbor:"7,keyasint,omitempty"`
	Lift        uint64          `cbor:"8,keyasint,omitempty"`
	// Surveys is all of the leader's, for any replica to show.
	Surveys *map[contact.Node]contact.Survey `cbor:"55,keyasint,omitempty"`
	// Restarts is for a replica that has been down.
	Restarts fleet.Restarts `cbor:"56,keyasint,omitzero"`
	// Share is a cluster's, for a replica that has been down.
	Share *message.Charter `cbor:"240,keyasint,omitempty"`
	// Ways are the leader's to some neighbours, for any replica to show. With
	// Hearsay they are from one that does not lead, and only their counts are taken.
	Ways    map[contact.Node][]link.Way `cbor:"230,keyasint,omitempty"`
	Hearsay bool                        `cbor:"231,keyasint,omitempty"`
	// Statements are those that the sender's ring keeps.
	Statements []signing.Statement `cbor:"610,keyasint,omitempty"`
}

type sharedFlight struct {
	_       struct{} `cbor:",toarray"`
	To      contact.Node
	Patch   digest.Sum
	Size    int64
	Index   int
	Class   link.Class
	Bound   []pieces.Bound
	Arrives int64
}

func newSiblings(n *Node) *siblings {
	s := &siblings{node: n}
	s.shareAlarm = loop.NewAlarm(n.loop, func() {
		s.broadcast(siblingMessage{Flights: s.unshared})
		s.unshared = nil
	})
	s.offerAlarm = loop.NewAlarm(n.loop, func() { s.broadcast(siblingMessage{Offer: s.offer()}) })
	s.catchAlarm = loop.NewAlarm(n.loop, func() {
		for index := range s.missed {
			s.catchUp(lan.Replica(index))
		}
	})
	n.config.LAN.Handle(lan.Custody, s)
	return s
}

func (s *siblings) send(to lan.Peer, m siblingMessage) {
	s.node.config.LAN.Send(to, lan.Custody, wire.Encode(m))
}

func (s *siblings) broadcast(m siblingMessage) {
	for index, up := range s.up {
		if up {
			s.send(lan.Replica(index), m)
		}
	}
}

func (s *siblings) share(held *flood.Notice) {
	if s != nil {
		s.broadcast(siblingMessage{Notice: held.Signed})
	}
}

func (s *siblings) shareLift() {
	if s != nil {
		s.broadcast(siblingMessage{Lift: s.node.flood.Lift()})
	}
}

func (s *siblings) shareSurveys() {
	if s != nil {
		s.broadcast(siblingMessage{Surveys: &s.node.fleet.Self.Surveys})
	}
}

func shared(to *fleet.Site, f *fleet.Sending) sharedFlight {
	return sharedFlight{To: to.Node, Patch: f.Patch.ID, Size: f.Patch.Size, Index: f.Index, Class: f.Class, Bound: f.Bound, Arrives: f.Arrives.UnixMilli()}
}

// shareFlight spares the next leader from sending a piece again.
func (s *siblings) shareFlight(to *fleet.Site, f *fleet.Sending) {
	if s != nil {
		s.unshared = append(s.unshared, shared(to, f))
		s.shareAlarm.Within(5 * time.Second)
	}
}

func (s *siblings) askForOffers() {
	if s != nil && s.node.fleet.Self.Role == message.Cluster {
		s.broadcast(siblingMessage{AskForOffer: true})
	}
}

// offerSoon is for the end of a contact, once its last pieces have landed.
func (s *siblings) offerSoon() {
	if s != nil && len(s.offer()) > 0 {
		s.askForOffers()
		s.offerAlarm.Within(fleet.Nearby)
	}
}

func (s *siblings) offer() (holdings []fleet.Holding) {
	if s.node.fleet.Self.Role == message.Cluster {
		for _, p := range s.node.hold.All() {
			if !p.Built {
				holdings = append(holdings, fleet.Holding{Patch: p.Short, Pieces: p.Held.Runs()})
			}
		}
	}
	return holdings
}

// Up gives a sibling all that it may have missed.
func (s *siblings) Up(peer lan.Peer) {
	if peer.Machine {
		return
	}
	n := s.node
	s.up[peer.Index] = true
	if n.holds != (message.Holds{}) && max(n.given.Version, n.given.PlanAsOf()) > 1 {
		s.send(peer, siblingMessage{Share: &n.given.Charter})
	}
	if kept := n.Keys.kept(); len(kept) > 0 {
		s.send(peer, siblingMessage{Statements: kept})
	}
	s.missed[peer.Index] = n.flood.ForSibling()
	s.catchUp(peer)
	if lift := n.flood.Lift(); lift > 0 {
		s.send(peer, siblingMessage{Lift: lift})
	}
	if n.active() && len(n.fleet.Self.Surveys) > 0 {
		s.shareSurveys()
	}
	if len(n.fleet.Self.Ways) > 0 {
		s.send(peer, siblingMessage{Ways: n.fleet.Self.Ways, Hearsay: !n.active()})
	}
	if n.fleet.Restarts.Count > 0 {
		s.send(peer, siblingMessage{Restarts: n.fleet.Restarts})
	}
	var flying []sharedFlight
	for _, to := range n.fleet.Neighbours {
		for _, f := range slices.AppendSeq(slices.Clone(to.Landed), n.peers[to.Node].channel.Sendings) {
			if !f.Arrives.IsZero() && n.active() {
				flying = append(flying, shared(to, f))
			}
		}
	}
	for batch := range slices.Chunk(flying, shareBatch) {
		s.send(peer, siblingMessage{Flights: batch})
	}
	if offer := s.offer(); len(offer) > 0 {
		s.send(peer, siblingMessage{Offer: offer})
	}
}

func (s *siblings) catchUp(peer lan.Peer) {
	missed := &s.missed[peer.Index]
	for sent := 0; len(*missed) > 0; *missed = (*missed)[1:] {
		if sent >= catchUpRate {
			s.catchAlarm.Within(time.Second)
			return
		}
		s.send(peer, siblingMessage{Notice: (*missed)[0]})
		sent += max(len((*missed)[0]), noticeCost)
	}
	*missed = nil
}

// Down implements lan.Handler.
func (s *siblings) Down(peer lan.Peer) {
	if !peer.Machine {
		s.up[peer.Index], s.pulling[peer.Index], s.offers[peer.Index], s.missed[peer.Index] = false, false, nil, nil
	}
}

// Receive implements lan.Handler.
func (s *siblings) Receive(peer lan.Peer, data []byte) {
	n := s.node
	m, err := wire.Decode[siblingMessage](data)
	if peer.Machine || err != nil {
		return
	}
	complain := func(err error) {
		if err != nil {
			n.loop.Log().Warn("dropped a sibling's message", "from", peer, "error", err)
		}
	}
	switch {
	case m.Notice != nil:
		n.endpoint.Checker.Receive(m.Notice, nil, complain)
	case m.Share != nil:
		n.takeShare(*m.Share)
	case m.Statements != nil:
		n.Keys.learn(m.Statements)
	case m.Piece != nil:
		_, err = n.receivePiece(m.Piece, transfer.PieceBlock{Bound: []pieces.Bound{{Cluster: n.fleet.Self.Node, Stamp: n.fleet.Self.Shipped}}}, func(bool) {})
		if err != nil {
			s.offers[peer.Index] = nil
		}
	case m.AskForOffer:
		s.send(peer, siblingMessage{Offer: s.offer()})
	case m.Offer != nil:
		s.offers[peer.Index] = m.Offer
	case m.Pull != nil:
		s.serve(peer, m.Pull)
	case m.Lift > 0:
		n.flood.SetLift(m.Lift)
	case m.Surveys != nil:
		if !n.active() {
			n.fleet.Self.Surveys = *m.Surveys
		}
	case m.Ways != nil:
		s.takeWays(m.Ways, m.Hearsay)
	case m.Restarts.Count > 0:
		if now := n.links.Now(); m.Restarts.At(now) > n.fleet.Restarts.At(now) {
			n.fleet.Restarts = m.Restarts
		}
	case m.Pulled:
		s.pulling[peer.Index] = false
	default:
		s.inherit(m.Flights)
	}
	complain(err)
	s.pull(peer)
}

func (s *siblings) inherit(flying []sharedFlight) {
	n := s.node
	for _, one := range flying {
		to, p := n.peers[one.To], n.hold.Patch(one.Patch, one.Size)
		if to == nil || p == nil {
			continue
		}
		sent := fleet.Sending{Patch: p, Index: one.Index, Class: one.Class, Bound: one.Bound, Arrives: time.UnixMilli(one.Arrives)}
		to.channel.Launch(&transfer.Flight{Sending: sent, Precedence: one.Class, Orphan: true})
		n.hold.Tidy(p)
	}
}

// pull asks a sibling for the next pieces that it holds and this replica lacks.
func (s *siblings) pull(peer lan.Peer) {
	for offers := &s.offers[peer.Index]; len(*offers) > 0 && !s.pulling[peer.Index]; {
		offer := &(*offers)[0]
		var lacking span.Set
		if p := s.node.hold.Find(offer.Patch); p != nil && !p.Built && len(p.Wanted) > 0 {
			lacking = p.Unheld(offer.Pieces.Set())
		}
		if len(lacking) == 0 {
			*offers = (*offers)[1:]
			continue
		}
		ask := span.Set{{Lo: lacking[0].Lo, Hi: min(lacking[0].Hi, lacking[0].Lo+pullWindow)}}
		offer.Pieces = lacking.Minus(ask).Runs()
		s.pulling[peer.Index] = true
		s.send(peer, siblingMessage{Pull: []fleet.Holding{{Patch: offer.Patch, Pieces: ask.Runs()}}})
	}
}

func (s *siblings) serve(peer lan.Peer, asked []fleet.Holding) {
	for _, h := range asked {
		if p := s.node.hold.Find(h.Patch); p != nil {
			for _, r := range h.Pieces.Set().And(p.Held) {
				for index := r.Lo; index < r.Hi; index++ {
					if encoded, ok := s.node.hold.Read(p, index); ok {
						s.send(peer, siblingMessage{Piece: encoded})
					}
				}
			}
		}
	}
	s.send(peer, siblingMessage{Pulled: true})
}
