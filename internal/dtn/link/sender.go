package link

import (
	"slices"
	"time"

	"lodestar/internal/platform/loop"
)

// sender is one incarnation's stream of blocks to a peer.
type sender struct {
	*peer
	incarnation uint64
	sequence    uint64 // of the next datagram
	oldest      uint64
	blocks      []*block // from oldest on; nil once finished with
	inFlight    int      // their bytes
	items       map[uint64]*item

	queues [Spare + 1]queue
	extra  queue // idle repair, which ranks between Bulk and Spare
	cover  queue // that of bare urgent blocks, which ranks before Routine
	dry    Class // the user has nothing in the classes below this
	batch  batch
	// trickle is when routine and bulk work may go on, while calls are unanswered.
	trickle time.Duration

	callbacks []callback
	// untold are the items that callbacks will say are lost.
	untold []*item
	misses int // answers that have given bundles back, since a large block arrived
	// missingSince is when the first of those came.
	missingSince time.Duration
	// ignored counts the answers that were due and did not come, though the peer was
	// heard meanwhile, since one last raised mostHeard.
	ignored   int
	mostHeard uint64
	feedback
}

// batch gathers small bundles of one class for a block.
type batch struct {
	bundles []Outgoing
	items   []*item
	size    int
}

// callback is a call of Sent, or else of Lost, put off until the sender's state
// is whole, since the user may call back.
type callback struct {
	item    *item
	lost    bool
	arrives time.Duration
}

func newSender(p *peer) *sender {
	s := &sender{peer: p, items: map[uint64]*item{}}
	s.incarnation = 1 + p.loop.Rand().Uint64N(1<<(8*incarnationSize)-1)
	s.probing = loop.NewAlarm(p.loop, s.probeIfDue)
	return s
}

func (s *sender) notify() {
	callbacks := s.callbacks
	s.callbacks, s.untold = nil, nil
	for _, n := range callbacks {
		switch {
		case s.sender != s || n.item.cancelled || n.item.tag == 0:
		case n.lost:
			s.user.Lost(s.node, n.item.tag)
		default:
			s.user.Sent(s.node, n.item.tag, s.timeAt(n.arrives))
		}
	}
}

// fill takes bundles for as long as one could be sent at once.
func (s *sender) fill() {
	for s.sender == s {
		worst, ok := s.vacancy()
		if !ok || worst < s.dry {
			break
		}
		s.dry = worst + 1 // before the call, in which the user may Wake
		out, ok := s.trunk.next(s.peer, worst)
		if !ok {
			break
		}
		s.dry = min(s.dry, out.Class)
		s.take(out)
	}
	s.sealBatch()
}

// vacancy finds the worst class of which a new bundle would start at once.
func (s *sender) vacancy() (Class, bool) {
	for class := Control; class <= Spare; class++ {
		q := &s.queues[class]
		switch {
		case class == Routine && s.stalled():
			return Urgent, true
		case class == Spare && (len(s.extra.lanes) > 0 || s.sparing()):
			return Bulk, true
		case len(q.lanes) == 0 && (len(s.batch.bundles) == 0 || s.batch.bundles[0].Class != class):
			continue
		case len(q.lanes) == 0:
			return class, true
		case len(q.lanes) < s.depth(q) && float64(s.backlog(class)+codeLength) <= s.slotsLeft():
			return class, true
		}
		return class - 1, class > Control
	}
	return Spare, true
}

func (s *sender) take(out Outgoing) {
	it := &item{tag: out.Tag, size: len(out.Bytes) + out.Phantom}
	if it.size > MaxBundle || out.Class > Spare {
		s.loop.Log().Error("dropped a bundle that no link can carry", "to", s.node, "bytes", it.size, "class", out.Class)
		return
	}
	if out.Tag != 0 {
		s.cancel(out.Tag)
		s.items[out.Tag] = it
	}
	if len(s.batch.bundles) > 0 && (s.batch.bundles[0].Class != out.Class || s.batch.size+it.size > packSize) {
		s.sealBatch()
	}
	s.batch = batch{append(s.batch.bundles, out), append(s.batch.items, it), s.batch.size + chunkSize(it.size)}
	if s.batch.size >= packSize {
		s.sealBatch()
	}
}

