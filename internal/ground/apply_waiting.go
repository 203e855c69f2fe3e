package ground

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
)

// A file is compared with what will run. A generation that is just as the file says, but can never begin, is not unchanged.

// wasLeftBehind reports whether what is wanted was reverted with its group, or is halted since it
// was on another cluster, and a change has since replaced another of that group without taking it along.
func wasLeftBehind(book *ledger.Ledger, pair *ledger.Pair, halted bool) bool {
	step := pair.Newest()
	if !pair.RevertedWithGroup(step) && (!halted || !book.AwaitsWave(pair, step)) {
		return false
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(step.Ties.Group)), func(app string) bool {
		other := book.Pair(pair.Cluster, app)
		replaced := other != nil && other.Newest().Generation > step.Ties.Group[app]
		return replaced && (!other.Newest().Removes() || other.Removed())
	})
}

// noteWaiting says what the targets that do not differ are waiting for. Those whose wave can never open come to differ.
// untried has the targets that have yet to be let run the deploy's release, each with the generation in which it waits, if any.
func noteWaiting(book *ledger.Ledger, deploy api.Submission, untried map[string]uint64, difference *api.Difference) {
	queued, newest := map[uint64][]*ledger.Pair{}, uint64(0)
	for _, cluster := range difference.Targeted {
		newest = max(newest, untried[cluster])
		if has(difference.Differing, cluster) {
			continue
		}
		pair := book.Pair(cluster, deploy.App)
		if apps, stranded, sure := book.Stranded(pair); stranded && (sure || !deploy.Spec.RunsOnce()) {
			if difference.Stranded == nil {
				difference.Stranded = map[string][]string{}
			}
			difference.Stranded[cluster] = apps
		}
		if step := pair.Newest(); untried[cluster] != 0 && !step.Paused && step.NotBefore == 0 {
			queued[step.Generation] = append(queued[step.Generation], pair)
		}
		if len(untried) == 0 {
			continue
		}
		if proven, failed := book.Proof(pair); failed {
			difference.Failed = append(difference.Failed, cluster)
		} else if !proven {
			difference.Unproven = append(difference.Unproven, cluster)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(queued)) {
		noteQueued(book, deploy, number, queued[number], difference)
	}
	slices.Sort(difference.Differing)
	if generation, _ := book.Generation(deploy.App, newest); generation.Waves != nil {
		difference.Waves = &api.Waves{Manual: generation.Waves.Manual, Tolerate: generation.Waves.Tolerate}
		for _, wave := range generation.Waves.Clusters {
			wave = slices.DeleteFunc(slices.Clone(wave), func(cluster string) bool { return !has(difference.Targeted, cluster) })
			if len(wave) > 0 {
				difference.Waves.First = append(difference.Waves.First, api.Targets{Clusters: wave})
			}
		}
	}
}

// noteQueued is for the pairs that wait for the waves of one generation. Waves that an operator opens are left to the operator.
func noteQueued(book *ledger.Ledger, deploy api.Submission, number uint64, pairs []*ledger.Pair, difference *api.Difference) {
	generation, _ := book.Generation(deploy.App, number)
	if generation.Waves.Manual {
		return
	}
	blockers := book.Blockers(deploy.App, generation)
	for wave := generation.Waves.Open + 1; wave <= len(generation.Waves.Clusters); wave++ {
		var queued api.QueuedWave
		gated, abandoned := false, false
		for _, pair := range pairs {
			if generation.Waves.Of(pair.Cluster) == wave {
				queued.Clusters, gated = append(queued.Clusters, pair.Cluster), gated || len(pair.Newest().Wave.Gate) > 0
			}
		}
		for _, blocker := range blockers {
			switch targeted := has(difference.Targeted, blocker.Cluster); {
			case blocker.Wave >= wave:
			case targeted:
				queued.Behind, queued.Shut = append(queued.Behind, blocker.Cluster), queued.Shut || blocker.Final
			case blocker.Final, generation.Change != 0 && !ofAnotherSet(book, pairs[0], blocker.Cluster) && (!gated || !deploy.Spec.RunsOnce()):
				abandoned = true
			}
		}
		switch {
		case abandoned: // that canary is not this file's, or no longer, so SpreadWarnings must judge them
			difference.Differing = append(difference.Differing, queued.Clusters...)
		case gated && deploy.Spec.RunsOnce() && !queued.Shut: // they may have opened their own wave, and would run the job twice
		case len(queued.Clusters) > 0 && len(queued.Behind) > 0:
			difference.Queued = append(difference.Queued, queued)
		}
	}
}

// ofAnotherSet reports whether the pair's app on some cluster belongs to a set that does not have the pair.
func ofAnotherSet(book *ledger.Ledger, pair *ledger.Pair, cluster string) bool {
	return slices.ContainsFunc(book.ClaimsTo(pair.App), func(claim api.Claim) bool {
		return slices.Contains(claim.Clusters, cluster) && !slices.Contains(claim.Clusters, pair.Cluster)
	})
}

// has searches names that are in order.
func has(names []string, name string) bool {
	_, found := slices.BinarySearch(names, name)
	return found
}
