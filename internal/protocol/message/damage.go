package message

import "lodestar/internal/content/digest"

// Damage says what a site lacks of a release that it once held whole.
type Damage struct {
	Release digest.Sum `cbor:"1,keyasint"`
	// Chunks are positions in the release's list of chunks. None means that
	// the manifest is lost too.
	Chunks []uint32 `cbor:"2,keyasint,omitempty"`
}
