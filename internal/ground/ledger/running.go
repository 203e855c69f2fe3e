package ledger

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// Running is the release that a cluster last reported running for an app, and its settings there. The release is zero if none is known.
func (l *Ledger) Running(cluster, app string) (digest.Sum, spec.App) {
	if pair := l.Pair(cluster, app); pair != nil && len(pair.Steps) > 0 {
		if step, known := l.reportedRunning(pair); known {
			return step.Release, l.OriginOf(cluster, app, step).SpecOn(cluster)
		}
	}
	return digest.Sum{}, spec.App{}
}
