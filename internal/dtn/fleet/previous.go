package fleet

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// Release 2.0 reads no slices. It runs at a site that has not been raised, and on a wiped node,
// which goes back to its installed program. Such a site is sent the whole charter, and so are the relays on its way.

// Unsliced reports whether a site is known to need the whole charter.
func (s *Site) Unsliced() bool { return !s.TakesSlices() || s.unsliced }

// Stranger is a relay's neighbour whose inventory it cannot verify.
type Stranger struct {
	_    struct{} `cbor:",toarray"`
	Node contact.Node
	// Unsliced is set if that inventory showed no share.
	Unsliced bool
}

// NoteStranger reports whether that is news.
func (s *Site) NoteStranger(unsliced bool) bool {
	news := !s.Unverified || unsliced && !s.unsliced
	s.Unverified, s.unsliced = true, s.unsliced || unsliced
	return news
}

// Strangers lists this node's.
func (f *Fleet) Strangers() (list []Stranger) {
	for _, peer := range f.Neighbours {
		if peer.Unverified {
			list = append(list, Stranger{Node: peer.Node, Unsliced: peer.unsliced})
		}
	}
	return list
}

// NeedsWhole reports whether a neighbour has a use for the whole charter.
func (f *Fleet) NeedsWhole(peer *Site) bool {
	if !f.Self.TakesSlices() || peer.Unsliced() {
		return true
	}
	// No slice crosses a relay that has not been raised, so whoever is behind one gets none.
	blocks := func(relay *Site) bool { return !relay.TakesSlices() && len(relay.Onward) > 0 }
	if f.Self.Role == message.Relay && peer != f.Ground && slices.ContainsFunc(f.Relays, blocks) {
		return true
	}
	for node := range peer.Reaches {
		if s := f.Sites[node]; s != nil && s.Unsliced() {
			return true
		}
	}
	return false
}
