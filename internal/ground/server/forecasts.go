package server

import (
	"cmp"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/status"
)

// forecastWatch keeps a watch's ETAs fresh. A change to one pair moves those of
// the others on its links, whose rows the ledger does not touch.
type forecastWatch struct {
	// sent has the last ETA of each pair that has one, by cluster and app.
	sent map[[2]string]time.Time
	// changed is when the first change came since they were last read, or zero.
	changed time.Time
}

// rereadAfter bounds how often a busy fleet's ETAs are all read again.
const rereadAfter = api.WatchPulse

// note takes an update that was sent. news is false for one that only time has caused.
func (f *forecastWatch) note(update api.Update, news bool, now time.Time) {
	if update.Whole {
		clear(f.sent)
	}
	for _, row := range update.Rows {
		if delete(f.sent, [2]string{row.Cluster, row.App}); row.ETA != nil {
			f.sent[[2]string{row.Cluster, row.App}] = *row.ETA
		}
	}
	if news && len(update.Rows) > 0 && f.changed.IsZero() {
		f.changed = now
	}
}

// due names the pairs to read again now.
func (f *forecastWatch) due(now time.Time) status.Touched {
	pairs := status.Touched{}
	if !f.changed.IsZero() && now.Sub(f.changed) >= rereadAfter {
		f.changed = time.Time{}
		for pair := range f.sent {
			pairs.Add(pair[0], pair[1])
		}
	}
	return pairs
}

// withMoved adds to rows those of others whose ETA is no longer the one that was sent.
func (f *forecastWatch) withMoved(rows, others []api.Status) []api.Status {
	for _, row := range others {
		if row.ETA == nil || !row.ETA.Equal(f.sent[[2]string{row.Cluster, row.App}]) {
			rows = append(rows, row)
		}
	}
	compare := func(a, b api.Status) int { return cmp.Or(cmp.Compare(a.App, b.App), cmp.Compare(a.Cluster, b.Cluster)) }
	slices.SortFunc(rows, compare)
	return slices.CompactFunc(rows, func(a, b api.Status) bool { return compare(a, b) == 0 })
}
