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
	// While an app that it needs is down, its rollout or its probation stands still, and would keep that room for good.
	if r.Fallback() != nil && v.neededBy(other.Name, map[string]bool{}) && !slices.ContainsFunc(v.Present(), (*Slot).Up) {
		return nil
	}
	if fallback := r.Fallback(); fallback != nil || len(r.Ties.Group) == 0 {
		return fallback
	}
	// An upgrade could fail for want of that room, and a group that waited for this app, or for its group, would never free it.
	cannotWait := v.Record.Phase.InProgress() && (v.Record.Good != nil || len(v.Record.Ties.Group) > 0)
	if cannotWait || r.Ties.Group[v.Name] != 0 || !v.groupMayRevert(other) || v.isAwaited() {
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

// groupMayRevert is false once a member's failure is old, since those that have yet to begin may be waiting for it.
func (v *View) groupMayRevert(a *App) (may bool) {
	group := a.Record.Ties.Group
	for _, name := range slices.Sorted(maps.Keys(group)) {
		member := v.Apps[name]
		if member == nil || !member.Record.MayFailAs(a.Record) {
			continue
		}
		r := member.Record
		if r.Generation >= group[name] && (r.Phase == app.Failed || r.Phase == app.Held) && v.passed(member.Progressed, following) {
			return false
		}
		may = true
	}
	return may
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
