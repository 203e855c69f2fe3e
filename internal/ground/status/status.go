package status

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/api"
	"lodestar/internal/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/message"
	"lodestar/internal/spec"
)

// A cluster reports at least hourly while it is in contact. A report is overdue
// once the next should have been here for a while.
const (
	reportEvery  = time.Hour
	overdueAfter = 15 * time.Minute
)

// Status lists the matching pairs, in order of app and then cluster.
func (v View) Status(query api.Query) ([]api.Status, error) {
	update, err := v.Update(query, Touched{{}: true})
	return update.Rows, err
}

// Touched gathers the ledger's changes for one watcher.
type Touched map[ledger.Change]bool

// Add notes a change. An empty name stands for all.
func (t Touched) Add(cluster, app string) { t[ledger.Change{Cluster: cluster, App: app}] = true }

// Update lists the matching pairs that were touched.
func (v View) Update(query api.Query, touched Touched) (api.Update, error) {
	update := api.Update{Whole: touched[ledger.Change{}], Rows: []api.Status{}, Now: v.now}
	if len(touched) == 0 {
		return update, nil
	}
	clusters, refusal := v.Ledger.Fleet().SelectFor(cmp.Or(query.App, spec.SelfApp), query.Targets)
	if refusal != nil {
		return update, refusal
	}
	var pairs []*ledger.Pair
	for _, cluster := range clusters {
		if update.Whole || touched[ledger.Change{Cluster: cluster}] {
			pairs = append(pairs, v.Ledger.Touched(ledger.Change{Cluster: cluster, App: query.App})...)
		}
	}
	for change := range touched {
		_, picked := slices.BinarySearch(clusters, change.Cluster)
		if picked && change.App != "" && (query.App == "" || query.App == change.App) {
			pairs = append(pairs, v.Ledger.Touched(change)...)
		}
	}
	slices.SortFunc(pairs, func(a, b *ledger.Pair) int {
		return cmp.Or(cmp.Compare(a.App, b.App), cmp.Compare(a.Cluster, b.Cluster))
	})
	for _, pair := range slices.Compact(pairs) {
		if v.sees(pair.App, pair.Cluster) {
			update.Rows = append(update.Rows, v.row(pair, !query.NoForecast))
		}
	}
	return update, nil
}

func (v View) row(pair *ledger.Pair, forecast bool) api.Status {
	step := pair.Newest()
	row := api.Status{
		App: pair.App, Cluster: pair.Cluster, Observed: v.observed(pair),
		Desired: api.Desired{Generation: step.Generation, Release: releaseName(step.Release), Action: step.Action, Priority: step.Priority.String()},
	}
	row.Hold = cmp.Or(pair.Reported().Hold, pair.Site().Report.Hold)
	for _, waiting := range pair.Reported().Waiting {
		row.Waiting = append(row.Waiting, api.Waiting{Generation: waiting.Generation, Reason: waitingReason(waiting)})
	}
	if !pair.Begun(step) {
		row.Pending, row.Halted = v.pending(pair, step)
		row.Paused, row.Queued = step.Paused, step.Queued
	}
	if forecast && pair.Open(step) && !row.Halted {
		row.ETA = v.eta(pair, step, v.forecast(pair))
	}
	return row
}

func (v View) observed(pair *ledger.Pair) *api.Observed {
	shown := pair.Shown
	if shown == nil {
		return nil
	}
	observed := &api.Observed{
		Generation: shown.Status.Generation, State: shown.Status.State.String(), Release: releaseName(shown.Release),
		Healthy: shown.Status.Healthy, Replicas: shown.Status.Replicas, Reason: shown.Status.Note,
	}
	if shown.Release.IsZero() && shown.Status.Release != 0 {
		observed.Release = shown.Status.Release.String()
	}
	if shown.Status.State == message.Failed && observed.Reason == "" {
		// The cause travels once, with the generation's outcome.
		step, _ := v.Ledger.Step(pair.Cluster, pair.App, observed.Generation)
		observed.Reason = step.Outcome.Note
	}
	if pair.App == spec.SelfApp {
		observed.Version = pair.Site().Report.Version
	}
	moment := shown.Moment
	if moment == nil {
		moment = pair.Site().Moment
	} else {
		observed.Reason = "the cluster has since lost its record of this generation"
	}
	if adrift := pair.Site().Adrift; adrift != nil {
		if seen := adrift.StatusOf(pair.App); seen.Generation == shown.Status.Generation && seen.State == shown.Status.State {
			observed.Healthy, moment = seen.Healthy, &adrift.Moment
		}
		observed.Reason = cmp.Or(observed.Reason, "the cluster's controllers have asked for a new epoch")
	}
	observed.Time, observed.AgeSeconds, observed.Overdue = taken(*moment), v.age(*moment), v.isOverdue(pair.Cluster, *moment)
	return observed
}

// taken is when a report was made. A cluster's fast clock cannot make it later
// than its arrival.
func taken(moment ledger.Moment) time.Time { return api.Unix(min(moment.Observed, moment.Received)) }

func (v View) age(moment ledger.Moment) int64 { return max(0, v.now.Unix()-taken(moment).Unix()) }

type sighting struct {
	cluster string
	moment  ledger.Moment
}

func (v View) isOverdue(cluster string, moment ledger.Moment) bool {
	overdue, known := v.overdue[sighting{cluster, moment}]
	if !known {
		next := taken(moment).Add(reportEvery)
		if v.now.After(next) {
			due, planned := v.inbound(cluster, next)
			overdue = !planned || v.now.After(due.Add(overdueAfter))
		}
		v.overdue[sighting{cluster, moment}] = overdue
	}
	return overdue
}

func releaseName(release digest.Sum) string {
	if release.IsZero() {
		return ""
	}
	return release.String()
}
