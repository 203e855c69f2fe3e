package app

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Extend returns a value that also holds what the record says.
func (r *Record) Extend(value known.App) known.App {
	news := Declared(r.Floor, 0)
	news.Purge, news.Restart = max(news.Purge, r.Purged), r.Restart
	news.Begun = known.Begun{
		Generation: r.Generation, Intent: r.Intent, Version: r.Version, Required: r.Required, Rollback: r.Rollback, Ties: r.Ties, Rebound: r.Rebound,
		Remove: r.Phase == Removing || r.Phase == Removed, Former: r.Former, Left: r.Left, NeverGood: r.NeverGood, Replaced: r.Replaced, Origins: r.Origins, Restored: r.Restored,
		Spared: r.Spared.Good, SparedProven: r.Spared.Proven, Pairing: r.Pairing, Awaited: r.Awaited,
	}
	verdict := known.Verdict{Generation: r.Settled, Failed: r.SettledState == message.Failed, Good: r.Good, Proven: r.Proven, Prior: r.Prior, PriorProven: r.PriorProven, Rebound: r.Rebound}
	if r.Proven > r.Settled {
		verdict.Generation, verdict.Failed = r.Proven, false
	}
	if r.Phase != Hooking && r.Phase != Rolling {
		verdict.Generation, verdict.Failed = r.Generation, r.Phase == Reverting || r.Phase.State() == message.Failed
	}
	if verdict.Failed {
		verdict.Cause = r.Cause
		// Only the crew takes a generation that has settled as failed back to reverting.
		verdict.Note, verdict.Reverted = r.Note, r.Phase == Reverting && r.Settled == r.Generation && r.SettledState == message.Failed
	}
	if r.Good != nil && r.Proven == 0 { // release 1.0 did not always say
		verdict.Proven = max(verdict.Generation, r.Purged+1)
	}
	if verdict.Generation >= news.Verdict.Generation {
		news.Verdict = verdict
	}
	news.Settled = known.Settled{Generation: r.Settled, State: r.SettledState, Intent: r.SettledIntent, Held: r.Phase == Held || verdict.Reverted}
	news.Settled.Scheduled, news.Settled.ScheduledBy, news.Settled.CalledOff = r.Scheduled, r.ScheduledBy, r.Spared.CalledOff
	for _, o := range r.Outcomes {
		if o.Outcome.State != message.Superseded {
			news.Settled.Outcomes = append(news.Settled.Outcomes, o.Outcome)
		}
	}
	news.Claims, news.Over = r.claims(value.Merge(known.App{Floor: news.Floor}).Floor)
	news.Shut, news.Staged, news.Followers = r.shut(value.Staged), r.staged(), r.Wave.Tell
	news.Probation = r.Probation
	return value.Extend(news)
}

// claims says which hooks the record knows to be open or closed.
func (r *Record) claims(floor known.Floor) (claims []known.Claim, over uint64) {
	if h := r.Hook; h != nil {
		claims = append(claims, known.Claim{ID: h.ID, Generation: cmp.Or(h.Generation, r.Generation), Machine: h.Machine, Incarnation: h.Incarnation})
	}
	if r.Closed.ID != 0 {
		claims = append(claims, r.Closed)
	}
	// No claim accounts for a hook that release 1.0 saw to, that a floor forbids, or that a repeat leaves out.
	leftOut := r.Phase == Rolling && (floor.Bars(r.Generation) || r.Ties.Again != 0)
	if r.Generation > 0 && (!r.Recorded || leftOut) {
		over = r.Generation
		if r.Hook != nil || r.Phase == Hooking {
			over--
		}
	}
	return claims, over
}

// WithHomes returns a value that has the record's homes, if those differ.
func (r *Record) WithHomes(value known.App, site known.Site) known.App {
	if slices.Equal(r.Homes, value.Homes.Machines) {
		return value
	}
	return value.Merge(known.App{Homes: value.Homes.Revise(site, r.Homes)})
}

