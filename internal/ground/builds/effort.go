package builds

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/schedule"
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
	// hopedLikeness is the most that another app is likely to share with a new one.
	hopedLikeness = 0.9
)

// likeness is how far the search for a first install's related releases has got.
type likeness uint8

const (
	unlikened likeness = iota
	likening
	likened
)

// choice is one way to build a patch.
type choice struct {
	order depot.Order
	depot.Estimate
	// unlikened is set if it counts on related releases that have yet to be looked for.
	unlikened bool
	// busy is when each link on its way would have carried it.
	busy map[contact.Link]time.Time
}

// destination is one waiter's.
type destination struct {
	cluster  contact.Node
	priority message.Priority
}

// choose takes the way that costs least in all: the time until the patch runs on each of its
// clusters, and the time for which its bytes, and its making, keep others waiting. delayed
// counts the waiters in the queue behind it.
func (q *Queue[W]) choose(b *Build[W], delayed float64) choice {
	return q.cheapest(q.choices(b.Task, b.likeness == likened), q.destinations(b), delayed)
}

// destinations has the most urgent first.
func (q *Queue[W]) destinations(b *Build[W]) (all []destination) {
	for waiter, priority := range b.waiters {
		all = append(all, destination{q.ClusterOf(waiter), priority})
	}
	slices.SortFunc(all, func(x, y destination) int {
		return cmp.Or(cmp.Compare(x.priority, y.priority), cmp.Compare(x.cluster, y.cluster))
	})
	return all
}

// pressed is the share of a wait in the queue by which its waiters' releases would run later. Those whose
// windows open after the whole queue could be made lose nothing by it, and those that would just miss one lose many times as much.
func (q *Queue[W]) pressed(queue []waiting[W]) float64 {
	work := 10 * time.Minute // Builds that have yet to come wait too.
	for _, b := range queue {
		work += b.best.Processor / time.Duration(q.cores())
	}
	now, count, lost := q.Links.Now(), min(len(queue), mostWeighed), 0.0
	for i := range count {
		all := q.destinations(queue[i*len(queue)/count].Build)
		if len(all) == 0 {
			continue
		}
		if soon, late := q.Links.Route(all[0].cluster, now), q.Links.Route(all[0].cluster, now.Add(work)); len(soon) > 0 && len(late) == 0 {
			lost++
		} else if len(soon) > 0 {
			lost += late[len(late)-1].Arrives.Sub(soon[len(soon)-1].Arrives).Seconds() / work.Seconds()
		}
	}
	return lost / float64(count)
}

// choices lists the ways from the fewest bytes on.
func (q *Queue[W]) choices(t Task, likened bool) (choices []choice) {
	last := depot.Raw
	if t.Optional || t.Order.Plain || len(t.Order.Repair) > 0 {
		last = depot.Best
	}
	hoping := !likened && len(t.Order.Others) > 0 && !t.Order.Plain
	if hoping {
		t.Order.Related, t.Work.Alike = t.Order.Others, hopedLikeness
	}
	for t.Order.Effort = depot.Best; t.Order.Effort <= last; t.Order.Effort++ {
		if len(t.Order.Related) > 0 && t.Order.Effort.Searches() {
			choices = append(choices, choice{order: t.Order, Estimate: q.Depot.Estimate(t.Order, t.Work), unlikened: hoping})
		}
		alone := t.Order
		alone.Related = nil
		choices = append(choices, choice{order: alone, Estimate: q.Depot.Estimate(alone, t.Work)})
	}
	slices.SortStableFunc(choices, func(x, y choice) int { return cmp.Compare(x.Bytes, y.Bytes) })
	return choices
}

// cheapest takes the first choice if no plan reaches any of the clusters.
func (q *Queue[W]) cheapest(choices []choice, all []destination, delayed float64) choice {
	weighed := make([]destination, min(len(all), mostWeighed))
	for i := range weighed {
		weighed[i] = all[i*len(all)/len(weighed)]
	}
	best, least, each := choices[0], math.Inf(1), float64(len(all))/float64(max(len(weighed), 1))
	weighed = slices.DeleteFunc(weighed, func(to destination) bool { return len(q.Links.Route(to.cluster, q.Links.Now())) == 0 })
	if len(weighed) == 0 {
		return best
	}
	paces := map[contact.Link]pace{}
	for _, c := range choices {
		c.busy = map[contact.Link]time.Time{}
		seconds := c.Processor.Seconds() / float64(q.cores()) * delayed
		for _, to := range weighed {
			// A window that only a lucky build would catch is worth half.
			lucky, others := q.seconds(c, c.Make*2/3, to, paces)
			unlucky, _ := q.seconds(c, c.Make*2, to, paces)
			seconds += each * ((lucky+unlucky)/2 + others)
		}
		if seconds < least {
			best, least = c, seconds
		}
	}
	return best
}

