package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// waive lets a saved generation pass the required ones before it, on some of its clusters.
func (u *update) waive(app string, generation uint64, clusters []string) *api.Error {
	if refusal := u.checkUnpaused(app, generation, clusters); refusal != nil {
		return refusal
	}
	waived := false
	for _, cluster := range clusters {
		if pair := u.Pair(cluster, app); pair != nil {
			waived = u.waiveOn(pair, generation) || waived
		}
	}
	if !waived {
		return api.Errorf(api.Conflict, "generation %d of %s waits behind no required one on those clusters", generation, app)
	}
	return nil
}

func (u *update) waiveOn(pair *Pair, generation uint64) bool {
	holdsUp := func(s Step) bool { return s.binding() && s.Generation < generation }
	waiting := pair.step(generation)
	if waiting == nil || pair.Begun(*waiting) {
		return false
	}
	mayFollowLost := slices.ContainsFunc(waiting.LostGenerations, func(lost message.Stretch) bool { return !lost.Waived })
	if !mayFollowLost && !slices.ContainsFunc(pair.Steps, holdsUp) {
		return false
	}
	for i := range pair.Steps {
		if step := &pair.Steps[i]; holdsUp(*step) {
			step.Abandoned = true
			u.saveStep(pair, *step)
		}
	}
	// A cluster goes by its newest intent, so each later one must carry the waiver too.
	for _, step := range pair.Steps {
		if step.Generation >= generation && step.After < generation {
			u.reviseUnderPause(pair, step.Generation, func(step *Step) { step.After, step.LostGenerations = 0, step.LostGenerations.Waive() })
		}
	}
	u.waiveWithCode(pair)
	return true
}

// waiveUndoneJobs passes the --abandon of an undo on to the jobs of the change that it takes back, since those get no generation.
func (u *update) waiveUndoneJobs(undo SavedBatch) {
	abandons := map[string]bool{}
	for _, member := range undo.Members {
		generation, _ := u.Generation(member.App, member.Generation)
		for _, cluster := range generation.Clusters {
			abandons[cluster] = generation.Abandon
		}
	}
	undone, _ := u.SavedBatch(u.Batch.Undoes)
	for _, member := range undone.Members {
		job, _ := u.Generation(member.App, member.Generation)
		for _, cluster := range job.Clusters {
			pair := u.Pair(cluster, member.App)
			if !job.Spec.RunsOnce() || !abandons[cluster] || pair == nil {
				continue
			}
			if step := pair.step(job.Number); step != nil && step.binding() {
				u.waiveAlone(pair.clone(), *step)
			}
		}
	}
}
