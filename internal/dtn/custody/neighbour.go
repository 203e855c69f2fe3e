package custody

import (
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/flood"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// inventoryWait is how long past the delay a metered contact waits for a nearby
// neighbour's inventory before it carries pieces. It may have got them from another relay.
// The wait never takes more than a quarter of the contact.
const inventoryWait = 4 * time.Second

// peer is a site, and the state of this node's link to it.
type peer struct {
	*fleet.Site
	channel *transfer.Channel
	// quietUntil holds pieces back at the start of a contact.
	quietUntil time.Duration

	// Parcels are what to send next. lanes say how each of its regions came by its part of them.
	Parcels  []schedule.Parcel
	lanes    map[*fleet.Region]*lane
	crowding crowding
	// time is the ground's answer to its question.
	time message.TimeAnswer

	// freeFor is that of the ground's last shipment.
	freeFor contact.Carries

	// parcelCredit is the bytes of other work that parcels have yet to take their share of.
	parcelCredit int

	closing, wake, noting *loop.Alarm
}

func (n *Node) newPeer(s *fleet.Site) *peer {
	p := &peer{Site: s, lanes: map[*fleet.Region]*lane{}, channel: transfer.NewChannel(&n.endpoint, s)}
	p.closing = loop.NewAlarm(n.loop, func() {
		left := p.Contact.End.Sub(n.links.Now())
		p.AtEdge = left < 2*transfer.ClosingTime
		if !p.AtEdge {
			p.closing.Within(min(left-transfer.ClosingTime, fleet.RefreshGap))
			n.flood.RepeatCharter(p.Site, 0) // a link that is always open has no next contact to wait for
		}
		n.presumeDelivered(p)
		n.hold.TrimIdle()
		n.reviewWithin(fleet.RefreshGap)
		n.sayEverything(p)
	})
	p.noting = loop.NewAlarm(n.loop, func() { linkUser{n}.WaysChanged(p.Node) })
	p.wake = loop.NewAlarm(n.loop, func() { n.links.Wake(p.Node) })
	return p
}

func (n *Node) openContact(peer *peer, c contact.Contact) {
	peer.Open, peer.Contact, peer.AtEdge = true, c, true
	peer.Luck = n.loop.Rand().Float64()
	now := n.links.Now()
	back, ok := n.fleet.NextContact(peer.Site, n.fleet.Self, now)
	if ok && n.fleet.Plan.Metered(n.fleet.Self.Node, peer.Node) && back.Delay <= fleet.Nearby && !back.Start.After(now.Add(inventoryWait)) {
		peer.quietUntil = n.loop.Elapsed() + min(back.Delay+inventoryWait, c.End.Sub(now)/4)
	}
	n.startAfresh(peer)
	n.changed(peer.Site)
	n.flood.RepeatCharter(peer.Site, c.Volume(c.Start))
	peer.channel.Opened()
	n.sayEverything(peer)
	// A report may follow its callback by a commit or two.
	n.loop.After(transfer.ClosingTime/2, func() { peer.AtEdge = peer.Open && peer.Contact.End.Sub(n.links.Now()) <= transfer.ClosingTime })
	n.awaitClosing(peer)
}

func (n *Node) awaitClosing(peer *peer) {
	peer.closing.Stop()
	peer.closing.Within(min(max(transfer.ClosingTime, peer.Contact.End.Sub(n.links.Now())-transfer.ClosingTime), fleet.RefreshGap))
}

// sayEverything sends the news that would otherwise wait for a later contact.
func (n *Node) sayEverything(peer *peer) {
	for _, f := range n.onContact {
		f()
	}
	n.postInventory(false)
	n.checkGroundHeard(peer)
	n.flood.Hurry(peer.Site)
	peer.channel.SignalNow()
}

func (n *Node) closeContact(peer *peer) {
	if !peer.Open {
		return
	}
	peer.Open, peer.AtEdge, peer.Parcels = false, false, nil
	peer.closing.Stop()
	peer.wake.Stop()
	peer.channel.Closed()
	n.changed(peer.Site)
	n.siblings.offerSoon()
}

// linkUser is the node as its links see it.
type linkUser struct{ *Node }

func (u linkUser) Opened(node contact.Node, c contact.Contact) {
	peer := u.peers[node]
	u.opened[node] = c
	if peer == nil {
		return
	}
	if u.fleet.Meet(peer.Site) {
		u.flood.OfferAll(peer.Site)
	}
	if u.active() {
		u.openContact(peer, c)
	}
}

func (u linkUser) Revised(node contact.Node, c contact.Contact) {
	u.opened[node] = c
	u.noteSurvey(node)
	if peer := u.peers[node]; peer != nil && !peer.Open { // a new plan has left out a site that the link still answers
		u.Opened(node, c)
	} else if peer != nil {
		peer.noting.Within(waysGap)
		moved := !c.End.Equal(peer.Contact.End)
		peer.Contact = c
		if moved {
			u.awaitClosing(peer)
		}
		u.changed(peer.Site)
	}
}

func (u linkUser) Closed(node contact.Node) {
	delete(u.opened, node)
	u.noteSurvey(node)
	if peer := u.peers[node]; peer != nil {
		u.closeContact(peer)
	}
}

func (u linkUser) Next(node contact.Node, worst link.Class) (link.Outgoing, bool) {
	return u.next(node, worst, nil)
}

// nextWork is for a bearer's offer, or for the planned link if that is nil.
func (u linkUser) nextWork(node contact.Node, worst link.Class, offer *link.Offer) (link.Outgoing, bool) {
	peer := u.peers[node]
	if peer == nil || !peer.Open {
		return link.Outgoing{}, false
	}
	if u.takesNotices(peer, offer, link.Control) {
		if out, ok := peer.channel.NextSignal(); ok {
			return out, true
		}
	}
	for class := link.Control; class <= worst; class++ {
		for held := u.nextNotice(peer, class, offer); held != nil; held = u.nextNotice(peer, class, offer) {
			f := peer.channel.Launch(&transfer.Flight{Notice: held, Precedence: class})
			if out, ok := peer.channel.Frame(f); ok {
				return out, true
			}
			peer.channel.Drop(f)
		}
		if out, ok := u.nextCratePart(peer, class, offer); ok {
			return out, true
		}
		for f := u.nextPiece(peer, class, offer); f != nil; f = u.nextPiece(peer, class, offer) {
			if out, ok := peer.channel.Frame(peer.channel.Launch(f)); ok {
				return out, true
			}
			peer.channel.Drop(f)
		}
	}
	return link.Outgoing{}, false
}

func (u linkUser) nextNotice(peer *peer, class link.Class, offer *link.Offer) (held *flood.Notice) {
	takesSmall := u.takesNotices(peer, offer, link.Control)
	if takesSmall && class == link.Control {
		held = u.flood.Next(peer.Site, class, false)
	}
	if takesSmall && held == nil {
		held = flood.NextYielded(u.flood, peer.Site, class)
	}
	if held == nil && class != link.Control && u.takesNotices(peer, offer, class) {
		held = u.flood.Next(peer.Site, class, class == link.Bulk && u.takesFetched(peer, offer))
	}
	return held
}

func (u linkUser) Again(node contact.Node, tag uint64) (link.Outgoing, bool) {
	if peer := u.peers[node]; peer != nil {
		if f := peer.channel.Flight(tag); f != nil {
			if out, ok := peer.channel.Frame(f); ok {
				peer.channel.Repairing(f)
				return out, true
			}
			u.Lost(node, tag)
		}
	}
	return link.Outgoing{}, false
}

func (u linkUser) Sent(node contact.Node, tag uint64, arrives time.Time) {
	if peer := u.peers[node]; peer != nil {
		if f := peer.channel.Flight(tag); f != nil {
			peer.channel.Sent(f, arrives)
			if f.Patch != nil {
				u.siblings.shareFlight(peer.Site, &f.Sending)
				if u.config.ObserveSent != nil {
					u.config.ObserveSent(node, f.Patch.ID, f.Index, arrives)
				}
			}
		}
	}
}

func (u linkUser) Lost(node contact.Node, tag uint64) {
	if peer := u.peers[node]; peer != nil {
		if f := peer.channel.Flight(tag); f != nil {
			peer.channel.Lost(f)
		}
	}
}

func (u linkUser) Receive(node contact.Node, data []byte) {
	if peer := u.peers[node]; peer != nil {
		piece := func(rawBlock, encoded []byte, answer func(bool)) error {
			return u.receivePieceFrom(peer.Site, rawBlock, encoded, answer)
		}
		if err := peer.channel.Receive(data, piece); err != nil {
			u.loop.Log().Warn("dropped a bundle", "from", peer.Name, "error", err)
		}
	} else if b, err := bundle.Decode(data); err == nil {
		// A relay that has introduced itself can bring the slices that name it, and repeats the rest.
		if notice, err := message.ParseNotice(b.Payload); err == nil && (notice.Slot.Kind.Charters() || notice.Slot.Kind == message.KindPlan) {
			if err := u.Inject(b.Payload); err != nil {
				u.loop.Log().Warn("dropped a charter", "from", node, "error", err)
			}
		}
	}
}
