package status

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
)

const (
	// A backlog that the plan has not carried after homeHorizon, or in mostLoads windows, is not carried.
	homeHorizon, mostLoads = 30 * 24 * time.Hour, 500
	// averagedOver is the time over which a day's volume is taken.
	averagedOver = 7 * 24 * time.Hour
)

// wayHome forecasts what the plan takes from a cluster to the ground. It gives the files each
// contact whole, with no loss and no other site's traffic, so they may take longer, but never less.
type wayHome struct {
	View
	from     contact.Node
	priority message.Priority
	// since is when the first bytes are ready. A backlog is as of its report, and may have left in the same window.
	since time.Time
	// bytes is how many are to go.
	bytes int64
}

func (v View) wayHome(cluster string, priority message.Priority, since time.Time) wayHome {
	return wayHome{v, v.Ledger.Fleet().Node(cluster), priority, since, math.MaxInt64}
}

// load is what leaves in one window of the cluster's.
type load struct {
	// slowest is the hop that takes longest over it, from when it can begin.
	slowest contact.Contact
	bytes   int64
	leaves  time.Time
	arrives time.Time
}

// loads yields them in order. A window that lasts for longer than a day counts as several.
func (w wayHome) loads(yield func(load) bool) {
	ground, router, at := w.Ledger.Fleet().Spec.Ground.Node, w.Network.Router(), w.since.Truncate(time.Minute)
	type window struct {
		link  contact.Link
		start time.Time
	}
	taken := map[window]int64{}
	for range mostLoads {
		routes := router.Routes(w.from, ground, at)
		path := routes.Path(ground)
		if len(path) == 0 || path[0].Start.Sub(w.since) > homeHorizon || at.Sub(w.since) > homeHorizon {
			return
		}
		first := w.asUsed(path[0])
		first.Start = fleet.Later(first.Start, at)
		if day := first.Start.Add(24 * time.Hour); first.End.After(day) {
			first.End = day
		}
		l := load{slowest: first, bytes: first.Volume(first.Start), leaves: first.Start}
		l.arrives, _ = routes.Arrival(ground)
		// A relay keeps what its next contact cannot take, so a later hop bounds a load only by its volume over a day.
		for _, hop := range path[1:] {
			day := window{hop.Link(), w.since.Add(l.leaves.Sub(w.since).Truncate(24 * time.Hour))}
			l.bytes = max(0, min(l.bytes, w.volume(day.link, fleet.Later(day.start, hop.Start))-taken[day]))
			taken[day] += l.bytes
			if w.asUsed(hop).Rate < l.slowest.Rate {
				l.slowest = w.asUsed(hop)
			}
		}
		at = first.End
		if l.bytes > 0 && !yield(l) {
			return
		}
	}
}

// volume is a link's, in the day that begins at some time.
func (w wayHome) volume(l contact.Link, from time.Time) (bytes int64) {
	end := from.Add(24 * time.Hour)
	for c := range w.Network.Plan().Contacts(l.From, l.To, from) {
		c = w.asUsed(c)
		if !c.Start.Before(end) {
			break
		}
		if c.End.After(end) {
			c.End = end
		}
		bytes += c.Volume(fleet.Later(c.Start, from))
	}
	return bytes
}

// asUsed gives a bearer's contact the rate of those that are up and whose terms take the files.
func (w wayHome) asUsed(c contact.Contact) contact.Contact {
	plan := w.Network.Plan()
	bearers := plan.Bearers(c.From, c.To)
	if len(bearers) == 0 {
		return c
	}
	ways := w.Network.Ways().Of
	known := slices.Concat(ways[contact.Link{From: c.To, To: c.From}], ways[c.Link()])
	rate, planned := int64(0), int64(0)
	for window := range plan.Planned().Contacts(c.From, c.To, w.since) {
		if window.Start.Sub(w.since) > averagedOver {
			break
		}
		if end := w.since.Add(averagedOver); window.End.After(end) {
			window.End = end
		}
		planned += window.Volume(fleet.Later(window.Start, w.since))
	}
	work := fleet.Work{Priority: w.priority, Bytes: 1, Free: planned > 0 || slices.ContainsFunc(bearers, func(b contact.Bearer) bool { return !b.Paid() })}
	for _, b := range bearers {
		if way, _ := fleet.WayOf(known, b.Name); fleet.Refuses(b, link.Way{}, work, w.now) == fleet.Taken && !way.State.Failed() {
			rate = max(rate, min(cmp.Or(way.Rate, b.Limit, c.Rate), w.budgeted(b, way)))
		}
	}
	c.Rate = rate + planned/int64(averagedOver/time.Second)
	return c
}

// budgeted spreads the files' share of a budget over its period, unless what is left of it takes them all.
func (w wayHome) budgeted(b contact.Bearer, way link.Way) (rate int64) {
	if b.LeftForCrates(fleet.Count(b, way, w.now)) >= w.bytes {
		return math.MaxInt64
	}
	const day = 24 * 60 * 60
	if b.Budget.Daily {
		return b.Budget.Bytes / 2 / day
	}
	return b.Budget.Bytes / 2 / (30 * day)
}

// carries is when so many bytes can all be home.
func (w wayHome) carries(bytes int64) (time.Time, bool) {
	w.bytes = bytes
	for l := range w.loads {
		if bytes <= l.bytes {
			return fleet.Later(l.arrives.Add(l.slowest.TimeFor(bytes)), w.now), true
		}
		bytes -= l.bytes
	}
	return time.Time{}, false
}

func (w wayHome) daily() (bytes int64) {
	span := averagedOver
	for l := range w.loads {
		span = l.leaves.Sub(w.since.Truncate(time.Minute))
		if span >= averagedOver {
			break
		}
		bytes += l.bytes
	}
	return int64(float64(bytes) / (min(max(span, 24*time.Hour), averagedOver).Hours() / 24))
}
