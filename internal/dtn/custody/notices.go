package custody

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/disk"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
	"lodestar/internal/wire"
)

const noticePrefix = "custody/notice/"

// noticeStore holds the newest verified notice of every slot.
type noticeStore struct {
	routes   map[route]*routeNotices
	handlers map[message.Kind]func(message.Notice, func())
}

// route is a sender and an addressee.
type route struct{ from, to contact.Node }

type routeNotices struct {
	slots map[message.Slot]*notice
	// floor is the highest that the sender has declared.
	floor message.Stamp
}

// notice is a stored message.Notice.
type notice struct {
	message.Notice
	sealed []byte
	// stock is the body of a KindStock notice.
	stock *stock
	// passed lists the neighbours that have it.
	passed []contact.Node
	// gone is set once it is replaced or withdrawn; queues then skip it.
	gone bool
	// handled is set once its effect at this site is durable.
	handled bool
}

func newNoticeStore() noticeStore {
	return noticeStore{routes: map[route]*routeNotices{}, handlers: map[message.Kind]func(message.Notice, func()){}}
}

func (s *noticeStore) route(slot message.Slot) *routeNotices {
	key := route{slot.From, slot.To}
	if s.routes[key] == nil {
		s.routes[key] = &routeNotices{slots: map[message.Slot]*notice{}}
	}
	return s.routes[key]
}

// all lists the notices, each sender's oldest first.
func (s *noticeStore) all() (list []*notice) {
	for _, r := range s.routes {
		list = slices.AppendSeq(list, maps.Values(r.slots))
	}
	slices.SortFunc(list, func(a, b *notice) int {
		return cmp.Or(cmp.Compare(a.Slot.From, b.Slot.From), a.Stamp.Compare(b.Stamp), compareSlots(a.Slot, b.Slot))
	})
	return list
}

func compareSlots(a, b message.Slot) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Key, b.Key))
}

func sortedSlots[V any](m map[message.Slot]V) []message.Slot {
	return slices.SortedFunc(maps.Keys(m), compareSlots)
}

func noticeKey(slot message.Slot) string {
	return fmt.Sprintf("%s%d/%d/%d/%s", noticePrefix, slot.Kind, slot.From, slot.To, slot.Key)
}

// Handle registers the receiver of one kind of notice for this site. While the
// node is active, it is given each verified notice, those that arrived earlier
// too, and calls done once the effect is durable. Without that call, it is
// given the notice again at the next activation. Notices can come twice and
// out of order, so the receiver orders them by their content.
func (n *Node) Handle(kind message.Kind, receive func(notice message.Notice, done func())) {
	n.notices.handlers[kind] = receive
}

// Carry lists the sealed notices held for a site, to be taken there by hand.
func (n *Node) Carry(to contact.Node) (sealed [][]byte) {
	n.sealPosted(true)
	for _, held := range n.notices.all() {
		if held.Slot.To == to || held.Slot.To == message.Everyone {
			sealed = append(sealed, held.sealed)
		}
	}
	return sealed
}

// Inject takes a notice that came by hand, as if a link had brought it. It is
// durable after the next Sync of the node's KV.
func (n *Node) Inject(sealed []byte) error {
	held, err := n.receiveNotice(sealed, nil)
	if held != nil {
		n.siblings.share(held)
	}
	return err
}

func (n *Node) loadNotices() {
	var stored []*notice
	n.config.KV.Scan(noticePrefix, func(_ string, value []byte) bool {
		sealed := slices.Clone(value)
		opened, err := message.Reopen(sealed)
		held := &notice{Notice: opened, sealed: sealed}
		if err = errors.Join(err, held.parse()); err != nil {
			n.loop.Log().Error("a stored notice is unreadable", "error", err)
			return true
		}
		stored = append(stored, held)
		return true
	})
	// The charter names the sites that the others speak of.
	slices.SortStableFunc(stored, func(a, b *notice) int { return cmp.Compare(urgency(a.Slot.Kind), urgency(b.Slot.Kind)) })
	for _, held := range stored {
		if n.sites[held.Slot.From] != nil && n.isNews(held, false) {
			n.keep(held)
		}
	}
}

func (held *notice) parse() error {
	if held.Slot.Kind != message.KindStock {
		return nil
	}
	body, err := wire.Decode[stock](held.Body)
	held.stock = &body
	return err
}

// receiveNotice verifies and stores a notice from a neighbour, or from nil for
// a sibling or carried media. It returns the notice if it is news.
func (n *Node) receiveNotice(sealed []byte, via *site) (*notice, error) {
	sealed = slices.Clone(sealed)
	opened, err := message.Reopen(sealed)
	if err != nil {
		return nil, err
	}
	slot := opened.Slot
	if known := n.notices.route(slot).slots[slot]; known != nil && slices.Equal(known.sealed, sealed) {
		known.passedBy(via)
		return nil, nil
	}
	if _, err = message.Open(sealed, n.config.Trust); err != nil {
		return nil, err
	}
	if err = n.checkAddress(slot); err != nil {
		return nil, err
	}
	held := &notice{Notice: opened, sealed: sealed}
	if err = held.parse(); err != nil || !n.isNews(held, via != nil && via.Node == slot.From) {
		return nil, err
	}
	held.passedBy(via)
	n.saveNotice(held)
	n.keep(held)
	return held, nil
}

