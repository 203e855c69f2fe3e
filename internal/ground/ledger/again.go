package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A group passes or fails as one, and the ground hears which only hours later. So until it has heard that a group has
// passed, a change to one of its apps takes the others along, unchanged. Where such an app still runs, the cluster
// merely settles it. Nothing is added to a change once it is saved, so what it does cannot depend on when reports come.

// withRepeats is a batch with the deploys that it takes along, as far as the caller may save those.
func withRepeats(l *Ledger, caller api.Caller, batch Batch, now int64) Batch {
	return repeater{l: l, caller: caller, now: now}.join(batch)
}

func (r repeater) join(batch Batch) Batch {
	if batch.Undoes != 0 {
		return batch
	}
	r.changed = map[Change]api.Submission{}
	for _, submit := range batch.Submits {
		clusters, _ := r.l.Targets(submit.Submission)
		for _, cluster := range clusters {
			r.changed[Change{Cluster: cluster, App: submit.Submission.App}] = submit.Submission
		}
	}
	submits := slices.Clone(batch.Submits)
	for _, repeat := range r.find() {
		maps.DeleteFunc(repeat.clusters, func(cluster string, _ bool) bool { return r.checked && r.isRefused(*repeat, cluster) })
		if submit, needed := r.submitOf(repeat); needed {
			submits = append(submits, submit)
		}
	}
	if len(submits) > len(batch.Submits) {
		batch.Submits = inOrderOfNeeds(submits)
	}
	return batch
}

// repeater works out withRepeats.
type repeater struct {
	l      *Ledger
	caller api.Caller
	now    int64
	// changed has the batch's submission for each of its pairs.
	changed map[Change]api.Submission
	// checked leaves out each cluster on which a repeat isRefused.
	checked bool
}

// isRefused reports whether a repeat could not be saved for one of its clusters alone.
func (r repeater) isRefused(alone repeat, cluster string) bool {
	alone.clusters, alone.origin.Waves = map[string]bool{cluster: true}, nil
	submit, _ := r.submitOf(&alone)
	_, refusal := r.l.Draft(r.caller, submit, r.now)
	return refusal != nil
}

// repeat is one deploy that is to be saved again.
type repeat struct {
	app      string
	origin   Generation
	clusters map[string]bool
	// cause is a submission that takes it along.
	cause api.Submission
}

// find lists them by app, and then oldest first.
func (r repeater) find() []*repeat {
	found := map[Rollout]*repeat{}
	byName := func(a, b Change) int { return cmp.Or(cmp.Compare(a.App, b.App), cmp.Compare(a.Cluster, b.Cluster)) }
	for _, key := range slices.SortedFunc(maps.Keys(r.changed), byName) {
		cause, pair := r.changed[key], r.l.Pair(key.Cluster, key.App)
		if pair == nil || cause.Action != api.Deploy && cause.Action != api.Remove {
			continue
		}
		var group spec.Needs
		for _, step := range lastOf(pair.Steps, recent) {
			group = group.AtLeast(step.Ties.Group)
		}
		for app := range group {
			partner := r.l.Pair(key.Cluster, app)
			if partner == nil || partner.Newest().Ties.Group[key.App] == 0 || !isUndecided(r.l, partner, partner.Newest()) {
				continue
			}
			// Files suit no code from before their own commit, so a return to such code has no use for them.
			if r.l.bringsFiles(app, partner.Newest()) && !partner.RevertedWithGroup(partner.Newest()) && putsBack(r.l, pair, cause, partner.Newest().Ties.Group[key.App]) {
				continue
			}
			rollout := Rollout{app, partner.Newest().Generation}
			if found[rollout] == nil {
				origin, _ := r.l.Generation(app, rollout.Generation)
				found[rollout] = &repeat{app: app, origin: origin, clusters: map[string]bool{}, cause: cause}
			}
			if r.mayRepeat(partner, found[rollout].origin) {
				found[rollout].clusters[key.Cluster] = true
			}
		}
	}
	return slices.SortedFunc(maps.Values(found), func(a, b *repeat) int {
		return cmp.Or(cmp.Compare(a.app, b.app), cmp.Compare(a.origin.Number, b.origin.Number))
	})
}

// putsBack reports whether a deploy gives a pair a release from before one of its generations.
func putsBack(l *Ledger, pair *Pair, deploy api.Submission, generation uint64) bool {
	earlier, found := lastStepWith(l, pair, deploy.ReleaseFor(pair.Cluster), generation+1)
	return found && (earlier.Origin < generation || earlier.Lacks.Has(generation))
}

// isUndecided reports whether a pair's step, or another of its group, is not known to have passed.
func isUndecided(l *Ledger, pair *Pair, step Step) bool {
	passed := func(pair *Pair, member uint64) bool {
		return pair == nil || slices.ContainsFunc(pair.Steps, func(s Step) bool {
			return s.Generation >= member && (s.ran() && !s.Outcome.OnProbation || s.Outcome.State == message.Removed)
		})
	}
	for app, member := range step.Ties.Group {
		if !passed(l.Pair(pair.Cluster, app), member) {
			return true
		}
	}
	return !passed(pair, step.Generation)
}

