package binder

import (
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
	// mostAsked spans are remembered. The ground asks again for one that has yet to end.
	mostAsked = 16
)

// detail is what decides which of the finest samples go.
type detail struct {
	// asked are the ground's requests to this leader.
	asked []logbook.Span
	// seen has each source and app that this process has sampled, and nodes each source.
	seen  map[[2]string]bool
	nodes map[string]bool
	// refilled is when the budget will be whole again.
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

// affords takes some pages out of the budget, unless that is spent.
func (d *detail) affords(pages []logbook.Page, now time.Duration) bool {
	if d.refilled-now >= day {
		return false
	}
	daily := float64(nearForSite + nearForNode*len(d.nodes))
	for _, page := range pages {
		d.refilled = max(d.refilled, now) + time.Duration(float64(len(page.Body)+pageHeader)/daily*float64(day))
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
func (b *Binder) withholds() bool { return b.sparing() && !b.detail.askedUntil(b.now()) }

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
