package ledger

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A hotfix is two generations with consecutive numbers. Step.Hotfix marks the first, which message.Hotfix describes.
// Without a release of its own it is a LastGood step: the cluster chooses, and its report names the deploy that it chose.

// undoneSearch bounds the steps that are read for message.Hotfix.Undone, beyond those in play, and mostReplaced its Replaces.
const undoneSearch, mostReplaced = 24, 16

// isFollowedBy reports whether the step is a hotfix, and another is its second generation.
func (s Step) isFollowedBy(other Step) bool {
	return s.Hotfix != nil && other.Generation == s.Generation+1
}

// ChangesSettings reports whether the step is a hotfix that puts its generation's settings on whatever release the cluster runs.
func (s Step) ChangesSettings() bool { return s.LastGood && s.Action == api.Deploy }

// generations gives a Submit for each generation that a submission saves. Its hotfix is left out if no target can take it.
func (l *Ledger) generations(submit Submit, now int64) ([]Submit, *api.Error) {
	if submit.Submission.Hotfix == nil || submit.Refused != nil {
		return []Submit{submit}, nil
	}
	clusters, _ := l.Targets(submit.Submission) // Draft refuses it
	bases, refusal := l.HotfixBases(submit, clusters, now)
	if len(bases) == 0 {
		return []Submit{submit}, refusal
	}
	first, second := submit, submit
	first.hotfix, first.Largest, first.Submission.Required = bases, nil, false
	if first.Submission.EffectivePriority() != message.Urgent {
		first.Submission.Priority = new(message.Urgent)
	}
	if submit.Hearing != nil { // the success of the first must not open a wave of the second
		sum := digest.Of(submit.Hearing.Ticket[:])
		first.Hearing = &Hearing{Ticket: message.Ticket(sum[:]), Hears: submit.Hearing.Hears}
	}
	if len(submit.Declared) > 0 {
		first.Submission.Spec, first.Specs = submit.Submission.Spec.WithoutVolumes(submit.Declared), maps.Clone(submit.Specs)
		for cluster, own := range submit.Specs {
			first.Specs[cluster] = own.WithoutVolumes(submit.Declared)
		}
	}
	first.Submission.Version, first.Submission.Sources, second.Submission.IfGeneration = "", nil, nil
	return []Submit{first, second}, nil
}

// HotfixBases has the targets that get a submission's hotfix. If that has releases, it gives the step that each was built on.
func (l *Ledger) HotfixBases(submit Submit, clusters []string, now int64) (map[string]Step, *api.Error) {
	submission, laggards := submit.Submission, map[digest.Sum]*Pair{}
	fix, ofCode := submission.Hotfix, len(submission.Hotfix.AllReleases()) > 0
	bases, oldest := map[string]Step{}, map[digest.Sum]Step{}
	for _, cluster := range clusters {
		pair, release := l.Pair(cluster, submission.App), fix.ReleaseFor(cluster)
		if pair == nil || !l.takesHotfix(pair, now) {
			continue
		}
		if !ofCode {
			bases[cluster] = Step{}
		} else if running, known := l.reportedRunning(pair); known && !release.IsZero() {
			bases[cluster] = running
			if oldest[release].Origin == 0 || l.firstVintage(pair, running) < l.firstVintage(laggards[release], oldest[release]) {
				oldest[release], laggards[release] = running, pair
			}
		}
	}
	rivals, earlier := map[digest.Sum]uint64{}, newEarlierReleases(l, submission)
	for release, pair := range laggards {
		running := oldest[release]
		oldest[release] = l.likelyBase(pair, submit, running)
		if oldest[release].Release == running.Release {
			rivals[release] = l.rivalBase(pair, submit, running)
		}
	}
	for _, cluster := range clusters {
		running, base := bases[cluster], oldest[fix.ReleaseFor(cluster)]
		if running.Origin == 0 {
			continue
		}
		// A generation's release may differ from one cluster to the next.
		builtOn := cmp.Or(fix.Bases[cluster], fix.BuiltOn)
		if rival := rivals[fix.ReleaseFor(cluster)]; rival != 0 && builtOn == 0 {
			return nil, api.Errorf(api.Conflict, "this fix of %s is as near to generation %d as to %d, and must not replace newer code than its own; say which it was built on with --built-on",
				submission.App, rival, base.Origin)
		}
		if own, _, refusal := earlier.of(cmp.Or(builtOn, base.Origin), cluster); refusal == nil {
			base = own
		} else if builtOn != 0 {
			return nil, refusal
		}
		if running.Release != base.Release {
			bases[cluster] = base
		}
		if origin, _ := l.Generation(submission.App, base.Origin); !submission.Spec.IsLike(origin.Spec) {
			delete(bases, cluster)
		}
	}
	return bases, nil
}

