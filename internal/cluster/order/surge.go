package order

import (
	"time"

	"lodestar/internal/content/digest"
)

// BriefProof takes the place of a longer minHealthy for a version that has served, and is being gone back to.
const BriefProof = 10 * time.Second

// Outgoing is a healthy instance that goes on serving until the slot's version can take its place.
type Outgoing struct {
	Version digest.Short `cbor:"1,keyasint"`
	Port    int          `cbor:"2,keyasint,omitempty"`
}

// Overlaps reports whether the next version starts on a machine while the old one still runs there.
// Only the next one's owner can know that to be safe. The two must not contend for a port or for whose the data is.
func Overlaps(old, next *Version) bool {
	if old == nil || next == nil || next.Spec.Rollout.MaxSurge == 0 {
		return false
	}
	sameOwner := old.Spec.Runtime == next.Spec.Runtime && old.Spec.User == next.Spec.User
	return sameOwner && !old.Spec.Stateful && old.Spec.Port == 0 && len(old.Spec.Publish) == 0
}
