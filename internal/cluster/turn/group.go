package turn

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/protocol/message"
)

// untimelyInGroup is untimely, with a care that a freeze does not fall between a migration and the app that needs it.
// Each member may take until its deadline to turn healthy. Once one has begun, the rest begin for as long as they may at all.
func (v *View) untimelyInGroup(intent message.Intent) (reason message.Reason, waits bool) {
	r := v.Record
	reason, waits = v.untimely(intent)
	if len(intent.Ties.Group) == 0 || !r.Advances(intent) || r.Behind() || r.PassesCalendar(intent, v.Reached) {
		return reason, waits
	}
	work, hasBegun := r.WorkOf(intent, v.Place.Size), false
	whole := message.Work{Length: work.Length, Slack: message.SlackOf(intent.Spec)}
	for name, member := range intent.Ties.Group {
		other := v.Place.Apps[name]
		if other == nil || name == r.App {
			continue
		}
		own := other.Record.Ties.Group[r.App]
		hasBegun = hasBegun || other.Record.HasBegun(member) && own != 0 && !r.HasBegun(own)
		at := slices.IndexFunc(other.Record.Waiting, func(w message.Intent) bool { return app.StandsFor(w, member) })
		if at >= 0 && !other.Record.HasBegun(member) {
			whole.Length += other.Record.TimeFor(member, v.Place.Size)
			whole.Slack += message.SlackOf(other.Record.Waiting[at].Spec)
		}
	}
	switch {
	case waits && hasBegun && !intent.Spec.IsFiles():
		return v.Awaits(v.Calendar, message.Work{Window: work.Window})
	case !waits && !hasBegun:
		return v.Awaits(v.Calendar, whole)
	}
	return reason, waits
}
