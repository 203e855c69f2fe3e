package custody

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
	"lodestar/internal/wire"
)

const (
	// maxIdleHoldings bounds how many patches that nobody wants a stock lists.
	maxIdleHoldings = 256
	// maxHoldings keeps a stock within one bundle.
	maxHoldings = 50_000
	// clockDoubt is how far ahead of this node a believable clock may be.
	clockDoubt = 10 * time.Minute
)

// stock is all that a relay or a cluster holds. Each one stands alone, so one
// mechanism mends lost signals, damage, eviction, and old or empty disks.
type stock struct {
	Incarnation uint32 `cbor:"1,keyasint"`
	// At is in Unix milliseconds. A wrong time costs a resend, or delays one.
	At      int64  `cbor:"2,keyasint"`
	Charter uint64 `cbor:"3,keyasint,omitempty"`
	// Shipment is the newest that a cluster has seen. Holdings lists all its
	// patches, even those of which nothing has arrived.
	Shipment message.Stamp `cbor:"4,keyasint,omitzero"`
	Holdings []holding     `cbor:"5,keyasint,omitempty"`
	// Rejected patches arrived whole, and did not apply.
	Rejected []digest.Short `cbor:"6,keyasint,omitempty"`
	Custody  int64          `cbor:"7,keyasint,omitempty"`
	Cached   int64          `cbor:"8,keyasint,omitempty"`
	// Signals are for senders that the site has no link back to.
	Signals map[contact.Node][]byte `cbor:"9,keyasint,omitempty"`
	// Reserved is the storage that a relay's program takes, and Status tells of it.
	Reserved int64  `cbor:"20,keyasint,omitempty"`
	Status   []byte `cbor:"21,keyasint,omitempty"`
}

type holding struct {
	_      struct{} `cbor:",toarray"`
	Patch  digest.Short
	Pieces runs
	Owed   []owedRuns
}

type owedRuns struct {
	_       struct{} `cbor:",toarray"`
	Cluster contact.Node
	Pieces  runs
}

// follows reports whether s is newer than a stock of another incarnation.
func (s *stock) follows(known *stock, now time.Time) bool {
	believable := now.Add(clockDoubt).UnixMilli()
	return s.At <= believable && (s.At > known.At || known.At > believable)
}

// postStock has the stock taken when a contact can next carry it.
func (n *Node) postStock(lazy bool) {
	if n.self == n.ground || !n.active() {
		return
	}
	p, isNew := n.posting(message.Slot{Kind: message.KindStock, From: n.self.Node, To: n.ground.Node})
	if isNew {
		p.make = func() []byte { return wire.Encode(n.takeStock()) }
	}
	n.queuePosting(p, lazy)
}

func (n *Node) takeStock() stock {
	s := stock{Incarnation: n.incarnation, At: n.Now().UnixMilli(), Charter: n.charter.Version, Shipment: n.self.shipped, Signals: n.routedSignals()}
	if n.self.Role == message.Relay {
		s.Custody, s.Cached = n.hold.pinned, n.hold.used-n.hold.pinned
		s.Reserved, s.Status = n.self.reserved, n.self.status
	}
	var idle []*patch
	for _, p := range sortedValues(n.hold.patches) {
		if p.rejected {
			s.Rejected = append(s.Rejected, p.short)
		}
		switch _, own := p.wanted[n.self.Node]; {
		case n.self.Role == message.Relay && len(p.held) == 0 && !own:
		case len(p.wanted) == 0 && len(p.claims) == 0:
			idle = append(idle, p)
		case len(s.Holdings) < maxHoldings:
			s.Holdings = append(s.Holdings, n.holdingOf(p))
		}
	}
	slices.SortStableFunc(idle, func(a, b *patch) int { return cmp.Compare(b.touched, a.touched) })
	for _, p := range idle[:min(len(idle), maxIdleHoldings)] {
		s.Holdings = append(s.Holdings, n.holdingOf(p))
	}
	return s
}

func (n *Node) holdingOf(p *patch) holding {
	h := holding{Patch: p.short, Pieces: p.held.runs()}
	if p.built {
		h.Pieces = whole(p.count).runs()
	}
	if n.self.Role == message.Relay {
		for _, c := range p.claims {
			h.Owed = append(h.Owed, owedRuns{Cluster: c.Cluster, Pieces: c.pieces.runs()})
		}
	}
	return h
}
