package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// A deploy of an earlier release has a new number and old code. spec.App.Lacks keeps it from meeting a need for what came between.

// vintageSearch bounds the generations that are read for that. Older ones are taken to have had other releases.
const vintageSearch = 32

// lacks is the Step.Lacks of a deploy that is about to join the pair. alike is sameCode.
func (l *Ledger) lacks(pair *Pair, release digest.Sum, number uint64, alike func() []uint64) spec.Generations {
	if len(pair.Steps) == 0 || pair.App == spec.SelfApp {
		return nil
	}
	app := l.apps[pair.App]
	if _, held := pair.Holding(release); !held && !slices.Contains(app.Deployed, release.Short()) && !slices.Contains(app.Offered, release) { // it is new, so no cluster's past need be read
		return nil
	}
	read := 0
	for step := range l.past(pair) {
		read++
		if read > vintageSearch {
			break
		} else if step.Release != release || step.isFollowedBy(Step{Generation: number}) {
			continue
		}
		lacks, from := step.Lacks, step.Origin+1
		for _, same := range append(slices.Clip(alike()), number) {
			if same >= from {
				lacks, from = lacks.With(from, same-1), same+1
			}
		}
		return lacks
	}
	return nil
}

// mostDeployed bounds App.Deployed. One generation may have a release for each processor.
const mostDeployed = 2 * vintageSearch

func (l *Ledger) noteDeployed(app *App, draft Draft) {
	for _, pair := range draft.Pairs {
		if release := pair.Newest().Release; !release.IsZero() && !slices.Contains(app.Deployed, release.Short()) {
			app.Deployed = lastOf(append(slices.Clip(app.Deployed), release.Short()), mostDeployed)
		}
	}
}

// sameCode lists an app's latest generations that brought no other release than a deploy's, oldest first.
func (l *Ledger) sameCode(deploy api.Submission, before uint64) (numbers []uint64) {
	releases, read := deploy.AllReleases(), 0
	for generation := range l.History(deploy.App, before) {
		if step, _ := l.Step(generation.Clusters[0], deploy.App, generation.Number); generation.Hotfix || step.Origin == 0 || slices.Contains(releases, step.Release) {
			numbers = append(numbers, generation.Number)
		}
		read++
		if read == vintageSearch {
			break
		}
	}
	slices.Reverse(numbers)
	return numbers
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
func (l *Ledger) firstVintage(app string, step Step) uint64 {
	vintage, read, later := step.vintage(), 0, Step{}
	for generation := range l.History(app, step.Origin) {
		earlier, _ := l.Step(generation.Clusters[0], app, generation.Number)
		// A "fix" that has its own upgrade's release does not make that old code.
		if earlier.Origin != 0 && earlier.Release == step.Release && !earlier.isFollowedBy(later) {
			vintage, later = min(vintage, earlier.vintage()), earlier
		}
		read++
		if read == vintageSearch {
			break
		}
	}
	return vintage
}
