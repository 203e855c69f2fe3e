package schedule

import (
	"math"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// A relay may not evict what it has custody of, so senders book its storage as
// they book contacts. This file keeps that account within a booking.

// stay holds, for each piece, the period after the last in which the relay has
// custody of it. It is zero if the relay has none now.
type stay []int16

// occupy books storage for some pieces from one time until another.
func (b *Booking) occupy(relay *vertex, p *pieces.Patch, set span.Set, from, until float64) {
	if relay.used == nil || b.trial || until <= 0 {
		return
	}
	if &relay.used[0] == &unused[0] {
		relay.used = make([]int64, periods)
	}
	a := b.account(p)
	if a.stays == nil {
		a.stays = make([]stay, len(b.senders))
	}
	if a.stays[relay.place] == nil {
		a.stays[relay.place] = make(stay, p.Count)
	}
	ends := a.stays[relay.place]
	end := int16(periodOf(until) + 1)
	was, space := end, int64(0)
	book := func() {
		for k := max(int(was), periodOf(from)); k < int(end); k++ {
			relay.used[k] += space
		}
	}
	for _, r := range set {
		for lo, hi := r.Lo, r.Lo; lo < r.Hi; lo = hi {
			if ends[lo] != was {
				book()
				was, space = ends[lo], 0
			}
			for ; hi < r.Hi && ends[hi] == was; hi++ {
				ends[hi] = max(was, end)
			}
			space += pieces.Bytes(p.Size, span.Set{{Lo: lo, Hi: hi}}) + pieces.Overhead*int64(hi-lo)
		}
	}
	book()
}

// room is the most that a relay can take for a stay. If that is under
// least, it also returns the time from which to try again.
func (b *Booking) room(relay *vertex, priority message.Priority, from, until float64, least int64) (bytes int64, retry float64) {
	// The margin covers what the relay takes from others meanwhile.
	limit := relay.Limit(priority) - relay.Storage/100
	bytes = limit
	for k := periodOf(from); k <= periodOf(until) && relay.used != nil; k++ {
		bytes = min(bytes, limit-relay.used[k])
		if bytes < least {
			for k < periods && limit-relay.used[k] < least {
				k++
			}
			if k == periods {
				return 0, never
			}
			return 0, periodStart(k)
		}
	}
	return bytes, 0
}

// overfull reports whether any relay is booked beyond what bulk may take.
func (b *Booking) overfull() bool {
	for _, s := range b.senders {
		limit := s.Limit(message.Bulk) - s.Storage/100
		for _, used := range s.used {
			if used > limit {
				return true
			}
		}
	}
	return false
}

// limitStorage books the custody that relays have already, until it left in an
// earlier booking that ignored storage. Otherwise a job would not see the space
// that lower-ranked jobs hold.
func (b *Booking) limitStorage(custody []custodyUntil) {
	b.limited, b.held = true, custody
	for _, held := range custody {
		b.occupy(b.vertices[held.relay], held.patch, held.pieces, 0, held.until)
	}
}

// custodyUntil is how long a relay will keep custody that it has already.
type custodyUntil struct {
	relay  *fleet.Site
	patch  *pieces.Patch
	pieces span.Set
	until  float64
}

// endCustody notes when the relays that have custody of a lot for a cluster
// will be free of it.
func (b *Booking) endCustody(cluster *fleet.Site, p *pieces.Patch, l lot, until float64) {
	for _, c := range l.copies {
		if b.rehearsal == nil && !b.trial && l.owedTo(c, cluster) {
			b.custody = append(b.custody, custodyUntil{c.vertex.Site, p, l.pieces, until})
			b.occupy(c.vertex, p, l.pieces, 0, until)
		}
	}
}

// largeShare of a contact is what makes a job or a patch large.
const largeShare = 0.05

// postpone moves a large bulk lot's first hop to the next contact, if relays are
// short of storage and that costs it nothing. It then holds the space less long.
func (b *Booking) postpone(j *ranked, route []leg, bytes float64) {
	first := route[0]
	if !b.limited || len(route) < 2 || first.edge.from != b.senders[0] || j.Priority != message.Bulk || first.window.share(j.remaining) < largeShare {
		return
	}
	if hop, ok := first.edge.earliest(b.at(first.window.contact.End), -never, bytes); ok && hop.lands <= route[1].leaves {
		route[0], first.edge.to.at = hop, hop.lands
	}
}

// allowance is what a relay will still take for a cluster that is parked there.
type allowance struct {
	left int64
	// lifted is when the cluster's pieces should move again. It is set once nothing is left.
	lifted float64
}

// allowance is nil unless the cluster is parked at the relay.
func (b *Booking) allowance(relay *vertex, cluster *fleet.Site) *allowance {
	if !relay.Parks(cluster) {
		return nil
	}
	if relay.allowances[cluster] == nil {
		// The margin keeps the relay from giving up what it has just been sent.
		a, counted := &allowance{left: relay.ParkedShare() / 10 * 9, lifted: never}, map[*pieces.Patch]bool{}
		for _, j := range cluster.Jobs {
			for _, p := range j.Patches {
				owed := relay.Owes[p.Short].Of(cluster.Node)
				for _, f := range b.in.flying[p.Short] {
					if f.to == relay.Site {
						owed = owed.Or(f.claims.Of(cluster.Node))
					}
				}
				if !counted[p] {
					a.left, counted[p] = a.left-p.Space(owed), true
				}
			}
		}
		if relay.allowances == nil {
			relay.allowances = map[*fleet.Site]*allowance{}
		}
		relay.allowances[cluster] = a
	}
	return relay.allowances[cluster]
}

// admits is how many pieces may come by one leg and leave by the next. If
// none, the next search will not land at the relay until more may.
func (a *allowance) admits(in, out leg, piece int64) int {
	open := in.window == in.edge.open
	switch {
	case a == nil, in.lands > a.lifted && !open:
		return math.MaxInt
	case a.left >= piece:
		return int(a.left / piece)
	}
	a.lifted = min(a.lifted, max(out.leaves, in.lands))
	in.edge.to.notBefore = a.lifted + 1
	if open {
		in.edge.to.notBefore = max(a.lifted, in.window.ends+in.window.delay) + 1
	}
	return 0
}

// spend reports whether a stay takes storage. One that counts on the cluster's return
// does not, or it would keep others out of room that it may never use.
func (a *allowance) spend(from float64, space int64) bool {
	if a != nil && from <= a.lifted {
		a.left -= space
	}
	return a == nil || from <= a.lifted
}
