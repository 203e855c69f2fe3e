package flood

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// The least time between two versions of one slot, unless usualGap is less. These
	// are the status budget: whatever its machines do, a cluster sends no more than this.
	statusGap  = 45 * time.Second
	commandGap = 2 * time.Second
	// statusBurst is how many reports may be saved up, and sent at the commandGap.
	statusBurst = 8
	lazyGap     = 10 * time.Minute
	// relayInventoryGap is shorter than lazyGap because senders wait for room.
	relayInventoryGap = time.Minute
	// cutoffDelay gives a new leader's notices time to arrive before its cutoff
	// retires the last leader's copies.
	cutoffDelay = time.Hour
	// checkGap is the time between looks for overdue answers, for each thousand postings.
	checkGap = 250 * time.Millisecond
	// signedInATurn bounds the urgent postings that one turn of the loop signs, and also the others.
	signedInATurn = 128
	// mostHurried is how many postings there may be for Hurry still to sign within its caller's turn.
	mostHurried = 8 * signedInATurn
)

// outbox holds what this site has to say. A posting is signed only when a
// contact can take it, so most versions of a report are never signed at all.
type outbox struct {
	posted map[message.Slot]*posting
	// byAddressee indexes those that wait for a signature.
	byAddressee map[contact.Node]map[*posting]bool
	unsigned
	signer signer
	// queued counts all that have come to wait.
	queued       uint64
	stamp        message.Stamp
	activated    time.Duration
	alarm, retry *loop.Alarm
}

type posting struct {
	slot message.Slot
	body []byte
	// priority is set only for a large body.
	priority *message.Priority
	// yields is as in message.Notice.
	yields message.Priority
	// urgent is set if it is not to wait for its signature behind many others.
	urgent bool
	// make, if set, gives the body at the moment of signing.
	make func() []byte
	// waiting is set while the body is not signed, and lazy if it may wait long.
	waiting, lazy bool
	// awaited is set if a neighbour wastes its link until the body is signed.
	awaited bool
	// turn is the outbox's queued when it joined, and orders the signatures.
	turn uint64
	// line is the one that it waits in, if any, and due the end of its rest.
	line     *line
	due      time.Duration
	signed   *Notice
	signedAt time.Duration
	// paidUntil is when the versions so far would have ended, a usualGap apart.
	paidUntil time.Duration
	// answerBy is when the other end's confirmation is overdue.
	answerBy time.Duration
	// stands is set if no confirmation is awaited, although its kind has one.
	stands bool
	// ignored counts the times that its addressee has spoken without confirming this body.
	ignored int
	// repeated is set once this body has been overdue, and so has had a second stamp.
	repeated bool
}

// Withdraw stops offering a notice. Copies under way may still arrive.
func (f *Flood) Withdraw(slot message.Slot) {
	if p := f.outbox.posted[slot]; p != nil {
		delete(f.outbox.posted, slot)
		f.outbox.release(p)
		if p.signed != nil {
			p.signed.gone = true
			delete(f.route(slot).slots, slot)
		}
	}
}

// Posted reports whether a slot's notice is being offered.
func (f *Flood) Posted(slot message.Slot) bool { return f.outbox.posted[slot] != nil }

// Stamp is that of the latest notice that this site signed.
func (f *Flood) Stamp() message.Stamp { return f.outbox.stamp }

// PostFresh is Post for a body that is made at the moment of signing.
func (f *Flood) PostFresh(slot message.Slot, body func() []byte, lazy bool) {
	p, _ := f.posting(slot)
	p.make = body
	f.queuePosting(p, lazy)
}

// Hurry signs what a neighbour has a use for, however lazily it was posted.
func (f *Flood) Hurry(peer *fleet.Site) {
	addressees := slices.Collect(maps.Keys(peer.Reaches))
	if f.fleet.Self != f.fleet.Ground {
		addressees = slices.Collect(maps.Keys(f.outbox.byAddressee))
	}
	for _, to := range append(addressees, message.Everyone) {
		for p := range f.outbox.byAddressee[to] {
			if f.useful(p.slot, peer) {
				p.lazy = false
				f.outbox.wake(p)
			}
		}
	}
	// A new leader's contacts all open together. If each signed its own at once, nothing could pass them.
	if len(f.outbox.posted) > mostHurried {
		f.outbox.alarm.Within(0)
		return
	}
	f.signPosted(false)
}

// HurryInventory is Hurry for a site that has forgotten which pieces it has sent, or that waits for room. The inventory does not wait out its gap.
func HurryInventory(f *Flood, peer *fleet.Site) {
	slot := message.Slot{Kind: message.KindInventory, From: f.fleet.Self.Node, To: f.fleet.Ground.Node}
	if p := f.outbox.posted[slot]; p != nil && p.waiting {
		p.awaited = true
	}
	f.Hurry(peer)
}

// wakeAll has every posting that waits looked at again.
func (o *outbox) wakeAll() {
	for _, waiting := range o.byAddressee {
		for p := range waiting {
			o.wake(p)
		}
	}
}

