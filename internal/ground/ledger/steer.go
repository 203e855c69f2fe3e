package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// revise changes whether a step may begin, unless it has begun or been passed.
func (u *update) revise(pair *Pair, generation uint64, change func(*Step)) bool {
	if pair == nil {
		return false
	}
	step := pair.step(generation)
	if step == nil || pair.Begun(*step) {
		return false
	}
	was := *step
	change(step)
	switch opens := was.Queued && !step.Queued; {
	// An order is sent although it seems to change nothing. But a wave's opening must not outrank a pause that was lost.
	case u.mayHaveLostOrders(pair, was) && !opens && (u.Steer == nil || u.Steer.Verb != api.Reprioritise):
		step.Revision, step.Revised = max(step.Revision+1, pair.ReportedRevision(generation)+1, revisionAt(u.Time)), u.Time
	// A purge's pause is sent even while it waits for its wave, so that it outlasts the ledger.
	case step.HeldBack() != was.HeldBack(), step.After != was.After, !slices.Equal(step.LostGenerations, was.LostGenerations), !slices.Equal(step.Wave.Gate, was.Wave.Gate), step.Purge && step.Paused != was.Paused:
		step.Revision, step.Revised = step.Revision+1, u.Time
	case !maps.Equal(step.Ties.Awaits, was.Ties.Awaits), !maps.Equal(step.Ties.Group, was.Ties.Group), step.BreaksFreeze != was.BreaksFreeze, step.LeaveLent != was.LeaveLent:
		step.Revision, step.Revised = step.Revision+1, u.Time
	}
	u.saveStep(pair, *step)
	u.savePair(pair)
	return true
}

// reviseUnderPause is revise for an order that resumes nothing. The new revision replaces any pause that was lost, so it must stand in for one.
func (u *update) reviseUnderPause(pair *Pair, generation uint64, change func(*Step)) bool {
	return u.revise(pair, generation, func(step *Step) {
		change(step)
		if u.mayHidePause(pair, *step) {
			step.Paused, step.Wave.Gate = true, nil
		}
	})
}

// mayHidePause is mayBePaused, unless the step is paused anyway, or a revision since the vouching has replaced any lost one.
func (l *Ledger) mayHidePause(pair *Pair, step Step) bool {
	replaced := EpochAt(step.Revised) >= l.meta.Reformed && step.Revision >= max(revisionAt(step.Revised), pair.ReportedRevision(step.Generation))
	return !step.Paused && !replaced && l.mayBePaused(pair, step)
}

// checkUnpaused refuses an order that is to let a generation begin, where it could only be sent as a pause.
func (l *Ledger) checkUnpaused(app string, generation uint64, clusters []string) *api.Error {
	for _, cluster := range clusters {
		pair := l.Pair(cluster, app)
		if pair == nil || pair.step(generation) == nil {
			continue
		}
		if step := *pair.step(generation); !pair.Begun(step) && l.mayHidePause(pair, step) {
			return api.Errorf(api.Conflict, "%s may have a pause of generation %d of %s that the ground lost at its restore or vouching; "+
				"run `lodestar rollout resume` first, which ends any such pause, or try again once it has reported", cluster, generation, app)
		}
	}
	return nil
}

// endMissedPause lifts a pause that came too late, which nobody can resume. Left in place, it would travel
// with the intent to a cluster that has lost its disks, and keep the generation that was running from starting again.
func endMissedPause(u *update, pair *Pair, step *Step) {
	step.Paused, step.PauseMissed, step.Revision = false, true, step.Revision+1
	u.saveStep(pair, *step)
}

// mayHaveLostOrders reports whether the cluster may have a revision of a step that the ledger lacks.
func (l *Ledger) mayHaveLostOrders(pair *Pair, step Step) bool {
	return step.Generation <= l.meta.RestoreBoundary || pair.ReportedRevision(step.Generation) > step.Revision
}

// mayBePaused reports whether no report has ruled out that the cluster has a pause which the ledger lacks.
func (l *Ledger) mayBePaused(pair *Pair, step Step) bool {
	return l.mayHaveLostOrders(pair, step) && (pair.site.Moment == nil || pair.ReportedRevision(step.Generation) > step.Revision)
}

