package custody

import (
	"bytes"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
)

// A relay is also a destination, for one app: its own program. So it is listed
// among its region's clusters. The pieces for it stay in its custody until the
// ground recalls them, and the same pieces serve the clusters behind it.

// SetStatus has a relay's stocks carry a body to the ground. A relay has no log
// that could order reports, and its stocks are ordered already.
func (n *Node) SetStatus(body []byte) {
	lazy := bytes.Equal(body, n.self.status)
	n.self.status = body
	n.postStock(lazy)
}

// OnStatus registers the ground's callback for a relay's stock that has a status.
func (n *Node) OnStatus(f func()) { n.onStatus = f }

// Reserve sets aside some of a relay's storage for its program, and reports
// whether the pieces have made way. Custody is never given up for it.
func (n *Node) Reserve(space int64) bool {
	// The ground's quota keeps releases to a quarter, and a trial's copies to three
	// eighths. More would leave no room for the pieces that end the reservation.
	if space = min(space, n.self.Storage/8*5); space != n.self.reserved {
		n.self.reserved = space
		n.postStock(true)
	}
	short := n.hold.used - n.self.capacity()
	return short <= 0 || n.evict(short, true)
}

// Outdated names a relay that is too old to take or pass on an upgrade for one.
func (n *Node) Outdated(to contact.Node) (name string, found bool) {
	if s := n.sites[to]; s != nil && s.Role == message.Relay {
		for _, relay := range s.region.relays {
			if !relay.stockAt.IsZero() && relay.status == nil {
				return relay.Name, true
			}
		}
	}
	return "", false
}

// served reports whether a site may have, or be waiting for, a shipment.
func (s *site) served() bool {
	return len(s.jobs) > 0 || s.Role == message.Cluster && len(s.has) > 0 || s.Role == message.Relay && s.seenShipment != message.Stamp{}
}