// Nearer compares what a fix adds to two releases. A small change to a program renews most of its chunks, so they count as equal within a tenth.
func Nearer(a, b int64) bool { return a < b-b/10 }

// likelyBase is the step that a fix is taken to be built on: the one that runs, unless the fix is nearer to an earlier
// release. The upgrade may have been reported while the fix was being made, and the fix would then take it back.
func (l *Ledger) likelyBase(pair *Pair, submit Submit, running Step) Step {
	fix, second := submit.measureOf(submit.Submission.Hotfix.ReleaseFor(pair.Cluster)), submit.measureOf(submit.Submission.ReleaseFor(pair.Cluster))
	least, measured := fix.addedTo(running.Release)
	whole, _ := second.addedTo(running.Release)
	// With no upgrade on its way, a fix that is no smaller than the file's own release gains nothing. A tie then counts against it.
	needless := pair.Newest().Release == running.Release && !Nearer(least, whole)
	base, read := running, 0
	for step := range l.past(pair) {
		read++
		if read > vintageSearch || !measured {
			break
		}
		added, known := fix.addedTo(step.Release)
		if !known || step.Origin == 0 || step.Release == running.Release || step.vintage() >= running.vintage() {
			continue
		}
		smallerPatch := 2*fix.guessFrom(step.Release) < fix.guessFrom(base.Release)
		if Nearer(added, least) || (needless || smallerPatch) && !Nearer(least, added) {
			base, least, needless = step, added, false
		}
	}
	return base
}

// rivalBase is a deploy of older code that has run, and that a fix may just as well have been built on as the step that runs, or 0.
func (l *Ledger) rivalBase(pair *Pair, submit Submit, running Step) uint64 {
	release := submit.Submission.Hotfix.ReleaseFor(pair.Cluster)
	fix, read := submit.measureOf(release), 0
	least, measured := fix.addedTo(running.Release)
	if submit.Guessed || release == running.Release || release == submit.Submission.ReleaseFor(pair.Cluster) {
		return 0
	}
	for step := range l.past(pair) {
		read++
		if read > vintageSearch {
			break
		}
		added, known := fix.addedTo(step.Release)
		older := step.ran() && step.Origin != 0 && step.Release != running.Release && step.vintage() < running.vintage()
		// A fix replaces an earlier fix of its base too.
		sameBase := running.Base != 0 && cmp.Or(step.Base, step.Origin) == running.Base
		farther := added > least || 2*fix.guessFrom(running.Release) < fix.guessFrom(step.Release)
		if older && !sameBase && (!measured || known && !farther) {
			return step.Origin
		}
	}
	return 0
}

// keepCommands gives a fix's generation the commands of the deploys that it was built on, so that a return to it has them too.
func (l *Ledger) keepCommands(app string, generation *Generation, bases map[string]Step) {
	first := bases[generation.Clusters[0]]
	if first.Origin == 0 {
		return
	}
	onto := func(settings spec.App, base Step, cluster string) spec.App {
		origin, _ := l.Generation(app, base.Origin)
		settings, _ = settings.Onto(origin.SpecOn(cluster))
		return settings
	}
	origin, _ := l.Generation(app, first.Origin)
	differ := slices.ContainsFunc(generation.Clusters, func(cluster string) bool { return bases[cluster].Origin != first.Origin })
	if generation.Specs != nil || origin.Specs != nil || differ {
		specs := map[string]spec.App{}
		for cluster, base := range bases {
			specs[cluster] = onto(generation.SpecOn(cluster), base, cluster)
		}
		generation.Specs = specs
	}
	generation.Spec = onto(generation.Spec, first, generation.Clusters[0])
}

