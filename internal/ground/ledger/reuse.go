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

// Reuse names the releases of a deploy that takes those of an earlier generation.
// The proposer calls it, so the log holds an ordinary deploy.
func (l *Ledger) Reuse(deploy api.Submission, clusters []string) (api.Submission, *api.Error) {
	app := l.apps[deploy.App]
	if app == nil {
		return deploy, api.Errorf(api.NotFound, "there is no app named %s, so it has no release to take", deploy.App)
	}
	kept, named, earlier := l.Releases(app), deploy, newEarlierReleases(l, deploy)
	named.ReleaseOf, named.Running, named.Releases, named.Sources = 0, false, map[string]digest.Sum{}, nil
	for i, cluster := range clusters {
		step, from, refusal := earlier.takenBy(deploy, cluster)
		if refusal != nil {
			return deploy, refusal
		}
		if _, found := slices.BinarySearchFunc(kept, step.Release, digest.Sum.Compare); !found {
			return deploy, api.Errorf(api.Conflict, "the ground no longer keeps the release of generation %d of %s; deploy its artifact again", step.Generation, deploy.App)
		}
		// A version names a release, so it comes with that, and not from the new file.
		named.Releases[cluster] = step.Release
		if i == 0 {
			named.Release, named.Version = step.Release, step.Version
		} else if named.Version != step.Version {
			named.Version = ""
		}
		origin, _ := l.Generation(deploy.App, step.Origin)
		named.OwnReleases = named.OwnReleases || origin.hasOwnReleases()
		// With its source, a release that was made for other processors would pass for what that source makes here.
		if made, _ := l.Step(from, deploy.App, step.Origin); !outgrown(l.sites[cluster], made) {
			named.NoteSource(cluster, origin.Sources[from])
		}
	}
	if len(named.AllReleases()) == 1 && !named.OwnReleases { // it then serves a cluster that becomes a target meanwhile
		named.Releases = nil
	}
	return named, nil
}

// earlierReleases finds the releases of an app's generations, for each of a submission's targets.
type earlierReleases struct {
	l   *Ledger
	app string
	// own is the submission's OwnReleases.
	own bool
	// read has the steps of each generation that some target has not had.
	read map[uint64]releaseSteps
}

// releaseSteps has one cluster of a generation for each of its releases: of all, and of those with some processors.
type releaseSteps struct {
	all   map[digest.Sum]string
	alike map[spec.Architectures]map[digest.Sum]string
}

func newEarlierReleases(l *Ledger, submission api.Submission) earlierReleases {
	return earlierReleases{l, submission.App, submission.OwnReleases, map[uint64]releaseSteps{}}
}

// takenBy finds the step whose release a target of a deploy takes, and the cluster that it was on.
func (e earlierReleases) takenBy(deploy api.Submission, cluster string) (Step, string, *api.Error) {
	if !deploy.Running {
		return e.of(deploy.ReleaseOf, cluster)
	}
	step, refusal := runningStep(e.l, deploy, cluster)
	return step, cluster, refusal
}

func (e earlierReleases) of(generation uint64, cluster string) (Step, string, *api.Error) {
	if step, _ := e.l.Step(cluster, e.app, generation); step.Certain().Origin != 0 {
		return step, cluster, nil
	}
	steps := e.stepsOf(generation)
	fitting := steps.all
	if len(fitting) == 0 {
		return Step{}, "", api.Errorf(api.NotFound, "%s has no generation %d with a release", e.app, generation)
	} else if len(fitting) > 1 {
		fitting = steps.alike[e.l.sites[cluster].architectures()]
	}
	if len(fitting) != 1 {
		return Step{}, "", api.Errorf(api.Conflict, "generation %d of %s has %d releases, and none is known to be the one for %s; give the artifact", generation, e.app, len(steps.all), cluster)
	}
	other := slices.Collect(maps.Values(fitting))[0]
	step, _ := e.l.Step(other, e.app, generation)
	if origin, _ := e.l.Generation(e.app, step.Origin); e.own || origin.hasOwnReleases() {
		return Step{}, "", api.Errorf(api.Conflict, "generation %d of %s was not for %s, and its release may be another cluster's own; give the artifact", generation, e.app, cluster)
	}
	return step, other, nil
}

func (e earlierReleases) stepsOf(number uint64) releaseSteps {
	if steps, read := e.read[number]; read {
		return steps
	}
	steps := releaseSteps{map[digest.Sum]string{}, map[spec.Architectures]map[digest.Sum]string{}}
	generation, _ := e.l.Generation(e.app, number)
	for _, cluster := range generation.Clusters {
		step, _ := e.l.Step(cluster, e.app, number)
		if step.Certain().Origin == 0 {
			continue
		}
		steps.all[step.Release] = cluster
		if kind := e.l.sites[cluster].architectures(); kind != 0 {
			if steps.alike[kind] == nil {
				steps.alike[kind] = map[digest.Sum]string{}
			}
			steps.alike[kind][step.Release] = cluster
		}
	}
	e.read[number] = steps
	return steps
}

// runningStep is the one whose release a deploy with Running takes.
func runningStep(l *Ledger, deploy api.Submission, cluster string) (Step, *api.Error) {
	pair := l.Pair(cluster, deploy.App)
	if step, ok := l.ReportedGood(pair); ok {
		return step, cmp.Or(l.checkRunning(pair, step), l.checkLeft(pair, step, deploy.Abandon))
	}
	return Step{}, api.Errorf(api.Conflict, "%s has reported no release of %s as running; name a generation, or give the artifact", cluster, deploy.App)
}