// Declared is what the ground's floor says of an app, in its answer with some epoch.
func Declared(floor message.Floor, epoch uint64) known.App {
	news := known.App{Floor: known.Floor{Generation: floor.Generation, Settled: floor.Settled, Attended: floor.Attended}, Purge: floor.Purge}
	if floor.PurgedAt != 0 {
		news.PurgedAt = known.PurgedAt{Generation: floor.Purge, Time: floor.PurgedAt * 1000}
	}
	if floor.State == message.Failed {
		news.Floor.Failure = message.Outcome{Generation: floor.Settled, State: message.Failed, Cause: floor.Cause, Note: floor.Note}
	}
	if len(floor.Vacated) > 0 || floor.Homes > 0 || floor.Good != nil && floor.Good.Spec.Stateful {
		news.Floor.Vacated = known.Vacated{Epoch: epoch, Machines: string(floor.Vacated), Homes: floor.Homes, Disks: floor.Disks}
	}
	if good := floor.Good; good != nil {
		news.Verdict = known.Verdict{Generation: good.Generation, Good: order.NewVersion(good.Release, good.Spec, 0).Using(nil), Proven: good.Generation, Origin: good.Origin}
		if prior := floor.Prior; prior != nil && prior.Spec.IsFiles() {
			news.Verdict.Prior, news.Verdict.PriorProven = order.NewVersion(prior.Release, prior.Spec, 0), prior.Generation
		}
	}
	return news
}

