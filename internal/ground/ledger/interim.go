package ledger

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// A step that waits for its time, another app or the ground's word does not supersede the ones before it
// yet. One of those may run meanwhile, and may be just what the other app waits for.

// interimGeneration returns the older generation that may run while step, which is about to join the pair, waits.
// With 7 staged for Monday and 8 for Friday, 7 runs between them, so its release must be sent as well as 8's.
// A step that waits for no more than the last one shares its Interim, so that a run of them needs only one release.
func (l *Ledger) interimGeneration(pair *Pair, step Step, needs map[string]uint64) uint64 {
	if len(pair.Steps) == 0 {
		return 0
	}
	last := pair.Newest()
	waits, longer := step.NotBefore > step.Saved, step.NotBefore > max(step.Saved, last.NotBefore)
	if len(step.Ties.Group) > 0 && step.Action == api.Deploy { // the group before it may run while this one is on its way, but need not be sent for that
		waits, longer = true, longer || len(last.Ties.Group) == 0 || last.Action != api.Deploy
	}
	if step.Needs && step.Action == api.Deploy {
		origin, _ := l.Generation(pair.App, last.Origin)
		before := last.NeedsWith(origin, pair.Cluster)
		for app, need := range needs {
			if other := l.Pair(pair.Cluster, app); app != pair.App && (other == nil || !other.Provides(need)) {
				had, named := before[app]
				waits, longer = true, longer || !named || had < need || last.Action != api.Deploy
			}
		}
	}
	switch {
	case longer:
		return last.Generation
	case waits:
		return last.Interim
	}
	return 0
}

// reviveInterims follows a return to a commit that has yet to run. The later commit's migration then waits for good,
// so the one that it superseded must be sent after all.
func (u *update) reviveInterims(app string, generation Generation) {
	if generation.Action != api.Rollback && generation.Action != api.Cancel {
		return
	}
	for _, cluster := range generation.Clusters {
		back := u.Pair(cluster, app).Newest()
		partners := back.Ties.Awaits.AtLeast(back.Ties.Group)
		for _, name := range slices.Sorted(maps.Keys(partners)) {
			other := u.Pair(cluster, name)
			if other == nil {
				continue
			}
			if later := other.Newest(); later.Generation > partners[name] && !back.Meets(later.Ties.Group[app]) && !other.Begun(later) {
				other = other.clone()
				other.step(later.Generation).Interim = partners[name]
				u.saveStep(other, other.Newest())
				u.savePair(other)
			}
		}
	}
}

// yieldsTo is the newest generation that may still run before the step, or zero.
func (p *Pair) yieldsTo(step *Step) uint64 {
	var before uint64
	switch {
	case step.Yields && step.HeldBack():
		before = step.Generation - 1
	case step.Needs || step.Ties.Undoes || step.NotBefore > p.Newest().Saved:
		before = step.Interim
	}
	if before == 0 || step.Settled() || p.Begun(*step) {
		return 0
	}
	return before
}

// Regains reports whether a cluster has lost a settled step's release, and must have it again since all later
// steps wait. It is the one that last ran, or any that the cluster says it waits for.
func (p *Pair) Regains(step Step) bool {
	if !step.Settled() {
		return false
	}
	reported := p.Reported()
	lastRan := step.Generation == p.Steps[0].Generation && step.ran() && reported.Generation <= step.Generation
	awaited := step.Outcome.State != message.Superseded &&
		slices.ContainsFunc(reported.Waiting, func(w message.Waiting) bool { return w.Generation == step.Generation && w.Reason == message.ForRelease })
	if !lastRan && !awaited {
		return false
	}
	holding, _ := p.Holding(step.Release)
	replaces := func(later Step) bool {
		return later.Generation > step.Generation && !later.Settled() && !later.deferred() && !p.waitsAboveFloor(later) && !p.waitsLong(later)
	}
	onHold := reported.Hold != "" || p.site.Report.Hold != ""
	return !holding.Whole && !p.Newest().Settled() && (onHold || !slices.ContainsFunc(p.Steps, replaces))
}