// checkStillRunning repeats the proposer's choice of the running release. A rollback may have been saved since, which the deploy would undo.
func (l *Ledger) checkStillRunning(cluster string, submit Submit) *api.Error {
	if !submit.Running {
		return nil
	}
	deploy := submit.Submission
	step, refusal := runningStep(l, deploy, cluster)
	if refusal == nil && step.Release != deploy.ReleaseFor(cluster) {
		return errDeployOvertaken
	}
	return refusal
}

// checkLeft refuses to take a good step's release for the running one, if the cluster has begun
// another and not gone back, or must. The deploy would start old code on that one's data.
func (l *Ledger) checkLeft(pair *Pair, good Step, waive bool) *api.Error {
	if pair.reverts(good) {
		return api.Errorf(api.Conflict, "%s is reverting generation %d of %s; wait for the report of that, or give --release and a generation", pair.Cluster, good.Generation, pair.App)
	}
	held, stopped := l.heldSince(pair, good), l.heldAfter(pair, good.Generation, true)
	for _, step := range slices.Backward(pair.Steps) {
		var why string
		switch {
		case step.Generation > good.Generation && step.mayLeave(good, pair.Reported().Unproven):
			return api.Errorf(api.Conflict, "%s has yet to carry out generation %d of %s, which may leave the release that it has reported; wait for that, or give --release and a generation",
				pair.Cluster, step.Generation, pair.App)
		case step.Generation <= good.Generation, step.Origin == 0, step.Release == good.Release:
			continue
		case step.Generation == held:
			why = "holds"
		case step.Generation == pair.Reported().Generation && pair.Open(step):
			why = "is rolling out"
		case step.Generation < stopped && step.Outcome.State == message.Superseded:
			why = "may still have instances of"
		case step.binding() && !waive:
			why = "must first run"
		case step.Action != api.Deploy && !step.Settled():
			why = "has yet to carry out"
		default:
			continue
		}
		return api.Errorf(api.Conflict, "%s %s generation %d of %s, whose release is not its last good one; give --release %[3]d to go on with it, or --release %[5]d to go back",
			pair.Cluster, why, step.Generation, pair.App, good.Generation)
	}
	return nil
}

// builtFor is the Step.Built of a deploy.
func builtFor(pair *Pair, deploy api.Submission) spec.Architectures {
	if deploy.Sources[pair.Cluster].IsZero() {
		return 0
	}
	return pair.site.Report.Architectures
}

// Widened reports whether the cluster has gained an architecture since the release that is wanted there was derived for it.
func (l *Ledger) Widened(pair *Pair) bool {
	deployed, _ := l.Step(pair.Cluster, pair.App, pair.Newest().Origin)
	return outgrown(pair.site, deployed)
}

func outgrown(site *Site, deployed Step) bool {
	return site != nil && deployed.Built != 0 && site.Report.Architectures&^deployed.Built != 0
}

// HasGood reports whether a cluster is known to have a good release to go back to.
func (l *Ledger) HasGood(pair *Pair) bool {
	_, ok := l.ReportedGood(pair)
	return ok
}

// statedGood is the newest step of the deploy that the cluster itself names as its last good one.
// Outcomes cannot always tell: some are never heard, and a return to the last good release names
// none. proven is the latest generation that is known to have left it running.
func (l *Ledger) statedGood(pair *Pair) (good Step, proven uint64, ok bool) {
	if pair.Shown == nil || pair.Shown.Status.Good == 0 {
		return Step{}, 0, false
	}
	status := pair.Shown.Status
	for step := range l.past(pair) {
		switch {
		case step.Generation > status.Generation, step.Outcome.State == message.Failed:
		case step.Generation == status.Generation && status.State != message.Running:
		case step.LastGood && step.ran():
			proven = max(proven, step.Generation)
		case step.Origin == status.Good && !step.Release.IsZero():
			return step, max(proven, step.Generation), true
		}
	}
	return Step{}, 0, false
}

// ReportedGood is the newest step that its cluster reported running, unless the app was removed since.
func (l *Ledger) ReportedGood(pair *Pair) (Step, bool) {
	if pair == nil {
		return Step{}, false
	}
	if stated, _, ok := l.statedGood(pair); ok {
		return stated, true
	}
	var chosen digest.Sum
	// unheard may have brought the chosen release. One whose success was never heard counts as superseded.
	var unheard Step
	for step := range l.past(pair) {
		switch {
		case step.Outcome.State == message.Removed:
			return unheard, unheard.Origin != 0
		case step.LastGood:
			if step.ran() && pair.Shown != nil && pair.Shown.Status.Generation == step.Generation {
				chosen = pair.Shown.Release
			}
		case step.Origin == 0:
		case step.ran() && (chosen.IsZero() || step.Release == chosen):
			return step, true
		case step.ran() && unheard.Origin != 0:
			return unheard, true
		case step.Outcome.State == message.Superseded && step.Release == chosen && (unheard.Origin == 0 || step.Lost && !unheard.Lost):
			unheard = step
		}
	}
	return unheard, unheard.Origin != 0
}
