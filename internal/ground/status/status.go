package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Status lists the matching pairs, in order of app and then cluster.
func (v View) Status(query api.Query) ([]api.Status, error) {
	clusters, err := v.Select(query)
	if err != nil {
		return nil, err
	}
	var pairs []*ledger.Pair
	for _, cluster := range clusters {
		pairs = append(pairs, v.Ledger.Touched(ledger.Change{Cluster: cluster, App: query.App})...)
	}
	// The clusters are in order already.
	slices.SortStableFunc(pairs, func(a, b *ledger.Pair) int { return cmp.Compare(a.App, b.App) })
	rows := v.rows(slices.DeleteFunc(pairs, func(pair *ledger.Pair) bool { return !v.sees(pair.App, pair.Cluster) }), !query.NoForecast)
	recorded := len(rows)
	for _, cluster := range clusters {
		rows = append(rows, v.unrecorded(cluster, query.App)...)
	}
	if len(rows) > recorded {
		slices.SortFunc(rows, api.CompareRows)
	}
	return rows, nil
}

// Select names the sites that a query picks, in order.
func (v View) Select(query api.Query) ([]string, error) {
	sites, refusal := v.Ledger.Fleet().SelectFor(cmp.Or(query.App, spec.SelfApp), query.Targets)
	if refusal != nil {
		return nil, refusal
	}
	return sites, nil
}

// Rows is Status for some apps on some clusters, in no order. It passes over those that have no row.
func (v View) Rows(keys []ledger.Change, forecast bool) []api.Status {
	var pairs []*ledger.Pair
	var lost []api.Status
	for _, key := range keys {
		if pair := v.Ledger.Pair(key.Cluster, key.App); pair == nil {
			lost = append(lost, v.unrecorded(key.Cluster, key.App)...)
		} else if v.sees(key.App, key.Cluster) {
			pairs = append(pairs, pair)
		}
	}
	return append(v.rows(pairs, forecast), lost...)
}

// unrecorded has a row, with nothing desired, for each app that a cluster has and the ground has lost.
func (v View) unrecorded(cluster, app string) (rows []api.Status) {
	for _, pair := range v.Ledger.Unrecorded(cluster) {
		if (app == "" || app == pair.App) && v.sees(pair.App, cluster) && pair.Reported().State != message.Removed {
			row := v.row(pair)
			row.Desired = api.Desired{Action: api.Deploy, Priority: message.Routine.String()}
			row = v.Veiled(v.judged(pair, row))
			row.Verdict.Actions = v.Actions(row)
			rows = append(rows, row)
		}
	}
	return rows
}

func (v View) row(pair *ledger.Pair) api.Status {
	step := pair.Newest()
	row := api.Status{
		App: pair.App, Cluster: pair.Cluster, Observed: v.observed(pair),
		Desired: api.Desired{Generation: step.Generation, Release: releaseName(step.Certain().Release), Version: step.Certain().Version, Action: step.Action, Priority: step.Priority.String(), Purge: step.Purge},
	}
	row.Desired.Removal = step.Removes()
	row.Hold = cmp.Or(pair.Reported().Hold, pair.Site().Report.Hold)
	for _, waiting := range pair.Reported().Waiting {
		row.Waiting = append(row.Waiting, api.Waiting{Generation: waiting.Generation, Reason: v.reportedWait(pair, waiting).String()})
	}
	if row.Observed == nil && pair.Reported().Generation == 0 {
		deferred := step.NotBefore != 0 || step.Needs || step.HeldBack()
		if last := v.sightingAt(pair.Cluster, pair.Site().Moment); last != nil && (len(row.Waiting) > 0 || deferred || last.Overdue) {
			row.Reported = last
		}
	}
	if !pair.Begun(step) {
		row.SetWait(v.pending(pair, step))
		row.Paused, row.Queued, row.Behind = step.Paused, step.Queued, firstRequired(pair, step)
		row.Before = v.before(pair)
		row.Frozen = !v.awaitedCalendar(pair, step, v.specOf(pair, step, ledger.Generation{})).IsZero()
	}
	row.PauseMissed = pauseMissed(pair, step)
	return row
}

