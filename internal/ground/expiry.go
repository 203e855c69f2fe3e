package ground

import (
	"time"

	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// expiryGap is the time between two looks for releases that have had their time.
const expiryGap = 30 * time.Minute

// expiry has the leader end the releases that were due at two looks in a row. The
// gap is counted without the clock, so one that jumps and is soon put right costs nothing.
// They must be due by another replica's clock too, so neither does one that stays wrong.
type expiry struct {
	g    *Ground
	next *loop.Alarm
	// looked is the Unix time of the last look.
	looked int64
}

func newExpiry(g *Ground) *expiry {
	e := &expiry{g: g}
	e.next = loop.NewAlarm(g.loop, func() { g.retention.survey(g.ledger.Apps(), e.look) })
	return e
}

// begin counts as a look. It is for a new leader.
func (e *expiry) begin() {
	e.looked = e.g.config.Node.Now().Unix()
	e.next.Stop()
	e.next.Within(expiryGap)
}

func (e *expiry) look() {
	g, before := e.g, e.looked
	if g.leading == (message.Stamp{}) {
		return
	}
	e.begin()
	due := min(before, e.looked)
	if g.config.Accounts == nil {
		e.expire(due)
	} else if len(g.ledger.Due(due)) > 0 {
		var seconded int64
		g.loop.Go(func() {
			for _, other := range g.config.Accounts() {
				seconded = max(seconded, other.Clock.Unix())
			}
		}, func() { e.expire(min(due, seconded)) })
	}
}

func (e *expiry) expire(due int64) {
	g := e.g
	if g.leading == (message.Stamp{}) {
		return
	}
	for _, app := range g.ledger.Due(due) {
		g.record(ledger.Command{Expire: &ledger.Expiring{App: app, Due: due}}, g.leading, func() {})
	}
}