// takesHotfix reports whether a cluster may run a service or a schedule of the pair's app, and is meant to.
func (l *Ledger) takesHotfix(pair *Pair, now int64) bool {
	origin, _ := l.Generation(pair.App, pair.Newest().Origin)
	mayRun := func(s Step) bool { return !s.Removes() && (s.ran() || s.MayHaveBegun(now)) }
	return !pair.removedBy(now) && !origin.Spec.RunsOnce() && (pair.Reported().Release != 0 || slices.ContainsFunc(pair.Steps, mayRun))
}

// reportedRunning is the step whose release a cluster last reported, or else the first that it was sent.
func (l *Ledger) reportedRunning(pair *Pair) (Step, bool) {
	for _, step := range slices.Backward(pair.Steps) {
		if pair.Begun(step) && step.Origin != 0 && step.Release.Short() == pair.Reported().Release {
			return step, true
		}
	}
	if good, ok := l.ReportedGood(pair); ok {
		return good, true
	}
	at := slices.IndexFunc(pair.Steps, func(s Step) bool { return s.Origin != 0 && !s.Settled() })
	return pair.Steps[max(at, 0)], at >= 0
}

// replaceable is the message.Hotfix.Replaces of a fix that was built on a step's release. It is taken to include any earlier fix of that.
func (l *Ledger) replaceable(pair *Pair, base Step) []digest.Short {
	running, _ := l.reportedRunning(pair)
	releases, vintage := []digest.Short{base.Release.Short()}, l.firstVintage(pair, base)
	for _, step := range append([]Step{running}, pair.Steps...) {
		if step.Origin == 0 {
			continue
		}
		older := l.firstVintage(pair, step) <= vintage || step.Hotfix != nil && slices.Contains(releases, step.Hotfix.Replaces[0])
		switch at := slices.Index(releases, step.Release.Short()); {
		case older && at < 0 && len(releases) < mostReplaced:
			releases = append(releases, step.Release.Short())
		case !older && at > 0: // an earlier "fix" was the upgrade itself
			releases = slices.Delete(releases, at, at+1)
		}
	}
	return releases
}

// Unheard lists the deploys that a cluster may have begun since its report, and on whose images the ground checks
// a stateful container's hotfix. The cluster can check any other app's itself.
func Unheard(steps []Step, reported uint64, app spec.App) []Step {
	if !app.Stateful || app.Runtime != spec.Container {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(steps), func(s Step) bool {
		return s.Origin == 0 || s.Generation <= reported || s.Settled() || s.deferred()
	})
}

// Misfits reports whether a step is a fix that cannot begin, since its cluster has reported newer code than it was built on.
func (p *Pair) Misfits(step Step) bool {
	running := p.Reported().Release
	if step.Hotfix == nil || step.Origin == 0 || running == 0 {
		return false
	}
	return !p.Begun(step) && !slices.Contains(step.Hotfix.Replaces, running)
}

