// Package message defines what the ground and the clusters tell each other.
//
// Small signed notices carry intents, shipments and reports. Pieces carry the
// bytes of patches, and prove themselves by hash.
package message

import (
	"cmp"
	"errors"
	"fmt"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/wire"
)

// Kind says what a notice's body is. The numbers are part of the wire format.
type Kind uint8

// Kinds that the ground sends.
const (
	KindIntent   Kind = 1
	KindShipment Kind = 2
	KindCharter  Kind = 3
	KindReceipt  Kind = 4
	KindEpoch    Kind = 5
	KindRequest  Kind = 6
)

// Kinds that the ground receives.
const (
	KindReport Kind = 16
	KindStock  Kind = 17
	KindLog    Kind = 18
	KindPlea   Kind = 19
	KindAnswer Kind = 20
)

// FromGround reports whether only the ground may send this kind.
func (k Kind) FromGround() bool { return k < KindReport }

// Standing reports whether this kind states how things are, and so is only
// ever replaced. The others are offered until the far end confirms them. A plea
// stands because its sender has lost the stamps that would retire it.
func (k Kind) Standing() bool {
	switch k {
	case KindShipment, KindCharter, KindReceipt, KindReport, KindStock, KindPlea:
		return true
	default:
		return false
	}
}

// Everyone addresses a notice to the whole fleet.
const Everyone contact.Node = 0

// Slot is a place that holds one notice: a newer one replaces an older one in
// every queue. Notices that must all arrive need different keys.
type Slot struct {
	_        struct{} `cbor:",toarray"`
	Kind     Kind
	From, To contact.Node
	Key      string
}

// Stamp orders one site's notices without a clock.
type Stamp struct {
	_ struct{} `cbor:",toarray"`
	// Epoch and Term are those of the sender's replicated group.
	Epoch, Term uint64
	Count       uint64
}

// Compare orders stamps, oldest first.
func (s Stamp) Compare(other Stamp) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Term, other.Term), cmp.Compare(s.Count, other.Count))
}

// Notice is a small message from one site, signed by it.
type Notice struct {
	Slot  Slot   `cbor:"1,keyasint"`
	Stamp Stamp  `cbor:"2,keyasint"`
	Body  []byte `cbor:"3,keyasint"`
	// Floor withdraws the sender's earlier notices to the same site that are
	// stamped below it, except standing ones. It lets relays forget them.
	Floor Stamp `cbor:"4,keyasint,omitzero"`
}

// Trust signs as this site and checks the others' signatures.
type Trust interface {
	Sign(data []byte) (signature []byte)
	// Verify reports whether a site signed data. It is false for a site or a
	// key that no adopted charter has named yet.
	Verify(from contact.Node, data, signature []byte) bool
	// VerifyCharter reports whether the ground signed data, which holds
	// charter. The key may be one that only this charter vouches for.
	VerifyCharter(charter Charter, data, signature []byte) bool
	// Adopt takes up the keys in a verified charter.
	Adopt(charter Charter)
}

const noticeFormat = 1

type sealed struct {
	_         struct{} `cbor:",toarray"`
	Format    uint8
	Notice    []byte
	Signature []byte
}

// ErrUnverified is returned by Open for a notice that is well formed but not
// signed by a known key of its sender.
var ErrUnverified = errors.New("the notice's signature does not verify")

// Seal signs a notice and returns its wire form.
func Seal(notice Notice, trust Trust) []byte {
	data := wire.Encode(notice)
	return wire.Encode(sealed{Format: noticeFormat, Notice: data, Signature: trust.Sign(data)})
}

// Open returns the notice in what Seal made, if its sender signed it.
func Open(data []byte, trust Trust) (Notice, error) {
	outer, notice, err := unseal(data)
	if err != nil {
		return Notice{}, err
	}
	var signed bool
	if notice.Slot.Kind == KindCharter {
		charter, err := wire.Decode[Charter](notice.Body)
		if err != nil {
			return Notice{}, err
		}
		signed = trust.VerifyCharter(charter, outer.Notice, outer.Signature)
	} else {
		signed = trust.Verify(notice.Slot.From, outer.Notice, outer.Signature)
	}
	if !signed {
		return Notice{}, ErrUnverified
	}
	return notice, nil
}

// Reopen returns a notice that this node verified before storing it.
func Reopen(data []byte) (Notice, error) {
	_, notice, err := unseal(data)
	return notice, err
}

func unseal(data []byte) (sealed, Notice, error) {
	outer, err := wire.Decode[sealed](data)
	if err != nil {
		return sealed{}, Notice{}, err
	}
	if outer.Format != noticeFormat {
		return sealed{}, Notice{}, fmt.Errorf("notice format %d is not the %d that this version reads", outer.Format, noticeFormat)
	}
	notice, err := wire.Decode[Notice](outer.Notice)
	return outer, notice, err
}
