package ledger

import (
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/spec"
)

// A deploy of an earlier release has a new number and old code. spec.App.Lacks keeps it from meeting a need for what came between.

// vintageSearch bounds the generations that are read for that, unless the release is known to be older.
const vintageSearch = 32

// lacks is the Step.Lacks of a deploy that is about to join the pair. alike is buildsOf that deploy.
func (l *Ledger) lacks(pair *Pair, release digest.Sum, number uint64, alike func() []digest.Sum) spec.Generations {
	earlier, found := lastStepWith(l, pair, release, number)
	if !found {
		return nil
	}
	same := []uint64{number}
	for generation := range recentOutlines(l, pair.App, number) {
		if generation.Number <= earlier.Origin {
			break
		} else if generation.keptCode(l, pair, release, alike()) {
			same = append(same, generation.Number)
		}
	}
	lacks, from := earlier.Lacks, earlier.Origin+1
	for _, next := range slices.Backward(same) {
		lacks, from = lacks.With(from, next-1), next+1
	}
	return lacks
}

// lastStepWith is the latest of a pair's steps that had a release, unless that is the hotfix of a generation.
func lastStepWith(l *Ledger, pair *Pair, release digest.Sum, number uint64) (Step, bool) {
	if len(pair.Steps) == 0 || pair.App == spec.SelfApp {
		return Step{}, false
	}
	if _, held := pair.Holding(release); !held && !l.apps[pair.App].hasDeployed(l.state, release) { // no cluster's past need be read
		return Step{}, false
	}
	read := 0
	for step := range l.past(pair) {
		read++
		if read == vintageSearch+1 && isNewCode(l, pair, release, number) {
			break
		} else if step.Release == release && !step.isFollowedBy(Step{Generation: number}) {
			return step, true
		}
	}
	return Step{}, false
}

// isNewCode reports whether a recent generation has brought a release to a cluster as new code. Its promotion
// to a wide fleet then need not read all of each cluster's past.
func isNewCode(l *Ledger, pair *Pair, release digest.Sum, number uint64) (isNew bool) {
	for generation := range recentOutlines(l, pair.App, number) {
		if step, found := generation.stepWith(l, pair, release); found {
			isNew = len(step.Lacks) == 0
		}
	}
	return isNew
}

// buildsOf lists a deploy's releases, if they are one code that was built for several processors.
func buildsOf(submit Submit) []digest.Sum {
	if submit.Submission.OwnReleases || submit.Running {
		return nil
	}
	return submit.Submission.AllReleases()
}

const (
	// mostDeployed bounds App.Deployed.
	mostDeployed = 64
	// deployedPrefix, with APP/RELEASE, has each release that has left that list.
	deployedPrefix = "deployed/"
)

func (a *App) deployedKey(release digest.Short) string {
	return deployedPrefix + a.Name + "/" + release.String()
}

// hasDeployed reports whether a release has been sent to any cluster. Release 4.0 forgot those that left Deployed.
func (a *App) hasDeployed(state disk.Reader, release digest.Sum) bool {
	if slices.Contains(a.Deployed, release.Short()) || slices.Contains(lastOf(a.Offered, mostDeployed), release) {
		return true
	}
	_, found := state.Get(a.deployedKey(release.Short()))
	return found
}

func noteDeployed(u *update, app *App, draft Draft) {
	for _, pair := range draft.Pairs {
		release := pair.Newest().Release
		if release.IsZero() || slices.Contains(app.Deployed, release.Short()) {
			continue
		}
		app.Deployed = append(slices.Clip(app.Deployed), release.Short())
		if len(app.Deployed) > mostDeployed {
			u.put(app.deployedKey(app.Deployed[0]), true)
			app.Deployed = app.Deployed[1:]
		}
	}
}

// vintage is the last generation up to which the step has all the code. Of two steps, the one with the lower has the older code.
func (s Step) vintage() uint64 {
	if len(s.Lacks) > 0 {
		return s.Lacks[0].First - 1
	}
	return s.Origin
}

// firstVintage is vintage for steps of different clusters. A release that is promoted has a new number there, and no Lacks,
// so it goes by the first of the app's recent generations that brought it to any cluster.
func (l *Ledger) firstVintage(pair *Pair, step Step) uint64 {
	vintage, later := step.vintage(), Step{}
	for generation := range recentOutlines(l, pair.App, step.Origin) {
		// A "fix" that has its own upgrade's release does not make that old code.
		if earlier, found := generation.stepWith(l, pair, step.Release); found && !earlier.isFollowedBy(later) {
			vintage, later = min(vintage, earlier.vintage()), earlier
		}
	}
	return vintage
}
