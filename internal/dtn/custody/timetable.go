package custody

import (
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
)

// In a booking, times are seconds from the moment at which it was made.
const (
	never = math.MaxFloat64
	// slotsPerLane bounds how far ahead a link is booked.
	slotsPerLane = 32
	// usualGoodput stands in for links that this node cannot measure.
	usualGoodput = 0.93
	// hopCost is how much sooner a route must arrive to be worth one more hop.
	hopCost = 120.0

	// silencePenalty is how long a silent relay is presumed to stay so.
	silencePenalty = 12 * time.Hour

	// Relay storage is booked in periods. The last stands for all later time.
	period  = 600.0
	periods = 1024
)

// stop is a site in a booking.
type stop struct {
	*site
	// toRelays and fromSenders are its lanes.
	toRelays, fromSenders []*lane
	// place is its index among the senders.
	place int
	// used is a relay's booked custody in each period.
	used []int64

	// The search's state.
	at, notBefore float64
	hops          int
	via           leg
	holder, done  bool
}

// lane is one direction of a link.
type lane struct {
	from, to *stop
	slots    []slot
	// open is the first slot, if that is an open contact of this node.
	open *slot
	// avoid keeps routes off the open slot.
	avoid bool
}

// slot is a contact, with the times at which it is not booked.
type slot struct {
	contact     contact.Contact
	rate, delay float64
	free        []gap
	cargo       []Cargo
}

type gap struct{ from, to float64 }

// leg is one hop of a route.
type leg struct {
	lane *lane
	slot *slot
	gap  int
	// leaves is when the first piece starts to go, and lands when it is there.
	leaves, lands float64
}

func (b *booking) at(t time.Time) float64 { return t.Sub(b.made).Seconds() }

func (b *booking) time(at float64) time.Time { return b.made.Add(seconds(at)) }

// addLane lists a link's contacts. Those of other nodes begin in the past, at
// the receiver's last news: what they should have carried since is presumed to
// have arrived, so it is not sent again while that news is on its way.
func (b *booking) addLane(from, to *stop) {
	n, l := b.node, &lane{from: from, to: to}
	since, goodput := b.made, usualGoodput
	switch {
	case from.site == n.self:
		goodput = n.links.Goodput(to.Node)
	case from.site == n.ground:
		if c, ok := n.nextContact(from.site, to.site, b.made); ok {
			since = b.made.Add(-c.Delay)
		}
	case b.made.After(n.silentFrom(from.site)):
		since = b.made.Add(silencePenalty)
	default:
		if news := later(to.stockAt, from.knownAt); news.IsZero() {
			since = b.made.Add(-24 * time.Hour)
		} else if news.Before(b.made) {
			since = news
		}
	}
	for c := range n.plan.Contacts(from.Node, to.Node, later(since, b.made.Add(-72*time.Hour))) {
		l.slots = append(l.slots, newSlot(c, goodput, b.at(later(c.Start, since)), b.at(c.End)))
		if len(l.slots) == slotsPerLane {
			break
		}
	}
	if from.site == n.self && to.open {
		if len(l.slots) == 0 || l.slots[0].free[0].from > 0 {
			// The link has found a neighbour outside the plan.
			l.slots = slices.Insert(l.slots, 0, newSlot(to.contact, goodput, 0, b.at(to.contact.End)))
		}
		l.open = &l.slots[0]
		b.open = append(b.open, l)
	}
	if to.Role == message.Relay {
		from.toRelays = append(from.toRelays, l)
	}
	to.fromSenders = append(to.fromSenders, l)
	b.lanes = append(b.lanes, l)
}

func newSlot(c contact.Contact, goodput, from, to float64) slot {
	return slot{contact: c, rate: float64(c.Rate) * goodput, delay: c.Delay.Seconds(), free: []gap{{from, to}}}
}

// share is the part of the whole contact that some bytes would take.
func (s *slot) share(bytes int64) float64 {
	return float64(bytes) / (s.rate * s.contact.End.Sub(s.contact.Start).Seconds())
}

// earliest finds the first room for a piece that is ready at one time, and must
// not land before another.
func (l *lane) earliest(ready, notBefore, size float64) (leg, bool) {
	for k := range l.slots {
		s := &l.slots[k]
		if l.avoid && s == l.open {
			continue
		}
		for g, free := range s.free {
			leaves := max(free.from, ready, notBefore-s.delay)
			if end := leaves + size/s.rate; end <= free.to {
				return leg{lane: l, slot: s, gap: g, leaves: leaves, lands: end + s.delay}, true
			}
		}
	}
	return leg{}, false
}

// take books a leg for so many bytes, and returns when the last is sent.
func (l leg) take(bytes float64) float64 {
	free := l.slot.free[l.gap]
	end := l.leaves + bytes/l.slot.rate
	rest := make([]gap, 0, 2)
	for _, part := range [2]gap{{free.from, l.leaves}, {end, free.to}} {
		if part.to-part.from > 0.5 {
			rest = append(rest, part)
		}
	}
	l.slot.free = slices.Replace(l.slot.free, l.gap, l.gap+1, rest...)
	return end
}

// search finds the route by which a piece reaches a cluster soonest from any of
// the stops whose at is set. An empty route means that the cluster is one.
func (b *booking) search(cluster *stop, size float64) (route []leg, ok bool) {
	for {
		var next *stop
		for _, s := range b.senders {
			if !s.done && s.at < never && (next == nil || s.at < next.at) {
				next = s
			}
		}
		if next == nil {
			break
		}
		next.done = true
		for _, l := range next.toRelays {
			if l.to.holder || l.to.done || l.to == cluster {
				continue
			}
			if hop, ok := l.earliest(next.at, l.to.notBefore, size); ok && hop.lands < l.to.at {
				l.to.at, l.to.hops, l.to.via = hop.lands, next.hops+1, hop
			}
		}
	}
	var last leg
	best := cluster.at
	for _, l := range cluster.fromSenders {
		if l.from.at == never || cluster.holder && l.from.site == b.node.self {
			continue
		}
		if hop, ok := l.earliest(l.from.at, -never, size); ok && hop.lands+hopCost*float64(l.from.hops+1) < best {
			last, best = hop, hop.lands+hopCost*float64(l.from.hops+1)
		}
	}
	route = b.scratch.route[:0]
	for hop := last; hop.lane != nil; hop = hop.lane.from.via {
		route = append(route, hop)
	}
	slices.Reverse(route)
	b.scratch.route = route
	return route, best < never
}

// volume is how many bytes a route can carry by a deadline, and before one of its
// gaps ends.
func volume(route []leg, size, deadline float64) float64 {
	most := never
	for _, hop := range slices.Backward(route) {
		end := min(hop.slot.free[hop.gap].to, deadline-hop.slot.delay)
		most, deadline = min(most, (end-hop.leaves)*hop.slot.rate), end-size/hop.slot.rate
	}
	return most
}

func periodOf(at float64) int { return int(min(max(at/period, 0), periods-1)) }
