package emulator

import (
	"errors"
	"math"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
)

// Download is someone else's TCP flow, which shares a link's queue from Start until End.
type Download struct {
	From  contact.Node  `yaml:"from"`
	To    contact.Node  `yaml:"to"`
	Start time.Duration `yaml:"start"`
	End   time.Duration `yaml:"end"`
}

// Validate checks a row as it is read.
func (d *Download) Validate() error {
	switch {
	case d.From == 0 || d.To == 0 || d.From == d.To:
		return errors.New("from and to must be two nodes' numbers")
	case d.End <= d.Start:
		return errors.New("a download must start before it ends")
	}
	return nil
}

// These are CUBIC's, from RFC 9438, in packets and seconds.
const (
	firstWindow                 = 10
	cubicBeta, cubicC, renoGain = 0.7, 0.4, 0.53
	// redial is the wait of a download whose link is closed.
	redial = 10 * time.Second
)

// download plays a Download packet by packet. It has no events of its own: its
// path brings it up to date before taking anything else. Only the queue drops its packets.
type download struct {
	next, end time.Time // next is when it starts, or starts again
	flying    []packet
	bytes     int64 // delivered

	window float64
	// crest is the window at the last loss, which was at cut. It is 0 in slow start.
	crest float64
	cut   time.Time
}

type packet struct {
	sent, answered time.Time
	lost           bool
}

// due is when it next acts.
func (d *download) due() time.Time {
	due := d.next
	if len(d.flying) > 0 {
		due = d.flying[0].answered
	}
	if !due.Before(d.end) {
		return contact.Forever
	}
	return due
}

// advance plays the path's downloads until t.
func (p *path) advance(plan *contact.Plan, t time.Time) {
	for len(p.downloads) > 0 {
		first := p.downloads[0]
		for _, d := range p.downloads[1:] {
			if d.due().Before(first.due()) {
				first = d
			}
		}
		if first.due().After(t) {
			return
		}
		first.step(p, plan)
	}
}

func (d *download) step(p *path, plan *contact.Plan) {
	now := d.due()
	if len(d.flying) == 0 {
		d.window, d.crest = firstWindow, 0
	} else {
		d.answer(d.flying[0], now)
		d.flying = d.flying[1:]
	}
	c, open := p.contactAt(plan, now)
	d.next = now.Add(redial)
	if !open {
		return
	}
	for len(d.flying) < int(d.window) {
		leaves := later(now, p.free)
		sent := packet{sent: now, answered: leaves.Add(c.TimeFor(link.MTU) + 2*c.Delay), lost: leaves.Sub(now) > p.holds(c)}
		d.flying = append(d.flying, sent)
		if !sent.lost {
			p.free, d.bytes = leaves.Add(c.TimeFor(link.MTU)), d.bytes+link.MTU
		}
	}
}

func (d *download) answer(sent packet, now time.Time) {
	switch {
	case sent.lost && sent.sent.After(d.cut):
		d.crest, d.cut, d.window = d.window, now, max(cubicBeta*d.window, 2)
	case sent.lost || !sent.sent.After(d.cut):
	case d.crest == 0:
		d.window++
	default:
		cubic := d.crest + cubicC*math.Pow(now.Sub(d.cut).Seconds()-math.Cbrt(d.crest*(1-cubicBeta)/cubicC), 3)
		d.window += max(min(cubic-d.window, d.window/2), renoGain) / d.window
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
