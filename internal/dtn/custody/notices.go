package custody

import (
	"errors"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/flood"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Handle registers the receiver of one kind of notice for this site. While the
// node is active, it is given each verified notice, those that arrived earlier
// too, and calls done once the effect is durable. Without that call, it is
// given the notice again at the next activation. Notices can come twice and
// out of order, so the receiver orders them by their content.
func (n *Node) Handle(kind message.Kind, receive func(notice message.Notice, done func())) {
	n.flood.Handle(kind, receive)
}

// OnHigherEpoch registers the callback for an epoch above its own that this site, or
// a copy of it, has signed in. Nothing that it says is news until it has passed that.
func (n *Node) OnHigherEpoch(heard func(epoch uint64)) { n.flood.OnHigherEpoch(heard) }

// Lift is what this site's stamps add to its group's term, to stay above a copy's.
func (n *Node) Lift() uint64 { return n.flood.Lift() }

// Carry lists the signed notices held for a site, to be taken there by hand.
func (n *Node) Carry(to contact.Node) [][]byte {
	signed, whole := n.flood.Carry(to), n.carryShare(to)
	if whole == nil {
		return append(signed, n.Keys.carry(to)...)
	}
	return append(whole, slices.DeleteFunc(signed, func(one []byte) bool {
		notice, _ := message.ParseNotice(one)
		return notice.Slot.Kind.HasEdition()
	})...)
}

// Inject takes a notice that came by hand, as if a link had brought it. It is
// durable after the next Sync of the node's KV.
func (n *Node) Inject(signed []byte) error {
	held, err := n.flood.Receive(signed, nil)
	if held != nil {
		n.siblings.share(held)
	}
	if errors.Is(err, message.ErrUnverified) {
		return n.Keys.takeCarried(signed, err)
	}
	return err
}

// Post signs a notice and offers it until it is replaced or withdrawn. It is
// flooded on every useful contact, and sent again if it should have been
// answered by now, so it may arrive more than once. The caller withdraws it
// once the other end has confirmed it. Posting an unchanged body does nothing.
func (n *Node) Post(kind message.Kind, to contact.Node, key string, body []byte) {
	n.flood.Post(message.Slot{Kind: kind, From: n.fleet.Self.Node, To: to, Key: key}, body, false)
}

// PostWithPriority is Post for a notice that may be large, or one of very many. If
// so, work of a better priority goes before it on every hop.
func (n *Node) PostWithPriority(kind message.Kind, to contact.Node, key string, body []byte, priority message.Priority) {
	n.Post(kind, to, key, body)
	n.flood.Prioritize(message.Slot{Kind: kind, From: n.fleet.Self.Node, To: to, Key: key}, priority)
}

// PostLazily is Post for news that can wait some minutes, or ride along with
// other news. It keeps a stream of small changes within the link's budget.
func (n *Node) PostLazily(kind message.Kind, to contact.Node, key string, body []byte) {
	n.flood.Post(message.Slot{Kind: kind, From: n.fleet.Self.Node, To: to, Key: key}, body, true)
}

// ReportsQuickly reports whether the route to the ground is so short and cheap that a report need not wait for further news.
func (n *Node) ReportsQuickly() bool {
	return n.flood.Quick(message.Slot{Kind: message.KindReport, From: n.fleet.Self.Node, To: n.fleet.Ground.Node})
}

// Withdraw stops offering a notice. Copies under way may still arrive.
func (n *Node) Withdraw(kind message.Kind, to contact.Node, key string) {
	n.flood.Withdraw(message.Slot{Kind: kind, From: n.fleet.Self.Node, To: to, Key: key})
}

// actOn takes up the notices that are for the node itself.
func (n *Node) actOn(held *flood.Notice) {
	switch slot := held.Slot; slot.Kind {
	case message.KindCharter:
		if charter, err := held.Charter(); err == nil {
			n.takeWhole(charter)
		}
	case message.KindMembers, message.KindPlan:
		if slot.Kind == message.KindMembers {
			n.keepRevocations(held.Signed)
		}
		if err := n.takeSlice(held.Notice); err != nil {
			n.loop.Log().Error("a slice of the charter cannot be used", "error", err)
		}
	case message.KindKeysReceipt:
		n.Keys.reviewSoon()
	case message.KindPlanWanted:
		n.returnPlan()
		n.Keys.reviewSoon()
	case message.KindPlanCopy:
		if n.fleet.Self != n.fleet.Ground {
			return
		}
		if err := n.takeCopy(held.Notice); err != nil {
			n.loop.Log().Warn("a site's copy of the plan is unreadable", "from", slot.From, "error", err)
		}
	case message.KindInventory:
		n.believe(n.peers[slot.From], held.Inventory)
	case message.KindShipment:
		notice, readable := n.flood.Read(held)
		shipment, err := wire.Decode[message.Shipment](notice.Body)
		if cluster := n.fleet.Sites[slot.To]; readable && err == nil && cluster != nil && cluster != n.fleet.Ground {
			cluster.Shipped = held.Stamp
			n.takeTime(cluster, shipment.Time)
			if n.want(cluster, shipment) && n.shortOfRoom() {
				n.reviewWithin(piecesGap)
			}
		}
	}
}
