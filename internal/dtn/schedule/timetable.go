package schedule

import (
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/message"
)

// In a booking, times are seconds from the moment at which it was made.
const (
	never = math.MaxFloat64
	// windowsPerEdge bounds how far ahead a link is booked.
	windowsPerEdge = 32
	// usualGoodput stands in for links that this node cannot measure.
	usualGoodput = 0.93
	// hopCost is how much sooner a route must arrive to be worth one more hop.
	hopCost = 120.0
	// failureCost is the same for a link whose contacts all fail. Booking such a link
	// at a lower rate is worse, since a contact that opens carries all that was planned.
	failureCost = 1800.0

	// mostBacklog bounds the time for which a link is taken to be busy already.
	mostBacklog = 600.0

	// silencePenalty is how long a silent relay is presumed to stay so.
	silencePenalty = 12 * time.Hour

	// Relay storage is booked in periods. The last stands for all later time.
	period  = 600.0
	periods = 1024
)

// vertex is a site in a booking.
type vertex struct {
	*fleet.Site
	// toRelays and fromSenders are its edges.
	toRelays, fromSenders []*edge
	// place is its index among the senders.
	place int
	// used is a relay's booked custody in each period.
	used []int64

	// The search's state.
	at, notBefore, toll float64
	via                 leg
	holder, done        bool
}

// edge is one direction of a link.
type edge struct {
	from, to *vertex
	// windows are those reached so far. more gives the next, and is nil once there is none.
	windows []*window
	more    func() *window
	// open is the first window, if that is an open contact of this node.
	open *window
	// avoid keeps routes off the open window.
	avoid bool
	// toll is what a route is charged, in seconds, for using it. That of a failing
	// link grows, so that any other route wins in the end.
	toll float64
}

// window is a contact, with the times at which it is not booked.
type window struct {
	contact     contact.Contact
	rate, delay float64
	free        []gap
	cargo       []Cargo
}

type gap struct{ from, to float64 }

// leg is one hop of a route.
type leg struct {
	edge   *edge
	window *window
	gap    int
	// leaves is when the first piece starts to go, and lands when it is there.
	leaves, lands float64
}

func (b *Booking) at(t time.Time) float64 { return t.Sub(b.Made).Seconds() }

func (b *Booking) time(at float64) time.Time { return b.Made.Add(seconds(at)) }

// addEdge lists a link's contacts. Those of other nodes begin in the past, at
// the receiver's last news: what they should have carried since is presumed to
// have arrived, so it is not sent again while that news is on its way.
func (b *Booking) addEdge(from, to *vertex, past bool) {
	in, l := b.in, &edge{from: from, to: to}
	since, goodput := b.Made, usualGoodput
	switch {
	case from.Site == in.Fleet.Self:
		goodput = in.Links.Goodput(to.Node)
	case from.Site == in.Fleet.Ground:
		if c, ok := in.Fleet.NextContact(from.Site, to.Site, b.Made); ok {
			since = b.Made.Add(-c.Delay)
		}
	case b.Made.After(in.Fleet.SilentFrom(from.Site, in.Now.Add(-in.Uptime))):
		since = b.Made.Add(silencePenalty)
	default:
		if news := fleet.Later(to.InventoryAt, from.AsOf()); news.IsZero() {
			since = b.Made.Add(-24 * time.Hour)
		} else if news.Before(b.Made) {
			since = news
		}
	}
	if !past && to.Role == message.Cluster {
		since = fleet.Later(since, b.Made)
	}
	survey := from.Surveys[to.Node]
	l.toll = hopCost + (1-survey.Reliability())*failureCost + in.Fleet.FailingFor(from.Site, to.Site, in.Now).Seconds()
	after := fleet.Later(since, b.Made.Add(-72*time.Hour))
	l.more = func() *window {
		c, ok := in.Fleet.NextContact(from.Site, to.Site, after)
		for ok && l.open != nil && c.Start.Before(to.Contact.End) {
			c, ok = in.Fleet.NextContact(from.Site, to.Site, c.End)
		}
		if after = c.End; !ok {
			return nil
		}
		return newWindow(survey.Expect(c), goodput, b.at(fleet.Later(c.Start, since)), b.at(c.End))
	}
	if from.Site == in.Fleet.Self && to.Open {
		// The link knows better than the plan how long this one lasts, and at what rate.
		l.open = newWindow(to.Contact, goodput, 0, b.at(to.Contact.End))
		l.windows = append(l.windows, l.open)
		// What the link has taken already goes first.
		free := &l.open.free[0]
		free.from = min(max(0, free.to-float64(in.Links.Room(to.Node))/l.open.rate), mostBacklog)
		b.open = append(b.open, l)
	}
	if to.Role == message.Relay {
		from.toRelays = append(from.toRelays, l)
	}
	to.fromSenders = append(to.fromSenders, l)
	b.edges = append(b.edges, l)
}