// Learn makes the record say what a recorded value does, and reports whether that changed it.
func (r *Record) Learn(value known.App, now int64) bool {
	before, begun, verdict, settled := *r, value.Begun, value.LastVerdict(), value.Settled
	// A leader that began a generation may have died before the log took what that passed over.
	passed := func(generation uint64) bool {
		return max(settled.Generation, value.Floor.Generation) < generation && generation < begun.Generation
	}
	r.skip(now, func(w message.Intent) bool { return passed(w.Generation) })
	if passed(r.Generation) {
		r.conclude(message.Outcome{Generation: r.Generation, State: message.Superseded, Time: now})
	}
	if begun.Generation != r.Generation || begun.Intent != r.Intent {
		r.noteKubernetes(begun.Generation)
		r.Spared, r.Restored, r.Pairing, r.Awaited = Spared{}, begun.Restored, begun.Pairing, begun.Awaited
		r.Cause = 0
		if r.NeverGood != begun.NeverGood {
			r.NeverGood, r.Dropped = begun.NeverGood, DroppedSchedule{Until: now}
		}
		if len(begun.Origins) > 0 { // release 2.0 kept them only in the log
			r.Origins = begun.Origins
		}
		r.Generation, r.Intent, r.Required, r.Rollback = begun.Generation, begun.Intent, begun.Required, begun.Rollback
		r.Protected, r.Passed, r.Untried, r.Lost, r.Note, r.Former, r.Left = false, false, false, nil, "", begun.Former, begun.Left
		r.Unplaced, r.Displaced = false, nil
	}
	r.Ties, r.Replaced = begun.Ties, begun.Replaced.Restarted(value.Restart)
	r.Gap = r.Gap || max(begun.Generation, value.Floor.Generation) > max(before.Generation, before.Floor.Generation)
	if at, waiting := slices.BinarySearchFunc(r.Waiting, r.Generation, ByGeneration); waiting && r.Waiting[at].Hash() == r.Intent {
		r.noteWave(r.Waiting[at], r.Wave.Began)
	}
	r.Waiting = slices.DeleteFunc(r.Waiting, func(w message.Intent) bool {
		return w.Generation <= r.Generation || w.Generation < value.Floor.Generation && !w.Purge
	})
	r.Version, r.Good, r.Prior = value.Restarted(begun.Version), value.Restarted(verdict.Good), value.Restarted(verdict.Prior)
	r.Proven, r.PriorProven, r.Purged, r.Restart = verdict.Proven, verdict.PriorProven, value.Purge, value.Restart
	if verdict.Origin != 0 && r.Origins[r.Proven] == 0 {
		origins := map[uint64]uint64{r.Proven: verdict.Origin}
		maps.Copy(origins, r.Origins)
		r.Origins = origins
	}
	if r.Restored.Purged(r.Proven, r.Purged) {
		r.Good, r.Prior, r.Proven, r.PriorProven = nil, nil, 0, 0
	}
	if value.Failed() {
		r.Note, r.Cause = verdict.Note, verdict.Cause
	}
	if settled.Generation != r.Settled || settled.State != r.SettledState {
		r.Settled, r.SettledIntent, r.SettledState = settled.Generation, settled.Intent, settled.State
		for _, o := range settled.Outcomes {
			r.conclude(o)
		}
	}
	if settled.ScheduledBy != 0 {
		r.Scheduled, r.ScheduledBy = settled.Scheduled, settled.ScheduledBy
	}
	r.Phase, r.Homes, r.Recorded = phaseOf(value), value.Homes.Machines, true
	r.learnSpared(value)
	r.Floor = message.Floor{Generation: value.Floor.Generation, Settled: value.Floor.Settled}
	if failure := value.Floor.Failure; failure.Generation == value.Floor.Settled {
		r.Floor.State, r.Floor.Cause, r.Floor.Note = failure.State, failure.Cause, failure.Note
	}
	if open := value.OpenClaims(); len(open) == 0 {
		r.Hook = nil
	} else if r.Hook == nil || !slices.ContainsFunc(open, func(c known.Claim) bool { return c.ID == r.Hook.ID }) {
		r.Hook = &OpenHook{ID: open[0].ID, Machine: open[0].Machine, Incarnation: open[0].Incarnation, Generation: open[0].Generation}
	}
	r.Probation, r.Rebound = value.Probation, slices.MaxFunc([]message.Change{begun.Rebound, verdict.Rebound}, message.Change.Compare)
	if p := r.Probation; r.hasPassed() && p.Compare(before.Probation) != 0 {
		r.tellPassed(now)
	}
	// While this controller ran an older package, it stored its log's records without the fields that it did not know.
	mended := wire.CompareCopies(r.copied(), before.copied()) > 0
	return mended || r.summary() != before.summary() || r.Rebound != before.Rebound || r.Probation.Compare(before.Probation) != 0 || !slices.Equal(r.Homes, before.Homes)
}

// copied is the parts of a record that can lack fields though their IDs are equal.
func (r *Record) copied() [5]any { return [...]any{r.Version, r.Good, r.Prior, r.Ties, r.Replaced} }

// summary is what learn may change in a record, in a form that compares.
func (r *Record) summary() [22]any {
	return [...]any{
		r.Generation, r.Intent, r.Phase, r.Note, len(r.Waiting), IDOf(r.Version), IDOf(r.Good), IDOf(r.Prior), r.Proven, r.PriorProven, r.GoodOrigin(),
		r.Purged, r.Restart, r.Settled, r.SettledState, r.Recorded, r.Floor.Generation, r.Floor.Settled, r.Floor.Good, r.Hook, r.Required, IDOf(Serving(r)),
	}
}

func phaseOf(value known.App) Phase {
	switch state := value.Settled.State; {
	case value.Begun.Generation == 0:
		return Unborn
	case value.Held():
		return Held
	case value.AtRest() && state == message.Failed && !value.Settled.Held:
		return Failed
	case value.Failed():
		return Reverting
	case value.AtRest() && state == message.Removed:
		return Removed
	case value.AtRest():
		return Running
	case value.Begun.Remove:
		return Removing
	case !value.HookOver() || len(value.OpenClaims()) > 0:
		return Hooking
	}
	return Rolling
}
