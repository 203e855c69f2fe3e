package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/spec"
)

// checkUsed refuses a deploy that would wait for ever, since what it uses is an app of another kind on that cluster.
func (l *Ledger) checkUsed(cluster string, submit Submit) *api.Error {
	for _, name := range submit.Submission.Spec.Uses {
		other := l.Pair(cluster, name)
		if other == nil || other.Newest().Origin == 0 {
			continue
		}
		if origin, _ := l.Generation(name, other.Newest().Origin); !origin.Spec.IsFiles() {
			return api.Errorf(api.Conflict, "spec.uses: %s is not kind: Files on %s; list a service or a job under needs", name, cluster)
		}
	}
	return nil
}

// checkOwnFiles refuses a deploy of earlier code that would wait for ever, since its cluster has only the Files of later commits.
func (l *Ledger) checkOwnFiles(pair *Pair, uses []string, lacks spec.Generations) *api.Error {
	for _, name := range uses {
		files := l.Pair(pair.Cluster, name)
		if files == nil || len(lacks) == 0 {
			continue
		}
		later := 0
		for step := range l.past(files) {
			if step.ran() && lacks.Has(step.Ties.Group[pair.App]) {
				later++
				continue
			}
			if holding, _ := files.Holding(step.Release); later > 1 && step.ran() && !holding.Whole {
				return api.Errorf(api.Conflict, "this is earlier code of %s, and %s has deleted the files of %s that went with it; put those back too", pair.App, pair.Cluster, name)
			}
			break
		}
	}
	return nil
}

// usedTogether lists, for each app on a cluster that uses several of a batch's Files, which those are. The app joins
// them although it has not changed. uses has the answers so far for each generation.
func (l *Ledger) usedTogether(cluster string, submits []Submit, members []int, uses map[Rollout][]string) (together [][]string) {
	var changed []string
	for _, i := range members {
		if deploy := &submits[i].Submission; deploy.Spec.IsFiles() {
			changed = append(changed, deploy.App)
		}
	}
	if len(changed) < 2 || l.sites[cluster] == nil {
		return nil
	}
	for _, pair := range l.sites[cluster].Pairs() {
		if !pair.Newest().Needs {
			continue
		}
		key := Rollout{pair.App, pair.Newest().Origin}
		if _, known := uses[key]; !known {
			origin, _ := l.Generation(key.App, key.Generation)
			uses[key] = origin.Spec.Uses
		}
		if both := slices.DeleteFunc(slices.Clone(uses[key]), func(name string) bool { return !slices.Contains(changed, name) }); len(both) > 1 {
			together = append(together, both)
		}
	}
	return together
}
