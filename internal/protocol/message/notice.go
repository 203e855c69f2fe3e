// Package message defines what the ground and the clusters tell each other.
//
// Small signed notices carry intents, shipments and reports. Pieces carry the
// bytes of patches, and prove themselves by hash. Every type here is a wire format:
// a CBOR key is never used again, and nothing keeps state or touches a disk.
package message

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/wire"
)

// Kind says what a notice's body is. The numbers are part of the wire format.
type Kind uint8

// Kinds that the ground sends.
const (
	KindIntent       Kind = 1
	KindShipment     Kind = 2
	KindCharter      Kind = 3
	KindReceipt      Kind = 4
	KindEpoch        Kind = 5
	KindRequest      Kind = 6
	KindMembers      Kind = 7
	KindPlan         Kind = 8
	KindPlanWanted   Kind = 9
	KindKeysReceipt  Kind = 11
	KindCrateReceipt Kind = 12
	KindCalendar     Kind = 13
	KindPagesWanted  Kind = 14
)

// Kinds that the ground receives.
const (
	KindReport       Kind = 16
	KindInventory    Kind = 17
	KindLog          Kind = 18
	KindEpochRequest Kind = 19
	KindAnswer       Kind = 20
	KindPlanCopy     Kind = 24
	KindWaybill      Kind = 27
	KindKeys         Kind = 61
	KindPart         Kind = 95
)

// KindSuccess goes from one cluster to another.
const KindSuccess Kind = 85

// FromGround reports whether only the ground may send this kind.
func (k Kind) FromGround() bool { return k < KindReport }

// Standing reports whether this kind states how things are, and so is only
// ever replaced. The others are offered until the far end confirms them. An epoch request
// stands because its sender has lost the stamps that would retire it.
func (k Kind) Standing() bool {
	switch k {
	case KindShipment, KindCharter, KindReceipt, KindReport, KindInventory, KindEpochRequest, KindSuccess, KindMembers, KindPlan, KindPlanCopy, KindPagesWanted,
		KindWaybill, KindCrateReceipt, KindKeysReceipt:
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
	Body  []byte `cbor:"3,keyasint,omitempty"`
	// Cutoff withdraws the sender's earlier notices to the same site that are
	// stamped below it, except standing ones. It lets relays forget them.
	Cutoff Stamp `cbor:"4,keyasint,omitzero"`
	// Encrypted is what Sign took out of Body, and only Decrypt puts back.
	Encrypted []byte `cbor:"21,keyasint,omitempty"`
	// Priority is set on a large notice, which then waits its turn among the pieces.
	Priority *Priority `cbor:"50,keyasint,omitempty"`
	// Yields is that of the work which a small notice serves. Unless it is Urgent, very many such notices give way to better work.
	Yields Priority `cbor:"51,keyasint,omitempty"`
}

// Trust signs and encrypts as this site, and checks the others' signatures.
type Trust interface {
	Cipher
	Sign(data []byte) (signature []byte)
	// Verify reports whether a site signed data. It is false for a site or a
	// key that no adopted charter has named yet.
	Verify(from contact.Node, data, signature []byte) bool
	// VerifyCharter reports whether the ground signed data, which holds
	// charter. The key may be one that only this charter vouches for.
	VerifyCharter(charter Charter, data, signature []byte) bool
	// Adopt takes up the keys in a verified charter.
	Adopt(charter Charter)
	// Versions counts the versions of its site's key that this node holds. It lacks the one in use unless held is above needed.
	Versions() (held, needed uint32)
}

const noticeFormat = 1

// MaxNotice bounds a signed notice, so that one bundle holds it, and one message on a LAN.
const MaxNotice = 15 << 20

// ErrTooLarge refuses a notice that could not be passed on.
var ErrTooLarge = fmt.Errorf("the notice is larger than %d bytes", MaxNotice)

type signed struct {
	_         struct{} `cbor:",toarray"`
	Format    uint8
	Notice    []byte
	Signature []byte
}

// ErrUnverified is returned by Verify for a notice that is well formed but not
// signed by a known key of its sender.
var ErrUnverified = errors.New("the notice's signature does not verify")

// Sign encrypts a notice if its two sites can, signs it, and returns its wire form.
func Sign(notice Notice, trust Trust) []byte {
	data := wire.Encode(notice.encrypt(trust))
	return wire.Encode(signed{Format: noticeFormat, Notice: data, Signature: trust.Sign(data)})
}

// Verify returns the notice in what Sign made, if its sender signed it. The signature
// covers the slot and the stamp, so a relay can neither redirect a notice nor make an old one look new.
func Verify(data []byte, trust Trust) (Notice, error) {
	outer, notice, err := parseSigned(data)
	if err != nil {
		return Notice{}, err
	}
	var signed bool
	if notice.Slot.Kind.Charters() {
		charter, err := notice.Charter()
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

// Charter is what a notice of a kind that Charters says of the fleet. A slice gives only its members.
func (n Notice) Charter() (Charter, error) {
	if n.Slot.Kind == KindCharter {
		return wire.Decode[Charter](n.Body)
	}
	slice, err := wire.Decode[MemberSlice](n.Body)
	return Charter{Version: slice.Version, Members: slice.Members, Retired: slice.Retired}, err
}

// ParseNotice returns a notice that this node verified before storing it.
func ParseNotice(data []byte) (Notice, error) {
	_, notice, err := parseSigned(data)
	return notice, err
}

// Admit is ParseNotice for bytes that come in. It also returns a copy of them as Sign
// wrote them: the signature does not cover its own wrapping, which anyone can pad.
func Admit(data []byte) (notice Notice, unpadded []byte, err error) {
	outer, notice, err := parseSigned(data)
	if err != nil {
		return Notice{}, nil, err
	}
	unpadded = wire.Encode(outer)
	if len(unpadded) > MaxNotice {
		return Notice{}, nil, ErrTooLarge
	}
	notice.Body, notice.Encrypted = within(unpadded, notice.Body), within(unpadded, notice.Encrypted)
	return notice, unpadded, nil
}

// within finds part's bytes in whole, so that whoever keeps both keeps one copy.
func within(whole, part []byte) []byte {
	if at := bytes.Index(whole, part); at >= 0 && len(part) > 0 {
		return whole[at : at+len(part) : at+len(part)]
	}
	return part
}

func parseSigned(data []byte) (signed, Notice, error) {
	outer, err := wire.Decode[signed](data)
	if err != nil {
		return signed{}, Notice{}, err
	}
	if outer.Format != noticeFormat {
		return signed{}, Notice{}, fmt.Errorf("notice format %d is not the %d that this version reads", outer.Format, noticeFormat)
	}
	notice, err := wire.Decode[Notice](outer.Notice)
	return outer, notice, err
}
