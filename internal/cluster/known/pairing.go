package known

import (
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
)

// Pairing is what Files remember for the sake of their users.
type Pairing struct {
	// Past has their latest deploys, oldest first, whether those ran or were skipped. Those that failed are left out.
	Past []PastFiles `cbor:"1,keyasint,omitempty"`
	// Remnants has the release that each user ran on with after their removal.
	Remnants map[string]digest.Sum `cbor:"2,keyasint,omitempty"`
	// Apart lists the releases other than Good's that users ran on as the generation began. Its failure or rollback returns them to those.
	Apart []digest.Sum `cbor:"3,keyasint,omitempty"`
}

// PastFiles is one deploy of Files.
type PastFiles struct {
	Generation uint64            `cbor:"1,keyasint"`
	Version    *order.Version    `cbor:"2,keyasint"`
	Group      map[string]uint64 `cbor:"3,keyasint,omitempty"`
}

// Awaited is a generation of another app that a deploy waited for, and the first deploy that did.
type Awaited struct {
	Need  uint64 `cbor:"1,keyasint"`
	Since uint64 `cbor:"2,keyasint"`
}
