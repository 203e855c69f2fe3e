package ledger

import (
	"slices"

	"lodestar/api"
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

// usedTogether lists, for each app on a cluster that uses several of a batch's Files, which those are. The app joins
// them although it has not changed. uses has the answers so far for each generation.
func (l *Ledger) usedTogether(cluster string, submits []Submit, members []int) (together [][]string) {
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
		origin, _ := l.Generation(pair.App, pair.Newest().Origin)
		if both := slices.DeleteFunc(slices.Clone(origin.SpecOn(cluster).Uses), func(name string) bool { return !slices.Contains(changed, name) }); len(both) > 1 {
			together = append(together, both)
		}
	}
	return together
}
