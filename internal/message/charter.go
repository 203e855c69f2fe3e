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
	Storage int64      `cbor:"4,keyasint,omitempty"`
	Keys    PublicKeys `cbor:"5,keyasint,omitzero"`
	// Addresses are where the site takes datagrams from those with no radio.
	Addresses []string `cbor:"6,keyasint,omitempty"`
	// Machines is set once a cluster's count has changed since its installation.
	Machines int `cbor:"7,keyasint,omitempty"`
}

// PublicKeys are a site's.
type PublicKeys struct {
	// Version counts the site's signing keys, from 0.
	Version uint32 `cbor:"1,keyasint,omitempty"`
	// Signing is an Ed25519 key, and Exchange an X25519 key.
	Signing  [32]byte `cbor:"2,keyasint"`
	Exchange [32]byte `cbor:"3,keyasint"`
	// Endorsement is the fleet authority's signature on the ground's keys. It
	// lets a node accept them however many versions it has missed.
	Endorsement []byte `cbor:"4,keyasint,omitempty"`
}

// Member finds a site by its node number.
func (c Charter) Member(node contact.Node) (Member, bool) {
	for _, member := range c.Members {
		if member.Node == node {
			return member, true
		}
	}
	return Member{}, false
}

// Ground is the ground's entry, or the zero Member if there is none.
func (c Charter) Ground() Member {
	for _, member := range c.Members {
		if member.Role == Ground {
			return member
		}
	}
	return Member{}
}
