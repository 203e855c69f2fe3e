package cluster

import (
	"slices"
	"time"

	"lodestar/internal/cluster/place"
	"lodestar/internal/platform/loop"
)

// A step looks at each of an app's machines. If each one's news brought a step, a rollout would cost their number squared.
// So a wide app hears news that comes together in one step, and takes its turns from a place.Round.

const (
	// wideFrom is how many machines make an app wide.
	wideFrom = 32
	// restPerMachine is, in wall time, some twenty times what a step takes.
	restPerMachine = 20 * time.Microsecond
	// longestRound is shorter than any wait that a round's own orders begin, so the next whole step is in time to notice that.
	longestRound = time.Minute
)

// pacer decides how soon a machine's news brings a step of an app, and whether that looks at the others.
type pacer struct {
	round *place.Round
	// heard has the slots that the next step looks at, while there is a round.
	heard []*place.Slot
	// stepped is when the last whole step began.
	stepped time.Duration
	rested  *loop.Alarm
}

// hearSlot is touch for news of one slot.
func hearSlot(c *Controller, a *tracked, s *place.Slot) {
	p := &a.pacer
	if p.round != nil && p.round.Hear(s) {
		if !slices.Contains(p.heard, s) {
			p.heard = append(p.heard, s)
		}
		c.schedule(a)
		return
	}
	touchOnceRested(c, a)
}

func touchOnceRested(c *Controller, a *tracked) {
	p := &a.pacer
	p.round = nil
	rest := p.stepped + c.wall(time.Duration(len(a.Slots))*restPerMachine) - c.loop.Elapsed()
	if len(a.Slots) < wideFrom || rest <= 0 {
		c.touch(a)
		return
	}
	if p.rested == nil {
		p.rested = loop.NewAlarm(c.loop, func() { c.touch(a) })
	}
	p.rested.Within(rest)
}

// begin gives the round, if the step that begins may follow it. That must be kept anew for the step after.
func (p *pacer) begin(c *Controller, a *tracked) (round *place.Round, heard []*place.Slot) {
	round, heard, p.round, p.heard = p.round, p.heard, nil, nil
	if round != nil && !a.Record.Watched() {
		return round, heard
	}
	p.stepped = c.loop.Elapsed()
	if p.rested != nil {
		p.rested.Stop()
	}
	return nil, nil
}

// keepRound follows the orders of a whole step.
func keepRound(c *Controller, a *tracked, plan place.Plan) {
	if len(a.Slots) < wideFrom || a.dirty || a.stuck {
		return
	}
	a.pacer.round = place.NewRound(plan, a.Slots)
	if a.pacer.round != nil {
		c.wake.Within(longestRound)
	}
}

// pursueRound is pursue for a step that has a round.
func pursueRound(c *Controller, a *tracked, round *place.Round, heard []*place.Slot) {
	moves, next, ok := round.Moves(heard)
	if !ok {
		touchOnceRested(c, a)
		return
	}
	c.move(a, moves)
	round.Ordered()
	c.warn(a, next)
	if !a.dirty {
		a.pacer.round = round
	}
}
