package custody

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/flood"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/protocol/message"
)

const (
	// While other work waits for a link, parcels may take one byte in parcelShare.
	parcelShare = 50
	// largestParcel is what a link must have earned before one goes ahead of that work.
	largestParcel = message.ParcelSize + 1<<10
	// mostParcelRoom bounds the memory that a site's waiting parcels take.
	mostParcelRoom = 4 << 20
)

// PostParcel is PostPart for a parcel of a logbook. It takes only links that cost
// nothing, and those of a lower tier go first.
func (n *Node) PostParcel(tier int, body []byte, handed func()) {
	n.flood.PostParcel(tier, body, handed)
}

// ParcelRoom is how many bytes of parcels are worth posting: half of what an open contact
// has left, since repair takes its share. It is 0 unless such a contact would carry them.
func (n *Node) ParcelRoom() (bytes int64) {
	for _, peer := range n.fleet.Neighbours {
		if peer.Open && n.flood.TakesParcels(peer) {
			bytes = max(bytes, min(peer.Contact.Volume(n.links.Now())/2, mostParcelRoom), 1)
		}
	}
	return bytes
}

// next is nextWork, with parcels in the time that it leaves. They pass routine and bulk work
// only once that has earned them the bytes, and never pass urgent work.
func (u linkUser) next(node contact.Node, worst link.Class, offer *link.Offer) (link.Outgoing, bool) {
	peer := u.peers[node]
	if peer == nil || !peer.Open || !u.flood.HasParts() || !u.takesParcels(peer, offer) {
		return u.nextWork(node, worst, offer)
	}
	if peer.parcelCredit >= largestParcel*parcelShare && worst >= link.Routine {
		if out, ok := u.nextWork(node, link.Urgent, offer); ok {
			return out, true
		}
		if out, ok := u.nextParcel(peer, link.Routine); ok {
			peer.parcelCredit -= len(out.Bytes) * parcelShare
			return out, true
		}
	}
	if out, ok := u.nextWork(node, min(worst, link.Bulk), offer); ok || worst < link.Bulk {
		peer.parcelCredit = min(peer.parcelCredit+len(out.Bytes)+out.Phantom, 2*largestParcel*parcelShare)
		return out, ok
	}
	if out, ok := u.nextParcel(peer, link.Bulk); ok || worst == link.Bulk {
		return out, ok
	}
	return u.nextWork(node, worst, offer)
}

func (n *Node) nextParcel(peer *peer, class link.Class) (link.Outgoing, bool) {
	for held := n.flood.NextParcel(peer.Site); held != nil; held = n.flood.NextParcel(peer.Site) {
		f := peer.channel.Launch(&transfer.Flight{Notice: held, Precedence: class})
		if out, ok := peer.channel.Frame(f); ok {
			return out, true
		}
		peer.channel.Drop(f)
	}
	return link.Outgoing{}, false
}

// takesParcels is for a bearer's offer, or for the planned link if that is nil.
func (n *Node) takesParcels(peer *peer, offer *link.Offer) bool {
	if offer == nil {
		return !n.fleet.Plan.Planned().Metered(n.fleet.Self.Node, peer.Node)
	}
	carries := func(o link.Offer) bool { return flood.CarriesParcels(o.Bearer) }
	return carries(*offer) && !slices.ContainsFunc(offer.Better, carries)
}
