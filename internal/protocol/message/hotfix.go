package message

import "lodestar/internal/content/digest"

// Hotfix marks the first of the two generations that one submission saves. The next number is the second.
//
// The ground's knowledge of a cluster is hours old, so the cluster chooses what the first runs. A deploy
// puts its settings on the version that runs there, unless it has a release of its own, which
// may only replace some. A rollback takes the newest good version. If no version will do, the
// generation waits until one does, or until the second supersedes it.
type Hotfix struct {
	// Undone lists the generations that a rollback has taken back. Their versions will not do.
	Undone []uint64 `cbor:"1,keyasint,omitempty"`
	// Replaces lists the releases that the intent's own may replace: the one that it was built on, and then older ones.
	// A hotfix of settings has those on which its data is known to stay where it is.
	Replaces []digest.Short `cbor:"2,keyasint,omitempty"`
	// Awaits is an earlier urgent deploy that is on its way, or 0. The hotfix would keep its code out until the second generation, so it lets that begin first.
	Awaits uint64 `cbor:"1500,keyasint,omitempty"`
}

// Awaited is Awaits, or 0 for no hotfix.
func (h *Hotfix) Awaited() uint64 {
	if h == nil {
		return 0
	}
	return h.Awaits
}

// IsFollowedBy reports whether the intent is a hotfix, and another is its second generation.
func (i Intent) IsFollowedBy(other Intent) bool {
	return i.Hotfix != nil && other.Generation == i.Generation+1
}
