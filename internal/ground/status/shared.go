package status

import (
	"maps"
	"sync"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/message"
)

// guessLife is how long the forecast of a patch that is not made yet is shared.
// Each takes a booking of its whole region.
const guessLife = time.Minute

// Shared is what all readers have in common, so that many cost little more than one. It is safe for concurrent use.
type Shared struct {
	guesses struct {
		sync.Mutex
		known map[guessKey]guess
		swept time.Time
	}
	findings findings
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

func (g guess) stands(now time.Time) bool { return now.Sub(g.made).Abs() < guessLife }

// guessOf is the same for a whole question.
func (v View) guessOf(pair *ledger.Pair) (guess, bool) {
	key, shared := guessKeyOf(pair), &v.Shared.guesses
	if own, known := v.memo.guesses[key]; known {
		return own, true
	}
	shared.Lock()
	defer shared.Unlock()
	found, known := shared.known[key]
	known = known && found.stands(v.now)
	if known {
		v.memo.guesses[key] = found
	}
	return found, known
}

func (v View) shareGuesses(pairs []*ledger.Pair, alone bool) {
	if len(pairs) == 0 {
		return
	}
	forecasts, shared := v.guess(pairs), &v.Shared.guesses
	shared.Lock()
	defer shared.Unlock()
	if shared.known == nil {
		shared.known = map[guessKey]guess{}
	}
	if v.now.Sub(shared.swept).Abs() >= guessLife {
		maps.DeleteFunc(shared.known, func(_ guessKey, g guess) bool { return !g.stands(v.now) })
		shared.swept = v.now
	}
	for key, forecast := range forecasts {
		shared.known[key], v.memo.guesses[key] = guess{forecast, v.now, alone}, guess{forecast, v.now, alone}
	}
}

func (v View) rows(pairs []*ledger.Pair, forecast bool) []api.Status {
	rows := make([]api.Status, len(pairs))
	for i, pair := range pairs {
		rows[i] = v.Veiled(v.judged(pair, v.row(pair)))
		rows[i].Verdict.Actions = v.Actions(rows[i])
	}
	if forecast {
		v.forecastRows(pairs, rows)
	}
	return rows
}

// forecastRows books all the patches that are not made yet together.
func (v View) forecastRows(pairs []*ledger.Pair, rows []api.Status) {
	var open, building []int
	var subjects, unguessed []*ledger.Pair
	for i, pair := range pairs {
		if !rows[i].Halted && pair.Open(pair.Newest()) {
			open, subjects = append(open, i), append(subjects, pair)
		}
	}
	v.prepare(subjects)
	for _, i := range open {
		pair := pairs[i]
		if planned := v.planned(pair); !planned.Building || planned.Deferred {
			rows[i].ETA = v.eta(pair, pair.Newest(), planned)
			continue
		}
		building = append(building, i)
		if _, known := v.guessOf(pair); !known {
			unguessed = append(unguessed, pair)
		}
	}
	v.shareGuesses(unguessed, false)
	for _, i := range building {
		guessed, _ := v.guessOf(pairs[i])
		rows[i].ETA = v.eta(pairs[i], pairs[i].Newest(), guessed.Forecast)
	}
}

// prepare has the planner's forecasts of some pairs fetched together.
func (v View) prepare(pairs []*ledger.Pair) {
	if v.Prepare == nil {
		return
	}
	var subjects []Subject
	for _, pair := range pairs {
		if v.needsBytes(pair) {
			subjects = append(subjects, Subject{v.Ledger.Fleet().Node(pair.Cluster), pair.App})
		}
	}
	v.Prepare(subjects)
}
