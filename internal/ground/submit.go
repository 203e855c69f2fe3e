package ground

import (
	"errors"
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/depot"
	"lodestar/internal/ground/ledger"
)

// Submit saves a generation. A deploy's release must be in some replica's depot.
func (g *Ground) Submit(caller api.Caller, submission api.Submission, done func(api.Saved, error)) {
	request := ledger.NewRequest(caller, submission.RequestID, submission)
	g.consider(caller, submission, request, done, func(submit ledger.Submit) {
		g.secure(submit, func(submit ledger.Submit, err error) {
			if err != nil {
				done(api.Saved{}, err)
				return
			}
			g.propose(ledger.Command{Caller: &caller, Request: request, Submit: &submit}, g.saved(caller, submission.App, done))
		})
	})
}

// Try answers as Submit would, and saves nothing. The release need not be here.
func (g *Ground) Try(caller api.Caller, trial api.Trial, done func(api.Saved, error)) {
	submission := trial.Submission
	request := ledger.NewRequest(caller, submission.RequestID, submission)
	g.consider(caller, submission, request, done, func(submit ledger.Submit) {
		quote := func(submit ledger.Submit, err error) {
			if err != nil {
				done(api.Saved{}, err)
				return
			}
			draft, refusal := g.ledger.Draft(caller, submit, g.config.Node.Now().Unix())
			switch {
			case refusal == nil:
				done(g.view.For(caller).Quote(submission.App, draft), nil)
			case trial.Earnest:
				submit.Refused = refusal
				g.propose(ledger.Command{Caller: &caller, Request: request, Submit: &submit}, g.saved(caller, submission.App, done))
			default:
				done(api.Saved{}, refusal)
			}
		}
		if submission.Action == api.Deploy && g.config.Depot.Has(submission.Release) {
			g.measure(submit, quote)
			return
		}
		// What the ground lacks is new to every base, and most often all that is.
		submit.Measure.Size = max(trial.Size, 0)
		submit.Measure.Added = slices.Repeat([]int64{min(max(trial.Missing, 0), submit.Measure.Size)}, len(submit.Measure.Bases))
		quote(submit, nil)
	})
}

// consider answers a submission that is malformed or a retry, and otherwise
// prepares it for the ledger.
func (g *Ground) consider(caller api.Caller, submission api.Submission, request ledger.Request, done func(api.Saved, error), next func(ledger.Submit)) {
	if err := submission.Validate(); err != nil {
		g.loop.Post(func() { done(api.Saved{}, err) })
		return
	}
	g.read(func(err error) {
		if err != nil {
			done(api.Saved{}, err)
			return
		}
		if earlier, ok := g.ledger.Answered(request); ok {
			g.saved(caller, submission.App, done)(outcome(earlier))
			return
		}
		submit := ledger.Submit{Submission: submission}
		clusters, _ := g.ledger.Targets(submission)
		// The ledger does not check this, since its log may hold deploys from before the rule.
		submit.Refused = caller.CheckPrivilege(submission.App, submission.Spec, clusters)
		if submit.Specs, err = g.resolve(submission, clusters); err != nil {
			done(api.Saved{}, err)
			return
		}
		for _, cluster := range clusters {
			if pair := g.ledger.Pair(cluster, submission.App); pair != nil {
				if base, ok := pair.Base(); ok && !slices.Contains(submit.Measure.Bases, base) {
					submit.Measure.Bases = append(submit.Measure.Bases, base)
				}
			}
		}
		g.admit(submit, clusters, func(submit ledger.Submit, err error) {
			if err != nil {
				done(api.Saved{}, err)
				return
			}
			next(submit)
		})
	})
}

func (g *Ground) saved(caller api.Caller, app string, done func(api.Saved, error)) func(uint64, error) {
	return func(generation uint64, err error) {
		if err != nil {
			done(api.Saved{}, err)
			return
		}
		done(g.view.For(caller).Saved(app, generation), nil)
	}
}

// secure puts a deploy's release on a majority, as it must be before its
// intent enters the log.
func (g *Ground) secure(submit ledger.Submit, done func(ledger.Submit, error)) {
	if submit.Submission.Action != api.Deploy || submit.Refused != nil {
		done(submit, nil)
		return
	}
	release := submit.Submission.Release
	g.config.Depot.Secure(release, func(err error) {
		switch {
		case errors.Is(err, depot.ErrAbsent):
			done(submit, api.Errorf(api.Incomplete, "the ground does not have release %s; upload it first", release.Short()))
		case err != nil:
			done(submit, api.Errorf(api.Unavailable, "storing release %s on two replicas: %v", release.Short(), err))
		default:
			g.measure(submit, done)
		}
	})
}

func (g *Ground) measure(submit ledger.Submit, done func(ledger.Submit, error)) {
	g.config.Depot.Measure(submit.Submission.Release, submit.Measure.Bases, func(size int64, added []int64, err error) {
		if err != nil {
			done(submit, api.Errorf(api.Unavailable, "measuring release %s: %v", submit.Submission.Release.Short(), err))
			return
		}
		submit.Measure.Size, submit.Measure.Added = size, added
		done(submit, nil)
	})
}

// Steer pauses, resumes or hastens a generation, or opens its next wave.
func (g *Ground) Steer(caller api.Caller, steering api.Steering, done func(api.Saved, error)) {
	if err := steering.Validate(); err != nil {
		g.loop.Post(func() { done(api.Saved{}, err) })
		return
	}
	request := ledger.NewRequest(caller, steering.RequestID, steering)
	g.read(func(err error) {
		if err != nil {
			done(api.Saved{}, err)
			return
		}
		command, refusal := g.ledger.Pin(caller, steering)
		if _, repeated := g.ledger.Answered(request); refusal != nil && !repeated {
			done(api.Saved{}, refusal)
			return
		}
		command.Request = request
		g.propose(command, g.saved(caller, steering.App, done))
	})
}

// Ask saves a one-off request.
func (g *Ground) Ask(caller api.Caller, oneOff api.OneOff, done func(api.Request, error)) {
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, oneOff.RequestID, oneOff), Ask: &oneOff}, func(id uint64, err error) {
		if err != nil {
			done(api.Request{}, err)
			return
		}
		done(g.view.For(caller).Request(id), nil)
	})
}

// operate commits an operator's command that needs no preparing.
func (g *Ground) operate(caller api.Caller, command ledger.Command, done func(uint64, error)) {
	g.read(func(err error) {
		if err != nil {
			done(0, err)
			return
		}
		command.Caller = &caller
		g.propose(command, done)
	})
}