// mayRepeat reports whether a pair's newest step, which is of origin, is one that its group's failure
// would revert, and whether the batch can save it again without overruling anyone.
func (r repeater) mayRepeat(pair *Pair, origin Generation) bool {
	step, app, target := pair.Newest(), origin.SpecOn(pair.Cluster), []string{pair.Cluster}
	_, inBatch := r.changed[Change{Cluster: pair.Cluster, App: pair.App}]
	standsAside := slices.Contains([]message.Cause{message.ByCrew, message.Untried}, causeOf(pair, step))
	mayBePaused := step.Generation <= r.l.meta.RestoreBoundary && !pair.Begun(step) // by an order that the ground has lost
	stopped := step.Paused || mayBePaused || step.NotBefore > r.now || standsAside
	switch {
	case inBatch, stopped, step.Generation != origin.Number, step.Action != api.Deploy, step.Hotfix != nil:
		return false
	case r.l.Missed(pair) >= step.Generation, !app.RevertsWithGroup():
		return false
	case cmp.Or(r.caller.Check(api.Deployer, pair.App, target), r.caller.CheckPrivilege(pair.App, origin.Spec, target)) != nil:
		return false
	}
	// A first install has nothing to be reverted to.
	first := Generation{Number: firstOf(step), Saved: origin.Saved}
	before, found := r.l.StepBefore(pair.Cluster, pair.App, first.Number)
	return found && before.Generation >= pair.Since && r.l.installedBefore(pair, first)
}

// firstOf is the deploy that a step repeats, or else the step's own generation.
func firstOf(step Step) uint64 { return cmp.Or(step.Repeated(), step.Generation) }

// Repeated is the first of the deploys that a step repeats, or zero.
func (s Step) Repeated() uint64 {
	if s.Action != api.Deploy {
		return 0
	}
	return s.Ties.Again
}

// withRepeatsOf lists the generations of a pair, which may be nil, that are one deploy with some generation. An order to one is for all.
func withRepeatsOf(pair *Pair, generation uint64) (all []uint64) {
	if pair == nil || pair.step(generation) == nil {
		return []uint64{generation}
	}
	first := firstOf(*pair.step(generation))
	for _, step := range pair.Steps {
		if firstOf(step) == first && (!step.Abandoned || step.Generation == generation) {
			all = append(all, step.Generation)
		}
	}
	return all
}

// repeatsWhatRuns reports whether a pair's newest step repeats a deploy that is known to have begun, and not to have been turned back.
func repeatsWhatRuns(pair *Pair) bool {
	first, current := pair.Newest().Repeated(), pair.step(pair.Reported().Generation)
	return first != 0 && current != nil && current.Generation >= first && !pair.turnedBack(*current)
}

// targetsOf gives a repeat's clusters and their waves, which are those that it had. The later waves come along, since a revert
// would halt them. But a cluster whose wave is shut never comes first, or the repeat would promote it.
func (r repeater) targetsOf(repeat *repeat) ([]string, *api.Waves) {
	had, targets := repeat.origin.Waves, slices.Sorted(maps.Keys(repeat.clusters))
	if had == nil || len(targets) == 0 {
		return targets, nil
	}
	first := had.Of(slices.MinFunc(targets, func(a, b string) int { return cmp.Compare(had.Of(a), had.Of(b)) }))
	waves, unproven := &api.Waves{Manual: had.Manual, Tolerate: had.Tolerate}, []string{}
	for number, wave := range had.Clusters {
		waves.First = append(waves.First, api.Targets{Clusters: wave})
		for _, cluster := range wave {
			pair := r.l.Pair(cluster, repeat.app)
			if pair == nil || pair.Newest().Origin == 0 || repeat.clusters[cluster] {
				continue
			}
			proven, _ := r.l.Proof(pair)
			if number >= first && r.l.AwaitsWave(pair, pair.Newest()) && r.mayRepeat(pair, repeat.origin) {
				targets = append(targets, cluster)
			} else if !proven {
				unproven = append(unproven, cluster)
			}
		}
	}
	slices.Sort(targets)
	for {
		among := waves.Among(targets, unproven, func(string) map[string]string { return nil })
		promoted := func(cluster string) bool {
			return r.l.Pair(cluster, repeat.app).Newest().Queued && (among == nil || slices.Contains(among.First[0].Clusters, cluster))
		}
		if !slices.ContainsFunc(targets, promoted) {
			return targets, among
		}
		targets = slices.DeleteFunc(targets, promoted)
	}
}