func (n *Node) checkAddress(slot message.Slot) error {
	from := n.sites[slot.From]
	switch {
	case from == nil:
		return fmt.Errorf("the notice is from node %d, which is not in the fleet", slot.From)
	case slot.Kind.FromGround() != (from == n.ground), from.Role == message.Relay && slot.Kind != message.KindStock,
		(slot.Kind == message.KindCharter) != (slot.To == message.Everyone):
		return fmt.Errorf("%s may not send this notice of kind %d", from.Name, slot.Kind)
	case slot.Kind == message.KindStock:
		// Any site may need one, for its signals.
	case n.self.Role != message.Relay && slot.To != n.self.Node && slot.To != message.Everyone:
		return fmt.Errorf("the notice is for node %d, not for %s", slot.To, n.self.Name)
	}
	return nil
}

func (held *notice) passedBy(peer *site) {
	if peer != nil && !slices.Contains(held.passed, peer.Node) {
		held.passed = append(held.passed, peer.Node)
	}
}

// isNews reports whether a notice should replace what its slot holds. direct
// is set if it came straight from its sender.
func (n *Node) isNews(fresh *notice, direct bool) bool {
	r := n.notices.route(fresh.Slot)
	known := r.slots[fresh.Slot]
	switch {
	case fresh.Slot.Kind == message.KindCharter:
		charter, err := wire.Decode[message.Charter](fresh.Body)
		return err == nil && charter.Version > n.charter.Version && charter.Ground().Node == n.ground.Node
	case fresh.Slot.From == n.self.Node:
		return false
	case fresh.stock != nil && known != nil && fresh.stock.Incarnation != known.stock.Incarnation:
		return direct || fresh.stock.follows(known.stock, n.Now())
	case known != nil:
		return fresh.Stamp.Compare(known.Stamp) > 0
	default:
		return !r.below(fresh) || fresh.Slot.To == n.self.Node
	}
}

// below reports whether the sender has since withdrawn a notice.
func (r *routeNotices) below(held *notice) bool {
	return !held.Slot.Kind.Standing() && held.Stamp.Compare(r.floor) < 0
}

func (n *Node) saveNotice(held *notice) {
	var batch disk.Batch
	batch.Set(noticeKey(held.Slot), held.sealed)
	n.config.KV.Write(&batch)
}

// keep puts a notice in its slot, acts on it, and queues it for the neighbours.
func (n *Node) keep(held *notice) {
	r := n.notices.route(held.Slot)
	if old := r.slots[held.Slot]; old != nil {
		old.gone = true
	}
	r.slots[held.Slot] = held
	if held.Floor.Compare(r.floor) > 0 {
		r.floor = held.Floor
		n.dropWithdrawn(r)
	}
	n.actOn(held)
	for _, peer := range n.neighbours {
		n.offer(held, peer)
	}
}

func (n *Node) dropWithdrawn(r *routeNotices) {
	var batch disk.Batch
	for _, slot := range sortedSlots(r.slots) {
		held := r.slots[slot]
		if waiting := slot.To == n.self.Node && n.active() && !held.handled; r.below(held) && !waiting {
			held.gone = true
			delete(r.slots, slot)
			batch.Delete(noticeKey(slot))
		}
	}
	if len(batch.Changes) > 0 {
		n.config.KV.Write(&batch)
	}
}

func (n *Node) actOn(held *notice) {
	switch slot := held.Slot; {
	case slot.Kind == message.KindCharter:
		if charter, err := wire.Decode[message.Charter](held.Body); err == nil {
			n.adopt(charter)
			for _, peer := range n.neighbours {
				n.offerAll(peer)
			}
			n.postStock(true)
		}
	case slot.From == n.self.Node:
	case slot.Kind == message.KindStock:
		n.believe(n.sites[slot.From], held.stock)
	case slot.Kind == message.KindShipment:
		shipment, err := wire.Decode[message.Shipment](held.Body)
		if cluster := n.sites[slot.To]; err == nil && cluster != nil && cluster != n.ground {
			cluster.shipped = held.Stamp
			n.want(cluster, shipment)
		}
	case slot.To == n.self.Node:
		n.loop.Post(func() { n.deliver(held) })
	}
}

func (n *Node) deliverAll() {
	for _, held := range slices.Backward(n.notices.all()) {
		n.deliver(held)
	}
}

func (n *Node) deliver(held *notice) {
	receive := n.notices.handlers[held.Slot.Kind]
	if n.active() && receive != nil && held.Slot.To == n.self.Node && !held.handled && !held.gone {
		receive(held.Notice, func() { held.handled = true })
	}
}
