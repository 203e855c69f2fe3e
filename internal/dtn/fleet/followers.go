package fleet

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/share"
	"lodestar/internal/protocol/message"
)

// followers indexes the neighbours by the sites whose inventories they may have a use for.
type followers struct {
	// atlas is the ground's, as this was made.
	atlas *share.Atlas
	ofAll []*Site
	of    map[contact.Node][]*Site
}

// Followers lists the neighbours that may have a use for a site's inventory. They are
// few, however many relays the ground has, or clusters a hub.
func (f *Fleet) Followers(from contact.Node) []*Site {
	var atlas *share.Atlas
	if f.Shares != nil {
		atlas = f.Shares.Atlas
	}
	if f.followers == nil || f.followers.atlas != atlas {
		f.followers = f.indexFollowers()
		f.followers.atlas = atlas
	}
	return slices.Concat(f.followers.ofAll, f.followers.of[from])
}

func (f *Fleet) indexFollowers() *followers {
	index := &followers{of: map[contact.Node][]*Site{}}
	for _, peer := range f.Neighbours {
		followed, listed := f.Followed(peer)
		if !listed {
			index.ofAll = append(index.ofAll, peer)
		}
		for _, node := range followed {
			index.of[node] = append(index.of[node], peer)
		}
	}
	return index
}

// Followed lists the sites whose notices to the ground a neighbour may have a use for. listed is false if any may be one.
func (f *Fleet) Followed(peer *Site) (sites []contact.Node, listed bool) {
	switch {
	case peer.Role == message.Cluster:
		for _, next := range peer.Onward {
			if !next.sendsTo(peer) {
				sites = append(sites, next.Node)
			}
		}
		return sites, true
	case f.Shares == nil || peer.Reaches[f.Ground.Node]:
		return nil, false
	}
	return f.Shares.Near(peer.Node)
}