// release ends a posting's wait for a signature.
func (o *outbox) release(p *posting) {
	p.waiting, p.awaited = false, false
	p.leaveLine()
	delete(o.byAddressee[p.slot.To], p)
	if len(o.byAddressee[p.slot.To]) == 0 {
		delete(o.byAddressee, p.slot.To)
	}
}

// CheckAnswers looks for postings whose confirmation is overdue: at once, unless there are very many to look at.
func (f *Flood) CheckAnswers() {
	f.outbox.retry.Within(time.Duration(len(f.outbox.posted)/1000) * checkGap)
}

// Post offers a notice until it is replaced or withdrawn. A lazy one may wait
// some minutes, or ride along with other news.
func (f *Flood) Post(slot message.Slot, body []byte, lazy bool) {
	if !f.active {
		return
	}
	p, isNew := f.posting(slot)
	if isNew || !bytes.Equal(p.body, body) || p.waiting {
		p.repeated = p.repeated && bytes.Equal(p.body, body)
		p.body, p.ignored, p.stands = body, 0, false
		f.queuePosting(p, lazy)
	}
}

// Prioritize is Rank, and has a large notice wait its turn among the pieces. One that has left with a worse priority goes again.
func (f *Flood) Prioritize(slot message.Slot, priority message.Priority) {
	p := f.outbox.posted[slot]
	if p == nil {
		return
	}
	raised := priority < p.yields
	Rank(f, slot, priority)
	if len(p.body) >= largeNotice && (p.priority == nil || *p.priority != priority) {
		p.priority, raised = &priority, true
	}
	if raised {
		f.queuePosting(p, false)
	}
}

// Stand stops asking for an answer to a posted notice, which is still offered.
func (f *Flood) Stand(slot message.Slot) {
	if p := f.outbox.posted[slot]; p != nil {
		p.answerBy, p.stands = 0, true
	}
}

// SignOnce signs a notice that is not posted.
func (f *Flood) SignOnce(slot message.Slot, body []byte) []byte {
	f.outbox.stamp.Count++
	return message.Sign(message.Notice{Slot: slot, Stamp: f.outbox.stamp, Body: body}, f.config.Trust)
}

func (f *Flood) posting(slot message.Slot) (p *posting, isNew bool) {
	p = f.outbox.posted[slot]
	if p != nil {
		return p, false
	}
	p = &posting{slot: slot}
	f.outbox.posted[slot] = p
	return p, true
}

func (f *Flood) queuePosting(p *posting, lazy bool) {
	if p.waiting && (lazy || !p.lazy) {
		return
	}
	if !p.waiting {
		f.outbox.queued++
		p.turn = f.outbox.queued
		if f.outbox.byAddressee[p.slot.To] == nil {
			f.outbox.byAddressee[p.slot.To] = map[*posting]bool{}
		}
		f.outbox.byAddressee[p.slot.To][p] = true
	}
	p.waiting, p.lazy = true, lazy
	f.outbox.wake(p)
	f.outbox.alarm.Within(0)
}

// signPosted signs the postings that are due and have a contact, or all.
func (f *Flood) signPosted(all bool) {
	now := f.loop.Elapsed()
	switch {
	case all:
		f.outbox.signer.takeBack()
		f.outbox.wakeAll()
	case f.fleet.Self == f.fleet.Ground:
		f.outbox.wakeDue(now)
	default:
		// A report's gap shortens with the news, and a site has few postings.
		f.outbox.wakeDue(untilAContact)
	}
	o := &f.outbox
	apart := o.signer.isBusy() || !all && o.signer.isWorthIt(o.others.Len())
	due := takeDue(f, o.urgent, signedInATurn, all)
	if !apart {
		due = append(due, takeDue(f, o.others, signedInATurn, all)...)
	}
	batch := stampAll(f, due)
	f.loop.Each(len(batch), func(i int) { batch[i].held.Signed = message.Sign(batch[i].held.Notice, f.config.Trust) })
	offerAll(f, batch)
	if apart && !o.signer.isBusy() {
		if batch := stampAll(f, takeDue(f, o.others, signedApart, false)); len(batch) > 0 {
			o.signer.start(batch)
		}
	}
	// The signer calls again when it has done.
	if wait, some := o.next(now); some && (!o.signer.isBusy() || o.urgent.Len() > 0) {
		o.alarm.Within(wait)
	}
}

// takeDue takes the first postings of a line that may be signed now, or all. Those that it passes over rest, or are parked.
func takeDue(f *Flood, l *line, most int, all bool) (due []*posting) {
	now := f.loop.Elapsed()
	for looked := 0; l.Len() > 0 && (all || len(due) < most && looked < mostHurried); looked++ {
		p, _ := l.Min()
		p.leaveLine()
		switch wait := f.waitOf(p, now); {
		case all || wait <= 0:
			due = append(due, p)
		case wait < untilAContact:
			f.outbox.rest(p, now+wait)
		}
	}
	return due
}

