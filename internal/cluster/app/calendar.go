package app

import (
	"slices"
	"time"

	"lodestar/internal/protocol/message"
)

// PassesCalendar reports whether a waiting intent may begin in a freeze. One that breaks the freeze
// takes along those that it cannot skip. One that ran before the cluster lost its record only heals the app.
func (r *Record) PassesCalendar(intent message.Intent, reached func(when int64) bool) bool {
	hasLeave := func(i message.Intent) bool {
		lapsed := i.LeaveLent && r.Generation >= i.Origin
		return i.BreaksFreeze && !lapsed
	}
	if hasLeave(intent) || intent.Generation <= r.Floor.Settled {
		return true
	}
	return slices.ContainsFunc(r.Waiting, func(later message.Intent) bool {
		if !hasLeave(later) || later.Generation < intent.Generation {
			return false
		}
		follows := intent.Purge || intent.Required && r.After(later) >= intent.Generation
		return follows && !later.Paused && reached(later.NotBefore) && !r.TakenBack(later, reached)
	})
}

// WorkOf is that of a waiting intent on so many machines.
func (r *Record) WorkOf(intent message.Intent, machines int) message.Work {
	intent, _ = r.resolve(intent)
	if intent.LastGood && r.Good != nil { // a hotfix that does not fit yet
		intent.Spec = r.Good.Spec
	}
	return message.WorkOf(intent.Spec, machines, r.Advances(intent) && !intent.Remove)
}

// Advances reports whether a waiting intent is no rollback, or only lets a deploy go on that has yet to begin here.
func (r *Record) Advances(intent message.Intent) bool {
	return !intent.Rollback || intent.Resumes && intent.Origin > r.TargetOrigin()
}

// TimeFor is how long the app's part of a group should take, if that has yet to begin.
func (r *Record) TimeFor(member uint64, machines int) time.Duration {
	at := slices.IndexFunc(r.Waiting, func(w message.Intent) bool { return StandsFor(w, member) })
	if at < 0 || r.HasBegun(member) {
		return 0
	}
	return r.WorkOf(r.Waiting[at], machines).Length
}
