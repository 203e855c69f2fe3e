package flood

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
)

const (
	// urgencies is the number of lines that a neighbour's small notices wait in.
	urgencies = 4
	// largeNotice is the size from which a notice that has a priority waits its
	// turn among the pieces. Otherwise a bulk spec could hold up an urgent fix.
	largeNotice = 16 << 10
)

// noticeQueue is what waits for one neighbour.
type noticeQueue struct {
	// lines holds small notices by urgency, and then large ones by priority.
	lines [urgencies + message.Bulk + 1][]*Notice
	// back is to be sent once, towards its sender.
	back *Notice
}

func (held *Notice) line() int {
	if held.Priority == nil {
		return urgency(held.Slot.Kind)
	}
	return urgencies + int(min(*held.Priority, message.Bulk))
}

func classOf(line int) link.Class {
	if line < urgencies {
		return link.Control
	}
	return fleet.ClassOf(message.Priority(line - urgencies))
}

// Queued reports whether a notice waits for a neighbour.
func (f *Flood) Queued(held *Notice, peer *fleet.Site) bool {
	return slices.Contains(f.queue(peer).lines[held.line()], held)
}

func (f *Flood) queue(peer *fleet.Site) *noticeQueue {
	if f.queues[peer.Node] == nil {
		f.queues[peer.Node] = new(noticeQueue)
	}
	return f.queues[peer.Node]
}

// urgency orders the kinds of notice on a link. The charter is first since the
// others may need its keys, and logs are last since they are large.
func urgency(kind message.Kind) int {
	switch kind {
	case message.KindCharter:
		return 0
	case message.KindInventory, message.KindReceipt:
		return 2
	case message.KindLog, message.KindAnswer:
		return 3
	default:
		return 1
	}
}

// useful reports whether a neighbour needs a slot's notice or can pass it on.
func (f *Flood) useful(slot message.Slot, peer *fleet.Site) bool {
	switch {
	case peer.Node == slot.From:
		return slot.Kind == message.KindCharter && slot.Key == planKey
	case slot.Kind == message.KindPart:
		return f.takesParts(peer)
	case slot.To == message.Everyone:
		return true
	case slot.Kind == message.KindSuccess && f.fleet.Self.Role == message.Cluster:
		// A cluster does not know the ways to the others, and leaves that to its relays.
		return slot.From == f.fleet.Self.Node && (peer.Role == message.Relay || peer.Node == slot.To)
	case slot.Kind == message.KindInventory && peer.Role == message.Relay:
		// A relay frees space, and chooses what to forward, by its region's inventories.
		from := f.fleet.Sites[slot.From]
		return peer.Reaches[slot.To] || from != nil && from.Region == peer.Region
	case slot.Kind == message.KindInventory && peer.Role == message.Cluster:
		// Over a one-way link, only an inventory can bring a cluster its signals.
		from := f.fleet.Sites[slot.From]
		return from != nil && slices.Contains(peer.Onward, from) && !slices.Contains(from.Onward, peer)
	default:
		return peer.Reaches[slot.To]
	}
}

// Offer queues a notice for a neighbour that has a use for it.
func (f *Flood) Offer(held *Notice, peer *fleet.Site) {
	if !f.active || !f.StillToSend(held, peer) || !f.useful(held.Slot, peer) {
		return
	}
	queue := &f.queue(peer).lines[held.line()]
	if len(*queue) == cap(*queue) {
		*queue = slices.DeleteFunc(*queue, func(old *Notice) bool { return old.gone })
	}
	*queue = append(*queue, held)
	if peer.Open {
		f.config.Links.Wake(peer.Node)
	}
}

// StillToSend is false once a notice is replaced, or the neighbour has it.
func (f *Flood) StillToSend(held *Notice, peer *fleet.Site) bool {
	if held.Slot.Kind == message.KindCharter && peer.SeenCharter >= f.fleet.Charter.Version {
		return false
	}
	return !held.gone && !slices.Contains(held.passed, peer.Node)
}

// OfferAll starts a neighbour's queues afresh.
func (f *Flood) OfferAll(peer *fleet.Site) {
	delete(f.queues, peer.Node)
	f.offerParts(peer)
	for _, held := range f.all() {
		f.Offer(held, peer)
	}
}

// OfferAgain is for a neighbour that restarted, perhaps on an old disk.
func (f *Flood) OfferAgain(peer *fleet.Site) {
	for _, held := range f.all() {
		// A charter is not in passed if SeenCharter spared the sending, as after this node's own restart.
		if slices.Contains(held.passed, peer.Node) || held.Slot.Kind == message.KindCharter {
			held.passed = slices.DeleteFunc(held.passed, func(node contact.Node) bool { return node == peer.Node })
			f.Offer(held, peer)
		}
	}
}

// charterShare of a link may go to a charter that its neighbour has had already.
const charterShare = 0.02

// RepeatCharter offers it again unless an inventory since the last call has shown it. A neighbour
// that lost it may sign with a retired key, and so cannot ask. volume is that of a contact that opens.
func (f *Flood) RepeatCharter(peer *fleet.Site, volume int64) {
	shown := peer.Spoke && peer.SeenCharter >= f.fleet.Charter.Version
	peer.Spoke = false
	held := f.held(message.Slot{Kind: message.KindCharter, From: f.fleet.Ground.Node, To: message.Everyone})
	if held == nil || shown {
		return
	}
	credit := f.charterCredit[peer.Node] + int64(charterShare*float64(volume))
	if f.charterCredit[peer.Node] = credit; credit < int64(len(held.Signed)) && len(held.Signed) >= largeNotice {
		return
	}
	delete(f.charterCredit, peer.Node)
	peer.SeenCharter = 0
	held.passed = slices.DeleteFunc(held.passed, func(node contact.Node) bool { return node == peer.Node })
	f.Offer(held, peer)
}

// Next takes the newest of the most urgent, down to a class. A cluster then never
// begins a generation whose successor is just behind it in the queue.
func (f *Flood) Next(peer *fleet.Site, worst link.Class) *Notice {
	q := f.queue(peer)
	if back := q.back; back != nil {
		q.back = nil
		return back
	}
	for k := 0; k < len(q.lines) && classOf(k) <= worst; k++ {
		for line := &q.lines[k]; len(*line) > 0; {
			held := (*line)[len(*line)-1]
			*line = (*line)[:len(*line)-1]
			if f.StillToSend(held, peer) && !f.giveUpPart(held, peer) {
				return held
			}
		}
	}
	return nil
}