// window is nil past the last. Most bookings reach only the first few.
func (l *edge) window(k int) *window {
	if k == len(l.windows) && k < windowsPerEdge && l.more != nil {
		if s := l.more(); s != nil {
			l.windows = append(l.windows, s)
		} else {
			l.more = nil
		}
	}
	if k >= len(l.windows) {
		return nil
	}
	return l.windows[k]
}

func (l *edge) deliversInThePast() bool {
	return l.to.Role == message.Cluster && l.window(0) != nil && l.windows[0].free[0].from < 0
}

func newWindow(c contact.Contact, goodput, from, to float64) *window {
	return &window{contact: c, rate: float64(c.Rate) * goodput, delay: c.Delay.Seconds(), free: []gap{{from, to}}}
}

// share is the part of the whole contact that some bytes would take.
func (s *window) share(bytes int64) float64 {
	return float64(bytes) / (s.rate * s.contact.End.Sub(s.contact.Start).Seconds())
}

// earliest finds the first room for a piece that is ready at one time, and must
// not land before another.
func (l *edge) earliest(ready, notBefore, size float64) (leg, bool) {
	for k := 0; l.window(k) != nil; k++ {
		s := l.windows[k]
		if l.avoid && s == l.open {
			continue
		}
		for g, free := range s.free {
			leaves := max(free.from, ready, notBefore-s.delay)
			if end := leaves + size/s.rate; end <= free.to {
				return leg{edge: l, window: s, gap: g, leaves: leaves, lands: end + s.delay}, true
			}
		}
	}
	return leg{}, false
}

// take books a leg for so many bytes, and returns when the last is sent.
func (l leg) take(bytes float64) float64 {
	free := l.window.free[l.gap]
	end := l.leaves + bytes/l.window.rate
	rest := make([]gap, 0, 2)
	for _, part := range [2]gap{{free.from, l.leaves}, {end, free.to}} {
		if part.to-part.from > 0.5 {
			rest = append(rest, part)
		}
	}
	l.window.free = slices.Replace(l.window.free, l.gap, l.gap+1, rest...)
	return end
}

// search finds the route by which a piece reaches a cluster soonest from any of
// the vertices whose at is set. An empty route means that the cluster is one.
func (b *Booking) search(cluster *vertex, size float64) (route []leg, ok bool) {
	for {
		var next *vertex
		for _, s := range b.senders {
			if !s.done && s.at < never && (next == nil || s.at+s.toll < next.at+next.toll) {
				next = s
			}
		}
		if next == nil {
			break
		}
		next.done = true
		for _, l := range next.toRelays {
			if l.to.done || l.to == cluster || l.to.holder && (l.to.toll == 0 || next.Site == b.fleet.Self) {
				continue
			}
			if hop, ok := l.earliest(next.at, l.to.notBefore, size); ok && hop.lands+next.toll+l.toll < l.to.at+l.to.toll {
				l.to.at, l.to.toll, l.to.via = hop.lands, next.toll+l.toll, hop
			}
		}
	}
	var last leg
	best := cluster.at + cluster.toll
	for _, l := range cluster.fromSenders {
		if l.from.at == never || cluster.holder && l.from.Site == b.fleet.Self {
			continue
		}
		if hop, ok := l.earliest(l.from.at, -never, size); ok && hop.lands+l.from.toll+l.toll < best {
			last, best = hop, hop.lands+l.from.toll+l.toll
		}
	}
	route = b.scratch.route[:0]
	for hop := last; hop.edge != nil; hop = hop.edge.from.via {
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
		end := min(hop.window.free[hop.gap].to, deadline-hop.window.delay)
		most, deadline = min(most, (end-hop.leaves)*hop.window.rate), end-size/hop.window.rate
	}
	return most
}

func periodOf(at float64) int { return int(min(max(at/period, 0), periods-1)) }
