package custody

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
)

// Hop is one step of a booked route.
type Hop struct {
	From, To        contact.Node
	Leaves, Arrives time.Time
}

// Place is how much of a job one site holds, or has been sent.
type Place struct {
	Node          contact.Node
	Held, Sending int64
	// AsOf is when the site last said what it holds.
	AsOf time.Time
}

// Delay is how much later a job would arrive.
type Delay struct {
	Cluster contact.Node
	App     string
	By      time.Duration
}

// Load is what one contact is booked to carry.
type Load struct {
	Contact contact.Contact
	Cargo   []Cargo
}

// Cargo is one job's share of a contact.
type Cargo struct {
	Cluster  contact.Node
	App      string
	Priority message.Priority
	Bytes    int64
}

// Loads lists the coming contacts that have bookings, in order of start.
func (n *Node) Loads() []Load { panic("pending") }

// RelayUse is how full a relay last said it was.
type RelayUse struct {
	Node            contact.Node
	Custody, Cached int64
	AsOf            time.Time
}

// Relays lists every relay that the ground has heard from.
func (n *Node) Relays() []RelayUse { panic("pending") }
