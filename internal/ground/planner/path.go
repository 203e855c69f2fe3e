package planner

import (
	"slices"

	"lodestar/internal/digest"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/message"
)

// cheapest finds the patches that lead to a release in the fewest link bytes.
// It searches backwards, until it meets a release that the cluster will have.
func (w *planning) cheapest(target digest.Short) []*edge {
	type reached struct {
		release digest.Short
		cost    float64
		steps   []*edge
	}
	done := map[digest.Short]bool{}
	for open := []reached{{release: target}}; len(open) > 0; {
		k := 0
		for j := range open {
			if open[j].cost < open[k].cost {
				k = j
			}
		}
		at := open[k]
		open = slices.Delete(open, k, k+1)
		if at.release == 0 || w.have[at.release] {
			return at.steps
		}
		if done[at.release] {
			continue
		}
		done[at.release] = true
		for _, e := range w.byTarget[at.release] {
			if w.usable(e) && !done[e.From] {
				open = append(open, reached{e.From, at.cost + w.cost(e), append([]*edge{e}, at.steps...)})
			}
		}
	}
	return nil
}

// cost is the bytes that a patch has yet to put on the trunk and the last hop.
func (w *planning) cost(e *edge) float64 {
	progress := w.progress(e)
	cost := float64(progress.Lacking + progress.Unsent)
	if e.Merged && !slices.Contains(w.pair.path, e) {
		cost /= 1 - mergeGain
	}
	if !w.baseStays(e) {
		// The cluster might have to be sent the base again, a contact later.
		cost += message.MaxPatchSize
	}
	return cost
}

func (w *planning) progress(e *edge) custody.Progress {
	known, ok := w.progressOf[e]
	if !ok {
		known = w.lookUp(w.pair.Cluster, e.Patch)
		w.progressOf[e] = known
	}
	return known
}

// jobs cuts the path wherever an intent could run. Each job has the best
// priority of the intents that wait for it, or for one after it.
func (w *planning) jobs() (jobs []message.Job) {
	if len(w.path) == 0 {
		return nil
	}
	waiting := make([]*message.Job, len(w.path))
	wait := func(step int, priority message.Priority, since int64) {
		if waiting[step] == nil {
			waiting[step] = &message.Job{App: w.pair.App, Team: w.pair.Team, Priority: priority, Since: since}
		}
		waiting[step].Waiting++
		waiting[step].Priority, waiting[step].Since = min(waiting[step].Priority, priority), min(waiting[step].Since, since)
	}
	afterRequired := -1
	for k, intent := range w.pair.Intents {
		step := max(w.servedAt(k), afterRequired)
		if step >= 0 && (intent.Open || intent.Needed) {
			wait(step, intent.Priority, intent.Saved.Unix())
		}
		if intent.Needed && step >= 0 {
			waiting[step].Goal, afterRequired = true, step
		}
	}
	if last := len(w.path) - 1; waiting[last] == nil {
		// It only mends a release that is kept for a rollback.
		wait(last, message.Bulk, 0)
	}
	var patches []message.Patch
	for step, e := range w.path {
		if patches = append(patches, e.Patch); waiting[step] != nil {
			waiting[step].Patches, patches = patches, nil
			jobs = append(jobs, *waiting[step])
		}
	}
	for k := len(jobs) - 2; k >= 0; k-- {
		jobs[k].Priority = min(jobs[k].Priority, jobs[k+1].Priority)
	}
	return jobs
}

// servedAt is the first step of the path after which an intent, or a newer one
// that may stand in for it, can run. It is -1 if none of the path is needed.
func (w *planning) servedAt(k int) int {
	first := len(w.path) - 1
	for j, intent := range w.pair.Intents[k:] {
		short := intent.Release.Short()
		if step := slices.IndexFunc(w.path, func(e *edge) bool { return e.Patch.Target == short }); step >= 0 {
			first = min(first, step)
		} else if w.have[short] {
			return -1
		}
		if intent.Needed && j == 0 {
			break
		}
	}
	return first
}
