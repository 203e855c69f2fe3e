package flood

import (
	"time"

	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
)

const (
	// statusShare is the part of a quick route that one slot's versions may take.
	statusShare = 0.002
	// answerShare takes its place for a statusGap after an intent has come, since somebody waits for the answer.
	answerShare = 0.02
	// leastGap bounds the work that one site can make for the ground, however fast its links.
	leastGap = 400 * time.Millisecond
	// leastShipmentGap is shorter, since a relay passes on no piece until a shipment lists it.
	leastShipmentGap = 50 * time.Millisecond
)

// usualGap is the time between two versions of a posting, once a burst is over. It is
// statusGap unless the whole route is open, quick and free.
func (f *Flood) usualGap(p *posting) time.Duration {
	to := f.fleet.Sites[p.slot.To]
	if p.signed == nil || to == nil || p.lazy {
		return statusGap
	}
	now, gap, delay := f.config.Links.Now(), leastGap, time.Duration(0)
	if p.slot.Kind == message.KindShipment {
		gap = leastShipmentGap
	}
	share := statusShare
	if f.loop.Elapsed() < f.answerUntil {
		share = answerShare
	}
	route := f.fleet.Routes(f.fleet.Self.Node, to.Node, now).Path(to.Node)
	for i, hop := range route {
		from, next := f.fleet.Sites[hop.From], f.fleet.Sites[hop.To]
		if i == 0 && next != nil && next.Open {
			hop = next.Contact // its rate is measured
		}
		hop.Rate = min(hop.Rate, f.fleet.FreeRate(from, next))
		delay += 2 * hop.Delay
		if !hop.Open(now) || delay >= link.QuickRoundTrip || hop.Rate == 0 {
			return statusGap
		}
		gap = max(gap, hop.TimeFor(int64(float64(len(p.signed.Signed))/share)))
	}
	if len(route) == 0 {
		return statusGap
	}
	return min(gap, statusGap)
}

// Quick reports whether a posted slot's versions may follow each other as closely as any do.
func (f *Flood) Quick(slot message.Slot) bool {
	p := f.outbox.posted[slot]
	return p != nil && f.usualGap(p) == leastGap
}
