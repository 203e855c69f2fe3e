package flood

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// The parts of a fetched file are signed and encrypted as notices are, but are too
// many to flood or to keep in memory. Each goes to the first neighbour that takes
// custody of it, behind all other traffic, and its last holder then forgets it.
// What is lost on the way is for the cluster to send again.

// PartStore is where a relay keeps parts.
type PartStore interface {
	Parts() []string
	KeepPart(key string, signed []byte, done func(stored bool))
	ReadPart(key string) ([]byte, bool)
	DropPart(key string)
}

type parts struct {
	// waiting are by Slot.Key. At a relay that is the store's key, and Signed is nil.
	waiting map[string]*Notice
	store   PartStore
	// handed is a cluster's, by the same keys.
	handed map[string]func()
	// refusing has the neighbours that are sent no parcels for now.
	refusing map[contact.Node]bool
	// receive is the ground's.
	receive func(part message.Notice, answer func(accept bool))
}

// IsPart reports whether a notice is a part of a file.
func (held *Notice) IsPart() bool { return held.Slot.Kind == message.KindPart }

// LoadParts takes up those that a relay holds.
func (f *Flood) LoadParts(store PartStore) {
	f.parts.store = store
	for _, key := range store.Parts() {
		f.offerPart(f.newPart(key))
	}
	for _, held := range f.all() {
		if held.Slot.Kind == message.KindReceipt {
			f.dropArrived(held)
		}
	}
}

// dropArrived lets a relay forget the parts that a passing receipt shows. Their
// custody signals may have been lost, or meant for its last incarnation.
func (f *Flood) dropArrived(passing *Notice) {
	if len(f.parts.waiting) == 0 {
		return
	}
	receipt, err := wire.Decode[message.Receipt](passing.Body)
	prefix := storeKey(passing.Slot.To, "")
	for _, stored := range slices.Clone(f.parts.store.Parts()) {
		if key, ok := strings.CutPrefix(stored, prefix); ok && err == nil && receipt.Covers(key) {
			f.dropPart(stored)
		}
	}
}

func storeKey(cluster contact.Node, key string) string { return fmt.Sprintf("%d/%s", cluster, key) }

// HandleParts registers the ground's receiver. Every replica is given what it hears.
func (f *Flood) HandleParts(receive func(part message.Notice, answer func(accept bool))) {
	f.parts.receive = receive
}

// PostPart offers a part until a neighbour takes custody, and then calls handed.
func (f *Flood) PostPart(key string, body []byte, handed func()) {
	f.WithdrawPart(key)
	held := f.newPart(key)
	held.Signed = f.SignOnce(held.Slot, body)
	f.parts.handed[key] = handed
	f.offerPart(held)
}

// WithdrawPart stops offering one.
func (f *Flood) WithdrawPart(key string) {
	if held := f.parts.waiting[key]; held != nil {
		held.gone, held.Signed = true, nil
		delete(f.parts.waiting, key)
		delete(f.parts.handed, key)
	}
}

func (f *Flood) newPart(key string) *Notice {
	slot := message.Slot{Kind: message.KindPart, From: f.fleet.Self.Node, To: f.fleet.Ground.Node, Key: key}
	sender, _, _ := strings.Cut(key, "/")
	site, _ := strconv.ParseUint(sender, 10, 64) // a cluster's own keys name none
	return &Notice{site: site, Notice: message.Notice{Slot: slot, Priority: new(message.Bulk)}, parcelLine: parcelLine(key), crateLine: crateLine(key)}
}

func (f *Flood) offerPart(held *Notice) {
	f.parts.waiting[held.Slot.Key] = held
	for _, peer := range f.fleet.Neighbours {
		f.Offer(held, peer)
	}
}

func (f *Flood) offerParts(peer *fleet.Site) {
	for _, held := range sorted.Values(f.parts.waiting) {
		f.Offer(held, peer)
	}
}

// takesParts keeps them from a relay that would not know them, and from going
// round among relays when this one can reach the ground itself.
func (f *Flood) takesParts(peer *fleet.Site) bool {
	ground := f.fleet.Ground
	direct := f.fleet.Self.Role == message.Relay && slices.Contains(f.fleet.Self.Onward, ground)
	return peer == ground || !direct && peer.Role == message.Relay && peer.Level >= level.Second && peer.Reaches[ground.Node]
}

