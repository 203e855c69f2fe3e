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
	// windowsPerEdge bounds how far a link is booked past the time when a piece is ready,
	// and mostSpanned the windows that one piece may take.
	windowsPerEdge, mostSpanned = 32, 1024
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

	// Relay storage is booked in periods. The last stands for all later time. The first are short, since
	// they decide when an open contact sends: a small relay may pass on all that it holds in a minute or two.
	period, shortPeriod   = 600.0, 30.0
	periods, shortPeriods = 1024, 60
)

// unused is the vertex.used of every relay in which nothing is booked yet. It is never written.
var unused = make([]int64, periods)

// vertex is a site in a booking.
type vertex struct {
	*fleet.Site
	// toRelays and fromSenders are its edges.
	toRelays, fromSenders []*edge
	// place is its index among the senders.
	place int
	// used is a relay's booked custody in each period.
	used       []int64
	allowances map[*fleet.Site]*allowance

	// The search's state.
	at, notBefore, toll float64
	via                 leg
	holder, done        bool
}

// edge is one direction of a link.
type edge struct {
	from, to *vertex
	// windows are those reached so far. more gives the next that ends after a time, and is nil once there is none.
	windows []*window
	more    func(after float64) *window
	// open is the first window, if that is an open contact of this node.
	open *window
	// avoid keeps routes off the open window.
	avoid bool
	// refuses is set while the job that is being booked may not take it.
	refuses bool
	// carrier is the rate of the one that it takes, or 0, and turn is when that comes to the job that is being booked.
	carrier int64
	turn    float64
	// rivals is the Rivals of all work on it.
	rivals func() []fleet.Work
	// toll is what a route is charged, in seconds, for using it. That of a failing
	// link grows, so that any other route wins in the end.
	toll float64
}

// window is a contact, with the times at which it is not booked.
type window struct {
	contact     contact.Contact
	rate, delay float64
	opens, ends float64
	free        []gap
	cargo       []Cargo
	// loaded lasts from the first sending of cargo to the end of the last.
	loaded gap
}

type gap struct{ from, to float64 }

// leg is one hop of a route.
type leg struct {
	edge   *edge
	window *window
	gap    int
	// spans are the later windows that the piece needs too.
	spans []*window
	// leaves is when the first piece starts to go, and lands when it is there.
	leaves, lands float64
}

func (b *Booking) at(t time.Time) float64 { return t.Sub(b.Made).Seconds() }

func (b *Booking) time(at float64) time.Time { return b.Made.Add(seconds(at)) }

