package flood

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
)

const (
	// urgencies is the number of lines that a neighbour's small notices wait in.
	urgencies = 4
	// noticeLines adds one for the large notices of each priority.
	noticeLines = urgencies + int(message.Bulk) + 1
	// largeNotice is the size from which a notice that has a priority waits its
	// turn among the pieces. Otherwise a bulk spec could hold up an urgent fix.
	largeNotice = 16 << 10
)

// noticeQueue is what waits for one neighbour.
type noticeQueue struct {
	// lines holds small notices by urgency, large ones by priority, parcels by tier, and the parts of crates by priority.
	lines    [crateLines + int(message.Bulk)][]*Notice
	yielding yielding
	// back is to be sent once, towards its sender.
	back *Notice
	// lastSite is whose part of a crate went last, at each priority.
	lastSite [message.Bulk + 1]uint64
}

func (held *Notice) line() int {
	if line := cmp.Or(held.parcelLine, held.crateLine); line != 0 {
		return line
	}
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
	q := f.queue(peer)
	return slices.Contains(q.lines[held.line()], held) || slices.Contains(*q.yielding.lineOf(held), held)
}

func (f *Flood) queue(peer *fleet.Site) *noticeQueue {
	if f.queues[peer.Node] == nil {
		f.queues[peer.Node] = new(noticeQueue)
	}
	return f.queues[peer.Node]
}

// urgency orders the kinds of notice on a link. Members are first since the others
// may need their keys, and plans and logs are last since they are large.
func urgency(kind message.Kind) int {
	switch kind {
	case message.KindCharter, message.KindMembers:
		return 0
	case message.KindInventory, message.KindReceipt:
		return 2
	case message.KindLog, message.KindAnswer, message.KindPlan, message.KindPlanCopy, message.KindPagesWanted, message.KindWaybill, message.KindCrateReceipt,
		message.KindKeys, message.KindKeysReceipt:
		return 3
	default:
		return 1
	}
}

