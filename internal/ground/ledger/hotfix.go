package ledger

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A hotfix is two generations with consecutive numbers. Step.Hotfix marks the first, which message.Hotfix describes.
// Without a release of its own it is a LastGood step: the cluster chooses, and its report names the deploy that it chose.

// undoneSearch bounds the steps that are read for message.Hotfix.Undone, and mostReplaced its Replaces.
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
	bases, refusal := l.HotfixBases(submit.Submission, clusters, now)
	if len(bases) == 0 {
		return []Submit{submit}, refusal
	}
	first, second := submit, submit
	first.hotfix, first.Dearest, first.Submission.Required = bases, nil, false
	if first.Submission.EffectivePriority() != message.Urgent {
		first.Submission.Priority = new(message.Urgent)
	}
	if submit.Hearing != nil { // the success of the first must not open a wave of the second
		sum := digest.Of(submit.Hearing.Ticket[:])
		first.Hearing = &Hearing{Ticket: message.Ticket(sum[:]), Hears: submit.Hearing.Hears}
	}
	first.Submission.Version, first.Submission.Sources, second.Submission.IfGeneration = "", nil, nil
	return []Submit{first, second}, nil
}

// HotfixBases has the targets that get a submission's hotfix. If that has releases, it gives the step that each was built on.
func (l *Ledger) HotfixBases(submission api.Submission, clusters []string, now int64) (map[string]Step, *api.Error) {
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
			if bases[cluster] = running; oldest[release].Origin == 0 || running.vintage() < oldest[release].vintage() {
				oldest[release] = running
			}
		}
	}
	for _, cluster := range clusters {
		running, base := bases[cluster], oldest[fix.ReleaseFor(cluster)]
		if running.Origin == 0 {
			continue
		}
		// A generation's release may differ from one cluster to the next.
		builtOn := cmp.Or(fix.Bases[cluster], fix.BuiltOn)
		if own, _, refusal := l.reused(api.Submission{App: submission.App, ReleaseOf: cmp.Or(builtOn, base.Origin)}, cluster); refusal == nil {
			base = own
		} else if builtOn != 0 {
			return nil, refusal
		}
		if running.Release != base.Release {
			bases[cluster] = base
		}
	}
	return bases, nil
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
	releases := []digest.Short{base.Release.Short()}
	for _, step := range append([]Step{running}, pair.Steps...) {
		if step.Origin == 0 {
			continue
		}
		older := step.vintage() <= base.vintage() || step.Hotfix != nil && slices.Contains(releases, step.Hotfix.Replaces[0])
		switch at := slices.Index(releases, step.Release.Short()); {
		case older && at < 0 && len(releases) < mostReplaced:
			releases = append(releases, step.Release.Short())
		case !older && at > 0: // an earlier "fix" was the upgrade itself
			releases = slices.Delete(releases, at, at+1)
		}
	}
	return releases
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
	if submission.Action == api.Deploy { // held first, so that it is measured against the release before it, and is the next one's base
		second := submission.ReleaseFor(pair.Cluster)
		pair.hold(second, submit.measureOf(second))
	}
	fix := submission.Hotfix.ReleaseFor(pair.Cluster)
	if fix.IsZero() {
		return Step{LastGood: true, Hotfix: &message.Hotfix{Undone: l.undone(pair, submission.Action == api.Rollback, generation.Saved)}}
	}
	measure := submit.measureOf(fix)
	pair.holdBeside(fix, measure)
	return Step{
		Origin: generation.Number, Release: fix, Size: measure.Size, Lacks: base.Lacks.With(base.Origin+1, generation.Number-1),
		Hotfix: &message.Hotfix{Replaces: l.replaceable(pair, base)},
	}
}

// holdBeside holds a release after the holding that it adds least to, of those that it was measured against.
func (p *Pair) holdBeside(release digest.Sum, measure Measure) {
	at, least := -1, measure.Size
	for i, holding := range p.Holdings {
		if base := slices.Index(measure.Bases, holding.Release); base >= 0 && !holding.Release.IsZero() && measure.Added[base] <= least {
			at, least = i, measure.Added[base]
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
		brought := Step{Origin: step.Origin, Outcome: step.Outcome}
		if step.ChangesSettings() {
			brought.Origin = step.Generation
		}
		// The newest retreat that bears on it decides, since a rollback may return to what an earlier one undid.
		at := slices.IndexFunc(retreats, func(retreat Step) bool { return brought.takenBackBy(retreat) || retreat.Origin == brought.Origin })
		if at >= 0 && brought.takenBackBy(retreats[at]) || rollback && (latest.Generation == 0 || step.isFollowedBy(latest)) {
			generations = append(generations, step.Generation)
		}
		if latest.Generation == 0 && (step.Action == api.Deploy || step.Action == api.Remove) {
			latest = step
		}
		if inEffect && step.retreats() {
			retreats = append(retreats, step)
		}
		if read++; read == undoneSearch {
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

// SpecAsOf is how a good step's release ran as of a later generation: with the settings of the last hotfix that succeeded on it.
func (l *Ledger) SpecAsOf(pair *Pair, good Step, generation uint64) spec.App {
	app := l.Intent(pair, good).Spec
	step, found := l.StepBefore(pair.Cluster, pair.App, generation+1)
	for ; found && step.Generation > good.Generation; step, found = l.StepBefore(pair.Cluster, pair.App, step.Generation) {
		if step.ChangesSettings() && (step.ran() || step.Generation == generation) {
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
