package custody

import (
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/message"
)

// A cluster behind relays hears the ground's time only from them, and they may lie. If that time
// is not its own, its inventories ask the ground, which answers in the shipment. The ground's
// clock was read between the question and the answer, so an error larger than that round trip shows.

// timeGap is the least time between two questions of one leader that are answered.
const timeGap = time.Hour

func (n *Node) answerTime(from *peer, s *fleet.Inventory) {
	answered := from.time.Incarnation == s.Incarnation && s.Asked-from.time.Asked < timeGap
	if n.fleet.Self == n.fleet.Ground && s.Asked > 0 && !answered {
		from.time = message.TimeAnswer{Incarnation: s.Incarnation, Asked: s.Asked, Heard: n.Now().UnixMilli()}
		n.postShipment(from.Site, false)
	}
}

// takeTime passes over an answer to another process, whose steady clock is not this one's.
func (n *Node) takeTime(cluster *fleet.Site, answer message.TimeAnswer) {
	if cluster == n.fleet.Self && n.active() && answer.Incarnation == n.endpoint.Incarnation {
		n.links.Settle(answer.Asked, time.UnixMilli(answer.Heard))
	}
}

// Borrowed implements link.Borrower. Only an inventory asks the ground, and on an idle link the next is an hour off.
func (u linkUser) Borrowed() {
	if u.fleet.Self.Role == message.Cluster && u.links.Disputed() {
		u.postInventory(false)
	}
}
