package ledger

import (
	"slices"

	"lodestar/internal/content/digest"
)

// A fix that is built on the running release passes the upgrades on their way. The planner finds that out only
// once the fix is saved, so the deploy's own measure has to tell its first forecast. See journal/soonest-base.md.

// Behind is the newest release that the cluster has, if later ones are on their way, and the largest guess among those.
func (p *Pair) Behind() (release digest.Sum, largest int64, ok bool) {
	for _, holding := range slices.Backward(p.Holdings) {
		if holding.Whole {
			return holding.Release, largest, largest > 0 && !holding.Gone
		}
		largest = max(largest, holding.Guess)
	}
	return digest.Sum{}, 0, false
}

// shortcutOf is the Shortcut of a release that is about to be held.
func shortcutOf(pair *Pair, measure Measure) int64 {
	held, passed, behind := pair.Behind()
	usual, _ := pair.Base()
	fromHeld, _ := measure.addedTo(held)
	fromUsual, _ := measure.addedTo(usual)
	guess := measure.guessFrom(held)
	eachSampled := guess > 0 && guess != measure.guessFrom(usual)
	if fromHeld == fromUsual && !eachSampled {
		guess = max(guess, fromHeld)
	}
	if !behind || fromHeld > fromUsual || 2*guess >= passed {
		return 0
	}
	return guess
}
