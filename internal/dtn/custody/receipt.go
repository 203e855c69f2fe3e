package custody

import (
	"bytes"
	"errors"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// hashAside is the size from which a piece takes long enough to hash that it is
// worth doing off the loop.
const hashAside = 32 << 10

// receipts are the pieces that have come over links and are not yet stored.
type receipts struct {
	// unchecked pieces are stored in the order in which they came, so that
	// custody signals stay a few ranges.
	unchecked []*receipt
	// Bundles come in runs with one block, which is decoded once.
	rawBlock []byte
	block    transfer.PieceBlock
	// refused, if set, is told why a piece was not kept.
	refused func(error)
}

// receipt is a piece that has come. Its id is zero if it proves none.
type receipt struct {
	encoded []byte
	piece   message.Piece
	id      digest.Sum
	block   transfer.PieceBlock
	done    func(stored bool)

	from    *fleet.Site
	checked bool
}

func newReceipt(encoded []byte, block transfer.PieceBlock, done func(stored bool)) (*receipt, error) {
	piece, err := message.ParsePiece(encoded)
	return &receipt{encoded: encoded, piece: piece, block: block, done: done}, err
}

func (r *receipt) prove() {
	if id, ok := r.piece.PatchID(); ok {
		r.id = id
	}
}

// receivePieceFrom answers later, unless the piece proves to be malformed.
func (n *Node) receivePieceFrom(peer *fleet.Site, rawBlock, encoded []byte, answer func(accept bool)) error {
	in := &n.receipts
	if in.rawBlock == nil || !bytes.Equal(rawBlock, in.rawBlock) {
		block, err := wire.Decode[transfer.PieceBlock](rawBlock)
		if err != nil {
			return err
		}
		in.rawBlock, in.block = bytes.Clone(rawBlock), block
	}
	r, err := newReceipt(encoded, in.block, answer)
	if err != nil {
		return err
	}
	r.from, in.unchecked = peer, append(in.unchecked, r)
	checked := func() {
		for r.checked = true; len(in.unchecked) > 0 && in.unchecked[0].checked; {
			first := in.unchecked[0]
			in.unchecked[0], in.unchecked = nil, in.unchecked[1:]
			n.takeFromLink(first)
		}
	}
	if len(encoded) >= hashAside {
		n.loop.Go(r.prove, checked)
	} else {
		r.prove()
		checked()
	}
	return nil
}

func (n *Node) takeFromLink(r *receipt) {
	arrived, err := n.take(r)
	if arrived.Refused {
		r.done(false)
		n.postInventory(true)
	} else if err != nil {
		n.loop.Log().Warn("dropped a bundle", "from", r.from.Name, "error", err)
		return
	}
	arrived.From = r.from.Node
	if n.config.Observe != nil {
		n.config.Observe(arrived)
	}
}

// receivePiece checks and stores a piece. Unless it fails, it calls done later.
func (n *Node) receivePiece(encoded []byte, block transfer.PieceBlock, done func(stored bool)) (Arrived, error) {
	r, err := newReceipt(encoded, block, done)
	if err != nil {
		return Arrived{}, err
	}
	r.prove()
	return n.take(r)
}

// take names a piece by what its proof hashes to, and never by its sender's word. So
// a relay cannot put other bytes into a patch that a shipment lists.
func (n *Node) take(r *receipt) (_ Arrived, err error) {
	block := r.block
	if r.id.IsZero() || n.fleet.Self == n.fleet.Ground || len(block.Bound) > transfer.MaxBound {
		return Arrived{}, errors.New("the piece is malformed, or not for this site")
	}
	p := n.hold.Patch(r.id, r.piece.Size)
	if p == nil {
		return Arrived{}, errors.New("the piece's patch has another's short id")
	}
	if n.fleet.Self.Role == message.Cluster {
		block.Bound = n.ownBound(block.Bound)
	}
	index := int(r.piece.Index)
	arrived := Arrived{Patch: r.id, Index: index, Bytes: message.PieceLen(p.Size, index), Spare: block.Class == link.Spare}
	arrived.Again, err = n.hold.Keep(&pieces.Arrival{Patch: p, Index: index, Bound: block.Bound, Done: r.done}, r.encoded, block.Priority())
	arrived.Refused = err != nil
	if arrived.Refused && n.receipts.refused != nil {
		n.receipts.refused(err)
	}
	n.hold.Tidy(p)
	return arrived, err
}

// ownBound makes a cluster keep a piece until a newer shipment leaves it out.
func (n *Node) ownBound(given []pieces.Bound) []pieces.Bound {
	own := pieces.Bound{Cluster: n.fleet.Self.Node, Stamp: n.fleet.Self.Shipped}
	for _, to := range given {
		if to.Cluster == own.Cluster {
			own = to
		}
	}
	return []pieces.Bound{own}
}
