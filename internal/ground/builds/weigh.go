package builds

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
)

const (
	// On a link that is well used, a patch keeps others waiting for sharing times its own time on it,
	// at the link's mean rate. An urgent one is charged for urgentSharing. See journal/choosing-an-effort.md.
	sharing, urgentSharing = 4, 1
	// idleSharing allows for what may come soon.
	idleSharing = 0.25
	// paid is the same for a link that is paid for by the byte.
	paid = 100
	// A link is always open if its contacts fill nearlyAll of the next outlook.
	outlook, nearlyAll = 24 * time.Hour, 0.9
	// mostWeighed is how many of a build's waiters speak for them all.
	mostWeighed = 16
	// mostContacts bounds a look along one link's plan.
	mostContacts = 64
)

// weigher says how soon each way to build a patch would have it run, and how long that would keep others waiting.
type weigher struct {
	Links
	decodeCores func(contact.Node) int
	booked      map[contact.Link]booking
}

// booking says that a link is busy with the patches that were begun for it, from one time until another.
type booking struct {
	from, until time.Time
	// measured is the pace.measured that it counted on.
	measured int64
}

// at is the booking at a rate that has been measured since. A bearer's first is often a hundred times what was guessed.
func (b booking) at(measured int64) booking {
	if b.measured > 0 && measured > 0 {
		b.until = b.from.Add(time.Duration(min(float64(b.until.Sub(b.from))*float64(b.measured)/float64(measured), float64(never))))
	}
	b.measured = measured
	return b
}

// cheapest takes the first choice if no plan reaches any of the clusters. Each processor second of a build makes delayed releases a second later.
func (w *weigher) cheapest(choices []choice, all []destination, delayed float64) choice {
	weighed := spokesmen(all)
	best, least, each := choices[0], math.Inf(1), float64(len(all))/float64(max(len(weighed), 1))
	weighed = slices.DeleteFunc(weighed, func(to destination) bool { return len(w.Route(to.cluster, w.Now())) == 0 })
	if len(weighed) == 0 {
		return best
	}
	paces := map[use]pace{}
	for _, c := range choices {
		c.busy = map[contact.Link]booking{}
		c.seconds = c.Processor.Seconds() * delayed
		for _, to := range weighed {
			// A window that only a lucky build would catch is worth half.
			lucky, others := w.seconds(c, c.Make*2/3, to, paces)
			unlucky, _ := w.seconds(c, c.Make*2, to, paces)
			c.seconds += each * ((lucky+unlucky)/2 + others)
		}
		if c.seconds < least {
			best, least = c, c.seconds
		}
	}
	return best
}

// spokesmen are those of a build's destinations that speak for them all.
func spokesmen(all []destination) []destination {
	some := make([]destination, min(len(all), mostWeighed))
	for i := range some {
		some[i] = all[i*len(all)/len(some)]
	}
	return some
}

// never stands for the time until a release runs, if no planned contact would carry it.
const never = 30 * 24 * time.Hour

// seconds is how long a choice would take to run on a cluster, and how long its bytes would keep others waiting.
func (w *weigher) seconds(c choice, making time.Duration, to destination, paces map[use]pace) (own, others float64) {
	now := w.Now()
	route := w.Route(to.cluster, now.Add(making))
	if len(route) == 0 {
		return never.Seconds(), 0
	}
	last := now
	for _, hop := range route {
		used := use{contact.Link{From: hop.From, To: hop.To}, to.priority}
		if _, known := paces[used]; !known {
			paces[used] = w.paceOf(used, hop.Leaves)
		}
		pace, begins := paces[used], hop.Leaves
		// Nothing is gained by making a patch before its link is free. An urgent one goes first.
		booked := w.booked[used.Link].at(pace.measured)
		taken := booked.until.After(begins)
		if taken && pace.open && to.priority != message.Urgent {
			begins = booked.until
		}
		sent := w.carried(used.Link, pace, begins, last, c.Bytes)
		last = sent.Add(hop.Arrives.Sub(hop.Leaves))
		// A patch crosses a link once, for all the clusters beyond it.
		if _, counted := c.busy[used.Link]; !counted {
			others += float64(c.Bytes) / pace.rate * pace.sharing(taken, to.priority)
			c.busy[used.Link] = booking{now, sent, pace.measured}
		}
	}
	return last.Add(c.ApplyOn(w.decodeCores(to.cluster))).Sub(now).Seconds(), others
}

// use is a link, for work of one priority.
type use struct {
	contact.Link
	priority message.Priority
}

// pace is what a link carries in the long run.
type pace struct {
	rate          float64
	open, metered bool
	// measured is the rate of a link that has bearers: the one that they have shown, or until then the plan's guess.
	measured int64
}

