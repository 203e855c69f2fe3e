package app

import (
	"slices"

	"lodestar/internal/protocol/message"
)

// noteAbandon comes before a generation leaves Waiting, with those that it supersedes.
func (r *Record) noteAbandon(generation uint64) {
	if slices.ContainsFunc(r.Waiting, func(w message.Intent) bool {
		return w.Abandon && (w.Generation == generation || w.Generation < generation && isDue(w))
	}) {
		r.Abandoned = generation
	}
}

func isDue(w message.Intent) bool { return !w.Paused && w.NotBefore == 0 }

// Abandons is the newest generation that is to wait for no hook in Kubernetes. A removal
// gives way to nothing, so an --abandon that waits behind one counts for that too.
func (r *Record) Abandons() uint64 {
	isUrged := slices.ContainsFunc(r.Waiting, func(w message.Intent) bool { return w.Abandon && isDue(w) })
	if r.Phase == Removing && isUrged {
		return r.Generation
	}
	return r.Abandoned
}
