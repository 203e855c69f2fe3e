package custody

import (
	"slices"

	"lodestar/internal/digest"
	"lodestar/internal/dtn/link"
	"lodestar/internal/message"
)

// spare lists what a contact carries in time that would be idle: copies for a
// relay that could deliver them if their booked route fails, and guesses.
func (b *booking) spare(peer *site) (parcels []parcel) {
	n := b.node
	taken, guessable := peer.spokenFor(b.parcels[peer]), n.guessable(peer)
	room := b.spareRoom(peer, taken)
	// The ground would not hear of a copy from here in time, and would send its own.
	copying := n.self == n.ground || !n.farFromGround(peer)
	for _, j := range b.jobs {
		serves := j.cluster == peer || slices.Contains(peer.onward, j.cluster)
		for i, p := range j.patches {
			wanted := j.lacking[i].and(p.held).minus(peer.has[p.short])
			if len(wanted) == 0 {
				continue
			}
			guesses := wanted.and(guessable[p.short])
			if len(guesses) > 0 {
				guessable[p.short] = guessable[p.short].minus(guesses)
			}
			var copies spans
			if serves && copying && room > 0 {
				copies = wanted.minus(taken[p.short]).first(int(max(0, room) / p.space(whole(1))))
				taken[p.short], room = taken[p.short].or(copies), room-p.space(copies)
			}
			for _, r := range copies.or(guesses) {
				parcels = append(parcels, parcel{patch: p, span: r, class: link.Spare})
			}
		}
	}
	return parcels
}

// spareRoom is the cache that a neighbour has left for pieces that are wanted.
func (b *booking) spareRoom(peer *site, taken map[digest.Short]spans) int64 {
	if peer.Role == message.Cluster {
		return message.MaxPatchSize
	}
	wanted := map[*patch]spans{}
	for _, j := range b.jobs {
		for i, p := range j.patches {
			if len(j.lacking[i]) > 0 && len(peer.has[p.short])+len(taken[p.short]) > 0 {
				wanted[p] = wanted[p].or(j.lacking[i])
			}
		}
	}
	room := peer.capacity() - peer.Storage/50
	for p, pieces := range wanted {
		room -= p.space(pieces.and(peer.has[p.short].or(taken[p.short])))
	}
	return room
}

// encoreShare is the end of a long link's contact, in which idle time repeats
// the small patches before it. The sender would not hear in time of a late start.
const encoreShare = 0.15

// guessable lists the pieces sent to a neighbour in earlier contacts, or before
// this one's encore, of which there is no word yet.
func (n *Node) guessable(peer *site) map[digest.Short]spans {
	pieces, recent := map[digest.Short]spans{}, map[digest.Short]spans{}
	if peer.contact.Delay <= nearby && n.links.Heard(peer.Node).After(peer.contact.Start) {
		// The link hears of losses by itself.
		return pieces
	}
	c := peer.contact
	encore := c.End.Add(-seconds(encoreShare*c.End.Sub(c.Start).Seconds()) - planLife)
	inEncore, small := c.Delay > nearby && n.Now().After(encore), int64(largeShare*float64(c.Volume(c.Start)))
	for _, f := range peer.underWay() {
		if f.patch == nil {
			continue
		}
		into, due := pieces, f.created.Before(c.Start) || inEncore && f.patch.size < small && f.created.Before(encore)
		if f.arrives.IsZero() || !due {
			into = recent
		}
		set := into[f.patch.short]
		set.add(f.index, f.index+1)
		into[f.patch.short] = set
	}
	for short, set := range recent {
		pieces[short] = pieces[short].minus(set)
	}
	return pieces
}

// farFromGround reports whether the ground sends to a relay without first
// hearing what it holds.
func (n *Node) farFromGround(relay *site) bool {
	c, ok := n.nextContact(n.ground, relay, n.Now())
	return ok && c.Delay > nearby
}
