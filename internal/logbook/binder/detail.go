package binder

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/dtn/span"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/shelf"
)

// Each minute's samples are nine tenths of a logbook, and are seldom read. So they stay at the site unless the ground
// asks for them, or they are near an event. Those near events have a budget, since an app can crash all day.
const (
	// A day's budget is so many bytes for the site, and for each node that it has sampled. A day's may be saved up.
	nearForSite, nearForNode = 32 << 10, 1 << 10
	day                      = 24 * time.Hour
	// A new leader works out what is spent from the pages of so many days.
	recalledDays = 30
	// mostAsked spans are remembered. The ground asks again for one that has yet to end.
	mostAsked = logbook.MostEarlier + 2
)

// detail is what decides which of the finest samples go.
type detail struct {
	// asked are the ground's requests to this leader.
	asked []logbook.Span
	// seen has each source and app that this process has sampled, and nodes each source.
	seen  map[[2]string]bool
	nodes map[string]bool
	// refilled is when the budget will be whole again, since 1970. It is 0 until a new leader has read its shelf.
	refilled time.Duration
}

// isNew notes a sample's subject. The first of each count as near an event, so a new site or app is plotted at once.
func (d *detail) isNew(key logbook.Key) (subject [2]string, fresh bool) {
	source, app, _ := key.Parts()
	subject = [2]string{source, app}
	fresh = !d.seen[subject] && len(d.seen) < mostSeries
	if fresh {
		d.seen[subject], d.nodes[source] = true, true
	}
	return subject, fresh
}

// affordsNear takes some pages out of the budget, unless that is spent.
func (b *Binder) affordsNear(pages []logbook.Page) bool {
	d, now := &b.detail, time.Duration(b.now())*time.Second
	if d.refilled == 0 { // otherwise each new leader would begin with a day's
		earlier := slices.Collect(shelf.Between(b.config.KV, b.config.Link.Self(), logbook.Near, b.now()-recalledDays*24*hour, b.now()))
		slices.SortFunc(earlier, func(x, y logbook.Page) int { return cmp.Compare(x.To, y.To) })
		for _, page := range earlier {
			d.afford(min(time.Duration(page.To)*time.Second, now), page)
		}
	}
	return d.afford(now, pages...)
}

func (d *detail) afford(now time.Duration, pages ...logbook.Page) bool {
	if d.refilled-now >= day {
		d.refilled = min(d.refilled, now+2*day) // the clock may have been put back
		return false
	}
	daily := float64(nearForSite + nearForNode*len(d.nodes))
	d.refilled = max(d.refilled, now)
	for _, page := range pages {
		d.refilled += time.Duration(float64(len(page.Body)+pageHeader) / daily * float64(day))
	}
	return true
}

func (d *detail) ask(wanted logbook.Span) {
	if !slices.Contains(d.asked, wanted) {
		d.asked = append(d.asked[max(len(d.asked)+1-mostAsked, 0):], wanted)
	}
}

// askedUntil reports whether all samples are wanted until some time.
func (d *detail) askedUntil(t int64) bool {
	return slices.ContainsFunc(d.asked, func(s logbook.Span) bool { return s.From == 0 && s.To >= t })
}

// withholds reports whether pages of Minutes go only if they are asked for.
func (b *Binder) withholds() bool { return !b.detail.askedUntil(b.now()) }

// askedOf is the pages of Minutes that are asked for, by stream.
func (b *Binder) askedOf() map[logbook.Stream]span.Set {
	pages := map[logbook.Stream]span.Set{}
	for _, s := range b.detail.asked {
		for _, id := range shelf.Listed(b.config.KV, b.config.Link.Self(), logbook.Minutes, s.From, s.To) {
			pages[id.Stream] = pages[id.Stream].Or(span.One(id.Number))
		}
	}
	return pages
}