func stampAll(f *Flood, due []*posting) []stamped {
	slices.SortFunc(due, func(a, b *posting) int { return cmp.Compare(a.turn, b.turn) })
	batch := slices.Clip(f.outbox.signer.batch)
	for _, p := range due {
		batch = append(batch, stamped{p, f.stamp(p, batch)})
	}
	return batch[len(batch)-len(due):]
}

const untilAContact time.Duration = math.MaxInt64

// waitOf is how long a posting must wait for its signature.
func (f *Flood) waitOf(p *posting, now time.Duration) time.Duration {
	open, atEdge := f.contactFor(p.slot)
	if !open {
		return untilAContact
	}
	return f.signWait(p, atEdge, now)
}

// contactFor reports whether an open contact can take a slot's notice, and
// whether one such has only just opened or is about to close.
func (f *Flood) contactFor(slot message.Slot) (open, atEdge bool) {
	for _, peer := range f.audience(slot) {
		if peer.Open && f.useful(slot, peer) {
			open, atEdge = true, atEdge || peer.AtEdge
		}
	}
	return open, atEdge
}

func (f *Flood) signWait(p *posting, atEdge bool, now time.Duration) time.Duration {
	if p.signed == nil || !p.lazy && now-p.signedAt >= statusGap {
		return 0
	}
	gap := f.usualGap(p)
	switch {
	case p.awaited, atEdge && !p.lazy, p.slot.Kind.FromGround() && !p.lazy:
		gap = min(commandGap, gap)
	case p.lazy && f.fleet.Self.Role == message.Relay:
		gap = relayInventoryGap
	case p.lazy:
		gap = lazyGap
	case p.slot.Kind == message.KindReport:
		gap = min(max(min(commandGap, gap/4), p.paidUntil-p.signedAt-statusBurst*gap), gap)
	}
	return p.signedAt + gap - now
}

// stamped is a posting's next notice, which has yet to be signed and kept.
type stamped struct {
	*posting
	held *Notice
}

// stamp makes a posting's notice, after those of a batch.
func (f *Flood) stamp(p *posting, batch []stamped) *Notice {
	if p.make != nil {
		p.body = p.make()
	}
	if p.slot.Kind == message.KindReport {
		gap := f.usualGap(p)
		p.paidUntil = min(max(p.paidUntil, f.loop.Elapsed()), f.loop.Elapsed()+statusBurst*gap) + gap
	}
	f.outbox.stamp.Count++
	// A leader whose term was lost with the ground's disks may have used this stamp, and the site would see no news.
	if to := f.fleet.Sites[p.slot.To]; p.slot.Kind == message.KindShipment && to != nil && to.SeenShipment == f.outbox.stamp {
		f.outbox.stamp.Count++
	}
	held := &Notice{Notice: message.Notice{Slot: p.slot, Stamp: f.outbox.stamp, Body: p.body, Priority: p.priority, Yields: p.yields}}
	cuts := f.loop.Elapsed()-f.outbox.activated > cutoffDelay || f.route(p.slot).recutIn == termOf(f.outbox.stamp)
	if f.fleet.Self.Role != message.Relay && cuts {
		held.Cutoff = f.cutoff(held, batch)
	}
	if p.slot.Kind.HasEdition() {
		_ = held.parse() // this node has encoded it
	}
	f.outbox.release(p)
	return held
}

// termOf is never the zero Stamp.
func termOf(stamp message.Stamp) message.Stamp {
	return message.Stamp{Epoch: stamp.Epoch, Term: stamp.Term, Count: 1}
}

// cutoff is the lowest stamp that a notice's addressee is still offered, once a batch has been kept.
func (f *Flood) cutoff(held *Notice, batch []stamped) message.Stamp {
	lowest := held.Stamp
	lower := func(other *Notice) bool { return !other.Slot.Kind.Standing() && other.Stamp.Compare(lowest) < 0 }
	var replaced []message.Slot
	for _, one := range batch {
		if one.slot.To != held.Slot.To {
			continue
		}
		replaced = append(replaced, one.slot)
		if lower(one.held) {
			lowest = one.held.Stamp
		}
	}
	for slot, other := range f.route(held.Slot).slots {
		if lower(other) && !slices.Contains(replaced, slot) {
			lowest = other.Stamp
		}
	}
	return lowest
}

func (f *Flood) offerSigned(p *posting, held *Notice) {
	if len(held.Signed) > message.MaxNotice {
		f.loop.Log().Error("a notice cannot be sent", "kind", p.slot.Kind, "to", p.slot.To, "error", message.ErrTooLarge)
		return
	}
	p.signed, p.signedAt = held, f.loop.Elapsed()
	f.expectAnswer(p)
	if p.urgent {
		for _, peer := range f.fleet.Toward(p.slot.To) {
			f.config.Links.Await(peer.Node)
		}
	}
	f.keep(held)
}
