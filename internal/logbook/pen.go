package logbook

import (
	"cmp"
	"fmt"
	"time"

	"lodestar/internal/platform/loop"
)

const (
	// An app on one node may have burst events at once, and then one in each eventGap.
	burst    = 60
	eventGap = time.Minute
	// gapAfter is how long dropped events are counted before a Gap says so.
	gapAfter = 10 * time.Minute
)

// Pen numbers one process's events, and bounds their size and rate. Each app has
// its own allowance, so one that crashes all day hides no other.
type Pen struct {
	loop          loop.Loop
	now           func() int64
	write         func(Event)
	epoch, number uint64
	allowances    map[[2]string]*allowance
}

type allowance struct {
	// paidUntil is when the events so far would have ended, an eventGap apart.
	paidUntil time.Duration
	dropped   int
}

// NewPen returns one that dates events by now, and hands them to write.
func NewPen(l loop.Loop, now func() int64, write func(Event)) *Pen {
	return &Pen{loop: l, now: now, write: write}
}

// Note records an event that has just happened, unless it has a Time.
func (p *Pen) Note(event Event) {
	if p.epoch == 0 {
		p.epoch, p.allowances = p.loop.Rand().Uint64()>>16|1, map[[2]string]*allowance{}
	}
	if event.Kind.OfLines() { // they have their own bounds, and must leave the app's allowance to its exits
		p.sign(event)
		return
	}
	subject, now := [2]string{event.Source, event.App}, p.loop.Elapsed()
	if p.allowances[subject] == nil {
		p.allowances[subject] = &allowance{}
	}
	a := p.allowances[subject]
	if a.paidUntil < now+burst*eventGap {
		a.paidUntil = max(a.paidUntil, now) + eventGap
		p.sign(event)
		return
	}
	a.dropped++
	if a.dropped > 1 {
		return
	}
	gap := Event{Kind: Gap, Source: event.Source, App: event.App, Since: p.now()}
	p.loop.After(gapAfter, func() {
		gap.Text, a.dropped = fmt.Sprintf("%d events were dropped, since they came too fast", a.dropped), 0
		p.sign(gap)
	})
}

func (p *Pen) sign(event Event) {
	p.number++
	event.Epoch, event.Number, event.Time = p.epoch, p.number, cmp.Or(event.Time, p.now())
	p.write(event.bounded())
}
