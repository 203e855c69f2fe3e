package custody

import (
	"lodestar/internal/message"
)

// A relay may not evict what it has custody of, so senders book its storage as
// they book contacts. This file keeps that account within a booking.

// stay holds, for each piece, the period after the last in which the relay has
// custody of it. It is zero if the relay has none now.
type stay []int16

// occupy books storage for some pieces from one time until another.
func (b *booking) occupy(relay *stop, p *patch, pieces spans, from, until float64) {
	if relay.used == nil || until <= 0 {
		return
	}
	a := b.account(p)
	if a.stays == nil {
		a.stays = make([]stay, len(b.senders))
	}
	if a.stays[relay.place] == nil {
		a.stays[relay.place] = make(stay, p.count)
	}
	ends := a.stays[relay.place]
	end := int16(periodOf(until) + 1)
	was, space := end, int64(0)
	book := func() {
		for k := max(int(was), periodOf(from)); k < int(end); k++ {
			relay.used[k] += space
		}
	}
	for _, r := range pieces {
		for lo, hi := r.lo, r.lo; lo < r.hi; lo = hi {
			if ends[lo] != was {
				book()
				was, space = ends[lo], 0
			}
			for ; hi < r.hi && ends[hi] == was; hi++ {
				ends[hi] = max(was, end)
			}
			space += bytesOf(p.size, spans{{lo, hi}}) + pieceOverhead*int64(hi-lo)
		}
	}
	book()
}

// room is the most that a relay can take for a stay. If that is under
// least, it also returns the time from which to try again.
func (b *booking) room(relay *stop, priority message.Priority, from, until float64, least int64) (bytes int64, retry float64) {
	// The margin covers what the relay takes from others meanwhile.
	limit := relay.limit(priority) - relay.Storage/100
	bytes = limit
	for k := periodOf(from); k <= periodOf(until) && relay.used != nil; k++ {
		if bytes = min(bytes, limit-relay.used[k]); bytes < least {
			for k < periods && limit-relay.used[k] < least {
				k++
			}
			if k == periods {
				return 0, never
			}
			return 0, float64(k) * period
		}
	}
	return bytes, 0
}

// overfull reports whether any relay is booked beyond what bulk may take.
func (b *booking) overfull() bool {
	for _, s := range b.senders {
		limit := s.limit(message.Bulk) - s.Storage/100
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
func (b *booking) limitStorage(custody []custodyUntil) {
	b.limited, b.held = true, custody
	for _, held := range custody {
		b.occupy(b.stops[held.relay], held.patch, held.pieces, 0, held.until)
	}
}

// custodyUntil is how long a relay will keep custody that it has already.
type custodyUntil struct {
	relay  *site
	patch  *patch
	pieces spans
	until  float64
}

// endCustody notes when the relays that have custody of a lot for a cluster
// will be free of it.
func (b *booking) endCustody(cluster *site, p *patch, l lot, until float64) {
	for _, c := range l.copies {
		if b.rehearsal == nil && l.owedTo(c, cluster) {
			b.custody = append(b.custody, custodyUntil{c.stop.site, p, l.pieces, until})
			b.occupy(c.stop, p, l.pieces, 0, until)
		}
	}
}

// largeShare of a contact is what makes a job or a patch large.
const largeShare = 0.05

// postpone moves a large bulk lot's first hop to the next contact, if relays are
// short of storage and that costs it nothing. It then holds the space less long.
func (b *booking) postpone(j *job, route []leg, bytes float64) {
	first := route[0]
	if !b.limited || len(route) < 2 || first.lane.from != b.senders[0] || j.priority != message.Bulk || first.slot.share(j.remaining) < largeShare {
		return
	}
	if hop, ok := first.lane.earliest(b.at(first.slot.contact.End), -never, bytes); ok && hop.lands <= route[1].leaves {
		route[0], first.lane.to.at = hop, hop.lands
	}
}
