package custody

import (
	"bytes"
	"math"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/loop"
	"lodestar/internal/message"
)

const (
	// The least time between two versions of one slot. These are the status
	// budget: whatever its machines do, a cluster sends no more than this.
	statusGap  = 45 * time.Second
	commandGap = 2 * time.Second
	lazyGap    = 10 * time.Minute
	// relayStockGap is shorter than lazyGap because senders wait for room.
	relayStockGap = time.Minute
	// floorDelay gives a new leader's notices time to arrive before its floor
	// retires the last leader's copies.
	floorDelay = time.Hour
	// answerSlack is how long past the plan's round trip an answer may take.
	answerSlack = 30 * time.Minute
)

// outbox holds what this site has to say. A posting is signed only when a
// contact can take it, so most versions of a report are never signed at all.
type outbox struct {
	posted       map[message.Slot]*posting
	unsealed     []*posting
	stamp        message.Stamp
	activated    time.Duration
	alarm, retry *loop.Alarm
}

type posting struct {
	slot message.Slot
	body []byte
	// make, if set, gives the body at the moment of signing.
	make func() []byte
	// waiting is set while the body is not sealed, and lazy if it may wait long.
	waiting, lazy bool
	// parked is set while no open contact could take it.
	parked   bool
	sealed   *notice
	sealedAt time.Duration
	// answerBy is when the other end's confirmation is overdue.
	answerBy time.Duration
}

// Post signs a notice and offers it until it is replaced or withdrawn. It is
// flooded on every useful contact, and sent again if it should have been
// answered by now, so it may arrive more than once. The caller withdraws it
// once the other end has confirmed it. Posting an unchanged body does nothing.
func (n *Node) Post(kind message.Kind, to contact.Node, key string, body []byte) {
	n.post(message.Slot{Kind: kind, From: n.self.Node, To: to, Key: key}, body, false)
}

// PostLazily is Post for news that can wait some minutes, or ride along with
// other news. It keeps a stream of small changes within the link's budget.
func (n *Node) PostLazily(kind message.Kind, to contact.Node, key string, body []byte) {
	n.post(message.Slot{Kind: kind, From: n.self.Node, To: to, Key: key}, body, true)
}

// Withdraw stops offering a notice. Copies under way may still arrive.
func (n *Node) Withdraw(kind message.Kind, to contact.Node, key string) {
	slot := message.Slot{Kind: kind, From: n.self.Node, To: to, Key: key}
	if p := n.outbox.posted[slot]; p != nil {
		delete(n.outbox.posted, slot)
		p.waiting = false
		if p.sealed != nil {
			p.sealed.gone = true
			delete(n.notices.route(slot).slots, slot)
		}
	}
}

func (n *Node) post(slot message.Slot, body []byte, lazy bool) {
	if !n.active() {
		return
	}
	if slot.Kind == message.KindCharter {
		n.postCharter(slot, body)
		return
	}
	p, isNew := n.posting(slot)
	if isNew || !bytes.Equal(p.body, body) || p.waiting {
		p.body = body
		n.queuePosting(p, lazy)
	}
}

// postCharter takes effect at once, and outlives this replica's leadership.
func (n *Node) postCharter(slot message.Slot, body []byte) {
	n.outbox.stamp.Count++
	held := &notice{Notice: message.Notice{Slot: slot, Stamp: n.outbox.stamp, Body: body}}
	if !n.isNews(held, true) {
		return
	}
	// A charter that rotates the ground's key is signed with the new one.
	n.actOn(held)
	held.sealed = message.Seal(held.Notice, n.config.Trust)
	n.saveNotice(held)
	n.keep(held)
	n.siblings.share(held)
}

func (n *Node) posting(slot message.Slot) (p *posting, isNew bool) {
	if p = n.outbox.posted[slot]; p != nil {
		return p, false
	}
	p = &posting{slot: slot}
	n.outbox.posted[slot] = p
	return p, true
}

func (n *Node) queuePosting(p *posting, lazy bool) {
	if p.waiting && (lazy || !p.lazy) {
		return
	}
	if !p.waiting {
		n.outbox.unsealed = append(n.outbox.unsealed, p)
	}
	p.waiting, p.lazy = true, lazy
	n.outbox.alarm.Within(0)
}

