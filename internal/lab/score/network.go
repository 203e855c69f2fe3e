package score

import (
	"cmp"
	"slices"
	"sort"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/scenario"
)

// window is a contact, or what an outage leaves of one.
type window struct{ start, end, rate, delay float64 }

// link is one direction between two nodes.
type link struct {
	from, to uint64
	windows  []window // in order
	capacity float64  // bytes, outages not deducted
	paid     bool
}

// network finds floors. It shares no code with the system's routing, so that a
// mistake there cannot hide itself.
type network struct {
	ground  uint64
	links   map[[2]uint64]*link
	into    map[uint64][]*link
	toRelay map[uint64][]*link // by sender
	// free is the network without its paid links, or nil if it has none.
	free *network
}

func newNetwork(s *scenario.Scenario) *network {
	var links []*link
	for _, pair := range emulator.Links(s.Plan, s.Weather) {
		links = append(links, newLink(s, pair.From, pair.To))
	}
	links = append(links, bearerLinks(s)...)
	n := join(s, links)
	if free := slices.DeleteFunc(slices.Clone(links), func(l *link) bool { return l.paid }); len(free) < len(links) {
		n.free = join(s, free)
	}
	return n
}

func join(s *scenario.Scenario, links []*link) *network {
	n := &network{ground: uint64(s.Fleet.Ground.Node), links: map[[2]uint64]*link{}, into: map[uint64][]*link{}, toRelay: map[uint64][]*link{}}
	relays := map[uint64]bool{}
	for _, relay := range s.Fleet.Relays {
		relays[uint64(relay.Node)] = true
	}
	for _, l := range links {
		n.links[[2]uint64{l.from, l.to}], n.into[l.to] = l, append(n.into[l.to], l)
		if relays[l.to] {
			n.toRelay[l.from] = append(n.toRelay[l.from], l)
		}
	}
	return n
}

func newLink(s *scenario.Scenario, from, to contact.Node) *link {
	l := &link{from: uint64(from), to: uint64(to), paid: s.Plan.Metered(from, to)}
	for c := range s.Plan.Contacts(from, to, scenario.Epoch) {
		if c.Start.After(scenario.Epoch.Add(s.End())) {
			break
		}
		w := window{c.Start.Sub(scenario.Epoch).Seconds(), c.End.Sub(scenario.Epoch).Seconds(), float64(c.Rate), c.Delay.Seconds()}
		l.windows = append(l.windows, w)
	}
	for _, o := range s.Weather.Actual {
		if o.From == from && o.To == to {
			l.cut(o.Start.Seconds(), o.End.Seconds())
			l.windows = append(l.windows, window{o.Start.Seconds(), o.End.Seconds(), float64(o.Rate), o.Delay})
		}
	}
	slices.SortFunc(l.windows, func(a, b window) int { return cmp.Compare(a.start, b.start) })
	for _, w := range l.windows {
		l.capacity += (w.end - w.start) * w.rate
	}
	for _, o := range s.Weather.Outages {
		if o.From.Matches(from) && o.To.Matches(to) {
			l.cut(o.Start.Seconds(), o.End.Seconds())
		}
	}
	return l
}

func (l *link) cut(start, end float64) {
	var left []window
	for _, w := range l.windows {
		before, after := w, w
		before.end, after.start = min(w.end, start), max(w.start, end)
		left = append(left, before, after)
	}
	l.windows = slices.DeleteFunc(left, func(w window) bool { return w.start >= w.end })
}

// cross is the earliest arrival of a message that is ready at t.
func (l *link) cross(t float64) float64 {
	best := never
	for _, w := range l.windows[sort.Search(len(l.windows), func(i int) bool { return l.windows[i].end > t }):] {
		if w.start >= best {
			break
		}
		best = min(best, max(t, w.start)+w.delay)
	}
	return best
}

// reach is when a message that leaves a node at t can be at each relay.
func (n *network) reach(from uint64, t float64) map[uint64]float64 {
	best := map[uint64]float64{from: t}
	for changed := []uint64{from}; len(changed) > 0; changed = changed[1:] {
		for _, l := range n.toRelay[changed[0]] {
			at := l.cross(best[l.from])
			if old, ok := best[l.to]; !ok || at < old {
				best[l.to], changed = at, append(changed, l.to)
			}
		}
	}
	return best
}

// arrival is when that message can be at its destination.
func (n *network) arrival(reach map[uint64]float64, to uint64) float64 {
	best := never
	for _, l := range n.into[to] {
		if ready, ok := reach[l.from]; ok {
			best = min(best, l.cross(ready))
		}
	}
	return best
}

// sized is when that many bytes can have crossed idle last hops.
func (n *network) sized(reach map[uint64]float64, to uint64, bytes float64) float64 {
	type step struct{ at, rate float64 }
	var steps []step
	for _, l := range n.into[to] {
		ready, ok := reach[l.from]
		for _, w := range l.windows {
			if ok && ready < w.end {
				steps = append(steps, step{max(ready, w.start) + w.delay, w.rate}, step{w.end + w.delay, -w.rate})
			}
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	var now, rate float64
	for _, s := range steps {
		room := rate * (s.at - now)
		if rate > 0 && room >= bytes {
			return now + bytes/rate
		}
		bytes, now, rate = bytes-room, s.at, rate+s.rate
	}
	return never
}
