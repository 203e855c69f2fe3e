package custody

import (
	"bytes"

	"lodestar/internal/dtn/pieces"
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
	space = n.reservation(space)
	if space != n.fleet.Self.Reserved {
		n.fleet.Self.Reserved = space
		n.postInventory(true)
	}
	return n.hold.Shrink()
}

// reservation adds to a program's space what a small relay's control space lacks for its KV.
func (n *Node) reservation(program int64) int64 {
	storage := n.fleet.Self.Storage
	// The ground's quota keeps releases to a quarter, and a trial's copies to three
	// eighths. More would leave no room for the pieces that end the reservation.
	return min(program+max(0, n.config.KVSpace-pieces.ControlSpace(storage)), storage/8*5)
}
