package message

import "lodestar/internal/protocol/spec"

// Kit is what the ground knows that a site's nodes need to start. None of it is secret.
type Kit struct {
	// Charter is the site's share, under the version before its own, so that the signed one is news.
	Charter  Charter     `cbor:"1,keyasint"`
	Layout   spec.Layout `cbor:"2,keyasint"`
	Machines int         `cbor:"3,keyasint,omitempty"`
	// Common is the ground's own, of the settings that every node shares.
	Common []byte `cbor:"4,keyasint,omitempty"`
}