func (n *Node) flush() { n.sealPosted(false) }

// sealPosted signs the postings that are due and have a contact, or all.
func (n *Node) sealPosted(all bool) {
	list := n.outbox.unsealed
	n.outbox.unsealed = nil
	kept := list[:0]
	for _, p := range list {
		switch {
		case !p.waiting:
		case all || !p.parked && n.sealsNow(p):
			n.seal(p)
		default:
			kept = append(kept, p)
		}
	}
	clear(list[len(kept):])
	n.outbox.unsealed = append(kept, n.outbox.unsealed...)
}

// sealsNow otherwise has the posting wait for its time, or for a contact.
func (n *Node) sealsNow(p *posting) bool {
	open, closing := n.contactFor(p.slot)
	wait := n.sealWait(p, closing)
	if p.parked = !open; open && wait > 0 {
		n.outbox.alarm.Within(wait)
	}
	return open && wait <= 0
}

// contactFor reports whether an open contact can take a slot's notice, and
// whether one such has only just opened or is about to close.
func (n *Node) contactFor(slot message.Slot) (open, atEdge bool) {
	for _, peer := range n.neighbours {
		if peer.open && n.useful(slot, peer) {
			open, atEdge = true, atEdge || peer.atEdge
		}
	}
	return open, atEdge
}

func (n *Node) sealWait(p *posting, atEdge bool) time.Duration {
	gap := statusGap
	switch {
	case p.sealed == nil:
		return 0
	case atEdge && !p.lazy, p.slot.Kind.FromGround() && !p.lazy:
		gap = commandGap
	case p.lazy && n.self.Role == message.Relay:
		gap = relayStockGap
	case p.lazy:
		gap = lazyGap
	}
	return p.sealedAt + gap - n.loop.Elapsed()
}

func (n *Node) seal(p *posting) {
	if p.make != nil {
		p.body = p.make()
	}
	n.outbox.stamp.Count++
	held := &notice{Notice: message.Notice{Slot: p.slot, Stamp: n.outbox.stamp, Body: p.body}}
	if n.self.Role != message.Relay && n.loop.Elapsed()-n.outbox.activated > floorDelay {
		held.Floor = held.Stamp
		for slot, other := range n.notices.route(p.slot).slots {
			if !slot.Kind.Standing() && other.Stamp.Compare(held.Floor) < 0 {
				held.Floor = other.Stamp
			}
		}
	}
	held.sealed = message.Seal(held.Notice, n.config.Trust)
	p.waiting, p.parked, p.sealed, p.sealedAt = false, false, held, n.loop.Elapsed()
	n.expectAnswer(p)
	n.keep(held)
}

func (n *Node) expectAnswer(p *posting) {
	if p.slot.Kind.Standing() && p.slot.Kind != message.KindShipment {
		return
	}
	now, wait := n.Now(), 24*time.Hour
	if there, ok := n.Arrival(p.slot.From, p.slot.To, now); ok {
		if back, ok := n.Arrival(p.slot.To, p.slot.From, there.Add(lazyGap)); ok {
			wait = back.Sub(now) + answerSlack
		}
	}
	p.answerBy = n.loop.Elapsed() + wait
	n.outbox.retry.Within(wait)
}

// retry stamps anew the notices that are overdue, so that every hop takes them
// for news. Custody saves time, but only this makes delivery certain.
func (n *Node) retry() {
	overdue, soonest := map[message.Slot]*posting{}, time.Duration(math.MaxInt64)
	for slot, p := range n.outbox.posted {
		cluster := n.sites[slot.To]
		switch wait := p.answerBy - n.loop.Elapsed(); {
		case p.answerBy == 0, p.waiting, cluster == nil:
		case slot.Kind == message.KindShipment && cluster.seenShipment == p.sealed.Stamp:
		case wait > 0:
			soonest = min(soonest, wait)
		default:
			overdue[slot] = p
		}
	}
	if soonest < math.MaxInt64 {
		n.outbox.retry.Within(max(soonest, answerSlack))
	}
	for _, slot := range sortedSlots(overdue) {
		n.queuePosting(overdue[slot], false)
	}
}
