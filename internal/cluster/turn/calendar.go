package turn

import (
	"maps"
	"slices"

	"lodestar/internal/protocol/message"
)

// untimely says what in the calendar keeps a waiting intent from beginning now, if anything.
func (v *View) untimely(intent message.Intent) (reason message.Reason, waits bool) {
	r := v.Record
	if r.PassesCalendar(intent, v.Reached) {
		return 0, false
	}
	reason, waits = v.untimelyForUsers(intent)
	if waits {
		return reason, true
	}
	work := r.WorkOf(intent, v.Place.Size)
	// Its group starts in turn, and a freeze must not fall between a migration and the app that needs it.
	for name, member := range intent.Ties.Group {
		if other := v.Place.Apps[name]; other != nil && name != r.App {
			work.Length += other.Record.TimeFor(member, v.Place.Size)
		}
	}
	return v.Awaits(v.Calendar, work)
}

// untimelyForUsers is untimely for the services that new Files would restart.
func (v *View) untimelyForUsers(intent message.Intent) (reason message.Reason, waits bool) {
	if !intent.Spec.IsFiles() {
		return 0, false
	}
	files := v.Record
	for _, name := range slices.Sorted(maps.Keys(v.Place.Apps)) {
		user, member := v.Place.Apps[name].Record, intent.Ties.Group[name]
		target := user.Target()
		if target == nil || target.Spec.Job || !slices.Contains(target.Spec.Uses, files.App) {
			continue
		}
		if comesWithCode := member != 0 && !user.HasBegun(member); comesWithCode || target.Spec.Used[files.App] == intent.Release {
			continue
		}
		reason, waits = v.Awaits(v.Calendar, message.WorkOf(target.Spec.WithoutCommands(), v.Place.Size, files.Advances(intent)))
		if waits {
			return reason, true
		}
	}
	return 0, false
}
