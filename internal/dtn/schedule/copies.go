package schedule

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// copyAt is some pieces of a patch, and from when a site has them.
type copyAt struct {
	vertex *vertex
	pieces span.Set
	at     float64
	// toll is set if they were sent by a failing link.
	toll   float64
	claims pieces.Claims
	// booked is set if this booking sends them there, and first is the
	// neighbour by which they go, unless they have left this node already.
	booked bool
	first  *fleet.Site
	// yielded is set if they go later than they could, since the job that booked them can wait.
	yielded bool
	// route is the booked way there. Only the ground keeps it.
	route []Hop
}

// flight is some pieces under way to a neighbour, and from when they count as there.
type flight struct {
	to     *fleet.Site
	pieces span.Set
	at     float64
	claims pieces.Claims
}

// withFlights is a copy of the input with the pieces under way summed up, once for
// all the bookings that are made from it.
func (in *Input) withFlights() *Input {
	summed := *in
	summed.flying = map[digest.Short][]flight{}
	for _, to := range in.Region.Peers {
		summed.addFlights(to)
	}
	return &summed
}

// addFlights counts those that should have been accepted by now only from the next
// contact, so that another route may take them but this link does not send them twice.
func (in *Input) addFlights(to *fleet.Site) {
	retry, next := never, in.Now
	if to.Open {
		next = to.Contact.End
	}
	if c, ok := in.Fleet.NextContact(in.Fleet.Self, to, next); ok {
		retry = c.Start.Add(c.Delay).Sub(in.Now).Seconds() + hopCost
	}
	overdue, mending := in.overdue(to), to.Open && to.Answers(in.Links.Heard(to.Node))
	for _, f := range in.Links.Runs(to.Node) {
		if in.insertion != nil && !in.insertion.patches[f.Patch.Short] {
			continue
		}
		at := retry
		switch {
		case f.Arrives.IsZero():
			if to.Open {
				at = to.Contact.Delay.Seconds()
			}
		case f.Missed.IsZero():
			if !overdue(f.Arrives) {
				at = f.Arrives.Truncate(time.Minute).Add(time.Minute).Sub(in.Now).Seconds()
			} else if mending {
				at = 0
			}
		case to.Open && to.Contact.Delay <= fleet.Nearby:
			at = 0 // the link is repairing it
		}
		list := in.flying[f.Patch.Short]
		if k := len(list) - 1; k < 0 || list[k].to != to || list[k].at != at {
			list = append(list, flight{to: to, at: at})
			in.flying[f.Patch.Short] = list
		}
		last := &list[len(list)-1]
		last.pieces.Add(f.Lo, f.Hi)
		for _, bound := range f.Bound {
			last.claims = last.claims.With(bound, f.Span)
		}
	}
}

// overdue says whether word should have come of a piece that reached a neighbour at
// some time. That holds for all before a moment, which it narrows down as it is asked.
func (in *Input) overdue(peer *fleet.Site) func(arrives time.Time) bool {
	late, notYet := time.Time{}, in.Now
	return func(arrives time.Time) bool {
		for arrives.After(late) && arrives.Before(notYet) {
			// Whole hours are the same from one booking to the next, so their routes are known.
			probe := arrives.Truncate(time.Hour).Add(time.Hour)
			if !probe.Before(notYet) {
				probe = arrives
			}
			if in.Now.After(in.Fleet.AnswerDue(peer, probe)) {
				late = probe
			} else {
				notYet = probe
			}
		}
		return !arrives.IsZero() && !arrives.After(late)
	}
}

func (b *Booking) listCopies(p *pieces.Patch) {
	a := b.account(p)
	if a.copies != nil {
		return
	}
	const usual = 8
	list := append(make([]*copyAt, 0, usual), b.copies.keep(copyAt{vertex: b.senders[0], pieces: p.Held}))
	for _, f := range b.in.flying[p.Short] {
		if to := b.vertices[f.to]; to != nil {
			list = append(list, b.copies.keep(copyAt{vertex: to, pieces: f.pieces, at: f.at, toll: b.in.failureToll(b.fleet.Self, f.to), claims: f.claims}))
		}
	}
	for _, relay := range b.senders[1:] {
		if has := relay.Has[p.Short]; len(has) > 0 {
			list = append(list, b.copies.keep(copyAt{vertex: relay, pieces: has, at: min(0, b.at(relay.AsOf())), claims: relay.Owes[p.Short]}))
		}
	}
	if b.fleet.Self != b.fleet.Ground {
		// A relay counts on the ground only for what no relay has.
		unsent := span.Whole(p.Count)
		for _, c := range list {
			if c.vertex.Role == message.Relay {
				unsent = unsent.Minus(c.pieces)
			}
		}
		list = append(list, b.copies.keep(copyAt{vertex: b.vertices[b.fleet.Ground], pieces: unsent, at: -never}))
	}
	a.copies = list
}