// deployOf has an earlier deploy's own release, spec and sealed secrets. stepOn gives that deploy's step on a target.
func deployOf(app string, origin Generation, targets []string, stepOn func(cluster string) Step) Submit {
	submit := Submit{
		Submission: api.Submission{
			Action: api.Deploy, App: app, Targets: api.Targets{Clusters: targets}, Releases: map[string]digest.Sum{},
			Version: origin.Version, Spec: origin.Spec, Required: origin.Required, OwnReleases: origin.hasOwnReleases(),
		},
		Further: map[digest.Short]Measure{}, Fingerprints: origin.Fingerprints, OwnFingerprints: origin.OwnFingerprints,
	}
	if origin.Specs != nil {
		submit.Specs = map[string]spec.App{}
	}
	deploy := &submit.Submission
	for _, cluster := range targets {
		step := stepOn(cluster)
		deploy.Release, deploy.Releases[cluster] = step.Release, step.Release
		submit.Measure, submit.Further[step.Release.Short()] = Measure{Size: step.Size}, Measure{Size: step.Size}
		deploy.NoteSource(cluster, origin.Sources[cluster])
		if origin.Specs != nil {
			submit.Specs[cluster] = origin.SpecOn(cluster)
		}
	}
	return submit
}

// submitOf is the deploy as it was, so that no instance need restart. It is false if no target is left.
func (r repeater) submitOf(repeat *repeat) (Submit, bool) {
	origin, cause := repeat.origin, repeat.cause
	targets, waves := r.targetsOf(repeat)
	newest := func(cluster string) Step { return r.l.Pair(cluster, repeat.app).Newest() }
	submit := deployOf(repeat.app, origin, targets, newest)
	deploy, awaits, mayHurry := &submit.Submission, spec.Needs{}, true
	submit.again, deploy.Waves, deploy.Message = true, waves, fmt.Sprintf("generation %d again, with its group", origin.Number)
	for _, cluster := range targets {
		awaits, mayHurry = awaits.AtLeast(newest(cluster).Ties.Awaits), mayHurry && r.caller.CheckUrgent(repeat.app, cluster) == nil
	}
	submit.Described = slices.Sorted(maps.Keys(awaits))
	// Its group would wait for it. But with a hotfix, only the fix breaks a freeze.
	deploy.BreakFreeze = cause.BreakFreeze && cause.Hotfix == nil && mayHurry
	if mayHurry || !cause.IsUrgent() {
		deploy.Priority = cause.Priority
	}
	return submit, len(targets) > 0
}

// inOrderOfNeeds puts each deploy after those that it needs, and the removals last. It keeps the order otherwise.
func inOrderOfNeeds(submits []Submit) (ordered []Submit) {
	deploys, others := map[string][]Submit{}, []Submit{}
	for _, submit := range submits {
		if app := submit.Submission.App; submit.Submission.Action == api.Deploy {
			deploys[app] = append(deploys[app], submit)
		} else {
			others = append(others, submit)
		}
	}
	var add func(app string)
	add = func(app string) {
		own := deploys[app]
		delete(deploys, app)
		for _, submit := range own {
			for _, needed := range slices.Sorted(maps.Keys(submit.Submission.Spec.AllNeeds())) {
				add(needed)
			}
		}
		ordered = append(ordered, own...)
	}
	for _, submit := range submits {
		add(submit.Submission.App)
	}
	return append(ordered, others...)
}

// AwaitsWave reports whether a step has not begun, since its wave has not opened, or that of another app of its group.
func (l *Ledger) AwaitsWave(pair *Pair, step Step) bool {
	shut := step.Queued
	for app, member := range step.Ties.Group {
		if other := l.Pair(pair.Cluster, app); other != nil && other.step(member) != nil {
			shut = shut || other.step(member).Queued && other.Newest().Queued
		}
	}
	return shut && !pair.Begun(step)
}

// requiredMember is an app's generation in a step's group. A repeat answers for an earlier one that is required, and changed with what it repeats.
func requiredMember(l *Ledger, pair *Pair, step Step, app string) uint64 {
	member, user := step.Ties.Group[app], l.Pair(pair.Cluster, app)
	if step.Repeated() == 0 || user == nil {
		return member
	}
	for _, code := range slices.Backward(user.Steps) {
		if code.Generation <= member && code.binding() && code.Ties.Group[pair.App] >= step.Ties.Again {
			return code.Generation
		}
	}
	return member
}

// groupsWithRepeats is groupsOf for some deploys to a cluster. A repeat stays with its earlier group, but joins no
// others to each other, since it would not be there if the ground had heard that its group has passed.
func groupsWithRepeats(l *Ledger, cluster string, submits []Submit, members []int, numbers []uint64, together [][]string) map[string]spec.Needs {
	own, earlier := []int{}, [][]string{}
	for _, i := range members {
		app := submits[i].Submission.App
		if !submits[i].again {
			own = append(own, i)
			continue
		}
		for other := range l.Pair(cluster, app).Newest().Ties.Group {
			earlier = append(earlier, []string{app, other})
		}
	}
	groups := groupsOf(submits, members, numbers, slices.Concat(together, earlier))
	if len(own) == len(members) {
		return groups
	}
	unbridged := groupsOf(submits, own, numbers, together)
	for app, narrow := range unbridged {
		group := maps.Clone(groups[app])
		maps.DeleteFunc(group, func(other string, _ uint64) bool { return unbridged[other] != nil && narrow[other] == 0 })
		groups[app] = group
	}
	return groups
}

// StoodAside reports whether a step is a repeat of a failure, which its cluster has left as it was.
func (s Step) StoodAside() bool { return s.Repeated() != 0 && s.Outcome.Cause == message.Untried }
