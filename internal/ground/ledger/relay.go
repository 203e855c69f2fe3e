package ledger

import (
	"slices"

	"lodestar/internal/protocol/message"
)

// A relay has one disk, so the ground is its only other memory of its upgrades.
// After each start it asks what the ground knows, and begins nothing until then.

// Reminder answers the question in a relay's latest report, if there is one.
func (l *Ledger) Reminder(pair *Pair) (message.Epoch, bool) {
	site := pair.site
	if !site.RelayOrGround || site.Report.Nonce == 0 {
		return message.Epoch{}, false
	}
	floor := message.Floor{App: pair.App}
	for _, step := range pair.Steps {
		// The relay may have begun any step that was ever free to, unreported. None
		// passes a required one before the ground knows that one's outcome, since a
		// trial ends with a restart, and so with a new question.
		if step.wasFree(site) {
			floor.Generation = step.Generation
		}
		// A restore may have forgotten that outcome, and an operator then decides.
		if step.binding() && step.Generation > l.meta.RestoreBoundary {
			break
		}
	}
	last, good := l.lastOutcome(pair)
	floor.Settled, floor.State, floor.Note, floor.Intent = last.Generation, last.Outcome.State, last.Outcome.Note, last.Hash
	if good.Generation != 0 {
		floor.Good = new(l.Intent(pair, good))
	}
	return message.Epoch{Nonce: site.Report.Nonce, Floors: []message.Floor{floor}}, true
}

// lastOutcome finds the newest step that took effect, and the one whose release
// that left running. Either may be zero.
func (l *Ledger) lastOutcome(pair *Pair) (last, good Step) {
	for step := range l.past(pair) {
		state := step.Outcome.State
		if last.Generation == 0 && state.Settled() && state != message.Superseded {
			last = step
		}
		if state == message.Removed {
			break
		} else if state == message.Running && !step.LastGood {
			return last, step
		}
	}
	return last, Step{}
}

// LostGood is the step whose release a relay should be running under a later
// generation's number, and no longer has.
func (l *Ledger) LostGood(pair *Pair) (Step, bool) {
	if !pair.site.RelayOrGround {
		return Step{}, false
	}
	last, good := l.lastOutcome(pair)
	return good, good.Generation != 0 && good.Generation != last.Generation && !slices.Contains(pair.site.Report.Held, good.Release.Short())
}

// Offered lists the steps whose intents travel to a pair's site, oldest first.
//
// A wiped relay runs its installed program, which may be one that asks nothing
// and knows nothing of the past. So it is offered no generation that has failed,
// and none that waits for a required one which has settled.
func (l *Ledger) Offered(pair *Pair) []*Step {
	steps := pair.Unsent()
	if !pair.site.RelayOrGround {
		return slices.DeleteFunc(steps, func(s *Step) bool {
			return l.MayBeWithdrawn(pair, *s) || awaitsNumber(l, pair, *s)
		})
	}
	steps = slices.DeleteFunc(steps, func(s *Step) bool { return s.Outcome.State == message.Failed || s.LastGood && s.Settled() })
	if good, lost := l.LostGood(pair); lost && len(steps) == 0 && !pair.Confirmed(good) {
		steps = []*Step{&good}
	}
	last, _ := l.lastOutcome(pair)
	for i, step := range steps {
		if step.After <= last.Generation {
			steps[i] = new(*step)
			steps[i].After = 0
		}
	}
	return steps
}
