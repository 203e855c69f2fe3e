package ground

import (
	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/planner"
	"lodestar/internal/ground/status"
)

// mostDescribedOnLoop is how many targets an answer may have for the loop to word it. That is
// quicker than a snapshot, and waits behind no reader.
const mostDescribedOnLoop = 32

// describe words the answer to a command that has some targets.
func describe[T any](g *Ground, caller api.Caller, targets int, question func(status.View) (T, error), done func(T, error)) {
	if targets <= mostDescribedOnLoop {
		done(question(g.view.For(caller)))
		return
	}
	glance(g, caller, question, done)
}

// forecaster is the planner, told first of whatever has changed at the clusters in question.
type forecaster struct {
	*planner.Planner
	g *Ground
}

func (f forecaster) Forecast(cluster contact.Node, app string) planner.Forecast {
	f.g.follower.agenda.Finish(f.g.ledger.Fleet().Name(cluster))
	return f.Planner.Forecast(cluster, app)
}

func (f forecaster) Quote(guesses []custody.Guess) []planner.Forecast {
	for _, guess := range guesses {
		f.g.follower.agenda.Finish(f.g.ledger.Fleet().Name(guess.Cluster))
	}
	return f.Planner.Quote(guesses)
}