// hotfixStep drafts the first generation on one cluster.
func (l *Ledger) hotfixStep(pair *Pair, submit Submit, generation Generation) Step {
	submission, base := submit.Submission, submit.hotfix[pair.Cluster]
	second := Step{Generation: generation.Number + 1, Release: submission.ReleaseFor(pair.Cluster)}
	if submission.Action == api.Deploy { // held first, so that it is measured against the release before it, and is the next one's base
		pair.hold(second.Release, submit.measureOf(second.Release))
	} else if submission.To == 0 && !submission.LastGood {
		second = l.rollbackWay(pair, generation.Saved, submission.Abandon).target
	}
	fix := submission.Hotfix.ReleaseFor(pair.Cluster)
	if fix.IsZero() {
		hotfix := &message.Hotfix{Undone: l.undone(pair, submission.Action == api.Rollback, generation.Saved)}
		if !submission.BreakFreeze { // that deploy may be waiting for the freeze
			hotfix.Awaits = AwaitedByHotfix(pair, second)
		}
		if running, known := l.reportedRunning(pair); known && submission.Action == api.Deploy && submission.Spec.Stateful {
			hotfix.Replaces = []digest.Short{running.Release.Short(), second.Release.Short()}
			for _, step := range Unheard(pair.Steps, pair.Reported().Generation, submission.Spec) {
				hotfix.Replaces = append(hotfix.Replaces, step.Release.Short())
			}
		}
		return Step{LastGood: true, Hotfix: hotfix}
	}
	measure := submit.measureOf(fix)
	pair.holdBeside(fix, measure)
	return Step{
		Origin: generation.Number, Base: base.Origin, Release: fix, Size: measure.Size, Lacks: base.Lacks.With(base.Origin+1, generation.Number-1),
		Hotfix: &message.Hotfix{Replaces: l.replaceable(pair, base)},
	}
}

// holdBeside holds a release after the holding that it adds least to, of those that it was measured against.
func (p *Pair) holdBeside(release digest.Sum, measure Measure) {
	at, least := -1, measure.Size
	for i, holding := range p.Holdings {
		if added, known := measure.addedTo(holding.Release); known && !holding.Release.IsZero() && added <= least {
			at, least = i, added
		}
	}
	_, held := p.Holding(release)
	if held || at < 0 || at == len(p.Holdings)-1 {
		p.hold(release, measure)
		return
	}
	later := slices.Clone(p.Holdings[at+1:])
	p.Holdings = p.Holdings[:at+1]
	p.hold(release, measure)
	// The next one may have the chunks that the branch has dropped.
	branch := p.Holdings[at+1]
	later[0].Added = max(later[0].Added, min(later[0].Size, later[0].Added+p.Holdings[at].Size-branch.Size+branch.Added))
	p.Holdings = append(p.Holdings, later...)
}

// undone is the message.Hotfix.Undone of a step that is about to join the pair. A rollback adds the latest deploy, and all since.
func (l *Ledger) undone(pair *Pair, rollback bool, now int64) (generations []uint64) {
	var retreats []Step
	var latest Step
	read := 0
	for step, inEffect := range l.effects(pair, now) {
		// The newest retreat that bears on it decides, since a rollback may return to what an earlier one undid.
		at := slices.IndexFunc(retreats, func(retreat Step) bool {
			return step.takenBackBy(retreat) || retreat.Certain().Origin == step.Origin || retreat.Certain().Settings == step.Generation
		})
		if at >= 0 && step.takenBackBy(retreats[at]) || rollback && (latest.Generation == 0 || step.isFollowedBy(latest)) {
			generations = append(generations, step.Generation)
		}
		if latest.Generation == 0 && (step.Action == api.Deploy || step.Action == api.Remove) {
			latest = step
		}
		if inEffect && step.retreats() {
			retreats = append(retreats, step)
		}
		read++
		if read >= undoneSearch && step.Generation <= pair.Steps[0].Generation { // the cluster may be running any since that
			break
		}
	}
	return generations
}

// retreats reports whether the step goes back to an earlier release. A rollback's hotfix only anticipates the step that does.
func (s Step) retreats() bool { return s.Action != api.Deploy && !s.Removes() && s.Hotfix == nil }

// begunHotfix is the first generation of the pair's newest submission, if a report has shown it begun and not failed.
func (p *Pair) begunHotfix() (Step, bool) {
	first := p.step(p.Newest().Generation - 1)
	if first == nil || first.Hotfix == nil {
		return Step{}, false
	}
	return *first, p.Begun(*first) && first.Outcome.State != message.Failed && !p.Reported().Reverting
}