// addEdge lists a link's contacts. Those of other nodes begin in the past, at
// the receiver's last news: what they should have carried since is presumed to
// have arrived, so it is not sent again while that news is on its way.
func (b *Booking) addEdge(from, to *vertex, past bool) {
	in, l := b.in, &edge{from: from, to: to, turn: -never}
	if c, carried := fleet.CarrierOf(in.Fleet, from.Site, to.Site); carried {
		l.carrier = c.Rate
	}
	since, goodput := b.Made, usualGoodput
	switch {
	case from.Site == in.Fleet.Self:
		goodput = in.Links.Goodput(to.Node)
	case from.Site == in.Fleet.Ground:
		if c, ok := in.Fleet.NextContact(from.Site, to.Site, b.Made); ok {
			since = b.Made.Add(-c.Delay)
		}
	case b.Made.After(in.Fleet.SilentFrom(from.Site, in.Now.Add(-in.Uptime))), in.Fleet.OutOfTouch(from.Site):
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
	l.toll = hopCost + (1-survey.Reliability())*failureCost + in.failureToll(from.Site, to.Site)
	if in.Fleet.HasTerms(from.Site, to.Site) {
		b.withTerms = append(b.withTerms, l)
	}
	after := fleet.Later(since, b.Made.Add(-72*time.Hour))
	l.more = func(skip float64) *window {
		if skip > 0 {
			after = fleet.Later(after, b.time(skip))
		}
		c, ok := in.Fleet.NextContact(from.Site, to.Site, after)
		for ok && l.open != nil && c.Start.Before(to.Contact.End) {
			c, ok = in.Fleet.NextContact(from.Site, to.Site, c.End)
		}
		after = c.End
		if !ok {
			return nil
		}
		return b.reserve(newWindow(l.within(expect(from.Site, survey, c)), goodput, b.at(fleet.Later(c.Start, since)), b.at(in.endOf(c))))
	}
	if from.Site == in.Fleet.Self && to.Open {
		// The link knows better than the plan how long this one lasts, and at what rate.
		l.open = newWindow(l.within(to.Contact), goodput, 0, b.at(to.Contact.End))
		l.windows = append(l.windows, l.open)
		// What the link has taken already goes first.
		free := &l.open.free[0]
		free.from = min(max(0, free.to-float64(in.Links.Room(to.Node))/(goodput*float64(to.Contact.Rate))), mostBacklog)
		b.stretchOpen(l.open)
		b.reserve(l.open)
		b.open = append(b.open, l)
	}
	if to.Role == message.Relay {
		from.toRelays = append(from.toRelays, l)
	}
	to.fromSenders = append(to.fromSenders, l)
	b.edges = append(b.edges, l)
}

// window is nil past the last. Most bookings reach only the first few. A piece that is
// ready long after those skips the windows in between.
func (l *edge) window(k int, ready float64) *window {
	if k == len(l.windows) && l.more != nil {
		if k < windowsPerEdge {
			ready = 0
		}
		if s := l.more(ready); s != nil {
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
	return l.to.Role == message.Cluster && l.window(0, 0) != nil && len(l.windows[0].free) > 0 && l.windows[0].free[0].from < 0
}

func newWindow(c contact.Contact, goodput, from, to float64) *window {
	return &window{contact: c, rate: float64(c.Rate) * goodput, delay: c.Delay.Seconds(), opens: from, ends: to, free: []gap{{from, to}}}
}

// share is the part of the whole contact that some bytes would take.
func (s *window) share(bytes int64) float64 {
	return float64(bytes) / (s.rate * s.contact.End.Sub(s.contact.Start).Seconds())
}

// Spans reports whether a contact is so thin that a piece of some size may be begun in it, and ended in later ones.
func Spans(c contact.Contact, size int64) bool { return c.Volume(c.Start) < 4*size }

// earliest finds the first room for a piece that is ready at one time, and must
// not land before another.
func (l *edge) earliest(ready, notBefore, size float64) (leg, bool) {
	if notBefore == never || l.refuses {
		return leg{}, false
	}
	for k, tried, from := 0, 0, ready; tried < windowsPerEdge; k++ {
		s := l.window(k, from)
		if s == nil {
			break
		}
		from = max(ready, notBefore-s.delay)
		if s.ends > from {
			tried++
		}
		if l.avoid && s == l.open {
			continue
		}
		for g, free := range s.free {
			leaves := max(free.from, from)
			if end := leaves + size/s.rate; end <= free.to {
				return leg{edge: l, window: s, gap: g, leaves: leaves, lands: end + s.delay}, true
			}
			if leaves < free.to && free.to == s.ends && Spans(s.contact, int64(min(size, message.PieceSize))) {
				if spans, lands, ok := l.span(k+1, size-(free.to-leaves)*s.rate); ok {
					return leg{edge: l, window: s, gap: g, spans: spans, leaves: leaves, lands: lands}, true
				}
			}
		}
	}
	return leg{}, false
}

// span finds room for the rest of a piece, from the start of one window on.
func (l *edge) span(first int, rest float64) (spans []*window, lands float64, ok bool) {
	for k := first; k < first+mostSpanned && l.window(k, 0) != nil; k++ {
		if s := l.windows[k]; len(s.free) > 0 {
			free := s.free[0]
			spans = append(spans, s)
			if rest <= (free.to-free.from)*s.rate {
				return spans, free.from + rest/s.rate + s.delay, true
			}
			rest -= max(0, free.to-free.from) * s.rate
		}
	}
	return nil, 0, false
}

// take books a leg for so many bytes, and returns when the last is sent.
func (l leg) take(bytes float64) float64 {
	s, g, from := l.window, l.gap, l.leaves
	for _, next := range l.spans {
		room := max(0, s.free[g].to-from) * s.rate
		if bytes <= room {
			break
		}
		s.take(g, from, room)
		s, g, from, bytes = next, 0, next.free[0].from, bytes-room
	}
	return s.take(g, from, bytes)
}

func (s *window) take(g int, from, bytes float64) float64 {
	free, end := s.free[g], from+bytes/s.rate
	rest := make([]gap, 0, 2)
	for _, part := range [2]gap{{free.from, from}, {end, free.to}} {
		if part.to-part.from > 0.5 {
			rest = append(rest, part)
		}
	}
	s.free = slices.Replace(s.free, g, g+1, rest...)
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
		if hop, ok := l.earliest(max(l.from.at, l.turn), -never, size); ok && hop.lands+l.from.toll+l.toll < best {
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

func periodOf(at float64) int {
	if at < shortPeriods*shortPeriod {
		return int(max(at/shortPeriod, 0))
	}
	return int(min(shortPeriods+(at-shortPeriods*shortPeriod)/period, periods-1))
}

// periodStart undoes periodOf.
func periodStart(k int) float64 {
	return float64(min(k, shortPeriods))*shortPeriod + float64(max(k-shortPeriods, 0))*period
}