// neverLet reports whether a step waits for its wave, and no posting of it has had leave to begin.
// A purge with no gate counts revisions for its pauses alone, unless an order may have been lost.
func (s Step) neverLet() bool {
	onlyPauses := s.Purge && s.Wave.Ticket == message.Ticket{} && s.Revision < generationJump
	return s.Queued && len(s.Wave.Gate) == 0 && (s.Revision == 0 || onlyPauses)
}

// revisionAt is above any revision that was counted up, or given out earlier.
func revisionAt(now int64) uint32 {
	const start = 1_600_000_000
	return uint32(min(max(now-start, generationJump), math.MaxUint32-generationJump))
}

// ReportedRevision is that of a generation that the cluster has waiting, or zero.
func (p *Pair) ReportedRevision(generation uint64) uint32 {
	for _, waiting := range p.Reported().Waiting {
		if waiting.Generation == generation {
			return waiting.Revision
		}
	}
	return 0
}

func (u *update) steer() Result {
	order := *u.Steer
	app := u.apps[order.App]
	if app == nil {
		return Result{Refusal: api.Errorf(api.NotFound, "there is no app named %s", order.App)}
	}
	if order.Generation == 0 {
		order.Generation = app.Newest
	}
	generation, ok := u.Generation(order.App, order.Generation)
	if !ok {
		return Result{Refusal: api.Errorf(api.NotFound, "%s has no generation %d", order.App, order.Generation)}
	}
	steer := u.steerSteps
	if order.Verb == api.NextWave {
		steer = u.steerWaves
	}
	return Result{Number: generation.Number, Refusal: steer(order, generation)}
}

func (u *update) steerWaves(order api.Steering, generation Generation) *api.Error {
	waves := generation.Waves
	if waves == nil || waves.Open == len(waves.Clusters) {
		return api.Errorf(api.Conflict, "generation %d of %s has no wave waiting", generation.Number, order.App)
	}
	if refusal := cmp.Or(waves.checkNext(order), u.Caller.CheckTargets(order.App, waves.Clusters[waves.Open], nil)); refusal != nil {
		return refusal
	}
	if refusal := u.checkWithdrawn(order.App, generation.Number, slices.Concat(waves.Clusters[waves.Open:]...)); refusal != nil {
		return refusal
	}
	if refusal := u.permitStart(*u.Caller, order, waves.Clusters[waves.Open]); refusal != nil {
		return refusal
	}
	u.promoteHotfix(order.App, generation)
	u.openWave(order.App, generation)
	return nil
}

// nextWave is the one that a promotion would open.
func nextWave(l *Ledger, order api.Steering) (number int, clusters []string) {
	generation, _ := l.Generation(order.App, cmp.Or(order.Generation, l.Latest(order.App)))
	waves := generation.Waves
	if order.Verb != api.NextWave || waves == nil || waves.Open == len(waves.Clusters) {
		return 0, nil
	}
	return waves.Open + 1, waves.Clusters[waves.Open]
}

// checkNext refuses an order that names a wave other than the next.
func (w *Waves) checkNext(order api.Steering) *api.Error {
	switch next := w.Open + 1; {
	case order.Wave != 0 && order.Wave < next:
		return api.Errorf(api.Conflict, "wave %d of generation %d of %s is open already", order.Wave, order.Generation, order.App)
	case order.Wave > next:
		return api.Errorf(api.Conflict, "the next wave of generation %d of %s is %d, not %d", order.Generation, order.App, next, order.Wave)
	}
	return nil
}

// Pin makes the command for an order. A promotion is made to name its generation
// and wave, and one that may mean another than the next is refused. Other
// refusals are left to the log.
func (l *Ledger) Pin(caller api.Caller, order api.Steering) (Command, *api.Error) {
	command, app := Command{Caller: &caller, Steer: &order}, l.apps[order.App]
	if app == nil {
		return command, nil
	} else if order.Verb != api.NextWave {
		return command, l.aim(caller, &order, app)
	}
	order.Generation = cmp.Or(order.Generation, app.Newest)
	generation, _ := l.Generation(order.App, order.Generation)
	waves := generation.Waves
	// A promotion that cannot name its wave goes to the log without rights. It is then
	// refused and audited there, and cannot open whichever wave is next by that time.
	switch {
	case waves == nil || waves.Open == len(waves.Clusters):
		caller.Grants = nil
		return command, nil
	case caller.Check(api.Deployer, order.App, waves.Clusters[waves.Open]) != nil:
		caller.Grants, order.Wave = nil, 0
		return command, nil
	case order.Wave == 0 && !waves.Manual && waves.Open > 1:
		return command, api.Errorf(api.Conflict, "wave %d of generation %d of %s is open, perhaps by itself; to open wave %d too, on %s, name it with --wave %[4]d",
			waves.Open, order.Generation, order.App, waves.Open+1, strings.Join(waves.Clusters[waves.Open], ", "))
	}
	order.Wave = cmp.Or(order.Wave, waves.Open+1)
	return command, waves.checkNext(order)
}

