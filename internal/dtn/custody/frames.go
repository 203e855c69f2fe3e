package custody

import (
	"errors"
	"fmt"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/link"
	"lodestar/internal/message"
	"lodestar/internal/wire"
)

// A bundle spans one custody hop: its source is the custodian and its
// destination the next one. What must hold from end to end is in the payload,
// which is signed or proves itself by hash. So a piece for many clusters is one
// bundle, and a relay that knows only BPv7 can carry it between custodians.
const (
	adminService  = 0
	noticeService = 1
	pieceService  = 2

	pieceBlockType = bundle.FirstPrivate + 8
	// maxBound is far more clusters than share one hop.
	maxBound = 4096
)

// pieceBlock is the extension block of a bundle that carries a piece.
type pieceBlock struct {
	Class link.Class `cbor:"1,keyasint,omitempty"`
	// Bound lists the clusters for which custody passes. A spare copy has none.
	Bound []bound `cbor:"2,keyasint,omitempty"`
}

func classOf(priority message.Priority) link.Class { return link.Urgent + link.Class(priority) }

func (b pieceBlock) priority() message.Priority {
	return message.Priority(min(max(b.Class, link.Urgent), link.Bulk) - link.Urgent)
}

func (n *Node) envelope(to *site, service, number uint64, created time.Time) bundle.Bundle {
	b := bundle.Bundle{
		Flags: bundle.NoFragment, CRC: bundle.CRC16, Lifetime: bundle.Forever,
		Destination: bundle.IPN(to.Node, service), Source: bundle.IPN(n.self.Node, service),
		// No clock, restart or old disk can make two bundles to one node share an id.
		Created: bundle.Time(created), Sequence: uint64(n.incarnation)<<32 ^ uint64(to.Node)<<22 ^ number,
	}
	if b.Created == 0 {
		b.SetAge(0)
	}
	return b
}

// frame gives the same bytes each time for one flight, as the link's repair needs.
func (n *Node) frame(to *site, f *flight) (link.Outgoing, bool) {
	out := link.Outgoing{Tag: f.number, Class: precedence(f.class, f.yields)}
	var b bundle.Bundle
	if f.notice != nil {
		b = n.envelope(to, noticeService, f.number, f.created)
		b.Payload = f.notice.sealed
	} else {
		encoded, ok := n.read(f.patch, f.index)
		piece, err := message.ParsePiece(encoded)
		if !ok || err != nil {
			return out, false
		}
		b = n.envelope(to, pieceService, f.number, f.created)
		b.SetBlock(pieceBlockType, wire.Encode(pieceBlock{Class: f.class, Bound: f.bound}))
		b.Payload, out.Phantom = encoded, message.PieceLen(f.patch.size, f.index)-len(piece.Data)
	}
	b.SetCustody(bundle.Custody{Number: f.number, Series: uint64(n.incarnation), Custodian: bundle.IPN(n.self.Node, adminService)})
	out.Bytes = b.Encode()
	return out, true
}

func (n *Node) receive(peer *site, data []byte) error {
	b, err := bundle.Decode(data)
	switch {
	case err != nil:
		return err
	case b.Source.Node != uint64(peer.Node) || b.Destination.Node != uint64(n.self.Node):
		return fmt.Errorf("the bundle is from %v to %v", b.Source, b.Destination)
	case b.Flags&bundle.AdminRecord != 0:
		return n.receiveSignal(peer, b.Payload)
	}
	custody, ok := b.Custody()
	if !ok || custody.Series == 0 || custody.Number > maxNumber {
		return errors.New("the bundle has no usable custody block")
	}
	answer := func(accept bool) { n.answer(peer, custody, accept) }
	switch b.Destination.Service {
	case noticeService:
		if _, err = n.receiveNotice(b.Payload, peer); err == nil {
			n.config.KV.Sync(func() { answer(true) })
		}
		return err
	case pieceService:
		raw, _ := b.Block(pieceBlockType)
		return n.receivePieceFrom(peer, raw, b.Payload, answer)
	default:
		return fmt.Errorf("the bundle is for unknown service %d", b.Destination.Service)
	}
}
