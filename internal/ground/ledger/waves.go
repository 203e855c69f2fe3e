package ledger

import (
	"cmp"
	"slices"
	"strings"

	"lodestar/internal/api"
	"lodestar/internal/message"
	"lodestar/internal/spec"
)

// Waves is a generation's order of clusters, and how far it has come.
type Waves struct {
	Clusters [][]string `cbor:"1,keyasint"`
	// Open counts the waves that may begin.
	Open     int  `cbor:"2,keyasint"`
	Manual   bool `cbor:"3,keyasint,omitempty"`
	Tolerate int  `cbor:"4,keyasint,omitempty"`
}

// Of numbers a cluster's wave from 1. It is 0 for a generation without waves.
func (w *Waves) Of(cluster string) int {
	if w == nil {
		return 0
	}
	return 1 + slices.IndexFunc(w.Clusters, func(wave []string) bool { return slices.Contains(wave, cluster) })
}

// draftWaves divides the targets. Those that no wave names come last.
func (l *Ledger) draftWaves(app string, wish *api.Waves, clusters []string) (*Waves, *api.Error) {
	if wish == nil {
		return nil, nil
	}
	waves := &Waves{Open: 1, Manual: wish.Manual, Tolerate: wish.Tolerate}
	rest := slices.Clone(clusters)
	for i, targets := range wish.First {
		picked, refusal := l.fleet.SelectFor(app, targets)
		if refusal != nil {
			return nil, refusal
		}
		wave := slices.DeleteFunc(slices.Clone(picked), func(c string) bool { return !slices.Contains(rest, c) })
		if len(wave) == 0 || (len(targets.Clusters) > 0 && len(wave) < len(picked)) {
			return nil, api.Errorf(api.Invalid, "wave %d must pick among the targets, and leave out those of earlier waves", i+1)
		}
		rest = slices.DeleteFunc(rest, func(c string) bool { return slices.Contains(wave, c) })
		waves.Clusters = append(waves.Clusters, wave)
	}
	if len(rest) > 0 {
		waves.Clusters = append(waves.Clusters, rest)
	}
	if len(waves.Clusters) < 2 {
		return nil, api.Errorf(api.Invalid, "the first wave takes every target, so none is left to follow it")
	}
	return waves, nil
}

// Progress is what the open waves of a generation have reported.
type Progress struct {
	// Failed and Silent name clusters. Silent ones have not reported success.
	Failed, Silent []string
	// Skipped are the silent ones that never will, having passed the generation.
	Skipped []string
	// Proven is set once a cluster of the latest open wave has succeeded.
	Proven bool
}

// Progress reads the outcomes of a generation that has waves.
func (l *Ledger) Progress(app string, generation Generation) Progress {
	return progress(generation, func(cluster string) (Step, bool) { return l.Step(cluster, app, generation.Number) })
}

func progress(generation Generation, stepOn func(cluster string) (Step, bool)) (p Progress) {
	for _, wave := range generation.Waves.Clusters[:generation.Waves.Open] {
		p.Proven = false
		for _, cluster := range wave {
			switch step, _ := stepOn(cluster); step.Outcome.State {
			case message.Running, message.Removed:
				p.Proven = true
			case message.Failed:
				p.Failed = append(p.Failed, cluster)
			case message.Superseded:
				p.Silent, p.Skipped = append(p.Silent, cluster), append(p.Skipped, cluster)
			default:
				p.Silent = append(p.Silent, cluster)
			}
		}
	}
	return p
}

// advance opens a generation's next wave if its reports allow.
func (u *update) advance(app string, number uint64) {
	generation, _ := get[Generation](u.tx, generationKey(app, number))
	waves := generation.Waves
	if waves == nil || waves.Manual || waves.Open == len(waves.Clusters) {
		return
	}
	so := progress(generation, func(cluster string) (Step, bool) { return get[Step](u.tx, stepsOf(cluster, app)+newestFirst(number)) })
	if so.Proven && len(so.Failed) == 0 && len(so.Silent) <= waves.Tolerate {
		u.openWave(app, generation)
		return
	}
	// What the later waves wait for has changed.
	for _, cluster := range slices.Concat(waves.Clusters[waves.Open:]...) {
		u.changed(Change{cluster, app})
	}
}

func (u *update) openWave(app string, generation Generation) {
	for _, cluster := range generation.Waves.Clusters[generation.Waves.Open] {
		u.revise(u.Pair(cluster, app), generation.Number, func(step *Step) { step.Queued = false })
	}
	generation.Waves.Open++
	u.put(generationKey(app, generation.Number), generation)
}

// revise changes whether a step may begin, unless it has begun or been passed.
func (u *update) revise(pair *Pair, generation uint64, change func(*Step)) bool {
	if pair == nil {
		return false
	}
	step := pair.step(generation)
	if step == nil || pair.Begun(*step) {
		return false
	}
	held := step.HeldBack()
	if change(step); step.HeldBack() != held {
		step.Revision, step.Revised = step.Revision+1, u.Time
	}
	u.saveStep(pair, *step)
	u.savePair(pair)
	return true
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
	if refusal := cmp.Or(waves.checkNext(order), u.Caller.Check(api.Deployer, order.App, waves.Clusters[waves.Open])); refusal != nil {
		return refusal
	}
	u.openWave(order.App, generation)
	return nil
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
	if order.Verb != api.NextWave || app == nil {
		return command, nil
	}
	order.Generation = cmp.Or(order.Generation, app.Newest)
	generation, _ := l.Generation(order.App, order.Generation)
	waves := generation.Waves
	// A replica of an older version ignores the wave's number. It refuses all the
	// same if another wave is next by then, since the caller has rights to this one alone.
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
	caller.Grants = []api.Grant{{Role: api.Admin, Apps: []string{order.App}, Clusters: waves.Clusters[waves.Open]}}
	order.Wave = cmp.Or(order.Wave, waves.Open+1)
	return command, waves.checkNext(order)
}

func (u *update) steerSteps(order api.Steering, generation Generation) *api.Error {
	// Until there are bare sites, an older replica may be here, and it refuses their names.
	clusters, refusal := u.fleet.pick(order.Targets, order.App == spec.SelfApp && u.Upgraded())
	if refusal != nil {
		return refusal
	}
	clusters = slices.DeleteFunc(clusters, func(c string) bool { return !slices.Contains(generation.Clusters, c) })
	if refusal := u.Caller.Check(api.Deployer, order.App, clusters); refusal != nil {
		return refusal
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
	changed := false
	for _, cluster := range clusters {
		changed = u.revise(u.Pair(cluster, order.App), generation.Number, change) || changed
	}
	if !changed {
		return api.Errorf(api.Conflict, "generation %d of %s is not waiting for any of those clusters", generation.Number, order.App)
	}
	return nil
}
