package app

import (
	"slices"

	"lodestar/internal/protocol/message"
)

// noteAbandon comes before an intent leaves Waiting, with those that it supersedes.
// A removal inherits no --abandon, since its own may cost data.
func (r *Record) noteAbandon(intent message.Intent) {
	inherits := !intent.Remove && slices.ContainsFunc(r.Waiting, func(w message.Intent) bool { return w.Generation < intent.Generation && abandonsNow(w) })
	if intent.Abandon || inherits {
		r.Abandoned = intent.Generation
	}
}

func abandonsNow(w message.Intent) bool { return w.Abandon && !w.Paused && w.NotBefore == 0 }

// Abandons is the generation that is to wait for nothing in Kubernetes. None begins during a removal,
// so the machines hear early of one that waits behind it, and call the removal off if it is stuck.
func (r *Record) Abandons(reached func(when int64) bool) uint64 {
	callsOff := func(w message.Intent) bool {
		return r.Phase == Removing && w.Abandon && !w.Paused && reached(w.NotBefore)
	}
	if at := slices.IndexFunc(r.Waiting, callsOff); at >= 0 {
		return r.Waiting[at].Generation
	}
	return r.Abandoned
}
