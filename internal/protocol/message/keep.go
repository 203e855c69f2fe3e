package message

import (
	"slices"

	"lodestar/internal/content/digest"
)

// BaseCopies is how many releases of an app a cluster holds, however many generations are in flight: the
// last good release, the one that is rolling out or else the one before, the newest built, and the one that it is receiving.
const BaseCopies = 4

// MostWaiting is how many of an app's intents wait on a cluster before it passes over the oldest that later ones supersede.
const MostWaiting = 128

// Kept picks the waiting intents, oldest first, whose releases a cluster keeps.
// The cluster deletes by it and the ground counts the quota by it, so the quota
// holds whatever makes generations wait.
//
// One that is required, or waits for a time, a gate or another app, is always kept.
// Any other gives way to a newer one that is built and can begin as soon as itself.
func Kept(waiting []Intent, built func(digest.Sum) bool) (kept []Intent) {
	var keeping Keeping
	for i := range slices.Backward(waiting) {
		intent := &waiting[i]
		pinned := intent.Required || intent.NotBefore != 0 || len(intent.Wave.Gate) > 0 || len(intent.Spec.AllNeeds()) > 0
		pinned = pinned || intent.Hotfix != nil || !intent.Ties.IsZero() // it may never begin
		if keeping.Keeps(pinned, intent.Paused, !pinned && built(intent.Release)) {
			kept = append(kept, *intent)
		}
	}
	slices.Reverse(kept)
	return kept
}

// Keeping applies Kept's rule to waiting intents one at a time, newest first.
type Keeping struct{ newerBuilt, newerReady bool }

// Keeps reports whether the next older intent's release is kept. A pinned one's always is.
func (k *Keeping) Keeps(pinned, paused, built bool) bool {
	keeps := pinned || !k.newerReady && (!k.newerBuilt || !paused)
	if !pinned && built {
		k.newerBuilt, k.newerReady = true, k.newerReady || !paused
	}
	return keeps
}
