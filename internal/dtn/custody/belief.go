package custody

import (
	"slices"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
)

// belief is what another site holds, by its stock and its signals since.
type belief struct {
	has  map[digest.Short]spans
	owes map[digest.Short]claims
	// stockAt is when its latest stock was taken, and knownAt the latest
	// moment at which has is known to have been true.
	stockAt, knownAt time.Time
	// silent, once worked out, is when it will have missed two contacts.
	silent      time.Time
	incarnation uint32
	seenCharter uint64
	// spoke is set by each stock, and cleared as a contact to the site opens.
	spoke           bool
	seenShipment    message.Stamp
	custody, cached int64
	// reserved and status are a relay's, for its own program.
	reserved int64
	status   []byte
}

// claims says which pieces of a patch a relay has custody of, for each cluster.
type claims []claim

type claim struct {
	bound
	pieces spans
}

// bound names a cluster that a piece is bound for. Any shipment to it that is
// newer than Stamp and leaves the patch out is a recall.
type bound struct {
	_       struct{} `cbor:",toarray"`
	Cluster contact.Node
	Stamp   message.Stamp
}

func (c claims) of(cluster contact.Node) spans {
	for _, one := range c {
		if one.Cluster == cluster {
			return one.pieces
		}
	}
	return nil
}

func (c claims) with(to bound, index int) claims {
	k := slices.IndexFunc(c, func(one claim) bool { return one.Cluster == to.Cluster })
	if k < 0 {
		k, c = len(c), append(c, claim{bound: to})
	}
	if to.Stamp.Compare(c[k].Stamp) > 0 {
		c[k].Stamp = to.Stamp
	}
	c[k].pieces.add(index, index+1)
	return c
}

func (c claims) all() (pieces spans) {
	for _, one := range c {
		pieces = pieces.or(one.pieces)
	}
	return pieces
}

// note records a piece that the site has accepted.
func (b *belief) note(f *flight) {
	has := b.has[f.patch.short]
	has.add(f.index, f.index+1)
	b.has[f.patch.short] = has
	for _, to := range f.bound {
		b.owes[f.patch.short] = b.owes[f.patch.short].with(to, f.index)
	}
	b.knownAt = later(b.knownAt, f.arrives)
}

// believe replaces what was known of a site with its new stock.
func (n *Node) believe(from *site, s *stock) {
	taken := time.UnixMilli(s.At)
	restarted, charterLost := from.incarnation != s.Incarnation, s.Charter < from.seenCharter
	from.belief = belief{
		has: make(map[digest.Short]spans, len(s.Holdings)), owes: map[digest.Short]claims{},
		stockAt: taken, knownAt: taken, spoke: true, incarnation: s.Incarnation,
		seenCharter: s.Charter, seenShipment: s.Shipment, custody: s.Custody, cached: s.Cached, reserved: s.Reserved, status: s.Status,
	}
	for _, h := range s.Holdings {
		from.has[h.Patch] = h.Pieces.spans()
		for _, o := range h.Owed {
			from.owes[h.Patch] = append(from.owes[h.Patch], claim{bound{Cluster: o.Cluster}, o.Pieces.spans()})
		}
	}
	from.landed = slices.DeleteFunc(from.landed, func(f *flight) bool { return taken.After(f.arrives.Add(landingTime)) })
	for _, f := range from.landed {
		if !from.has[f.patch.short].has(f.index) {
			from.note(f)
		}
	}
	if signal := s.Signals[n.self.Node]; signal != nil {
		if err := n.receiveSignal(from, signal); err != nil {
			n.loop.Log().Warn("dropped a signal", "from", from.Name, "error", err)
		}
	}
	n.settleFlights(from, taken)
	if restarted || charterLost {
		n.offerAgain(from)
	}
	if n.onStatus != nil && from.Role == message.Relay && s.Status != nil {
		n.onStatus()
	}
	if from.Role == message.Cluster || from.served() {
		n.releaseDelivered(from)
		n.checkShipmentSeen(from)
		if n.onRejected != nil && len(s.Rejected) > 0 {
			n.onRejected(from.Node, s.Rejected)
		}
	}
	if from.open && from.quietUntil > 0 && taken.After(from.contact.Start.Add(-stockWait)) {
		from.quietUntil, from.fresh = 0, false
	}
	n.changed(from)
}

// lacks is the pieces of a patch that a cluster is not known to have.
func (n *Node) lacks(cluster *site, p *patch) spans {
	has, listed := cluster.has[p.short]
	if !listed && n.self != n.ground && cluster.seenShipment.Compare(cluster.shipped) > 0 {
		// It has seen a newer shipment than this node, which no longer wants the patch.
		return nil
	}
	return whole(p.count).minus(has)
}

// silentFrom is when a relay counts as out of service if no stock has come.
// One missed contact is only weather.
func (n *Node) silentFrom(relay *site) time.Time {
	if relay.silent.IsZero() {
		relay.silent = later(relay.stockAt, n.Now().Add(-n.loop.Elapsed()))
		for range 2 {
			heard, ok := n.Arrival(relay.Node, n.self.Node, relay.silent.Add(2*refreshGap))
			if relay.silent = heard.Add(landingTime); !ok {
				relay.silent = contact.Forever
				break
			}
		}
	}
	return relay.silent
}
