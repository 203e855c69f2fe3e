package message

import "lodestar/internal/dtn/contact"

// Ticket stands for one generation of one app. It is random, so unlike a number
// it cannot be given again by a ground that was restored.
type Ticket [16]byte

// Wave lets the clusters of a generation open its waves for each other. Only
// unanimous success opens one, so a relay gains nothing by hiding a failure.
type Wave struct {
	Ticket Ticket `cbor:"1,keyasint"`
	// Tell are the clusters that are sent the ticket once the generation has succeeded here.
	Tell []contact.Node `cbor:"2,keyasint,omitempty"`
	// Gate, if there is one, lets a paused intent begin once each of these clusters has sent the ticket.
	Gate []contact.Node `cbor:"3,keyasint,omitempty"`
}

// Success is what one cluster tells another: the tickets of the generations that it now runs.
type Success struct {
	Tickets []Ticket `cbor:"1,keyasint,omitempty"`
}
