package transfer

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// A bundle spans one custody hop: its source is the custodian and its
// destination the next one. What must hold from end to end is in the payload,
// which is signed or proves itself by hash. So a piece for many clusters is one
// bundle, and a relay that knows only BPv7 can carry it between custodians.
const (
	AdminService  = 0
	NoticeService = 1
	PieceService  = 2
	PartService   = 3

	PieceBlockType = bundle.PieceBlock
	// MaxBound is far more clusters than share one hop.
	MaxBound = 4096
)

// PieceBlock is the extension block of a bundle that carries a piece.
type PieceBlock struct {
	Class link.Class `cbor:"1,keyasint,omitempty"`
	// Bound lists the clusters for which custody passes. A spare copy has none.
	Bound []pieces.Bound `cbor:"2,keyasint,omitempty"`
}

func (b PieceBlock) Priority() message.Priority { return fleet.PriorityOf(b.Class) }

// encodedBlock spares a run of bundles with one block from encoding it each time.
type encodedBlock struct {
	PieceBlock
	raw []byte
}

func (e *encodedBlock) encode(block PieceBlock) []byte {
	if e.raw == nil || e.Class != block.Class || !slices.Equal(e.Bound, block.Bound) {
		*e = encodedBlock{block, wire.Encode(block)}
	}
	return e.raw
}

func (c *Channel) envelope(service, number uint64, created time.Time) bundle.Bundle {
	b := bundle.Bundle{
		Flags: bundle.NoFragment, CRC: bundle.CRC16, Lifetime: bundle.Forever,
		Destination: bundle.IPN(c.peer.Node, service), Source: bundle.IPN(c.end.Fleet.Self.Node, service),
		// No clock, restart or old disk can make two bundles to one node share an id.
		Created: bundle.Time(created), Sequence: uint64(c.end.Incarnation)<<32 ^ uint64(c.peer.Node)<<22 ^ number,
	}
	if b.Created == 0 {
		b.SetAge(0)
	}
	return b
}

// pieceBuffer holds a piece and its proof until they are framed.
type pieceBuffer [message.PieceSize + 2<<10]byte

var pieceBuffers = sync.Pool{New: func() any { return new(pieceBuffer) }}

// Frame gives the same bytes each time for one flight, as the link's repair needs.
func (c *Channel) Frame(f *Flight) (link.Outgoing, bool) {
	out := link.Outgoing{Tag: f.number, Class: f.Precedence}
	var b bundle.Bundle
	if f.Notice != nil {
		signed, ok := c.end.Flood.Payload(f.Notice)
		if !ok {
			return out, false
		}
		service := uint64(NoticeService)
		if f.Notice.IsPart() {
			service = PartService
		}
		b = c.envelope(service, f.number, f.Created)
		b.Payload = signed
	} else {
		buffer, _ := pieceBuffers.Get().(*pieceBuffer)
		defer pieceBuffers.Put(buffer)
		encoded, ok := c.end.Store.ReadInto(buffer[:], f.Patch, f.Index)
		piece, err := message.ParsePiece(encoded)
		if !ok || err != nil {
			return out, false
		}
		b = c.envelope(PieceService, f.number, f.Created)
		b.SetBlock(PieceBlockType, c.lastBlock.encode(PieceBlock{Class: f.Class, Bound: f.Bound}))
		b.Payload, out.Phantom = encoded, message.PieceLen(f.Patch.Size, f.Index)-len(piece.Data)
	}
	b.SetCustody(bundle.Custody{Number: f.number, Series: uint64(c.end.Incarnation), Custodian: bundle.IPN(c.end.Fleet.Self.Node, AdminService)})
	out.Bytes = b.Encode()
	return out, true
}

// Receive takes a bundle from the site, and hands on the piece in it, if any.
func (c *Channel) Receive(data []byte, piece func(rawBlock, encoded []byte, answer func(accept bool)) error) error {
	b, err := bundle.Decode(data)
	switch {
	case err != nil:
		return err
	case b.Source.Node != uint64(c.peer.Node) || b.Destination.Node != uint64(c.end.Fleet.Self.Node):
		return fmt.Errorf("the bundle is from %v to %v", b.Source, b.Destination)
	case b.Flags&bundle.AdminRecord != 0:
		return c.ReceiveSignal(b.Payload)
	}
	custody, ok := b.Custody()
	if !ok || custody.Series == 0 || custody.Number > maxNumber {
		return errors.New("the bundle has no usable custody block")
	}
	answer := func(accept bool) { c.answer(custody, accept) }
	switch b.Destination.Service {
	case NoticeService:
		c.end.Checker.Receive(b.Payload, c.peer, func(err error) {
			if err != nil {
				c.end.Loop.Log().Warn("dropped a bundle", "from", c.peer.Name, "error", err)
				return
			}
			c.end.KV.Sync(func() { answer(true) })
		})
		return nil
	case PartService:
		c.end.Checker.ReceivePart(b.Payload, c.peer, func(accept bool) {
			answer(accept)
			c.hurryAfter(len(data), partsPerSignal)
		}, func(err error) {
			if err != nil {
				c.end.Loop.Log().Warn("dropped a bundle", "from", c.peer.Name, "error", err)
			}
		})
		return nil
	case PieceService:
		raw, _ := b.Block(PieceBlockType)
		return piece(raw, b.Payload, func(accept bool) {
			answer(accept)
			if c.peer.Role == message.Relay && c.peer.Storage > 0 {
				c.hurryAfter(message.PieceSize, c.peer.Storage/signalsPerStorage)
			}
		})
	default:
		return fmt.Errorf("the bundle is for unknown service %d", b.Destination.Service)
	}
}