// OriginOf is the deploy that a step runs, with the settings of any hotfix that it returns to as well.
func (l *Ledger) OriginOf(cluster, app string, step Step) Generation {
	origin, _ := l.Generation(app, step.Origin)
	if step.Settings == 0 {
		return origin
	}
	hotfix, _ := l.Generation(app, step.Settings)
	own, _ := hotfix.SpecOn(cluster).Onto(origin.SpecOn(cluster))
	origin.Spec, _ = hotfix.Spec.Onto(origin.Spec)
	origin.Specs, origin.Fingerprints, origin.OwnFingerprints = map[string]spec.App{cluster: own}, hotfix.Fingerprints, hotfix.OwnFingerprints
	return origin
}

// asReturn is the step that a rollback to a hotfix of settings returns to: that of the release under it, with its Settings.
// If no report has named that release, the last that ran before it stands in.
func (l *Ledger) asReturn(pair *Pair, hotfix Step) (Step, bool) {
	for step := range l.past(pair) {
		switch {
		case step.Generation >= hotfix.Generation:
		case step.Outcome.State == message.Removed:
			return Step{}, false
		case step.Origin == 0:
		case step.Origin == hotfix.Base, hotfix.Base == 0 && step.ran():
			step.Settings = hotfix.Generation
			return step, true
		}
	}
	return Step{}, false
}

// noteBase keeps which deploy's release a cluster has put a hotfix's settings on.
func (u *update) noteBase(pair *Pair, step *Step) {
	if !step.ChangesSettings() || step.Base != 0 || pair.Reported().Generation != step.Generation {
		return
	}
	if base, known := u.reportedRunning(pair); known && !pair.Reported().Reverting {
		step.Base = base.Origin
		u.saveStep(pair, *step)
	}
}

// SpecAsOf is how the step that a cluster falls back to ran as of a later generation: with the settings of the hotfix that
// its report names. Release 4.0 names none, so for what that ran, it is taken to be the last that succeeded.
func (l *Ledger) SpecAsOf(pair *Pair, good Step, generation uint64) spec.App {
	if pair.Shown != nil && (pair.Shown.Status.GoodFix != 0 || good.Outcome.Fix != 0) {
		good.Settings = pair.Shown.Status.GoodFix
		return l.Intent(pair, good).Spec
	}
	app := l.Intent(pair, good).Spec
	step, found := l.StepBefore(pair.Cluster, pair.App, generation+1)
	for ; found && step.Generation > good.Generation; step, found = l.StepBefore(pair.Cluster, pair.App, step.Generation) {
		if step.ChangesSettings() && step.Outcome.Fix == 0 && (step.ran() || step.Generation == generation) {
			fixed, _ := l.Intent(pair, step).Spec.Onto(app)
			fixed.Lacks = app.Lacks
			return fixed
		} else if step.Hotfix != nil && step.ran() {
			break
		}
	}
	return app
}

// wavedHotfix is the first generation of a submission with waves, given its second.
func (l *Ledger) wavedHotfix(app string, second Generation) (first Generation, ok bool) {
	if second.Waves != nil {
		first, _ = l.Generation(app, second.Number-1)
	}
	return first, first.Hotfix
}

// promoteHotfix lets a hotfix follow its second generation into a wave that an operator has opened, unless it has failed somewhere.
func (u *update) promoteHotfix(app string, second Generation) {
	first, ok := u.wavedHotfix(app, second)
	if !ok || first.Waves.Open != second.Waves.Open {
		return
	}
	if !slices.ContainsFunc(u.tallyOf(app, first).waves, func(w waveTally) bool { return w.halts() }) {
		u.openWave(app, first)
	}
}

// newestSize is that of the release which a drafted step brings. A hotfix brings its second generation's too.
func (p *Pair) newestSize() int64 {
	if p.Newest().Hotfix == nil || len(p.Holdings) == 0 {
		return p.Newest().Size
	}
	return max(p.Newest().Size, p.Holdings[len(p.Holdings)-1].Size)
}