func (v View) observed(pair *ledger.Pair) *api.Observed {
	shown := pair.Shown
	if shown == nil {
		return nil
	}
	observed := &api.Observed{
		Generation: shown.Status.Generation, State: shown.Status.State.String(), Release: releaseName(shown.Release),
		Healthy: shown.Status.Healthy, Replicas: shown.Status.Replicas, Old: shown.Status.Old, Reason: shown.Status.Note,
		Restarts: restartsOf(shown.Status.Exits),
	}
	if runs := shown.Status.Runs; runs.Count > 0 {
		observed.Runs = &api.Runs{Count: runs.Count, Failures: runs.Failures, Last: api.Unix(runs.Last), State: runs.State.String(), Failing: runs.Failing, Reason: runs.Why}
		if runs.Failures > 0 {
			observed.Runs.LastFailure = api.Unix(runs.Failed)
		}
	}
	if shown.Release.IsZero() && shown.Status.Release != 0 {
		observed.Release = shown.Status.Release.String()
	}
	if shown.Status.State == message.Failed && observed.Reason == "" {
		// The cause travels once, with the generation's outcome.
		step, _ := v.Ledger.Step(pair.Cluster, pair.App, observed.Generation)
		observed.Reason = step.Outcome.Note
	}
	if slices.ContainsFunc(pair.Steps, func(s ledger.Step) bool { return s.Clashed && s.Generation == observed.Generation }) {
		observed.Reason = clashed
	} else if observed.Generation > pair.Newest().Generation {
		observed.Reason = cmp.Or(observed.Reason, "the ground has lost its record of this generation")
	}
	observed.Stuck, observed.Unpurged = hasTrouble(pair, api.RolloutStuck), shown.Status.Unpurged
	observed.Version = v.Ledger.ShownVersion(pair)
	if pair.App == spec.SelfApp {
		observed.Version = pair.Site().Report.Version
	}
	if len(shown.Status.Lagging) > 0 {
		observed.Lagging = shown.Status.Lagging.Members()
		observed.Reason = cmp.Or(observed.Reason, fmt.Sprintf("the standbys %v have yet to follow", observed.Lagging))
	}
	moment := shown.Moment
	if moment == nil {
		moment = pair.Site().Moment
	} else {
		observed.Reason = "the cluster has since lost its record of this generation"
		if now := pair.Reported(); now.Stuck {
			observed.Reason += "; " + now.Note
		} else if observed.Generation > pair.Newest().Generation {
			observed.Reason += "; so has the ground, and nothing older may start, so deploy again"
		}
	}
	if recovering := pair.Site().Recovering; recovering != nil {
		if seen := recovering.StatusOf(pair.App); seen.Generation == shown.Status.Generation && seen.State == shown.Status.State {
			// Every count must be as new as the time that is shown with it.
			observed.Healthy, observed.Old, moment = seen.Healthy, seen.Old, &recovering.Moment
		}
	}
	if pair.Site().AsksForEpoch() {
		observed.Reason = cmp.Or(observed.Reason, "the cluster's controllers have asked for a new epoch")
	}
	observed.Serving = observed.Healthy + observed.Old
	if upgrading := shown.Status.State == message.RollingOut && !shown.Status.Reverting; upgrading && shown.Status.Stuck {
		observed.Healthy = observed.Serving
	}
	observed.Time, observed.AgeSeconds, observed.Overdue = taken(*moment), v.age(*moment), v.isOverdue(pair.Cluster, *moment)
	observed.Probation = probationOf(shown.Status.Probation, *moment)
	return observed
}

// taken is when a report was made. A cluster's fast clock cannot make it later
// than its arrival.
func taken(moment ledger.Moment) time.Time { return api.Unix(min(moment.Observed, moment.Received)) }

func (v View) age(moment ledger.Moment) int64 { return max(0, v.now.Unix()-taken(moment).Unix()) }

func releaseName(release digest.Sum) string {
	if release.IsZero() {
		return ""
	}
	return release.String()
}
