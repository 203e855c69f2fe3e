package flood

import (
	"slices"
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
)

// A small notice goes before any piece, so that a cancellation passes the release that it cancels. But the intents and
// shipments of a release to thousands can fill a thin trunk for minutes. So those of routine and bulk work go first only
// within an allowance. The rest wait among the work of their own priority, still on whichever bearer takes notices.
const (
	// The allowance is what a link sends in a second, within these bounds.
	leastAllowance, mostAllowance = 4 << 10, 64 << 10
	// allowanceShare of the link's rate refills it.
	allowanceShare = 1.0 / 8
)

// yielding is the notices that have outrun a neighbour's allowance.
type yielding struct {
	// lines are by priority, oldest first.
	lines [message.Bulk + 1][]*Notice
	// owed is what had been taken from the allowance at a time.
	owed float64
	at   time.Duration
}

func (y *yielding) lineOf(held *Notice) *[]*Notice { return &y.lines[min(held.Yields, message.Bulk)] }

func (y *yielding) hasAllowance(peer *fleet.Site, now time.Duration) bool {
	rate := max(peer.Contact.Rate, 1)
	y.owed, y.at = max(y.owed-(now-y.at).Seconds()*allowanceShare*float64(rate), 0), now
	return y.owed < float64(min(max(rate, leastAllowance), mostAllowance))
}

// yields reports whether a notice has gone to wait among its priority. So have its like, which are behind it in a line.
func (y *yielding) yields(held *Notice, line *[]*Notice, peer *fleet.Site, now time.Duration) bool {
	if held.Yields == message.Urgent || held.Priority != nil {
		return false
	}
	if y.hasAllowance(peer, now) {
		y.owed += float64(len(held.Signed))
		return false
	}
	*line = slices.DeleteFunc(append(*line, held), func(other *Notice) bool {
		if other.Yields != message.Urgent {
			enqueue(y.lineOf(other), other)
		}
		return other.Yields != message.Urgent
	})
	return true
}

// NextYielded takes the newest of a class that has yielded. For link.Control, it takes the best that the allowance covers.
func NextYielded(f *Flood, peer *fleet.Site, class link.Class) *Notice {
	y := &f.queue(peer).yielding
	for priority := range y.lines {
		line := &y.lines[priority]
		for len(*line) > 0 && (class == fleet.ClassOf(message.Priority(priority)) || class == link.Control && y.hasAllowance(peer, f.loop.Elapsed())) {
			held := (*line)[len(*line)-1]
			*line = slices.Delete(*line, len(*line)-1, len(*line))
			if !f.StillToSend(held, peer) {
				continue
			}
			if class == link.Control {
				y.owed += float64(len(held.Signed))
			}
			return held
		}
	}
	return nil
}

// Rank says what priority of work a posted notice serves. An urgent one is signed before the others.
func Rank(f *Flood, slot message.Slot, priority message.Priority) {
	p := f.outbox.posted[slot]
	if p == nil {
		return
	}
	p.urgent, p.yields = priority == message.Urgent, priority
	if p.line != nil && (p.urgent || p.line == f.outbox.urgent) {
		f.outbox.wake(p)
	}
}
