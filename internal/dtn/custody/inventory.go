package custody

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const (
	// maxIdleHoldings bounds how many patches that nobody wants an inventory lists.
	maxIdleHoldings = 256
	// maxHoldings keeps an inventory within one bundle.
	maxHoldings = 50_000
)

// postInventory has the inventory taken when a contact can next carry it.
func (n *Node) postInventory(lazy bool) {
	if n.fleet.Self == n.fleet.Ground || !n.active() {
		return
	}
	slot := message.Slot{Kind: message.KindInventory, From: n.fleet.Self.Node, To: n.fleet.Ground.Node}
	n.flood.PostFresh(slot, func() []byte { return encodeInventory(n.takeInventory()) }, lazy)
}

// greetGround is for a ground that may have been restored. It could raise no relay's level before that one's next inventory.
func (n *Node) greetGround() {
	if n.fleet.Self.Role == message.Relay {
		n.postInventory(false)
	}
}

// encodeInventory leaves out what one notice has no room for. That is then sent again.
func encodeInventory(s fleet.Inventory) []byte {
	body := wire.Encode(s)
	for len(body) > message.MaxNotice/2 && len(s.Holdings)+len(s.Delivered) > 0 {
		s.Holdings, s.Delivered = s.Holdings[:len(s.Holdings)/2], s.Delivered[:len(s.Delivered)/2]
		body = wire.Encode(s)
	}
	return body
}

func (n *Node) takeInventory() fleet.Inventory {
	s := fleet.Inventory{Incarnation: n.endpoint.Incarnation, At: n.links.Now().UnixMilli(), Charter: n.stored.version, Shipment: n.fleet.Self.Shipped, Signals: n.routedSignals()}
	s.Share = n.stored.holds
	s.Weather = n.foulWeather()
	if n.fleet.Self.Role == message.Relay {
		s.Strangers, n.hold.Released = n.fleet.Strangers(), 0
		s.Parked, s.Ways = n.fleet.ListParked(), n.toldWays()
		s.Custody, s.Cached = n.hold.Pinned, n.hold.Used-n.hold.Pinned+n.hold.PartSpace()
		s.Reserved, s.Status = n.fleet.Self.Reserved, n.fleet.Self.Status
		s.Delivered, s.Surveys, s.Failing = n.fleet.Delivered(), n.fleet.Self.Surveys, n.fleet.Failing(n.links.Now())
	}
	if n.fleet.Self.Role == message.Cluster && n.links.Disputed() {
		s.Asked = n.loop.Elapsed()
	}
	var idle []*pieces.Patch
	for _, p := range n.hold.All() {
		if p.Rejected {
			s.Rejected = append(s.Rejected, p.Short)
		}
		switch _, own := p.Wanted[n.fleet.Self.Node]; {
		case n.fleet.Self.Role == message.Relay && len(p.Held) == 0 && !own:
		case len(p.Wanted) == 0 && len(p.Claims) == 0:
			idle = append(idle, p)
		case len(s.Holdings) < maxHoldings:
			s.Holdings = append(s.Holdings, n.holdingOf(p))
		}
	}
	slices.SortStableFunc(idle, func(a, b *pieces.Patch) int { return cmp.Compare(b.Touched, a.Touched) })
	for _, p := range idle[:min(len(idle), maxIdleHoldings)] {
		s.Holdings = append(s.Holdings, n.holdingOf(p))
	}
	if s.Shipment != (message.Stamp{}) && slices.ContainsFunc(n.hold.All(), n.isUnasked) {
		s.Wanted = n.fleet.Self.SumOfWanted()
	}
	return s
}

func (n *Node) isUnasked(p *pieces.Patch) bool {
	priority, own := p.Wanted[n.fleet.Self.Node]
	return !own || priority == pieces.Unasked
}

func (n *Node) holdingOf(p *pieces.Patch) fleet.Holding {
	h := fleet.Holding{Patch: p.Short, Pieces: p.Held.Runs()}
	if p.Built {
		h.Pieces = span.Whole(p.Count).Runs()
	}
	if n.fleet.Self.Role == message.Relay {
		for _, c := range p.Claims {
			h.Owed = append(h.Owed, fleet.OwedRuns{Cluster: c.Cluster, Pieces: c.Pieces.Runs()})
		}
	}
	return h
}

// believe replaces what was known of a site with its new inventory.
func (n *Node) believe(from *peer, s *fleet.Inventory) {
	taken := time.UnixMilli(s.At)
	restarted, charterLost := from.Incarnation != s.Incarnation, s.Charter < from.SeenCharter || s.Share.PlanVersion < from.Holds.PlanVersion
	unsliced := from.Unsliced()
	first := from.InventoryAt.Before(from.Contact.Start.Add(-inventoryWait))
	died := n.fleet.NoteIncarnation(from.Site, s.Incarnation, n.links.Now())
	from.CheckRelays(s)
	ways := from.Ways
	from.Believe(s, n.links.Now())
	n.findAgain(from.Site)
	n.believeWays(from.Site, ways)
	n.fleet.Presume(s.Delivered, n.links.Now())
	if signal := s.Signals[n.fleet.Self.Node]; signal != nil {
		if err := from.channel.ReceiveSignal(signal); err != nil {
			n.loop.Log().Warn("dropped a signal", "from", from.Name, "error", err)
		}
	}
	from.channel.Settle(taken)
	if died {
		from.channel.Restarted(taken)
	}
	n.links.SetWeather(from.Node, s.Weather[n.fleet.Self.Node])
	if from.Unsliced() && !unsliced {
		n.serveUnsliced()
	}
	for _, stranger := range s.Strangers {
		if site := n.fleet.Sites[stranger.Node]; site != nil && site != n.fleet.Self {
			n.meetStranger(site, stranger.Unsliced)
		}
	}
	n.postSlices(from.Site)
	n.flood.AskForWhole(from.Site)
	if restarted || charterLost {
		n.flood.OfferAgain(from.Site)
	}
	if n.onStatus != nil && from.Role == message.Relay && s.Status != nil {
		n.onStatus()
	}
	n.recallOwed(s)
	n.answerTime(from, s)
	if from.Role == message.Cluster || from.Served() {
		n.releaseDelivered(from.Site)
		n.checkShipmentSeen(from.Site)
		if n.onRejected != nil && len(s.Rejected) > 0 {
			n.onRejected(from.Node, s.Rejected)
		}
	}
	if from.Open && first && taken.After(from.Contact.Start.Add(-inventoryWait)) {
		from.quietUntil = 0
		n.startAfresh(from)
	}
	n.changed(from.Site)
}

// routedSignals are for the senders that this node has no link back to.
func (n *Node) routedSignals() (routed map[contact.Node][]byte) {
	for node, s := range n.peers {
		if s.channel.Answered() && !slices.Contains(n.fleet.Neighbours, s.Site) {
			if routed == nil {
				routed = map[contact.Node][]byte{}
			}
			routed[node] = s.channel.Signal()
		}
	}
	return routed
}
