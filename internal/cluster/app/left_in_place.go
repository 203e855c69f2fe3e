package app

import (
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// InheritHold follows Begin. If 2 has onFailure: hold and has migrated the data, and 3 follows before 2 has
// succeeded, a revert of 3 would start 1 on that data. So 3 is left in place too. A return to 2 or earlier is a person's word,
// and is not, but the cancellation of 4 only leads to 3.
func (r *Record) InheritHold(before *Record) {
	goesBack := r.Rollback && r.originOf(r.Generation) <= before.originOf(before.Generation)
	if goesBack || !r.Phase.Undecided() || r.Good == nil || !before.barsGood() {
		return
	}
	held := *r.Version // whose ID does not cover this
	held.Spec.Rollout.OnFailure = spec.Hold
	r.Version = &held
}

// barsGood reports whether something later than Good may have written data that Good must not meet.
func (r *Record) barsGood() bool {
	if r.Version == nil || r.Version.Spec.Rollout.OnFailure != spec.Hold {
		return false
	}
	if r.Phase == Held {
		return !r.Untried || r.Cause != message.Untried
	}
	return r.Phase.Undecided() && !r.NothingTried()
}