func (s *sender) sealBatch() {
	var bundles []Outgoing
	var items []*item
	for i, it := range s.batch.items {
		if !it.cancelled {
			bundles, items = append(bundles, s.batch.bundles[i]), append(items, it)
		}
	}
	s.batch = batch{}
	if len(items) == 0 {
		return
	}
	class := bundles[0].Class
	bare, parts := s.goesBare(), s.partsFor(class, items[0].size)
	for part := range parts {
		b := &block{number: s.top(), class: class, items: items, wanted: len(items), part: part, parts: parts, bare: bare}
		size := contentOverhead(part, parts)
		for _, it := range items {
			from, until := bounds(it.size, part, parts)
			size += chunkSize(until - from)
			it.blocks, it.unsent, it.unsettled = append(it.blocks, b), parts, parts
		}
		b.shape = shapeFor(size)
		b.setContent(bundles)
		b.pending = symbolRange(0, b.shape.sources)
		if !bare {
			b.gap = s.gapFor(b.shape.sources)
		}
		s.queues[class].add(b)
		s.blocks, s.inFlight = append(s.blocks, b), s.inFlight+b.shape.size()
	}
	// With no acknowledgements, old blocks are forgotten. Custody has its own timers.
	for len(s.blocks) > maxBlocks {
		if b := s.blocks[0]; b.queue != nil && b.pass == firstPass {
			s.abandon(b)
		} else {
			s.settle(b)
		}
	}
}

func (s *sender) top() uint64 { return s.oldest + uint64(len(s.blocks)) }

func (s *sender) block(number uint64) *block {
	if number < s.oldest || number >= s.top() {
		return nil
	}
	return s.blocks[number-s.oldest]
}

// load makes sure of a block's bytes. The user may cancel anything meanwhile.
func (s *sender) load(b *block) bool {
	if b.whole != nil {
		return true
	}
	bundles := make([]Outgoing, len(b.items))
	for i, it := range b.items {
		if it.cancelled || it.tag == 0 {
			return false
		}
		out, ok := s.user.Again(s.node, it.tag)
		if !ok || len(out.Bytes)+out.Phantom != it.size {
			return false
		}
		bundles[i] = out
	}
	b.setContent(bundles)
	return true
}

// drop finishes with a block.
func (s *sender) drop(b *block) {
	if s.block(b.number) != b {
		return
	}
	b.dequeue()
	b.whole, s.blocks[b.number-s.oldest] = nil, nil
	s.inFlight -= b.shape.size()
	for len(s.blocks) > 0 && s.blocks[0] == nil {
		s.blocks, s.oldest = s.blocks[1:], s.oldest+1
	}
}

func (s *sender) untrack(it *item) {
	if s.items[it.tag] == it {
		delete(s.items, it.tag)
	}
}

// arrived stops sending a block.
func (s *sender) arrived(b *block) {
	if b.queue != nil && b.pass == firstPass {
		s.firstPassLeft(b)
	}
	b.dequeue()
	b.unload()
	b.arrived, b.begun, b.bare = true, true, false
}

// settle finishes with a block that needs no more repair.
func (s *sender) settle(b *block) {
	s.drop(b)
	for _, it := range b.items {
		it.unsettled--
		if it.unsettled == 0 {
			s.untrack(it)
		}
	}
}

// abandon gives a block's bundles back to the user.
func (s *sender) abandon(b *block) {
	if s.block(b.number) != b {
		return
	}
	for _, it := range b.items {
		for _, part := range it.blocks {
			s.drop(part)
		}
		s.untrack(it)
		s.callbacks, s.untold = append(s.callbacks, callback{item: it, lost: true}), append(s.untold, it)
	}
}

// giveBack is for a contact that has ended unannounced: the user may have a sooner way
// for what is unacknowledged. What the peer is known to have begun stays, or a
// link whose contacts are shorter than a bundle would never finish one.
func (s *sender) giveBack() {
	defer s.notify()
	for _, b := range slices.Clone(s.blocks) {
		if b != nil && !b.items[0].begun() {
			s.abandon(b)
		}
	}
}

func (s *sender) cancel(tag uint64) {
	for _, it := range s.untold {
		if it.tag == tag {
			it.cancelled = true
		}
	}
	it := s.items[tag]
	if it == nil {
		return
	}
	it.cancelled = true
	s.untrack(it)
	for _, b := range it.blocks {
		b.wanted--
		if b.wanted == 0 {
			s.drop(b)
		}
	}
	if s.sending() {
		s.pumpSoon()
	}
}

func (s *sender) firstPassLeft(b *block) {
	for _, it := range b.items {
		it.unsent--
		if it.unsent == 0 {
			s.callbacks = append(s.callbacks, callback{item: it, arrives: b.last.left + s.window.Delay})
		}
	}
}

func (s *sender) opened() {
	s.dry = 0
	s.feedback = feedback{probing: s.probing}
	s.greeting = true
}

func (s *sender) closed() {
	s.probing.Stop()
	for _, b := range slices.Concat(s.extra.lanes, s.extra.spaced, s.cover.lanes, s.cover.spaced) {
		b.dequeue()
		b.unload()
	}
}
