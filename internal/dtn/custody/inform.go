package custody

import (
	"time"

	"lodestar/internal/dtn/contact"
)

// Group is the replica group, which chooses the transmitter.
type Group interface {
	NoteHeard(neighbour uint64, waited time.Duration)
	NoteIgnored(neighbour uint64, ignored bool)
	JudgeBehind(behind func(neighbour uint64, then func()))
	NoteStored(err error)
	NoteKeys(held, inUse uint32)
}

// Inform tells a group from now on whom this replica hears, who does not hear it, when it cannot store a piece,
// and which keys it has.
func (n *Node) Inform(group Group) {
	n.receipts.refused = group.NoteStored
	n.noteKeys = func() { group.NoteKeys(n.config.Trust.Versions()) }
	n.noteKeys()
	group.JudgeBehind(func(neighbour uint64, then func()) { n.links.Behind(contact.Node(neighbour), then) })
	n.links.Start(informer{linkUser{n}, group})
}

// AfterArrivals calls then as spare work, once each neighbour whose datagrams wait has had a turn.
func AfterArrivals(n *Node, then func()) { n.links.Behind(n.config.Self, then) }

type informer struct {
	linkUser
	group Group
}

func (i informer) Ignored(node contact.Node, ignored bool) {
	i.group.NoteIgnored(uint64(node), ignored)
}

func (i informer) Called(node contact.Node) {
	var waited time.Duration
	if arrived := i.links.Heard(node); !arrived.IsZero() {
		waited = i.links.Now().Sub(arrived)
	}
	i.group.NoteHeard(uint64(node), waited)
}

func (i informer) Receive(node contact.Node, data []byte) {
	i.Called(node)
	i.linkUser.Receive(node, data)
}
