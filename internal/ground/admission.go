package ground

import (
	"lodestar/api"
)

// A ground that is given more than it can do says so at once, and the client asks again. Work that
// queued without bound would time out, be repeated, and stand in front of an urgent rollback.

const (
	// mostRoutine bounds the submissions under way on one replica that are not urgent.
	mostRoutine = 256
	// mostUndecided and mostUnfollowed bound the commands that wait for the leader, and the pairs whose changes wait to be acted on.
	mostUndecided, mostUnfollowed = 4096, 20_000
	// mostQuestions bounds the reads that wait for their turn.
	mostQuestions = 8192
)

// admit starts a submission, unless it can wait and the replica is overloaded.
func admit[T any](g *Ground, submission api.Submission, done func(T, error), start func(done func(T, error))) {
	if submission.IsUrgent() {
		start(done)
		return
	}
	if g.routine >= mostRoutine || g.decider.waiting() >= mostUndecided || g.follower.pairs >= mostUnfollowed {
		var none T
		g.loop.Post(func() { done(none, g.overloaded("takes only urgent submissions")) })
		return
	}
	g.routine++
	start(func(answer T, err error) {
		g.routine--
		done(answer, err)
	})
}

func (g *Ground) overloaded(effect string) error {
	g.turnedAway++
	return api.Errorf(api.Unavailable, "ground replica %d is overloaded, and %s for now; ask again", g.number(), effect)
}

// Load is how much a replica has to do.
type Load struct {
	// Commands wait for the leader, Sites for their changes to be acted on, and Questions for their turn.
	Commands, Sites, Questions int
	// TurnedAway counts the requests that were told to ask again.
	TurnedAway int
	// Pairs and Clusters are all that the ledger has.
	Pairs, Clusters int
}

// Load is for the metrics.
func (g *Ground) Load() Load {
	return Load{g.decider.waiting(), g.follower.agenda.Len(), g.readers.waiting(), g.turnedAway, g.ledger.Pairs(), g.ledger.SiteCount()}
}