// audience lists the neighbours for which useful may be true.
func (f *Flood) audience(slot message.Slot) []*fleet.Site {
	switch slot.Kind {
	case message.KindInventory:
		return f.fleet.Followers(slot.From)
	case message.KindCharter, message.KindPart, message.KindSuccess:
		return f.fleet.Neighbours
	default:
		return f.fleet.Toward(slot.To)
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
		return f.fleet.NeedsWhole(peer)
	case (slot.Kind.HasEdition() || slot.Kind == message.KindPlanWanted) && !peer.TakesSlices():
		return false
	case slot.Kind == message.KindSuccess && f.fleet.Self.Role == message.Cluster:
		// A cluster does not know the ways to the others, and leaves that to its relays.
		return slot.From == f.fleet.Self.Node && (peer.Role == message.Relay || peer.Node == slot.To)
	case slot.Kind == message.KindInventory && peer.Role == message.Relay:
		from := f.fleet.Sites[slot.From]
		return peer.Reaches[slot.To] || from != nil && f.fleet.Follows(peer, from)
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
	if held.parcelLine != 0 && !f.TakesParcels(peer) || held.crateLine != 0 && !f.TakesCrates(peer) {
		return
	}
	enqueue(&f.queue(peer).lines[held.line()], held)
	if peer.Open {
		f.config.Links.Wake(peer.Node)
	}
}

func enqueue(line *[]*Notice, held *Notice) {
	if len(*line) == cap(*line) {
		*line = slices.DeleteFunc(*line, func(old *Notice) bool { return old.gone })
	}
	*line = append(*line, held)
}

// StillToSend is false once a notice is replaced, or the neighbour has it.
func (f *Flood) StillToSend(held *Notice, peer *fleet.Site) bool {
	return !held.gone && !slices.Contains(held.passed, peer.Node) && !held.shownBy(peer, f.fleet.Charter.Version)
}

// shownBy reports whether a neighbour's inventory shows that it has no need of a charter or a slice.
// version is that of this node's own charter.
func (held *Notice) shownBy(peer *fleet.Site, version uint64) bool {
	has := func(shown uint64, sum digest.Short) bool {
		return shown > held.edition.Version || shown == held.edition.Version && sum == held.edition.Digest.Short()
	}
	switch kind := held.Slot.Kind; {
	case peer.Doubted:
		return false
	case kind == message.KindCharter:
		// One that shows a share may have got that version from a slice, and have others behind it.
		return peer.SeenCharter >= max(held.edition.Version, version) && (peer.Unsliced() || peer.Role != message.Relay)
	case held.Slot.To != peer.Node:
		return false
	case kind == message.KindMembers:
		return has(peer.SeenCharter, peer.Holds.Members)
	case kind == message.KindPlan:
		return has(peer.Holds.PlanVersion, peer.Holds.Plan)
	}
	return false
}

// offerable lists, oldest first, the notices that a neighbour has a use for.
func (f *Flood) offerable(peer *fleet.Site) (list []*Notice) {
	add := func(r *routeNotices) {
		if r == nil {
			return
		}
		for slot, held := range r.slots {
			if f.useful(slot, peer) {
				list = append(list, held)
			}
		}
	}
	ground := f.fleet.Ground.Node
	addressees := maps.Keys(peer.Reaches)
	if f.fleet.Self.Role == message.Cluster {
		addressees = maps.Keys(f.routes)
	}
	for to := range addressees {
		if to != ground && to != message.Everyone {
			for _, r := range f.routes[to] {
				add(r)
			}
		}
	}
	add(f.routes[message.Everyone][ground])
	if followed, listed := f.fleet.Followed(peer); listed {
		for _, from := range followed {
			add(f.routes[ground][from])
		}
	} else {
		// A relay that does not lead to the ground has a use only for the inventories of the sites that it follows.
		all := peer.Role != message.Relay || peer.Reaches[ground]
		for node, r := range f.routes[ground] {
			if from := f.fleet.Sites[node]; all || from != nil && f.fleet.Follows(peer, from) {
				add(r)
			}
		}
	}
	return oldestFirst(list)
}

// OfferAll starts a neighbour's queues afresh.
func (f *Flood) OfferAll(peer *fleet.Site) {
	delete(f.queues, peer.Node)
	f.offerParts(peer)
	if f.active {
		for _, held := range f.offerable(peer) {
			f.Offer(held, peer)
		}
	}
}

// OfferAgain is for a neighbour that restarted, perhaps on an old disk.
func (f *Flood) OfferAgain(peer *fleet.Site) {
	if peer.Reaches == nil {
		return
	}
	for _, held := range f.offerable(peer) {
		// A charter or a slice is not in passed if an inventory spared the sending, as after this node's own restart.
		spared := held.Slot.Kind == message.KindCharter || held.Slot.To == peer.Node && held.Slot.Kind.HasEdition() && !f.Queued(held, peer)
		if slices.Contains(held.passed, peer.Node) || spared {
			f.offerAnew(held, peer)
		}
	}
}

func (f *Flood) offerAnew(held *Notice, peer *fleet.Site) {
	held.passed = slices.DeleteFunc(held.passed, func(node contact.Node) bool { return node == peer.Node })
	f.Offer(held, peer)
}

// charterShare of a link may go to a charter that its neighbour has had already.
const charterShare = 0.02

// RepeatCharter offers a neighbour its slices again, unless an inventory since the last call has shown them. One that lost
// them may sign with a retired key, or know of no contact, and so cannot ask. volume is that of a contact that opens.
func (f *Flood) RepeatCharter(peer *fleet.Site, volume int64) {
	spoke := peer.Spoke
	peer.Spoke = false
	members := f.held(message.Slot{Kind: message.KindMembers, From: f.fleet.Ground.Node, To: peer.Node})
	plan := f.held(message.Slot{Kind: message.KindPlan, From: f.fleet.Ground.Node, To: peer.Node})
	if whole := f.held(f.wholeSlot()); peer.Unsliced() || members == nil && whole != nil && f.useful(whole.Slot, peer) {
		members = whole
	}
	var again []*Notice
	if members != nil && (!spoke || peer.SeenCharter < members.edition.Version) {
		again = append(again, members)
	}
	if plan != nil && !spoke && !peer.Unsliced() {
		again = append(again, plan)
	}
	if len(again) == 0 {
		return
	}
	size := 0
	for _, held := range again {
		size += len(held.Signed)
	}
	credit := f.charterCredit[peer.Node] + int64(charterShare*float64(volume))
	f.charterCredit[peer.Node] = credit
	if credit >= int64(size) || size < largeNotice {
		delete(f.charterCredit, peer.Node)
	} else {
		again = slices.DeleteFunc(again, func(held *Notice) bool { return len(held.Signed) >= largeNotice })
	}
	for _, held := range again {
		peer.Doubted = true
		if !f.Queued(held, peer) {
			f.offerAnew(held, peer)
		}
	}
}

// Next takes the newest of the most urgent, down to a class. A cluster then never
// begins a generation whose successor is just behind it in the queue. Parts of fetched files stay there unless withParts.
func (f *Flood) Next(peer *fleet.Site, worst link.Class, withParts bool) *Notice {
	q := f.queue(peer)
	if back := q.back; back != nil {
		q.back = nil
		return back
	}
	for k := 0; k < noticeLines && classOf(k) <= worst; k++ {
		for line := &q.lines[k]; len(*line) > 0; {
			at := len(*line) - 1
			for at >= 0 && !withParts && (*line)[at].IsPart() {
				at--
			}
			if at < 0 {
				break
			}
			held := (*line)[at]
			*line = slices.Delete(*line, at, at+1)
			if f.StillToSend(held, peer) && !f.giveUpPart(held, peer) && !q.yielding.yields(held, line, peer, f.loop.Elapsed()) {
				return held
			}
		}
	}
	return nil
}