// sharing takes a link of windows to be well used, since what overflows one waits for the next.
// An open one costs others little while it would otherwise idle.
func (p pace) sharing(taken bool, priority message.Priority) float64 {
	switch {
	case p.open && !taken && !p.metered:
		return idleSharing
	case priority == message.Urgent:
		return urgentSharing
	case p.metered:
		return paid
	}
	return sharing
}

func (w *weigher) paceOf(used use, from time.Time) pace {
	var bytes, open float64
	measured, priced := w.bearerOf(used, from)
	end, count := from.Add(outlook), 0
	for window := range w.windows(used.Link, measured, from) {
		count++
		if !window.Start.Before(end) || count > mostContacts {
			end = earlier(end, window.Start)
			break
		}
		seconds := earlier(window.End, end).Sub(later(window.Start, from)).Seconds()
		bytes, open = bytes+seconds*float64(window.Rate), open+seconds
	}
	span := max(end.Sub(from).Seconds(), 1)
	return pace{max(bytes/span, 1), open >= nearlyAll*span, priced || w.Plan().Metered(used.From, used.To), measured}
}

// bearerOf gives the rate of the best bearer that is up and carries some work, and whether that is paid for.
// One with a price or a budget never counts as faster than the plan has it, since the extra bytes of a hurried patch may not fit.
func (w *weigher) bearerOf(used use, at time.Time) (rate int64, priced bool) {
	bearers := w.Plan().Bearers(used.From, used.To)
	if len(bearers) == 0 {
		return 0, false
	}
	guess, _ := w.Plan().Next(used.From, used.To, at)
	survey, _ := w.Survey(used.Link)
	guess = survey.Expect(guess)
	for _, bearer := range bearers {
		way, _ := fleet.WayOf(w.Ways().Of[used.Link], bearer.Name)
		switch {
		case way.State != link.Up || bearer.Carries != contact.CarriesUnsaid && !fleet.Carries(bearer.Carries, used.priority):
		case way.Rate == 0:
			return guess.Rate, bearer.Paid()
		case bearer.Paid() || bearer.Budget.Bytes > 0:
			return min(way.Rate, guess.Rate), bearer.Paid()
		default:
			return way.Rate, false
		}
	}
	return guess.Rate, false
}

// windows yields a link's contacts at the rate that it has shown.
func (w *weigher) windows(l contact.Link, measured int64, from time.Time) iter.Seq[contact.Contact] {
	survey, _ := w.Survey(l)
	return func(yield func(contact.Contact) bool) {
		for window := range w.Plan().Contacts(l.From, l.To, from) {
			window = survey.Expect(window)
			window.Rate = cmp.Or(measured, window.Rate)
			if !yield(window) {
				return
			}
		}
	}
}

// carried is when the last of some bytes has left on a link, if the first may at begins and the last at ready.
func (w *weigher) carried(l contact.Link, p pace, begins, ready time.Time, bytes int64) time.Time {
	left, count := float64(bytes), 0
	for window := range w.windows(l, p.measured, begins) {
		start, rate := later(begins, window.Start), max(float64(window.Rate), 1)
		if room := window.End.Sub(start).Seconds() * rate; left > room || !ready.Before(window.End) {
			left, count = max(left-room, 0), count+1
			if count < mostContacts {
				continue
			}
		}
		return later(ready, start.Add(time.Duration(min(left/rate, never.Seconds())*float64(time.Second))))
	}
	return later(begins, ready).Add(never)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// book notes the links that a build will keep busy. One that would wait for a window books nothing.
func (w *weigher) book(c choice) bookings {
	now := w.Now()
	maps.DeleteFunc(w.booked, func(_ contact.Link, b booking) bool { return b.until.Before(now) })
	changes := bookings{}
	for l, b := range c.busy {
		if b.until.Sub(now) >= outlook {
			continue
		}
		if earlier := w.booked[l].at(b.measured); earlier.until.After(now) {
			b.from, b.until = earlier.from, later(earlier.until, b.until)
		}
		changes[l], w.booked[l] = rebooking{w.booked[l], b}, b
	}
	return changes
}

// bookings is what one build did to the links' bookings.
type bookings map[contact.Link]rebooking

type rebooking struct{ before, after booking }

// unbook takes them back, on each link that nothing else has booked since.
func (w *weigher) unbook(own bookings) {
	for l, change := range own {
		if w.booked[l] == change.after {
			w.booked[l] = change.before
		}
	}
}

// without is a weigher to which a build's own bytes are not in the way.
func (w *weigher) without(own bookings) *weigher {
	other := &weigher{w.Links, w.decodeCores, map[contact.Link]booking{}}
	for l := range own {
		other.booked[l] = w.booked[l]
	}
	other.unbook(own)
	return other
}
