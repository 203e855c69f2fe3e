package ledger

import (
	"iter"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// HasRun reports whether a site has reported a release of an app running.
func (l *Ledger) HasRun(site, app string, release digest.Sum) bool {
	for range l.Runs(site, app, release) {
		return true
	}
	return false
}

// Runs yields the steps for which it has, newest first.
func (l *Ledger) Runs(site, app string, release digest.Sum) iter.Seq[Step] {
	return func(yield func(Step) bool) {
		if pair := l.Pair(site, app); pair != nil {
			for step := range l.past(pair) {
				if step.Release == release && step.Outcome.State == message.Running && !yield(step) {
					return
				}
			}
		}
	}
}
