package ground

import (
	"sync/atomic"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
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

// No count says how much is too much, since submissions and computers differ a thousandfold. How long work
// waits does. These are wall times.
const (
	// A replica is strained once work has waited for strainedAfter, and stays so for strainLasts.
	strainedAfter, strainLasts = time.Second / 2, time.Second
	// It then admits a routine submission each trickleGap, after a first few. That is more than a wide fleet's
	// daily peak, which so goes on during a release to all.
	trickleGap, firstFew = time.Second / 3, 8
	// The gap halves with each easing of calm, and is gone after eased of them. All who were turned away would otherwise come in at once.
	easing, eased = 2 * time.Second, 8
	// A submission to very many clusters also waits until the last such has had a gap for each targetsAGap of its own.
	targetsAGap = 1000
	// It admits none while operators' own commands have waited for jammedAfter.
	jammedAfter = 2 * time.Second
)

// strain is how far behind a replica is. The leader sends its own to the others, as a referral of one byte.
type strain byte

const (
	strained strain = iota + 1
	jammed
)

// Gate turns routine work away from an overloaded replica.
type Gate struct {
	g *Ground
	// routine counts the submissions under way that are not urgent.
	routine int
	// probing is set while a probe waits among the loop's spare work and its datagrams, since probed.
	probing bool
	probed  time.Duration
	// These are zero until it first happens. The others were last told at told.
	strainedUntil, jammedUntil, told time.Duration
	// paidUntil is when the submissions so far would have been admitted, a gap apart.
	paidUntil time.Duration
	// widePaidUntil is the same for their targets. It is apart, so that deploys to a few sites go on after one to all.
	widePaidUntil time.Duration

	// shut is set from a refusal until the next submission could be admitted.
	shut       atomic.Pointer[api.Error]
	reopen     *loop.Alarm
	turnedAway atomic.Int64
}

func newGate(g *Ground) *Gate {
	gate := &Gate{g: g}
	gate.reopen = loop.NewAlarm(g.loop, func() { gate.shut.Store(nil) })
	return gate
}

// Gate is the replica's.
func (g *Ground) Gate() *Gate { return g.gate }

// Refuse gives the refusal that a routine submission would meet, if any. It may be called off the loop.
func (gate *Gate) Refuse() *api.Error {
	refusal := gate.shut.Load()
	if refusal != nil {
		gate.turnedAway.Add(1)
	}
	return refusal
}

func (gate *Gate) wall(d time.Duration) time.Duration { return loop.Wall(gate.g.loop, d) }

// review looks at how long work is waiting. It is called as work comes, so an idle replica sleeps.
func (gate *Gate) review() {
	g, now := gate.g, gate.g.loop.Elapsed()
	if !gate.probing {
		gate.probing, gate.probed = true, now
		custody.AfterArrivals(g.config.Node, func() {
			gate.review()
			gate.probing = false
		})
	}
	switch commands := g.decider.waited(); {
	case commands > gate.wall(jammedAfter):
		gate.note(jammed)
	case max(commands, now-gate.probed, g.inbox.age()) > gate.wall(strainedAfter):
		gate.note(strained)
	}
}

// note takes this replica's own strain, or the leader's.
func (gate *Gate) note(s strain) {
	g, now := gate.g, gate.g.loop.Elapsed()
	gate.strainedUntil = now + gate.wall(strainLasts)
	if s == jammed {
		gate.jammedUntil = gate.strainedUntil
	}
	if now-gate.told < gate.wall(strainLasts/4) || !g.group.Status().Leading {
		return
	}
	gate.told = now
	for place := range lan.Replicas {
		if place != g.config.Index {
			g.config.Net.Send(lan.Replica(place), lan.Referrals, []byte{byte(s)})
		}
	}
}

// IsStrained reports whether work is waiting, so that what can wait should.
func (gate *Gate) IsStrained() bool {
	gate.review()
	return gate.g.loop.Elapsed() < gate.strainedUntil || max(gate.g.follower.pairs, len(gate.g.follower.pending)) > pairsASlice
}

// gap is the least time between routine submissions.
func (gate *Gate) gap(now time.Duration) time.Duration {
	easings := max(now-gate.strainedUntil, 0) / gate.wall(easing)
	if gate.strainedUntil == 0 || easings >= eased {
		return 0
	}
	return gate.wall(trickleGap) >> easings
}

// take admits a routine submission, or refuses it and shuts the gate for a while.
func (gate *Gate) take(targets api.Targets) *api.Error {
	gate.review()
	g, now := gate.g, gate.g.loop.Elapsed()
	gap := gate.gap(now)
	wait := max(gate.paidUntil-firstFew*gap-now, gate.jammedUntil-now)
	if gate.routine >= mostRoutine || g.decider.waiting() >= mostUndecided || g.follower.pairs >= mostUnfollowed {
		wait = max(wait, gate.wall(trickleGap))
	}
	if wait > 0 {
		refusal := gate.overloaded("takes only urgent submissions")
		gate.shut.Store(refusal)
		gate.reopen.Within(wait)
		return refusal
	}
	if gaps := ledger.CountTargets(g.ledger, targets) / targetsAGap; gaps > 0 {
		if gap > 0 && now < gate.widePaidUntil {
			return gate.overloaded("takes no further routine submission to so many clusters")
		}
		gate.widePaidUntil = now + time.Duration(gaps)*gate.wall(trickleGap)
	}
	gate.paidUntil = max(gate.paidUntil, now) + gap
	gate.routine++
	return nil
}

// admit starts a submission, unless it can wait and the replica is overloaded.
func admit[T any](g *Ground, submission api.Submission, done func(T, error), start func(done func(T, error))) {
	if !submission.CanWait() {
		start(done)
		return
	}
	if refusal := g.gate.take(submission.Targets); refusal != nil {
		var none T
		g.loop.Post(func() { done(none, refusal) })
		return
	}
	start(func(answer T, err error) {
		g.gate.routine--
		done(answer, err)
	})
}

func (gate *Gate) overloaded(effect string) *api.Error {
	gate.turnedAway.Add(1)
	refusal := api.Errorf(api.Unavailable, "ground replica %d is overloaded, and %s for now; ask again", gate.g.number(), effect)
	refusal.RetryAfter = strainLasts
	return refusal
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
	return Load{g.decider.waiting(), g.follower.agenda.Len(), g.readers.waiting(), int(g.gate.turnedAway.Load()), g.ledger.Pairs(), g.ledger.SiteCount()}
}
