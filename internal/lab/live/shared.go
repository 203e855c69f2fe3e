package live

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/record"
	"lodestar/internal/platform/wait"
)

// longestEnding bounds the wait for a host that has died without a word.
const longestEnding = time.Minute

// awaitOthers plays on until every host is done.
func (r *run) awaitOthers(ctx context.Context) error {
	left := time.Duration(float64(r.Scenario.End()-r.clock.Now()) / r.Speed)
	ctx, cancel := context.WithTimeout(ctx, max(0, left)+longestEnding)
	defer cancel()
	if r.Hosts.Owns(0) {
		wait.For(ctx, time.Second) // for the watchers to record what was just read
	}
	_, err := r.stage.Barrier.Meet(ctx, "played")
	return err
}

// settledEverywhere returns a test of whether a shared run is over. The host
// that watches the ground asks it, and the others wait for that host.
func (r *run) settledEverywhere(ctx context.Context, client *api.Client) func() bool {
	if !r.Hosts.Owns(0) {
		return func() bool { return true }
	}
	generations := map[string]uint64{}
	for _, app := range r.Scenario.Apps {
		generations[app.Name] = uint64(min(1, len(app.Preinstalled)))
	}
	for i, op := range r.Scenario.Ops {
		if !r.Scenario.OverQuota(&r.Scenario.Ops[i]) {
			generations[op.App]++
		}
	}
	var asked time.Time
	return func() bool {
		if time.Since(asked) < time.Second {
			return false
		}
		asked = time.Now()
		rows, err := client.Status(ctx, api.Query{})
		return err == nil && allSettled(rows, generations)
	}
}

// allSettled reports whether each app has had so many generations, and each
// cluster has settled on its newest.
func allSettled(rows []api.Status, generations map[string]uint64) bool {
	newest := map[string]uint64{}
	for _, row := range rows {
		if row.Observed == nil || !row.Observed.Settled() || row.Observed.Generation < row.Desired.Generation {
			return false
		}
		newest[row.App] = max(newest[row.App], row.Desired.Generation)
	}
	for app, count := range generations {
		if newest[app] < count {
			return false
		}
	}
	return true
}

// Merge joins the records of a shared run's hosts. The result covers as much
// time as the shortest of them.
func Merge(paths []string) ([]record.Event, error) {
	var runs, merged []record.Event
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		events, err := record.Parse(path, data)
		if err != nil {
			return nil, err
		}
		at := slices.IndexFunc(events, func(event record.Event) bool { return event.Kind == record.Run })
		if at < 0 {
			return nil, fmt.Errorf("%s has no run line", path)
		}
		runs = append(runs, events[at])
		merged = append(merged, slices.Delete(events, at, at+1)...)
	}
	slices.SortStableFunc(merged, func(a, b record.Event) int { return cmp.Compare(a.T, b.T) })
	return append(merged, slices.MinFunc(runs, func(a, b record.Event) int { return cmp.Compare(a.Seconds, b.Seconds) })), nil
}
