package place

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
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
	if v.ignoresGroups || r.Ties.Group[v.Name] != 0 || !v.groupMayRevert(other) || v.isAwaited() || !canWaitFor(v, other) {
		return nil
	}
	return r.GroupFallback()
}

// canWaitFor reports whether the app can wait until another's group frees some room. Going back is urgent. And
// the group would never pass if it needed this app while that is down, or wanted room that its rollout is to free.
func canWaitFor(v *View, other *App) bool {
	r := v.Record
	if !r.Phase.InProgress() || r.Good == nil && len(r.Ties.Group) == 0 {
		return true
	}
	if !r.Phase.Undecided() || r.Rollback {
		return false
	}
	isDown, freesRoom := !slices.ContainsFunc(v.Present(), (*Slot).Up), len(r.Ties.Group) > 0 || takesRoom(r.Good.Spec)
	group := other.Record.Ties.Group.AtLeast(spec.Needs{other.Name: other.Record.Generation})
	return !slices.ContainsFunc(slices.Sorted(maps.Keys(group)), func(name string) bool {
		member := v.Apps[name]
		return member == nil || isDown && v.neededBy(name, map[string]bool{}) || freesRoom && mayWantRoom(member.Record, group[name])
	})
}

func takesRoom(app spec.App) bool { return !app.Resources.IsZero() || app.Port != 0 }

// mayWantRoom reports whether a group's member has yet to run, and may ask for more than the release before it has.
func mayWantRoom(r *app.Record, member uint64) bool {
	grows := func(next spec.App) bool {
		if r.Good == nil || r.Good.Spec.Replicas != next.Replicas || r.Good.Spec.Port != next.Port || !maps.Equal(r.Good.Spec.Machines, next.Machines) {
			return takesRoom(next)
		}
		for resource, amount := range next.Resources.All() {
			if amount > demand(r.Good, resource) {
				return true
			}
		}
		return false
	}
	waits := r.Generation < member && slices.ContainsFunc(r.Waiting, func(w message.Intent) bool { return grows(w.Spec) })
	return waits || r.Phase.Undecided() && grows(r.Version.Spec)
}

// lastingMisfit is misfitHome, but for the room that a group keeps only until it has passed.
func lastingMisfit(v View, version *order.Version) string {
	v.ignoresGroups = true
	return v.misfitHome(version)
}

// awaitsGroupsRoom says so if a stateful rollout must wait for that room, since its replicas cannot move.
func (d *draft) awaitsGroupsRoom() string {
	r := d.Record
	if !r.Phase.Undecided() || d.misfitHome(r.Version) == "" || lastingMisfit(*d.View, r.Version) != "" {
		return ""
	}
	return "it waits for room that another change keeps for its revert, until that has passed"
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
