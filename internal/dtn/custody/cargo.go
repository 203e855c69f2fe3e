package custody

import (
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/protocol/message"
)

// These methods give a cluster's intake the patches that have arrived.

// OnPieces registers the callback for a new shipment, or a patch's last piece.
func (n *Node) OnPieces(f func()) { n.onPieces = f }

// OnAnyPiece registers the callback for each batch of pieces that is stored.
func (n *Node) OnAnyPiece(f func()) { n.onAnyPiece = f }

// Shipment is the newest one for this cluster.
func (n *Node) Shipment() message.Shipment { return n.fleet.Self.Shipment }

// Received is how many bytes of a patch are here, and whether all are.
func (n *Node) Received(id digest.Sum) (bytes int64, all bool) {
	p := n.hold.Find(id.Short())
	if p == nil {
		return 0, false
	}
	return pieces.Bytes(p.Size, p.Held), p.Held.Count() == p.Count
}

// Reader reads a patch's pieces. Unlike the node, it may be used off the loop.
func (n *Node) Reader(named message.Patch) func(index int) ([]byte, bool) {
	p := &pieces.Patch{ID: named.ID, Size: named.Size}
	return func(index int) ([]byte, bool) {
		encoded, ok := n.config.Blobs.Get(p.BlobKey(index))
		if !ok {
			return nil, false
		}
		piece, err := message.ParsePiece(encoded)
		return piece.Data, err == nil
	}
}

// SetBuilt says whether a patch has done its work. If so, its pieces are
// deleted, and count as held so that nobody sends them again. A relay keeps
// them, for others.
func (n *Node) SetBuilt(id digest.Sum, built bool) {
	if p := n.hold.Find(id.Short()); n.fleet.Self.Role == message.Cluster && p != nil && p.Built != built {
		// If the release came by another way, relays are still sending this one.
		lazy := built && p.Held.Count() == p.Count
		p.Built = built
		if built {
			n.hold.Discard(p, p.Held)
		}
		n.postInventory(lazy)
	}
}

// Reject tells the ground that a patch does not apply here.
func (n *Node) Reject(id digest.Sum) {
	if p := n.hold.Find(id.Short()); p != nil {
		p.Rejected = true
		n.postInventory(false)
	}
}

// Recheck reads all of a patch's pieces, and forgets those that are damaged.
func (n *Node) Recheck(id digest.Sum) {
	if p := n.hold.Find(id.Short()); p != nil {
		for index := range p.Count {
			n.hold.Read(p, index)
		}
	}
}

// lingerTime is about how long a fix takes to run and be reported. Until then, the next release may still be patched from one that it passed.
const lingerTime = 3 * time.Minute

// dropRecalled deletes what the ground has recalled from this cluster, given the jobs of the last shipment. A patch that another of
// its app has passed goes only after lingerTime. It reports whether such a one is wanted again, since senders take it for deleted.
func (n *Node) dropRecalled(old []*fleet.Job) (back bool) {
	drop := func(p *pieces.Patch) {
		if len(p.Wanted) == 0 && len(p.Claims) == 0 && !p.Lingers {
			n.hold.Discard(p, p.Held)
		}
	}
	for _, j := range old {
		for _, p := range j.Patches {
			if len(p.Wanted) == 0 && len(p.Held) > 0 && !j.Unasked && len(n.fleet.Self.JobsOf(j.App)) > 0 {
				p.Lingers = true
				n.loop.After(lingerTime, func() {
					p.Lingers = false
					drop(p)
					n.postInventory(true)
				})
			}
		}
	}
	for _, p := range n.hold.All() {
		if len(p.Wanted) > 0 {
			back, p.Lingers = back || p.Lingers, false
		}
		drop(p)
	}
	return back
}
