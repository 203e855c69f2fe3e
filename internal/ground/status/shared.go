package status

import (
	"maps"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/message"
)

// guessLife is how long the forecast of a patch that is not made yet is shared.
// Each takes a booking of its whole region.
const guessLife = time.Minute

// shared is what all readers have in common, so that many cost little more than one.
type shared struct {
	now time.Time
	// rows stand for one second, or until their pairs change.
	rows    map[*ledger.Pair]*sharedRow
	guesses map[guessKey]guess
	kinds   map[ledger.Change]appKind
}

type sharedRow struct {
	api.Status
	eta      *time.Time
	forecast bool
}

type guessKey struct {
	cluster, app string
	generation   uint64
	priority     message.Priority
}

func guessKeyOf(pair *ledger.Pair) guessKey {
	step := pair.Newest()
	return guessKey{pair.Cluster, pair.App, step.Generation, step.Priority}
}

type guess struct {
	planner.Forecast
	made time.Time
	// alone is set if it was booked with no other generation, so that the delays are its own.
	alone bool
}

func (s *shared) at(now time.Time) *shared {
	if s == nil {
		return &shared{now: now, rows: map[*ledger.Pair]*sharedRow{}, guesses: map[guessKey]guess{}, kinds: map[ledger.Change]appKind{}}
	}
	if !now.Equal(s.now) {
		s.now = now
		clear(s.rows)
		maps.DeleteFunc(s.guesses, func(_ guessKey, g guess) bool { return now.Sub(g.made).Abs() >= guessLife })
	}
	return s
}

// Changed must be told of each change to the ledger. A row also speaks of its
// app's other clusters, and of its cluster's other apps.
func (v *View) Changed(change ledger.Change) {
	if v.shared != nil {
		maps.DeleteFunc(v.shared.rows, func(pair *ledger.Pair, _ *sharedRow) bool {
			return change.Cluster == "" || pair.Cluster == change.Cluster || pair.App == change.App
		})
	}
}

func (v View) shareGuesses(pairs []*ledger.Pair, alone bool) {
	if len(pairs) > 0 {
		for key, forecast := range v.guess(pairs) {
			v.shared.guesses[key] = guess{forecast, v.now, alone}
		}
	}
}

func (v View) rows(pairs []*ledger.Pair, forecast bool) []api.Status {
	all := v.unrestricted()
	for _, pair := range pairs {
		if v.shared.rows[pair] == nil {
			v.shared.rows[pair] = &sharedRow{Status: all.judged(pair, all.row(pair))}
		}
	}
	if forecast {
		v.forecastRows(pairs)
	}
	rows := make([]api.Status, len(pairs))
	for i, pair := range pairs {
		if rows[i] = v.shared.rows[pair].Status; v.mayHideCanaries(pair) {
			rows[i] = v.judged(pair, v.row(pair))
		}
		if forecast {
			rows[i].ETA = v.shared.rows[pair].eta
		}
		rows[i].Verdict.Actions = v.actions(rows[i])
	}
	return rows
}

// forecastRows books all the patches that are not made yet together.
func (v View) forecastRows(pairs []*ledger.Pair) {
	var building, unguessed []*ledger.Pair
	for _, pair := range pairs {
		row := v.shared.rows[pair]
		if row.forecast || row.Halted || !pair.Open(pair.Newest()) {
			continue
		}
		row.forecast = true
		if planned := v.planned(pair); !planned.Building || planned.Deferred {
			row.eta = v.eta(pair, pair.Newest(), planned)
			continue
		}
		building = append(building, pair)
		if _, known := v.shared.guesses[guessKeyOf(pair)]; !known {
			unguessed = append(unguessed, pair)
		}
	}
	v.shareGuesses(unguessed, false)
	for _, pair := range building {
		v.shared.rows[pair].eta = v.eta(pair, pair.Newest(), v.shared.guesses[guessKeyOf(pair)].Forecast)
	}
}
