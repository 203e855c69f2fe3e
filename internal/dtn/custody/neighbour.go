package custody

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/loop"
	"lodestar/internal/message"
)

const (
	// closingTime is how long before a contact's end the last news is sent.
	closingTime = 20 * time.Second
	// refreshGap is how often news is sent in a contact that lasts longer.
	refreshGap = time.Hour
	// nearby is the longest delay at which it pays to wait for a neighbour's
	// stock before sending pieces. It may have got them from another relay.
	nearby = 30 * time.Second
	// stockWait is how long past the delay that wait lasts.
	stockWait = 4 * time.Second
)

// neighbour is the state of the link to one site.
type neighbour struct {
	open    bool
	contact contact.Contact
	// atEdge is set as the contact opens, and from shortly before its end.
	atEdge bool
	// quietUntil holds pieces back at the start of a contact.
	quietUntil time.Duration

	notices [urgencies][]*notice
	queue
	flights
	signals

	closing, wake *loop.Alarm
}

func (n *Node) initNeighbour(peer *site) {
	peer.closing = loop.NewAlarm(n.loop, func() {
		left := peer.contact.End.Sub(n.Now())
		if peer.atEdge = left < 2*closingTime; !peer.atEdge {
			peer.closing.Within(min(left-closingTime, refreshGap))
		}
		n.sayEverything(peer)
	})
	peer.wake = loop.NewAlarm(n.loop, func() { n.links.Wake(peer.Node) })
	peer.signalAlarm = loop.NewAlarm(n.loop, func() { n.signalNow(peer) })
	peer.repeatAlarm = loop.NewAlarm(n.loop, func() { n.repeatNotices(peer) })
}

func (n *Node) openContact(peer *site, c contact.Contact) {
	peer.open, peer.contact, peer.atEdge = true, c, true
	now := n.Now()
	if back, ok := n.nextContact(peer, n.self, now); ok && back.Delay <= nearby && !back.Start.After(now.Add(stockWait)) {
		peer.quietUntil = n.loop.Elapsed() + back.Delay + stockWait
	}
	peer.fresh = false
	n.changed(peer)
	n.repeatCharter(peer)
	n.repeatNotices(peer)
	n.sayEverything(peer)
	// A report may follow its callback by a commit or two.
	n.loop.After(closingTime/2, func() { peer.atEdge = peer.open && peer.contact.End.Sub(n.Now()) <= closingTime })
	peer.closing.Stop()
	peer.closing.Within(min(max(closingTime, c.End.Sub(now)-closingTime), refreshGap))
}

// sayEverything sends the news that would otherwise wait for a later contact.
func (n *Node) sayEverything(peer *site) {
	for _, f := range n.onContact {
		f()
	}
	n.postStock(false)
	for _, p := range n.outbox.unsealed {
		if n.useful(p.slot, peer) {
			p.lazy, p.parked = false, false
		}
	}
	n.flush()
	n.signalNow(peer)
}

func (n *Node) closeContact(peer *site) {
	if !peer.open {
		return
	}
	peer.open, peer.atEdge, peer.parcels = false, false, nil
	for _, alarm := range []*loop.Alarm{peer.closing, peer.wake, peer.repeatAlarm} {
		alarm.Stop()
	}
	n.changed(peer)
	n.siblings.offerSoon()
}

// linkUser is the node as its links see it.
type linkUser struct{ *Node }

// peer returns a site that this node may transmit to. One outside the plan is
// a neighbour too once the link has found it.
func (u linkUser) peer(node contact.Node) *site {
	peer := u.sites[node]
	if peer != nil && peer.reaches == nil {
		peer.reaches = u.reachableFrom(peer)
		peer.reaches[u.ground.Node] = peer.Role != message.Cluster
		u.neighbours = append(u.neighbours[:len(u.neighbours):len(u.neighbours)], peer)
		u.offerAll(peer)
	}
	return peer
}

func (u linkUser) Opened(node contact.Node, c contact.Contact) {
	if peer := u.peer(node); peer != nil && u.active() {
		u.openContact(peer, c)
	}
}

func (u linkUser) Closed(node contact.Node) {
	if peer := u.sites[node]; peer != nil {
		u.closeContact(peer)
	}
}

func (u linkUser) Next(node contact.Node, worst link.Class) (link.Outgoing, bool) {
	peer := u.sites[node]
	if peer == nil || !peer.open {
		return link.Outgoing{}, false
	}
	if out, ok := u.nextSignal(peer); ok {
		return out, true
	}
	if held := u.nextNotice(peer); held != nil {
		return u.frame(peer, u.launch(peer, &flight{notice: held, class: link.Control}))
	}
	if worst == link.Control {
		return link.Outgoing{}, false
	}
	if wait := peer.quietUntil - u.loop.Elapsed(); wait > 0 {
		peer.wake.Within(wait)
		return link.Outgoing{}, false
	}
	for f := u.nextPiece(peer, worst); f != nil; f = u.nextPiece(peer, worst) {
		if out, ok := u.frame(peer, u.launch(peer, f)); ok {
			return out, true
		}
		u.dropFlight(peer, f)
	}
	return link.Outgoing{}, false
}

func (u linkUser) Again(node contact.Node, tag uint64) (link.Outgoing, bool) {
	if peer := u.sites[node]; peer != nil {
		if f := peer.flight(tag); f != nil {
			if out, ok := u.frame(peer, f); ok {
				return out, true
			}
			u.Lost(node, tag)
		}
	}
	return link.Outgoing{}, false
}

func (u linkUser) Sent(node contact.Node, tag uint64, arrives time.Time) {
	if peer := u.sites[node]; peer != nil {
		if f := peer.flight(tag); f != nil {
			u.sent(peer, f, arrives)
		}
	}
}

func (u linkUser) Lost(node contact.Node, tag uint64) {
	if peer := u.sites[node]; peer != nil {
		if f := peer.flight(tag); f != nil {
			u.lost(peer, f)
		}
	}
}

func (u linkUser) Receive(node contact.Node, data []byte) {
	if peer := u.sites[node]; peer != nil {
		if err := u.receive(peer, data); err != nil {
			u.loop.Log().Warn("dropped a bundle", "from", peer.Name, "error", err)
		}
	}
}