// never stands for the time until a release runs, if no planned contact would carry it.
const never = 30 * 24 * time.Hour

// seconds is how long a choice would take to run on a cluster, and how long its bytes would keep others waiting.
func (q *Queue[W]) seconds(c choice, making time.Duration, to destination, paces map[contact.Link]pace) (own, others float64) {
	now := q.Links.Now()
	route := q.Links.Route(to.cluster, now.Add(making))
	if len(route) == 0 {
		return never.Seconds(), 0
	}
	last := now
	for _, hop := range route {
		link := contact.Link{From: hop.From, To: hop.To}
		if _, known := paces[link]; !known {
			paces[link] = q.paceOf(link, hop.Leaves)
		}
		pace, begins := paces[link], hop.Leaves
		// Nothing is gained by making a patch before its link is free. An urgent one goes first.
		taken := q.clear[link].After(begins)
		if taken && pace.open && to.priority != message.Urgent {
			begins = q.clear[link]
		}
		sent := q.carried(hop, begins, last, c.Bytes)
		last = sent.Add(hop.Arrives.Sub(hop.Leaves))
		// A patch crosses a link once, for all the clusters beyond it.
		if _, counted := c.busy[link]; !counted {
			others += float64(c.Bytes) / pace.rate * pace.sharing(taken, to.priority)
			c.busy[link] = sent
		}
	}
	return last.Add(c.Apply).Sub(now).Seconds(), others
}

// pace is what a link carries in the long run.
type pace struct {
	rate          float64
	open, metered bool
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

func (q *Queue[W]) paceOf(link contact.Link, from time.Time) pace {
	var bytes, open float64
	end, count := from.Add(outlook), 0
	for window := range q.windows(link, from) {
		count++
		if !window.Start.Before(end) || count > mostContacts {
			end = earlier(end, window.Start)
			break
		}
		seconds := earlier(window.End, end).Sub(later(window.Start, from)).Seconds()
		bytes, open = bytes+seconds*float64(window.Rate), open+seconds
	}
	span := max(end.Sub(from).Seconds(), 1)
	return pace{max(bytes/span, 1), open >= nearlyAll*span, q.Links.Plan().Metered(link.From, link.To)}
}

// windows yields a link's contacts at the rate that it has shown.
func (q *Queue[W]) windows(link contact.Link, from time.Time) iter.Seq[contact.Contact] {
	survey, _ := q.Links.Survey(link)
	return func(yield func(contact.Contact) bool) {
		for window := range q.Links.Plan().Contacts(link.From, link.To, from) {
			if !yield(survey.Expect(window)) {
				return
			}
		}
	}
}

// carried is when the last of some bytes has left on a hop, if the first may at begins and the last at ready.
func (q *Queue[W]) carried(hop schedule.Hop, begins, ready time.Time, bytes int64) time.Time {
	left, count := float64(bytes), 0
	for window := range q.windows(contact.Link{From: hop.From, To: hop.To}, begins) {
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
func (q *Queue[W]) book(c choice) {
	now := q.Links.Now()
	maps.DeleteFunc(q.clear, func(_ contact.Link, clear time.Time) bool { return clear.Before(now) })
	for link, sent := range c.busy {
		if sent.Sub(now) < outlook {
			q.clear[link] = later(q.clear[link], sent)
		}
	}
}

// liken looks for a build's related releases. That reads them, so it is only done where they would pay.
func (q *Queue[W]) liken(b *Build[W]) {
	b.likeness = likening
	q.Depot.Liken(b.Order, func(found depot.Likeness) {
		b.likeness, b.Order.Related, b.Work.Alike = likened, found.Related, found.Share
		q.changed()
	})
}

// Hurries reports whether a task would be given less than the best effort, were it the only one.
func (q *Queue[W]) Hurries(cluster contact.Node, t Task, priority message.Priority) bool {
	t.Optional = false
	return q.cheapest(q.choices(t, true), []destination{{cluster, priority}}, 0).order.Effort != depot.Best
}
