package place

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

// following is how long after a member's failure has settled the rest of its group is taken to stay as it is.
const following = 15 * time.Minute

// keptFor is the version for whose return another app keeps its room and its port from this one, or nil.
func (v *View) keptFor(other *App) *order.Version {
	r := other.Record
	if fallback := r.Fallback(); fallback != nil || len(r.Ties.Group) == 0 {
		return fallback
	}
	// A group that waited for this app would never free the room.
	if r.Ties.Group[v.Name] != 0 || !v.groupMayRevert(other) || v.isAwaited() {
		return nil
	}
	return r.GroupFallback()
}

func (v *View) keptPort(other *App) int {
	if fallback := v.keptFor(other); fallback != nil {
		return fallback.Spec.Port
	}
	return 0
}

func (v *View) groupMayRevert(a *App) bool {
	group := a.Record.Ties.Group
	return slices.ContainsFunc(slices.Sorted(maps.Keys(group)), func(name string) bool {
		member := v.Apps[name]
		if member == nil || !member.Record.MayFailAs(group[name], member.Record.Ties.Group[a.Name] == a.Record.Generation) {
			return false
		}
		r := member.Record
		hasFailed := r.Generation >= group[name] && (r.Phase == app.Failed || r.Phase == app.Held)
		return !hasFailed || !v.passed(member.Progressed, following)
	})
}

// isAwaited reports whether a generation that has yet to begin needs this app.
func (v *View) isAwaited() bool {
	needs := func(w message.Intent) bool {
		_, needed := w.Spec.Needs[v.Name]
		return needed
	}
	for _, other := range v.Apps {
		if slices.ContainsFunc(other.Record.Waiting, needs) {
			return true
		}
	}
	return false
}
