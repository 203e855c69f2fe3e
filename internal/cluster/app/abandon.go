package app

import (
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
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

// CallsOff is a generation with --abandon that waits behind a removal, or 0. None begins during
// a removal, so the machines hear of it early, and call the removal off if it is stuck in Kubernetes.
func (r *Record) CallsOff(reached func(when int64) bool) uint64 {
	callsOff := func(w message.Intent) bool {
		return r.Phase == Removing && w.Abandon && !w.Paused && reached(w.NotBefore)
	}
	if at := slices.IndexFunc(r.Waiting, callsOff); at >= 0 {
		return r.Waiting[at].Generation
	}
	return 0
}

// Spared is the last good version in Kubernetes from before a removal. A generation
// that follows a removal that was called off makes it Record.Good again.
type Spared struct {
	Good   *order.Version `cbor:"1,keyasint"`
	Proven uint64         `cbor:"2,keyasint"`
	// CalledOff is set once the removal has ended without being done.
	CalledOff bool `cbor:"3,keyasint,omitempty"`
}

// CallOff settles a removal that was stuck in Kubernetes, and gave way.
func (r *Record) CallOff(note string, now int64) {
	r.Note, r.Spared.CalledOff = note, r.Spared.Good != nil
	r.Settle(Failed, now)
}

// noteSpared comes before a generation takes the record's place.
func (r *Record) noteSpared(intent message.Intent) {
	if spared := r.Spared; spared.CalledOff {
		r.Good, r.Proven = known.App{Restart: r.Restart}.Restarted(spared.Good), spared.Proven
		r.Restored = known.Restored{Good: r.Good, Proven: r.Proven, Purge: r.Purged}
	}
	r.Spared = (Spared{})
	if intent.Remove && RunsInKubernetes(r.Good) {
		r.Spared = Spared{Good: r.Good, Proven: r.Proven}
	}
	if intent.Remove || r.Restored.Proven != r.Proven && r.Restored.Proven != r.PriorProven {
		r.Restored = known.Restored{}
	}
}

// learnSpared takes from the keepers what an unfinished removal has spared, which a lost log no longer says.
func (r *Record) learnSpared(value known.App) {
	if begun := value.Begun; begun.Spared != nil && r.Phase != Removed {
		r.Spared = Spared{Good: begun.Spared, Proven: begun.SparedProven, CalledOff: value.AtRest() && value.Settled.CalledOff}
		r.Leaving = begun.Spared.Release
	}
}
