package custody

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
)

// urgencies is the number of queues that a neighbour's notices wait in.
const urgencies = 4

// urgency orders the kinds of notice on a link. The charter is first since the
// others may need its keys, and logs are last since they are large.
func urgency(kind message.Kind) int {
	switch kind {
	case message.KindCharter:
		return 0
	case message.KindStock, message.KindReceipt:
		return 2
	case message.KindLog, message.KindAnswer:
		return 3
	default:
		return 1
	}
}

// useful reports whether a neighbour needs a slot's notice or can pass it on.
func (n *Node) useful(slot message.Slot, peer *site) bool {
	switch {
	case peer.Node == slot.From:
		return false
	case slot.To == message.Everyone:
		return true
	case slot.Kind == message.KindStock && peer.Role == message.Relay:
		// A relay frees space, and chooses what to forward, by its region's stocks.
		from := n.sites[slot.From]
		return peer.reaches[slot.To] || from != nil && from.region == peer.region
	case slot.Kind == message.KindStock && peer.Role == message.Cluster:
		// Over a one-way link, only a stock can bring a cluster its signals.
		from := n.sites[slot.From]
		return from != nil && slices.Contains(peer.onward, from) && !slices.Contains(from.onward, peer)
	default:
		return peer.reaches[slot.To]
	}
}

// offer queues a notice for a neighbour that has a use for it.
func (n *Node) offer(held *notice, peer *site) {
	if !n.active() || !n.stillToSend(held, peer) || !n.useful(held.Slot, peer) {
		return
	}
	queue := &peer.notices[urgency(held.Slot.Kind)]
	if len(*queue) == cap(*queue) {
		*queue = slices.DeleteFunc(*queue, func(old *notice) bool { return old.gone })
	}
	*queue = append(*queue, held)
	if peer.open {
		n.links.Wake(peer.Node)
	}
}

func (n *Node) stillToSend(held *notice, peer *site) bool {
	if held.Slot.Kind == message.KindCharter && peer.seenCharter >= n.charter.Version {
		return false
	}
	return !held.gone && !slices.Contains(held.passed, peer.Node)
}

// offerAll starts a neighbour's queues afresh.
func (n *Node) offerAll(peer *site) {
	peer.notices = [urgencies][]*notice{}
	for _, held := range n.notices.all() {
		n.offer(held, peer)
	}
}

// offerAgain is for a neighbour that restarted, perhaps on an old disk.
func (n *Node) offerAgain(peer *site) {
	for _, held := range n.notices.all() {
		if k := slices.Index(held.passed, peer.Node); k >= 0 {
			held.passed = slices.Delete(held.passed, k, k+1)
			n.offer(held, peer)
		}
	}
}

// repeatCharter offers it again unless a stock since the last contact has shown
// it. A neighbour that lost it may sign with a retired key, and so cannot ask.
func (n *Node) repeatCharter(peer *site) {
	shown := peer.spoke && peer.seenCharter >= n.charter.Version
	peer.spoke = false
	slot := message.Slot{Kind: message.KindCharter, From: n.ground.Node, To: message.Everyone}
	if held := n.notices.route(slot).slots[slot]; held != nil && !shown {
		peer.seenCharter = 0
		held.passed = slices.DeleteFunc(held.passed, func(node contact.Node) bool { return node == peer.Node })
		n.offer(held, peer)
	}
}

// nextNotice takes the newest of the most urgent. A cluster then never begins
// a generation whose successor is just behind it in the queue.
func (n *Node) nextNotice(peer *site) *notice {
	for k := range peer.notices {
		for queue := &peer.notices[k]; len(*queue) > 0; {
			held := (*queue)[len(*queue)-1]
			*queue = (*queue)[:len(*queue)-1]
			if n.stillToSend(held, peer) {
				return held
			}
		}
	}
	return nil
}
