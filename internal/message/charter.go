package message

import "lodestar/internal/dtn/contact"

// Role is what a site does.
type Role uint8

// The roles. Only relays forward.
const (
	Ground Role = iota + 1
	Relay
	Cluster
)

// Charter is what every node knows of the fleet: who is in it, their keys, and
// when they can talk. Nodes start with one, and the ground sends newer ones.
type Charter struct {
	Version uint64   `cbor:"1,keyasint"`
	Members []Member `cbor:"2,keyasint"`
	// Plan is a contact plan in its wire form.
	Plan []byte `cbor:"3,keyasint"`
}

// Member is one site.
type Member struct {
	Node contact.Node `cbor:"1,keyasint"`
	Name string       `cbor:"2,keyasint"`
	Role Role         `cbor:"3,keyasint"`
	// Storage is how many bytes of disk a relay may use.
	Storage int64 `cbor:"4,keyasint,omitempty"`
}
