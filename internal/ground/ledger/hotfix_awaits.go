package ledger

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// A hotfix supersedes the deploys that are on their way, whose code then comes with its second generation.
// That would put an urgent fix behind a large release. So the hotfix waits for such a fix, if that is the smaller part.

// AwaitedByHotfix is the message.Hotfix.Awaits of one whose second generation has the release of some step, which the pair holds.
func AwaitedByHotfix(pair *Pair, second Step) uint64 {
	for _, step := range slices.Backward(pair.Steps) {
		switch {
		case step.Generation >= second.Generation:
		case step.Settled(), pair.Begun(step), step.Action != api.Deploy:
			return 0
		case step.Priority == message.Urgent && step.Hotfix == nil && !step.deferred() && !step.Abandoned:
			if own := bytesUpTo(pair, step.Release); own == 0 || 2*own > bytesUpTo(pair, second.Release) {
				return 0
			}
			return step.Generation
		}
	}
	return 0
}

// bytesUpTo guesses what a cluster has yet to be sent before it has a release.
func bytesUpTo(pair *Pair, release digest.Sum) (bytes int64) {
	for _, holding := range pair.Holdings {
		bytes += cmp.Or(holding.Guess, holding.Added)
		if holding.Present() {
			bytes = 0
		}
		if holding.Release == release {
			return bytes
		}
	}
	return 0
}
