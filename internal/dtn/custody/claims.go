package custody

import (
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/flood"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// Custody of a piece for a cluster ends when the next custodian accepts it, the cluster
// has it or is presumed to, or the ground recalls it; and when it cannot move, as
// parked.go says. The piece then stays as cache, and the ground keeps it regardless.

// releaseDelivered ends custody of what a cluster has, or no longer needs.
func (n *Node) releaseDelivered(cluster *fleet.Site) {
	var moved, presumed bool
	for _, p := range n.hold.OwedTo(cluster.Node) {
		k := slices.IndexFunc(p.Claims, func(c pieces.Claim) bool { return c.Cluster == cluster.Node })
		switch {
		case k < 0:
		case fleet.Recalled(p, cluster, p.Claims[k].Bound):
			n.hold.Release(p, cluster.Node, span.Whole(p.Count))
		default:
			moved = n.hold.Release(p, cluster.Node, cluster.Has[p.Short]) || moved
			presumed = n.hold.Release(p, cluster.Node, cluster.Presumed(p)) || presumed
		}
	}
	// A cluster that is deaf would otherwise take all the room again after each presumption.
	if moved || presumed && !n.othersWait(cluster) {
		cluster.Moved(n.links.Now())
	}
}

// unlistedLife is how long a claim waits for a shipment that lists its patch.
const unlistedLife = 12 * time.Hour

// claimKey names a claim.
type claimKey struct {
	patch   digest.Short
	cluster contact.Node
}

// shortOfRoom reports whether this is a relay that is two thirds full of custody.
func (n *Node) shortOfRoom() bool {
	return n.fleet.Self.Role == message.Relay && n.hold.Pinned > n.fleet.Self.Capacity()/3*2
}

// releaseUnlisted takes for recalled what no shipment has listed for long. A claim's stamp
// is only its sender's word, and one that no later shipment passes would fill the relay for
// good. A shipment travels ahead of its pieces, so one that has not come by now lists none.
func (n *Node) releaseUnlisted() {
	known, now := n.unlisted, n.loop.Elapsed()
	n.unlisted = nil
	if !n.shortOfRoom() {
		return
	}
	n.unlisted = map[claimKey]time.Duration{}
	for _, p := range n.hold.All() {
		for _, c := range slices.Clone(p.Claims) {
			key := claimKey{p.Short, c.Cluster}
			since, seen := known[key]
			switch _, wanted := p.Wanted[c.Cluster]; {
			case wanted:
			case !seen:
				n.unlisted[key] = now
			case now-since < unlistedLife:
				n.unlisted[key] = since
			default:
				n.hold.Release(p, c.Cluster, span.Whole(p.Count))
			}
		}
	}
}

// presumeAfter is how long an answer must be overdue before a piece is presumed
// delivered. By then idle time has had the chance to repeat it.
const presumeAfter = 4 * time.Hour

// presumeDelivered frees a relay that is short of room from custody for a cluster that
// does not answer. It is done no sooner, since a wrong presumption costs a window.
// Urgent pieces are presumed only if the others were not enough.
func (n *Node) presumeDelivered(cluster *peer) {
	for _, best := range []message.Priority{message.Routine, message.Urgent} {
		if cluster.Role != message.Cluster || !n.shortOfRoom() && !cluster.Parked {
			return
		}
		for f := range cluster.channel.Sendings {
			priority, wanted := f.Patch.Wanted[cluster.Node]
			if wanted && priority >= best && !f.Arrives.IsZero() && f.Missed.IsZero() && n.links.Now().Sub(n.fleet.AnswerDue(cluster.Site, f.Arrives)) > presumeAfter {
				cluster.Presume(f.Patch.Short, span.One(f.Index), priority, f.Arrives)
			}
		}
		n.releaseDelivered(cluster.Site)
	}
}

// piecesGap is how soon part of a patch is passed on. A whole one goes at once.
const piecesGap = 10 * time.Second

// holder is the node as its store sees it.
type holder struct{ *Node }

func (h holder) Capacity() int64 { return h.fleet.Self.Capacity() }

func (h holder) Lacks(cluster contact.Node, p *pieces.Patch) span.Set {
	return h.fleet.Lacks(h.fleet.Sites[cluster], p)
}

func (h holder) StillBound(p *pieces.Patch, to pieces.Bound, index int) bool {
	return h.fleet.StillBound(p, to, index)
}

// Shrank hurries a relay's inventory once much of its room is free again, since senders may be waiting for that.
func (h holder) Shrank() {
	h.postInventory(true)
	if h.fleet.Self.Role == message.Relay && h.hold.Released > h.fleet.Self.Capacity()/4 {
		h.hold.Released = 0
		h.loop.Post(func() { flood.HurryInventory(h.flood, h.fleet.Ground) })
	}
}

func (h holder) Landed(fresh []*pieces.Arrival, completed bool) {
	for _, a := range fresh {
		h.passOn(a)
	}
	h.postInventory(true)
	h.news.Within(piecesGap)
	if h.shortOfRoom() {
		h.reviewWithin(time.Minute)
	}
	if completed {
		h.changed(h.fleet.Self)
		h.onPieces()
	} else if h.onAnyPiece != nil {
		h.onAnyPiece()
	}
}

func (h holder) Damaged(p *pieces.Patch) {
	if h.fleet.Self == h.fleet.Ground {
		h.loop.Post(func() { h.onMissing(p.ID) })
		return
	}
	h.postInventory(false)
	h.siblings.askForOffers()
}
