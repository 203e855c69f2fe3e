package custody

import (
	"lodestar/internal/digest"
	"lodestar/internal/message"
)

// These methods give a cluster's intake the patches that have arrived.

// OnPieces registers the callback for a new shipment, or a patch's last piece.
func (n *Node) OnPieces(f func()) { n.onPieces = f }

// Shipment is the newest one for this cluster.
func (n *Node) Shipment() message.Shipment { return n.self.shipment }

// Received is how many bytes of a patch are here, and whether all are.
func (n *Node) Received(id digest.Sum) (bytes int64, all bool) {
	p := n.hold.patches[id.Short()]
	if p == nil {
		return 0, false
	}
	return bytesOf(p.size, p.held), p.held.count() == p.count
}

// Reader reads a patch's pieces. Unlike the node, it may be used off the loop.
func (n *Node) Reader(named message.Patch) func(index int) ([]byte, bool) {
	p := &patch{id: named.ID, size: named.Size}
	return func(index int) ([]byte, bool) {
		encoded, ok := n.config.Blobs.Get(p.blobKey(index))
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
	if p := n.hold.patches[id.Short()]; n.self.Role == message.Cluster && p != nil && p.built != built {
		if p.built = built; built {
			n.discard(p, p.held)
		}
		n.postStock(built)
	}
}

// Reject tells the ground that a patch does not apply here.
func (n *Node) Reject(id digest.Sum) {
	if p := n.hold.patches[id.Short()]; p != nil {
		p.rejected = true
		n.postStock(false)
	}
}

// Recheck reads all of a patch's pieces, and forgets those that are damaged.
func (n *Node) Recheck(id digest.Sum) {
	if p := n.hold.patches[id.Short()]; p != nil {
		for index := range p.count {
			n.read(p, index)
		}
	}
}

// dropUnwanted deletes what the ground has recalled from this cluster.
func (n *Node) dropUnwanted() {
	for _, p := range sortedValues(n.hold.patches) {
		if len(p.wanted) == 0 && len(p.claims) == 0 {
			n.discard(p, p.held)
		}
	}
}
