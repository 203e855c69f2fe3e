package sim

import (
	"bytes"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/keys"
)

// The simulated radio seals nothing. So where keys change, each bundle is marked with the start of
// its hop's key, and dropped if the receiver has another. Hellos go as bundles that are marked with zeros.
const hopMark = 4

type keyedLinks struct {
	link.Links
	hop *hop
}

// custodian is all that a store-and-forward node is to its links.
type custodian interface {
	link.User
	link.Borrower
	link.Overseer
}

// hop stands between the links and their user.
type hop struct {
	custodian
	links   link.Links
	ring    *keys.Ring
	greeter *link.Greeter
	// marks are those of edition.
	marks   map[contact.Node][]byte
	edition uint64
}

func keyed(links link.Links, ring *keys.Ring, elapsed func() time.Duration) link.Links {
	return keyedLinks{links, &hop{links: links, ring: ring, greeter: link.NewGreeter(ring, elapsed), marks: map[contact.Node][]byte{}}}
}

func (l keyedLinks) Start(user link.User) {
	l.hop.custodian = user.(custodian) //nolint:forcetypeassert // a relay that lies has no locksmith
	l.Links.Start(l.hop)
}

func (h *hop) mark(peer contact.Node) []byte {
	if h.edition != h.ring.Edition() {
		h.edition = h.ring.Edition()
		clear(h.marks)
	}
	if h.marks[peer] == nil {
		h.marks[peer] = bytes.Repeat([]byte{0xff}, hopMark)
		if key, has := h.ring.LinkKey(peer); has {
			h.marks[peer] = append([]byte{1}, key[1:hopMark]...)
		}
	}
	return h.marks[peer]
}

func (h *hop) Next(peer contact.Node, worst link.Class) (link.Outgoing, bool) {
	return h.next(peer, func() (link.Outgoing, bool) { return h.custodian.Next(peer, worst) })
}

func (h *hop) NextOn(peer contact.Node, offer link.Offer) (link.Outgoing, bool) {
	return h.next(peer, func() (link.Outgoing, bool) { return h.custodian.NextOn(peer, offer) })
}

func (h *hop) next(peer contact.Node, ask func() (link.Outgoing, bool)) (link.Outgoing, bool) {
	if hello := h.greeter.Due(peer, 1); len(hello) > 0 {
		return link.Outgoing{Class: link.Control, Bytes: slices.Concat(make([]byte, hopMark), hello)}, true
	}
	out, some := ask()
	out.Bytes = slices.Concat(h.mark(peer), out.Bytes)
	return out, some
}

// Ignored and Called are only for a replica.
func (h *hop) Ignored(peer contact.Node, ignored bool) {
	if watcher, ok := h.custodian.(link.Watcher); ok {
		watcher.Ignored(peer, ignored)
	}
}

func (h *hop) Called(peer contact.Node) {
	if callee, ok := h.custodian.(link.Callee); ok {
		callee.Called(peer)
	}
}

func (h *hop) Again(peer contact.Node, tag uint64) (link.Outgoing, bool) {
	out, some := h.custodian.Again(peer, tag)
	out.Bytes = slices.Concat(h.mark(peer), out.Bytes)
	return out, some
}

func (h *hop) Receive(peer contact.Node, data []byte) {
	switch mark, rest := data[:hopMark], data[hopMark:]; {
	case mark[0] == 1 && bytes.Equal(mark, h.mark(peer)):
		h.greeter.Heard(peer)
		h.custodian.Receive(peer, rest)
		return
	case mark[0] == 0:
		h.greeter.Take(peer, rest)
	}
	h.greeter.Doubt(peer)
	h.links.Wake(peer)
}
