package ledger

import "lodestar/internal/protocol/message"

// ShownVersion is the metadata.version under which the release that is shown came to the cluster, if it is known.
func (l *Ledger) ShownVersion(pair *Pair) string {
	// Every row of a status asks, and the last good release is seldom further back.
	const furthest = 64
	shown, passed := pair.Shown.Status, 0
	if app := l.apps[pair.App]; shown.Release == 0 || app == nil || !app.Versioned {
		return ""
	}
	fallback := ""
	for step := range l.past(pair) {
		if step.Generation > shown.Generation {
			continue
		}
		if step.Release.Short() == shown.Release {
			// After a failure, the cluster may have turned back to the same files under an earlier version.
			if step.Outcome.State == message.Running || step.Generation == shown.Generation && shown.State != message.Failed {
				return step.Version
			} else if step.Generation == shown.Generation {
				fallback = step.Version
			}
		}
		passed++
		if passed == furthest {
			break
		}
	}
	return fallback
}
