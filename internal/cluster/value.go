package cluster

import (
	"cmp"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

// The keepers record each decision before the log takes it. So the log is only
// ever behind the app's value, whether by a leader's death or by lost disks, and
// one step brings it level again.

// extend returns a value that also holds what the record says.
func (r *record) extend(value known.App) known.App {
	news := declared(r.Floor)
	news.Purge, news.Restart = max(news.Purge, r.Purged), r.Restart
	news.Begun = known.Begun{
		Generation: r.Generation, Intent: r.Intent, Version: r.Version, Required: r.Required, Rollback: r.Rollback,
		Remove: r.Phase == removing || r.Phase == removed, Former: r.Former, Left: r.Left,
	}
	verdict := known.Verdict{Generation: r.Settled, Failed: r.SettledState == message.Failed, Good: r.Good, Proven: r.Proven, Prior: r.Prior, PriorProven: r.PriorProven}
	if r.Proven > r.Settled {
		verdict.Generation, verdict.Failed = r.Proven, false
	}
	if r.Phase != hooking && r.Phase != rolling {
		verdict.Generation, verdict.Failed = r.Generation, r.Phase == reverting || r.Phase.state() == message.Failed
	}
	if verdict.Failed {
		// Only the crew takes a generation that has settled as failed back to reverting.
		verdict.Note, verdict.Reverted = r.Note, r.Phase == reverting && r.Settled == r.Generation && r.SettledState == message.Failed
	}
	if r.Good != nil && r.Proven == 0 { // release 7496711 did not always say
		verdict.Proven = max(verdict.Generation, r.Purged+1)
	}
	if verdict.Generation >= news.Verdict.Generation {
		news.Verdict = verdict
	}
	news.Settled = known.Settled{Generation: r.Settled, State: r.SettledState, Intent: r.SettledIntent, Held: r.Phase == held || verdict.Reverted}
	news.Settled.Scheduled, news.Settled.ScheduledBy = r.Scheduled, r.ScheduledBy
	for _, o := range r.Outcomes {
		if o.Outcome.State != message.Superseded {
			news.Settled.Outcomes = append(news.Settled.Outcomes, o.Outcome)
		}
	}
	news.Claims, news.Over = r.claims(value.Merge(known.App{Floor: news.Floor}).Floor)
	news.Shut, news.Staged, news.Followers = r.shut(value.Staged), r.staged(), r.Wave.Tell
	return value.Extend(news)
}

// claims says which hooks the record knows to be open or closed.
func (r *record) claims(floor known.Floor) (claims []known.Claim, over uint64) {
	if h := r.Hook; h != nil {
		claims = append(claims, known.Claim{ID: h.ID, Generation: cmp.Or(h.Generation, r.Generation), Machine: h.Machine, Incarnation: h.Incarnation})
	}
	if r.closed.ID != 0 {
		claims = append(claims, r.closed)
	}
	// No claim accounts for a hook that release 7496711 saw to, or that a floor forbids.
	if r.Generation > 0 && (!r.Recorded || floor.Bars(r.Generation) && r.Phase == rolling) {
		over = r.Generation - uint64(oneIf(r.Hook != nil || r.Phase == hooking))
	}
	return claims, over
}

// withHomes returns a value that has the record's homes, if those differ.
func (r *record) withHomes(value known.App, site known.Site) known.App {
	if slices.Equal(r.Homes, value.Homes.Machines) {
		return value
	}
	return value.Merge(known.App{Homes: value.Homes.Revise(site, r.Homes)})
}

// declared is what the ground's floor says of an app.
func declared(floor message.Floor) known.App {
	news := known.App{Floor: known.Floor{Generation: floor.Generation, Settled: floor.Settled}, Purge: floor.Purge}
	if good := floor.Good; good != nil {
		news.Verdict = known.Verdict{Generation: good.Generation, Good: order.NewVersion(good.Release, good.Spec, 0), Proven: good.Generation}
	}
	return news
}

// learn makes the record say what a recorded value does, and reports whether that changed it.
func (r *record) learn(value known.App, now int64) bool {
	before, begun, verdict, settled := *r, value.Begun, value.Verdict, value.Settled
	// A leader that began a generation may have died before the log took what that passed over.
	passed := func(generation uint64) bool {
		return max(settled.Generation, value.Floor.Generation) < generation && generation < begun.Generation
	}
	if r.skip(now, func(w message.Intent) bool { return passed(w.Generation) }); passed(r.Generation) {
		r.conclude(message.Outcome{Generation: r.Generation, State: message.Superseded, Time: now})
	}
	if begun.Generation != r.Generation || begun.Intent != r.Intent {
		r.noteOutside(begun.Generation)
		r.Generation, r.Intent, r.Required, r.Rollback = begun.Generation, begun.Intent, begun.Required, begun.Rollback
		r.Protected, r.Passed, r.Untried, r.Lost, r.Note, r.Former, r.Left = false, false, false, nil, "", begun.Former, begun.Left
	}
	r.Gap = r.Gap || max(begun.Generation, value.Floor.Generation) > max(before.Generation, before.Floor.Generation)
	if at, waiting := slices.BinarySearchFunc(r.Waiting, r.Generation, byGeneration); waiting && r.Waiting[at].Hash() == r.Intent {
		r.noteWave(r.Waiting[at], r.Wave.Began)
		r.noteOrigin(r.Waiting[at])
	}
	r.Waiting = slices.DeleteFunc(r.Waiting, func(w message.Intent) bool {
		return w.Generation <= r.Generation || w.Generation < value.Floor.Generation && !w.Purge
	})
	r.Version, r.Good, r.Prior = value.Restarted(begun.Version), value.Restarted(verdict.Good), value.Restarted(verdict.Prior)
	r.Proven, r.PriorProven, r.Purged, r.Restart = verdict.Proven, verdict.PriorProven, value.Purge, value.Restart
	if r.Proven <= r.Purged {
		r.Good, r.Prior, r.Proven, r.PriorProven = nil, nil, 0, 0
	}
	if value.Failed() {
		r.Note = verdict.Note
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
	r.Floor = message.Floor{Generation: value.Floor.Generation, Settled: value.Floor.Settled}
	if open := value.OpenClaims(); len(open) == 0 {
		r.Hook = nil
	} else if r.Hook == nil || !slices.ContainsFunc(open, func(c known.Claim) bool { return c.ID == r.Hook.ID }) {
		r.Hook = &openHook{ID: open[0].ID, Machine: open[0].Machine, Incarnation: open[0].Incarnation, Generation: open[0].Generation}
	}
	return r.summary() != before.summary() || !slices.Equal(r.Homes, before.Homes)
}

// summary is what learn may change in a record, in a form that compares.
func (r *record) summary() [20]any {
	return [...]any{
		r.Generation, r.Intent, r.Phase, r.Note, len(r.Waiting), idOf(r.Version), idOf(r.Good), idOf(r.Prior), r.Proven, r.PriorProven,
		r.Purged, r.Restart, r.Settled, r.SettledState, r.Recorded, r.Floor.Generation, r.Floor.Settled, r.Floor.Good, r.Hook, r.Required,
	}
}

func phaseOf(value known.App) phase {
	switch state := value.Settled.State; {
	case value.Begun.Generation == 0:
		return unborn
	case value.Held():
		return held
	case value.AtRest() && state == message.Failed && !value.Settled.Held:
		return failed
	case value.Failed():
		return reverting
	case value.AtRest() && state == message.Removed:
		return removed
	case value.AtRest():
		return running
	case value.Begun.Remove:
		return removing
	case !value.HookOver() || len(value.OpenClaims()) > 0:
		return hooking
	}
	return rolling
}

// agree brings an app's record and its recorded value level, and reports whether
// that is still under way.
func (c *Controller) agree(a *app) bool {
	r, value := a.record, c.keeper.App(a.name)
	if a.agreed == r && value.Equal(a.known) {
		return false
	}
	// Release 7496711 wrote only the log, which is then the first or the newer copy.
	ahead := r.extend(value)
	if !r.Recorded && r.Generation > 0 && r.Generation >= value.Begun.Generation {
		ahead = r.withHomes(ahead, c.keeper.Site())
	}
	if !ahead.Equal(a.known) {
		c.recordValue(a, ahead, func() {})
		return true
	}
	if next := r.clone(); next.learn(a.known, c.now()) && (r.Revision > 0 || !a.known.Equal(known.App{})) {
		c.commit(a, next, nil)
		return true
	}
	a.agreed = r
	return false
}

// recordValue has the keepers record a value. The app does nothing until then.
func (c *Controller) recordValue(a *app, value known.App, done func()) {
	reign := c.reign
	a.committing = true
	c.keeper.Record(known.Value{Apps: map[string]known.App{a.name: value}}, func() {
		if reign == c.reign {
			a.committing, a.known, a.agreed = false, c.keeper.App(a.name), nil
			c.touch(a)
			done()
		}
	})
}

// heedMachines stops anything older than what a machine has run, if the keepers
// know less than that. Only an override, or a log lost before there were
// keepers, can have made them forget. It reports whether it is recording.
func (c *Controller) heedMachines(a *app, slots []*slot) bool {
	var seen uint64
	for _, s := range slots {
		seen = max(seen, s.Generation)
	}
	ahead := func() bool { return seen > max(a.known.Begun.Generation, a.known.Floor.Generation) }
	if ahead() {
		c.recordValue(a, a.known, func() {
			if ahead() {
				c.recordValue(a, known.App{Floor: known.Floor{Generation: seen}}, func() {})
			}
		})
	}
	return a.committing
}