// aim gives an order the newest generation that waits for its targets. It refuses one that
// would seem to cover a cluster and not take effect there.
func (l *Ledger) aim(caller api.Caller, order *api.Steering, app *App) *api.Error {
	clusters, _ := l.fleet.pick(order.Targets, order.App == spec.SelfApp)
	var waiting []*Pair
	for _, cluster := range clusters {
		if pair := l.Pair(cluster, app.Name); pair != nil && !pair.Begun(pair.Newest()) && !pair.Newest().Settled() && caller.May(api.Viewer, app.Name, cluster) {
			waiting = append(waiting, pair)
		}
	}
	if order.Generation == 0 && !order.Targets.IsZero() && len(waiting) > 0 {
		order.Generation = waiting[0].Newest().Generation
		for _, pair := range waiting {
			if other := pair.Newest().Generation; other != order.Generation {
				return api.Errorf(api.Conflict, "%s waits for generation %d of %s, and %s for generation %d; repeat this for each, with --generation",
					waiting[0].Cluster, order.Generation, app.Name, pair.Cluster, other)
			}
		}
	}
	// The audit log keeps no labels, and takes an order that names no cluster to be for all.
	withApp := slices.DeleteFunc(clusters, func(cluster string) bool { return l.Pair(cluster, app.Name) == nil })
	if len(order.Targets.Labels) > 0 && len(withApp) > 0 {
		order.Targets = api.Targets{Clusters: withApp}
	}
	return nil
}

func (u *update) steerSteps(order api.Steering, generation Generation) *api.Error {
	clusters, refusal := u.fleet.pick(order.Targets, order.App == spec.SelfApp)
	if refusal != nil {
		return refusal
	}
	clusters = slices.DeleteFunc(clusters, func(c string) bool { return !among(generation.Clusters, c) })
	if refusal := u.Caller.CheckTargets(order.App, clusters, nil); refusal != nil {
		return refusal
	}
	if refusal := u.permitStart(*u.Caller, order, clusters); refusal != nil {
		return refusal
	}
	if order.Verb == api.Waive {
		return u.waive(order.App, generation.Number, clusters)
	}
	if order.Verb == api.BreakFreeze {
		return u.breakFreeze(order.App, generation.Number, clusters)
	}
	change := func(step *Step) { step.Paused = order.Verb == api.Pause }
	if order.Verb == api.Reprioritise {
		change = func(step *Step) { step.Priority = *order.Priority }
		for _, cluster := range clusters {
			if refusal := u.Caller.CheckUrgent(order.App, cluster); refusal != nil && *order.Priority == message.Urgent {
				return refusal
			}
		}
	}
	if order.Verb == api.Pause {
		for _, cluster := range clusters {
			if refusal := u.permitPause(*u.Caller, u.Pair(cluster, order.App), generation.Number, u.Time); refusal != nil {
				return refusal
			}
		}
	}
	if order.Verb == api.Resume {
		if refusal := u.checkWithdrawn(order.App, generation.Number, clusters); refusal != nil {
			return refusal
		}
		clusters = slices.DeleteFunc(clusters, func(cluster string) bool { return u.withdrawnOn(cluster, order.App, generation.Number) != 0 })
	}
	changed, revised := false, map[uint64]bool{generation.Number: true}
	for _, cluster := range clusters {
		for _, number := range withRepeatsOf(u.Pair(cluster, order.App), generation.Number) {
			changed = u.revise(u.Pair(cluster, order.App), number, change) || changed
			revised[number] = true
		}
	}
	for _, number := range slices.Sorted(maps.Keys(revised)) {
		own, _ := u.Generation(order.App, number)
		u.regate(order.App, own, false)
	}
	if !changed {
		return api.Errorf(api.Conflict, "generation %d of %s is not waiting for any of those clusters", generation.Number, order.App)
	}
	return nil
}