// CanSendParts reports whether any neighbour would take one.
func (f *Flood) CanSendParts() bool { return slices.ContainsFunc(f.fleet.Neighbours, f.takesParts) }

// Payload is what a notice's bundle carries. It is false for a part that is gone.
func (f *Flood) Payload(held *Notice) ([]byte, bool) {
	if held.Signed != nil || held.gone {
		return held.Signed, held.Signed != nil
	}
	signed, ok := f.parts.store.ReadPart(held.Slot.Key)
	if !ok {
		f.dropPart(held.Slot.Key)
	}
	return signed, ok
}

func (f *Flood) dropPart(key string) {
	f.WithdrawPart(key)
	f.parts.store.DropPart(key)
}

// Accepted notes that a neighbour has taken custody of a notice.
func (f *Flood) Accepted(held *Notice, peer *fleet.Site) {
	held.PassedBy(peer)
	if !held.IsPart() || held.gone {
		return
	}
	handed := f.parts.handed[held.Slot.Key]
	f.dropPart(held.Slot.Key)
	if handed != nil {
		handed()
	}
}

// giveUpPart is asked before each sending. The ground takes no inventory, so it cannot
// signal to a site that it has no link to, and a part that waited for that would keep
// its room for good. It is sent once and then taken for accepted: if it was lost, the cluster sends it again.
func (f *Flood) giveUpPart(held *Notice, peer *fleet.Site) bool {
	if !held.IsPart() || peer != f.fleet.Ground || slices.Contains(peer.Onward, f.fleet.Self) {
		return false
	}
	if !held.sentOneWay {
		held.sentOneWay = true
		return false
	}
	f.Accepted(held, peer)
	return true
}

// ReceivePart answers, now or later, unless the part is malformed.
func (f *Flood) ReceivePart(signed []byte, via *fleet.Site, answer func(accept bool)) error {
	_, signed, err := message.Admit(signed)
	if err != nil {
		return err
	}
	part, err := message.Verify(signed, f.config.Trust)
	if errors.Is(err, message.ErrUnverified) {
		// Its cluster has left, or has changed keys. Refused, it would take its holder's room for good.
		answer(true)
	}
	if err != nil {
		return err
	}
	return takePart(f, part, signed, via, answer)
}

// takePart is ReceivePart for one that has been verified.
func takePart(f *Flood, part message.Notice, signed []byte, via *fleet.Site, answer func(accept bool)) (err error) {
	switch {
	case part.Slot.Kind != message.KindPart || part.Slot.To != f.fleet.Ground.Node || f.fleet.Self.Role == message.Cluster:
		return errors.New("the bundle is no part of a file, or not for this site")
	case f.fleet.Self.Role == message.Relay:
		f.relayPart(storeKey(part.Slot.From, part.Slot.Key), signed, via, answer)
	case f.parts.receive != nil:
		if part, err = part.Decrypt(f.config.Trust); err != nil {
			answer(true)
			return err
		}
		f.parts.receive(part, answer)
	}
	return nil
}

func (f *Flood) relayPart(key string, signed []byte, via *fleet.Site, answer func(accept bool)) {
	if held, ok := f.parts.store.ReadPart(key); ok {
		// A part that was signed anew is overdue. Refused here, it is free to take another way.
		answer(bytes.Equal(held, signed))
		return
	}
	f.dropPart(key)
	f.parts.store.KeepPart(key, signed, func(stored bool) {
		answer(stored)
		if stored {
			f.WithdrawPart(key)
			held := f.newPart(key)
			held.PassedBy(via)
			f.offerPart(held)
		}
	})
}

// PaysOnward reports whether a neighbour could get a part to the ground only over a link that has a price.
func (f *Flood) PaysOnward(peer *fleet.Site) bool {
	return !f.leadsHome(peer, func(from, to *fleet.Site) bool {
		return from == f.fleet.Self || f.hasFreeWay(from, to, func(b contact.Bearer) bool { return !b.Paid() })
	})
}
