package ledger

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// HasRun reports whether a site has reported a release of an app running.
func (l *Ledger) HasRun(site, app string, release digest.Sum) bool {
	if pair := l.Pair(site, app); pair != nil {
		for step := range l.past(pair) {
			if step.Release == release && step.Outcome.State == message.Running {
				return true
			}
		}
	}
	return false
}
