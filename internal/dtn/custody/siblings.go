package custody

import (
	"slices"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lan"
	"lodestar/internal/loop"
	"lodestar/internal/message"
	"lodestar/internal/wire"
)

const (
	// pullWindow is how many pieces are asked of a sibling at once.
	pullWindow = 16
	// shareBatch bounds the flights in one message.
	shareBatch = 4096
)

// siblings keeps a site's replicas alike. All three hear the radio, so this is
// only for what one missed while it was down, and for what the leader has sent.
// A nil *siblings, a relay's, does nothing.
type siblings struct {
	node *Node
	up   [lan.Replicas]bool
	// offers is what each has said that it holds, less what was asked for.
	offers [lan.Replicas][]holding
	// pulling is set while a sibling owes an answer.
	pulling    [lan.Replicas]bool
	unshared   []sharedFlight
	shareAlarm *loop.Alarm
	offerAlarm *loop.Alarm
}

type siblingMessage struct {
	Notice  []byte         `cbor:"1,keyasint,omitempty"`
	Flights []sharedFlight `cbor:"2,keyasint,omitempty"`
	// AskForOffer is answered with Offer, and Pull with pieces and then Pulled.
	AskForOffer bool      `cbor:"3,keyasint,omitempty"`
	Offer       []holding `cbor:"4,keyasint,omitempty"`
	Pull        []holding `cbor:"5,keyasint,omitempty"`
	Piece       []byte    `cbor:"6,keyasint,omitempty"`
	Pulled      bool      `cbor:"7,keyasint,omitempty"`
}

type sharedFlight struct {
	_       struct{} `cbor:",toarray"`
	To      contact.Node
	Patch   digest.Sum
	Size    int64
	Index   int
	Class   link.Class
	Bound   []bound
	Arrives int64
}

func newSiblings(n *Node) *siblings {
	s := &siblings{node: n}
	s.shareAlarm = loop.NewAlarm(n.loop, func() {
		s.broadcast(siblingMessage{Flights: s.unshared})
		s.unshared = nil
	})
	s.offerAlarm = loop.NewAlarm(n.loop, func() { s.broadcast(siblingMessage{Offer: s.offer()}) })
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

func (s *siblings) share(held *notice) {
	if s != nil {
		s.broadcast(siblingMessage{Notice: held.sealed})
	}
}

func shared(to *site, f *flight) sharedFlight {
	return sharedFlight{To: to.Node, Patch: f.patch.id, Size: f.patch.size, Index: f.index, Class: f.class, Bound: f.bound, Arrives: f.arrives.UnixMilli()}
}

// shareFlight spares the next leader from sending a piece again.
func (s *siblings) shareFlight(to *site, f *flight) {
	if s != nil {
		s.unshared = append(s.unshared, shared(to, f))
		s.shareAlarm.Within(5 * time.Second)
	}
}

func (s *siblings) askForOffers() {
	if s != nil && s.node.self.Role == message.Cluster {
		s.broadcast(siblingMessage{AskForOffer: true})
	}
}

// offerSoon is for the end of a contact, once its last pieces have landed.
func (s *siblings) offerSoon() {
	if s != nil && len(s.offer()) > 0 {
		s.askForOffers()
		s.offerAlarm.Within(nearby)
	}
}

func (s *siblings) offer() (holdings []holding) {
	if s.node.self.Role == message.Cluster {
		for _, p := range sortedValues(s.node.hold.patches) {
			if !p.built {
				holdings = append(holdings, holding{Patch: p.short, Pieces: p.held.runs()})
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
	notices := n.notices.all()
	slices.SortStableFunc(notices, func(a, b *notice) int { return urgency(a.Slot.Kind) - urgency(b.Slot.Kind) })
	for _, held := range notices {
		if held.Slot.From != n.self.Node || held.Slot.Kind == message.KindCharter {
			s.send(peer, siblingMessage{Notice: held.sealed})
		}
	}
	var flying []sharedFlight
	for _, to := range n.neighbours {
		for _, f := range slices.Concat(to.landed, to.underWay()) {
			if f.patch != nil && !f.arrives.IsZero() && n.active() {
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

// Down implements lan.Handler.
func (s *siblings) Down(peer lan.Peer) {
	if !peer.Machine {
		s.up[peer.Index], s.pulling[peer.Index], s.offers[peer.Index] = false, false, nil
	}
}

// Receive implements lan.Handler.
func (s *siblings) Receive(peer lan.Peer, data []byte) {
	n := s.node
	m, err := wire.Decode[siblingMessage](data)
	if peer.Machine || err != nil {
		return
	}
	switch {
	case m.Notice != nil:
		_, err = n.receiveNotice(m.Notice, nil)
	case m.Piece != nil:
		_, err = n.receivePiece(m.Piece, pieceBlock{Bound: []bound{{Cluster: n.self.Node, Stamp: n.self.shipped}}}, func(bool) {})
		if err != nil {
			s.offers[peer.Index] = nil
		}
	case m.AskForOffer:
		s.send(peer, siblingMessage{Offer: s.offer()})
	case m.Offer != nil:
		s.offers[peer.Index] = m.Offer
	case m.Pull != nil:
		s.serve(peer, m.Pull)
	case m.Pulled:
		s.pulling[peer.Index] = false
	default:
		s.inherit(m.Flights)
	}
	if err != nil {
		n.loop.Log().Warn("dropped a sibling's message", "from", peer, "error", err)
	}
	s.pull(peer)
}

func (s *siblings) inherit(flying []sharedFlight) {
	n := s.node
	for _, one := range flying {
		to, p := n.sites[one.To], n.patch(one.Patch, one.Size)
		if to == nil || p == nil {
			continue
		}
		n.launch(to, &flight{patch: p, index: one.Index, class: one.Class, bound: one.Bound, arrives: time.UnixMilli(one.Arrives), orphan: true})
		n.tidy(p)
	}
}

// pull asks a sibling for the next pieces that it holds and this replica lacks.
func (s *siblings) pull(peer lan.Peer) {
	for offers := &s.offers[peer.Index]; len(*offers) > 0 && !s.pulling[peer.Index]; {
		offer := &(*offers)[0]
		var lacking spans
		if p := s.node.hold.patches[offer.Patch]; p != nil && !p.built && len(p.wanted) > 0 {
			lacking = offer.Pieces.spans().minus(p.held).minus(p.arriving)
		}
		if len(lacking) == 0 {
			*offers = (*offers)[1:]
			continue
		}
		ask := spans{{lacking[0].lo, min(lacking[0].hi, lacking[0].lo+pullWindow)}}
		offer.Pieces = lacking.minus(ask).runs()
		s.pulling[peer.Index] = true
		s.send(peer, siblingMessage{Pull: []holding{{Patch: offer.Patch, Pieces: ask.runs()}}})
	}
}

func (s *siblings) serve(peer lan.Peer, asked []holding) {
	for _, h := range asked {
		if p := s.node.hold.patches[h.Patch]; p != nil {
			for _, r := range h.Pieces.spans().and(p.held) {
				for index := r.lo; index < r.hi; index++ {
					if encoded, ok := s.node.read(p, index); ok {
						s.send(peer, siblingMessage{Piece: encoded})
					}
				}
			}
		}
	}
	s.send(peer, siblingMessage{Pulled: true})
}
