package status

import (
	"cmp"
	"math"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/message"
)

// Apps names those that the caller may see.
func (v View) Apps() ([]string, error) {
	names := []string{}
	for _, app := range v.Ledger.Apps() {
		if v.sees(app.Name, "") {
			names = append(names, app.Name)
		}
	}
	return names, nil
}

func (v View) checkApp(app string) error {
	if !v.sees(app, "") {
		return api.Errorf(api.Forbidden, "%s is not a viewer of %s", v.caller.Name, app)
	}
	if v.Ledger.App(app) != nil {
		return nil
	}
	names, _ := v.Apps()
	if nearest, ok := yamlfile.Nearest(app, names); ok {
		return api.Errorf(api.NotFound, "there is no app named %q; did you mean %q?", app, nearest)
	}
	return api.Errorf(api.NotFound, "there is no app named %q", app)
}

func bounds(page api.Page) (from uint64, limit int) {
	return cmp.Or(page.From, math.MaxUint64), min(cmp.Or(max(page.Limit, 0), api.MaxPage), api.MaxPage)
}

// mostOutcomes ends a page early, so that one of releases to thousands of clusters stays about a megabyte.
const mostOutcomes = 8000

// History lists an app's generations, newest first.
func (v View) History(app string, page api.Page) ([]api.Generation, error) {
	if err := v.checkApp(app); err != nil {
		return nil, err
	}
	from, limit := bounds(page)
	history, read := []api.Generation{}, 0
	for generation := range v.Ledger.History(app, from) {
		read += len(generation.Clusters)
		entry, seen := v.generation(app, generation)
		if !seen {
			continue
		}
		history = append(history, entry)
		if len(history) == limit || read >= mostOutcomes {
			break
		}
	}
	return history, nil
}

// generation is false if the caller may see none of its clusters.
func (v View) generation(app string, generation ledger.Generation) (api.Generation, bool) {
	entry := api.Generation{
		Generation: generation.Number, Action: generation.Action, By: generation.By, Time: api.Unix(generation.Saved),
		Message: generation.Message, Priority: generation.Priority.String(), Required: generation.Required, Abandon: generation.Abandon,
		Hotfix: generation.Hotfix, Change: generation.Change,
	}
	for _, cluster := range generation.Clusters {
		if v.sees(app, cluster) {
			entry.Clusters = append(entry.Clusters, v.outcome(app, cluster, generation))
		}
	}
	if len(entry.Clusters) == 0 {
		return entry, false
	}
	entry.Release = common(entry.Clusters, func(o api.Outcome) string { return o.Release })
	entry.Version = common(entry.Clusters, func(o api.Outcome) string { return o.Version })
	entry.Purge = entry.Clusters[0].Purge
	return entry, true
}

const clashed = "the cluster has another intent under this number, which the ground had lost; deploy again"

func (v View) outcome(app, cluster string, generation ledger.Generation) api.Outcome {
	step, _ := v.Ledger.Step(cluster, app, generation.Number)
	step = step.Certain()
	outcome := api.Outcome{Name: cluster, State: api.StatePending, Release: releaseName(step.Release), Version: step.Version, Wave: generation.Waves.Of(cluster)}
	if step.Origin != step.Generation {
		outcome.Restores = cmp.Or(step.Settings, step.Origin)
	}
	pair := v.Ledger.Pair(cluster, app)
	outcome.Purge, outcome.PauseMissed = step.Purge, pauseMissed(pair, step)
	outcome.Aside = step.StoodAside()
	switch {
	case step.Clashed:
		outcome.State, outcome.Reason, outcome.Time = api.StateFailed, clashed, new(api.Unix(step.Outcome.Time))
	case step.Lost:
		outcome.State, outcome.Reason = api.StateUnknown, "the cluster has passed it, and its outcome was lost"
	case pair != nil && pair.CutShort(step):
		outcome.State, outcome.Reason, outcome.Time = api.StateReplaced, "it ran, and was replaced before its probation had ended", new(api.Unix(step.Outcome.Time))
	case step.Settled():
		outcome.State, outcome.Reason, outcome.Time = step.Outcome.State.String(), step.Outcome.Note, new(api.Unix(step.Outcome.Time))
	case pair == nil || step.Generation < pair.Since:
		outcome.Reason = "the cluster was retired"
	case pair.Begun(step):
		outcome.State, outcome.Reason = api.StateRollingOut, pair.Reported().Note
	case step.Abandoned:
		outcome.Reason = "waived"
	default:
		wait := v.pending(pair, step)
		outcome.Wait, outcome.Reason = rewritten(wait.OrNil(), func(text string) string { return v.veiled(text, app, cluster) }), wait.String()
	}
	if (step.Outcome.State == message.Failed || outcome.State == api.StateRollingOut) && v.mayReadLogs(app, cluster, step, outcome.Reason) {
		for log := range v.Ledger.Logs(cluster, app, step.Generation) {
			outcome.Logs = append(outcome.Logs, logOf(log))
		}
	}
	outcome.Reason = v.veiled(outcome.Reason, app, cluster)
	return outcome
}
