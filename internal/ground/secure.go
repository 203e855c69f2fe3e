package ground

import (
	"errors"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
)

// inTurn takes a submission through a step for each of some releases, until one fails.
func inTurn(submit ledger.Submit, releases []digest.Sum, done func(ledger.Submit, error), step releaseStep) {
	step(submit, releases[0], func(submit ledger.Submit, err error) {
		if err != nil || len(releases) == 1 {
			done(submit, err)
			return
		}
		inTurn(submit, releases[1:], done, step)
	})
}

// secureAll takes each release through a step that secures it. If that took so long that
// the first may be collected before the intent is saved, it secures them all again.
func (g *Ground) secureAll(submit ledger.Submit, step releaseStep, done func(ledger.Submit, error)) {
	began := g.loop.Elapsed()
	inTurn(submit, submit.Submission.Uploads(), func(submit ledger.Submit, err error) {
		if err == nil && submit.Refused == nil && g.loop.Elapsed()-began > loop.Wall(g.loop, depot.Grace/2) {
			g.secureAll(submit, g.replicate, done)
			return
		}
		done(submit, err)
	}, onItsClusters(g, submit.Submission, step))
}

func (g *Ground) replicate(submit ledger.Submit, id digest.Sum, done func(ledger.Submit, error)) {
	g.config.Depot.Secure(id, func(err error) {
		switch {
		case errors.Is(err, depot.ErrAbsent):
			err = api.Errorf(api.Incomplete, "the ground does not have release %s; upload it first", id.Short())
		case err != nil:
			err = api.Errorf(api.Unavailable, "storing release %s on two replicas: %v", id.Short(), err)
		}
		done(submit, err)
	})
}

// secure puts a deploy's release on a majority, as it must be before its
// intent enters the log.
func (g *Ground) secure(submit ledger.Submit, id digest.Sum, done func(ledger.Submit, error)) {
	if submit.Refused != nil {
		done(submit, nil)
		return
	}
	secure := func(then func()) {
		g.replicate(submit, id, func(_ ledger.Submit, err error) {
			if err != nil {
				done(submit, err)
				return
			}
			then()
		})
	}
	if !g.config.Depot.Has(id) {
		secure(func() { g.measure(submit, id, done) })
		return
	}
	// A release that is here is measured while it is copied. Whichever ends last answers.
	var measured ledger.Submit
	var failure error
	left := 2
	end := func() {
		left--
		if left == 0 {
			done(measured, failure)
		}
	}
	secure(end)
	g.measure(submit, id, func(submit ledger.Submit, err error) {
		measured, failure = submit, err
		end()
	})
}

func (g *Ground) measure(submit ledger.Submit, id digest.Sum, done func(ledger.Submit, error)) {
	g.config.Depot.Measure(id, submit.Measure.Bases, func(measured depot.Measured, err error) {
		if err != nil {
			done(submit, api.Errorf(api.Unavailable, "measuring release %s: %v", id.Short(), err))
			return
		}
		tied := slices.Concat(tiedBases(submit, id, measured), tiedRivals(g.ledger, submit, measured))
		g.guessEach(id, submit.Measure.Bases, slices.Compact(slices.Sorted(slices.Values(tied))), measured.Guesses, func() {
			drawOnNeighbours(g, submit, id, measured, func(measured depot.Measured) {
				submit.Measured(id, measured)
				g.inspect(submit, id, done)
			})
		})
	})
}
