package custody

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"lodestar/internal/dtn/link"
	"lodestar/internal/message"
)

// rankedPush is the rival to booking. It weighs each job by its size and by how
// soon a neighbour can deliver it, and takes no account of contacts' volumes.
func (n *Node) rankedPush(peer *site) *booking {
	b := n.newBooking(peer.region, false)
	now := n.Now()
	type offer struct {
		parcel
		cluster *site
		score   float64
	}
	soonest := map[*site]map[*site]float64{}
	hours := func(from, to *site) float64 {
		if soonest[from] == nil {
			soonest[from] = map[*site]float64{}
			at := now
			if from == peer {
				at = now.Add(peer.contact.Delay)
			}
			routes := n.routes(from.Node, at)
			for _, cluster := range peer.region.clusters {
				soonest[from][cluster] = never
				if t, ok := routes.Arrival(cluster.Node); ok {
					soonest[from][cluster] = t.Sub(now).Hours()
				}
			}
		}
		return soonest[from][to]
	}
	flying := map[*site]map[uint64]spans{}
	for _, s := range n.neighbours {
		flying[s] = map[uint64]spans{}
		if s.region == peer.region {
			for short, set := range s.piecesUnderWay() {
				flying[s][uint64(short)] = set
			}
		}
	}
	var offers []offer
	b.jobs = n.rank(peer.region.clusters, nil)
	for _, j := range b.jobs {
		wait := hours(peer, j.cluster)
		fastest := wait <= hours(n.self, j.cluster)+0.02
		if !peer.reaches[j.cluster.Node] || j.cluster != peer && !fastest && !slices.Contains(peer.onward, j.cluster) {
			continue
		}
		score := math.Log(float64(j.remaining)+1) + 0.5*min(wait, 12)
		for _, p := range j.patches {
			first := n.lacks(j.cluster, p).and(p.held).minus(peer.has[p.short]).minus(flying[peer][uint64(p.short)])
			all := first
			for _, other := range peer.region.relays {
				switch {
				case other == peer:
				case other == n.self && fastest:
				case other == n.self:
					first = nil
				case hours(other, j.cluster) <= wait:
					first = first.minus(other.has[p.short]).minus(flying[other][uint64(p.short)])
				}
			}
			for _, r := range first {
				offers = append(offers, offer{parcel{p, r, classOf(j.priority)}, j.cluster, score})
			}
			for _, r := range all.minus(first) {
				offers = append(offers, offer{parcel{p, r, link.Spare}, nil, score + 100*float64(j.priority)})
			}
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.score, b.score)) })
	taken := maps.Clone(peer.piecesUnderWay())
	spare, custody := b.spareRoom(peer, taken), int64(0)
	for _, p := range n.hold.patches {
		custody += p.space(peer.owes[p.short].all().or(taken[p.short]))
	}
	for _, o := range offers {
		room := spare
		if o.class != link.Spare {
			key := stayKey{peer, o.patch.short}
			b.bound[key] = append(b.bound[key], boundPieces{o.cluster, spans{o.span}})
			if peer.Role == message.Relay {
				room = peer.limit(message.Priority(o.class-link.Urgent)) - peer.Storage/100 - custody
			}
		}
		pieces := spans{o.span}.minus(taken[o.patch.short]).first(int(max(0, room) / o.patch.space(whole(1))))
		taken[o.patch.short] = taken[o.patch.short].or(pieces)
		spare, custody = spare-o.patch.space(pieces), custody+o.patch.space(pieces)
		for _, r := range pieces {
			b.parcels[peer] = append(b.parcels[peer], parcel{o.patch, r, o.class})
		}
	}
	return b
}
