package app

import (
	"slices"

	"lodestar/internal/protocol/message"
)

// A change to one app of a group brings the others again, since the ground cannot know whether they have been reverted.
// Such an intent goes on from where the generation that it repeats has got to. It starts afresh only if that was turned back.

// Repeats reports whether an intent is the record's own deploy again.
func Repeats(r *Record, intent message.Intent) bool {
	return intent.Ties.Again != 0 && intent.Ties.Again <= r.Generation && !r.Behind()
}

// WaitingRepeat is the intent of some generation, if that waits and Repeats.
func WaitingRepeat(r *Record, generation uint64) (message.Intent, bool) {
	at, waiting := slices.BinarySearchFunc(r.Waiting, generation, ByGeneration)
	if !waiting {
		return message.Intent{}, false
	}
	return r.Waiting[at], Repeats(r, r.Waiting[at])
}

// MemberOf is the generation by which a record takes part in a group that names one: its own, while that one waits to repeat it.
func MemberOf(r *Record, named uint64) uint64 {
	_, repeated := WaitingRepeat(r, named)
	if repeated {
		return r.Generation
	}
	return named
}

// HasPassed reports whether a generation that some group names has become good, or a later one that is before next. next may be 0.
func HasPassed(r *Record, member, next uint64) bool {
	counts := func(origin uint64) bool { return origin >= member && (next == 0 || origin < next) }
	if r.Phase == Removing || r.Phase == Removed {
		return counts(r.Generation)
	}
	return !r.OnProbation() && counts(r.GoodOrigin()) || r.Prior != nil && counts(r.originOf(r.PriorProven))
}

// BeginAgain is Begin for an intent that Repeats. reopen is set if the
// generation that it repeats may still be reverted. That one then does not count as good, so the new group falls back to before both.
func BeginAgain(r *Record, intent message.Intent, reopen bool, now int64) {
	before := *r
	r.reopened = reopen && r.Phase == Running
	r.Begin(intent, now)
	r.reopened = false
	switch {
	case before.Phase == Rolling, before.Phase == Running: // its hook has run
		r.Phase = Rolling
	case before.Phase.TurnedBack() && r.Ties.Aside:
		r.Fail(message.Untried, before.Note, now)
	}
}