// addCopy joins a booked copy to one that arrives at about the same time. Each
// copy divides the next cluster's lots, so many small ones are costly.
func (b *Booking) addCopy(p *pieces.Patch, fresh copyAt) {
	a := b.account(p)
	roughly := func(at float64) int { return int(min(max(at/period, 0), periods)) }
	for _, c := range slices.Backward(a.copies) {
		alike := c.booked && c.vertex == fresh.vertex && c.first == fresh.first && c.yielded == fresh.yielded
		if alike && (c.vertex.Role == message.Cluster || roughly(c.at) == roughly(fresh.at)) {
			c.pieces = c.pieces.Or(fresh.pieces)
			if fresh.at > c.at {
				c.at, c.route = fresh.at, fresh.route
			}
			return
		}
	}
	a.copies = append(a.copies, b.copies.keep(fresh))
}

// lot is the pieces of a patch that just the same copies hold, so that one
// search serves them all, however losses have scattered them.
type lot struct {
	pieces span.Set
	copies []*copyAt
}

// flip is where a set of pieces turns its own random mark on or off. Equal sums
// of marks mean the same sets.
type flip struct {
	at   int
	mark uint64
}

// lots divides some pieces of a patch that a cluster lacks. The result is valid
// until the next call.
func (b *Booking) lots(cluster *fleet.Site, p *pieces.Patch, lacking span.Set) []lot {
	copies, flips, sums, lots := b.scratch.copies[:0], b.scratch.flips[:0], b.scratch.sums[:0], b.scratch.lots[:0]
	for _, c := range b.account(p).copies {
		if at := c.vertex.Site; at == cluster || at == b.fleet.Self || at.Role != message.Cluster && (b.fleet.Tells(at, cluster) || len(c.claims.Of(cluster.Node)) > 0) {
			copies = append(copies, c)
		}
	}
	mark, first, last := uint64(0), lacking[0].Lo, lacking[len(lacking)-1].Hi
	add := func(set span.Set) {
		mark = (mark^mark>>29)*0x9e3779b97f4a7c15 + 0x632be59bd9b4e019
		for _, r := range set {
			if r.Hi > first && r.Lo < last && (r.Lo > first || r.Hi < last) {
				flips = append(flips, flip{r.Lo, mark}, flip{r.Hi, mark})
			}
		}
	}
	for _, c := range copies {
		add(c.pieces)
		add(c.claims.Of(cluster.Node))
	}
	slices.SortFunc(flips, func(x, y flip) int { return cmp.Compare(x.at, y.at) })
	b.scratch.copies, b.scratch.flips = copies, flips
	sum := uint64(0)
	for _, r := range lacking {
		for lo := r.Lo; lo < r.Hi; {
			for ; len(flips) > 0 && flips[0].at <= lo; flips = flips[1:] {
				sum ^= flips[0].mark
			}
			hi := r.Hi
			if len(flips) > 0 {
				hi = min(hi, flips[0].at)
			}
			k := slices.Index(sums, sum)
			if k < 0 {
				k, sums, lots = len(lots), append(sums, sum), slices.Grow(lots, 1)[:len(lots)+1]
				lots[k] = lot{copies: lots[k].copies[:0]}
				for _, c := range copies {
					if c.pieces.Has(lo) {
						lots[k].copies = append(lots[k].copies, c)
					}
				}
			}
			lots[k].pieces.Add(lo, hi)
			lo = hi
		}
	}
	b.scratch.sums, b.scratch.lots = sums, lots
	return lots
}

// owedTo reports whether a copy is in custody for a cluster.
func (l lot) owedTo(c *copyAt, cluster *fleet.Site) bool {
	return c.claims.Of(cluster.Node).Has(l.pieces[0].Lo)
}

// routeTo is the way by which an earlier job's booking brings a lot to a vertex,
// and is empty if the lot is there or has left already.
func (l lot) routeTo(s *vertex) []Hop {
	for _, c := range l.copies {
		if c.vertex == s && c.at <= s.at {
			return slices.Clip(c.route)
		}
	}
	return nil
}
