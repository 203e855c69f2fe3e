package custody

import (
	"bytes"
)

// A relay is also a destination, for one app: its own program. So it is listed
// among its region's clusters. The pieces for it stay in its custody until the
// ground recalls them, and the same pieces serve the clusters behind it.

// SetStatus has a relay's inventories carry a body to the ground. A relay has no log
// that could order reports, and its inventories are ordered already.
func (n *Node) SetStatus(body []byte) {
	lazy := bytes.Equal(body, n.fleet.Self.Status)
	n.fleet.Self.Status = body
	n.postInventory(lazy)
}

// OnStatus registers the ground's callback for a relay's inventory that has a status.
func (n *Node) OnStatus(f func()) { n.onStatus = f }

// Reserve sets aside some of a relay's storage for its program, and reports
// whether the pieces have made way. Custody is never given up for it.
func (n *Node) Reserve(space int64) bool {
	// The ground's quota keeps releases to a quarter, and a trial's copies to three
	// eighths. More would leave no room for the pieces that end the reservation.
	if space = min(space, n.fleet.Self.Storage/8*5); space != n.fleet.Self.Reserved {
		n.fleet.Self.Reserved = space
		n.postInventory(true)
	}
	return n.hold.Shrink()
}
