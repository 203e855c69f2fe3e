package custody

import "lodestar/internal/dtn/contact"

// Group is the replica group, which chooses the transmitter.
type Group interface {
	NoteHeard(neighbour uint64)
	NoteStored(err error)
}

// Inform tells a group from now on whom this replica hears, and when it cannot store a piece.
func (n *Node) Inform(group Group) {
	n.receipts.refused = group.NoteStored
	n.links.Start(informer{linkUser{n}, group})
}

type informer struct {
	linkUser
	group Group
}

func (i informer) Receive(node contact.Node, data []byte) {
	i.group.NoteHeard(uint64(node))
	i.linkUser.Receive(node, data)
}
