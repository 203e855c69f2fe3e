package custody

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/message"
)

// copyAt is some pieces of a patch, and from when a site has them.
type copyAt struct {
	stop   *stop
	pieces spans
	at     float64
	claims claims
	// booked is set if this booking sends them there, and first is the
	// neighbour by which they go, unless they have left this node already.
	booked bool
	first  *site
	// route is the booked way there. Only the ground keeps it.
	route []Hop
}

// addFlights counts the pieces under way to a neighbour as copies there. Those
// that should have been accepted by now count only from its next contact, so
// that another route may take them but this link does not send them twice.
func (b *booking) addFlights(to *stop) {
	n := b.node
	retry := never
	next := b.made
	if to.open {
		next = to.contact.End
	}
	if c, ok := n.nextContact(n.self, to.site, next); ok {
		retry = b.at(c.Start.Add(c.Delay)) + hopCost
	}
	overdue := map[int64]bool{}
	for _, f := range to.underWay() {
		if f.patch == nil {
			continue
		}
		at := retry
		switch minute := f.arrives.Unix()/60 + 1; {
		case f.arrives.IsZero():
			if to.open {
				at = to.contact.Delay.Seconds()
			}
		case f.missed.IsZero():
			if _, known := overdue[minute]; !known {
				back, ok := n.Arrival(to.Node, n.self.Node, time.Unix(minute*60, 0).Add(signalDelay+landingTime))
				overdue[minute] = ok && b.made.After(back.Add(signalDelay+landingTime))
			}
			if !overdue[minute] {
				at = b.at(time.Unix(minute*60, 0))
			}
		case to.open && to.contact.Delay <= nearby:
			at = 0 // the link is repairing it
		}
		list := b.flying[f.patch.short]
		if k := len(list) - 1; k < 0 || list[k].stop != to || list[k].at != at {
			list = append(list, &copyAt{stop: to, at: at})
		}
		c := list[len(list)-1]
		c.pieces.add(f.index, f.index+1)
		for _, bound := range f.bound {
			c.claims = c.claims.with(bound, f.index)
		}
		b.flying[f.patch.short] = list
	}
}

func (b *booking) listCopies(p *patch) {
	a := b.account(p)
	if a.copies != nil {
		return
	}
	const usual = 8
	list := append(append(make([]*copyAt, 0, usual), &copyAt{stop: b.senders[0], pieces: p.held}), b.flying[p.short]...)
	for _, relay := range b.senders[1:] {
		if has := relay.has[p.short]; len(has) > 0 {
			list = append(list, &copyAt{stop: relay, pieces: has, at: min(0, b.at(relay.knownAt)), claims: relay.owes[p.short]})
		}
	}
	if b.node.self != b.node.ground {
		// A relay counts on the ground only for what no relay has.
		unsent := whole(p.count)
		for _, c := range list {
			if c.stop.Role == message.Relay {
				unsent = unsent.minus(c.pieces)
			}
		}
		list = append(list, &copyAt{stop: b.stops[b.node.ground], pieces: unsent, at: -never})
	}
	a.copies = list
}

// addCopy joins a booked copy to one that arrives at about the same time. Each
// copy divides the next cluster's lots, so many small ones are costly.
func (b *booking) addCopy(p *patch, fresh copyAt) {
	a := b.account(p)
	for _, c := range slices.Backward(a.copies) {
		if c.booked && c.stop == fresh.stop && c.first == fresh.first && (c.stop.Role == message.Cluster || periodOf(c.at) == periodOf(fresh.at)) {
			if c.pieces = c.pieces.or(fresh.pieces); fresh.at > c.at {
				c.at, c.route = fresh.at, fresh.route
			}
			return
		}
	}
	a.copies = append(a.copies, new(fresh))
}

// lot is the pieces of a patch that just the same copies hold, so that one
// search serves them all, however losses have scattered them.
type lot struct {
	pieces spans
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
func (b *booking) lots(cluster *site, p *patch, lacking spans) []lot {
	copies, flips, sums, lots := b.scratch.copies[:0], b.scratch.flips[:0], b.scratch.sums[:0], b.scratch.lots[:0]
	for _, c := range b.account(p).copies {
		if c.stop.Role != message.Cluster || c.stop.site == cluster {
			copies = append(copies, c)
		}
	}
	mark, first, last := uint64(0), lacking[0].lo, lacking[len(lacking)-1].hi
	add := func(set spans) {
		mark = (mark^mark>>29)*0x9e3779b97f4a7c15 + 0x632be59bd9b4e019
		for _, r := range set {
			if r.hi > first && r.lo < last && (r.lo > first || r.hi < last) {
				flips = append(flips, flip{r.lo, mark}, flip{r.hi, mark})
			}
		}
	}
	for _, c := range copies {
		add(c.pieces)
		add(c.claims.of(cluster.Node))
	}
	slices.SortFunc(flips, func(x, y flip) int { return cmp.Compare(x.at, y.at) })
	b.scratch.copies, b.scratch.flips = copies, flips
	sum := uint64(0)
	for _, r := range lacking {
		for lo := r.lo; lo < r.hi; {
			for ; len(flips) > 0 && flips[0].at <= lo; flips = flips[1:] {
				sum ^= flips[0].mark
			}
			hi := r.hi
			if len(flips) > 0 {
				hi = min(hi, flips[0].at)
			}
			k := slices.Index(sums, sum)
			if k < 0 {
				k, sums, lots = len(lots), append(sums, sum), slices.Grow(lots, 1)[:len(lots)+1]
				lots[k] = lot{copies: lots[k].copies[:0]}
				for _, c := range copies {
					if c.pieces.has(lo) {
						lots[k].copies = append(lots[k].copies, c)
					}
				}
			}
			lots[k].pieces.add(lo, hi)
			lo = hi
		}
	}
	b.scratch.sums, b.scratch.lots = sums, lots
	return lots
}

// owedTo reports whether a copy is in custody for a cluster.
func (l lot) owedTo(c *copyAt, cluster *site) bool {
	return c.claims.of(cluster.Node).has(l.pieces[0].lo)
}

// routeTo is the way by which an earlier job's booking brings a lot to a stop,
// and is empty if the lot is there or has left already.
func (l lot) routeTo(s *stop) []Hop {
	for _, c := range l.copies {
		if c.stop == s && c.at <= s.at {
			return slices.Clip(c.route)
		}
	}
	return nil
}
