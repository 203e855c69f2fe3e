package ground

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Submit saves a generation. A deploy's release must be in some replica's depot.
func (g *Ground) Submit(caller api.Caller, submission api.Submission, done func(api.Saved, error)) {
	answerBy(g, caller, api.Trial{Submission: submission, Earnest: true}, done, validate, recall, prepare, proposeSaving)
}

// prepare makes a submission ready for the log, with its releases on a majority.
func prepare(s *saving, next func(error)) { withChosenHotfix(s, prepareAsGiven, next) }

func prepareAsGiven(s *saving, next func(error)) {
	s.run(next, examine, sealSecrets, findHearing, findForeign, refuseForeign, findRoom, secureReleases)
}

// saving is one attempt at a submission, on its way through a list of steps.
type saving struct {
	g       *Ground
	caller  api.Caller
	request ledger.Request
	// given is what the caller sent. Only a dry run has more than its Submission, With and Earnest.
	given api.Trial

	// The steps fill in the rest.

	// isNew is set once it is known to be well formed, and to have had no answer.
	isNew    bool
	submit   ledger.Submit
	clusters []string
	// foreign are the releases that the caller may not name, and guessed is as in asTold.
	foreign []digest.Sum
	guessed []string
	// guessedFor has those of each release, if every cluster has its own.
	guessedFor map[string][]string
	// answer ends the list, once a step has set it.
	answer *api.Saved
}

// saveStep calls next once, on the loop. An error ends the list.
type saveStep func(s *saving, next func(error))

func (s *saving) run(done func(error), steps ...saveStep) {
	if len(steps) == 0 || s.answer != nil {
		done(nil)
		return
	}
	steps[0](s, func(err error) {
		if err != nil {
			done(err)
			return
		}
		s.run(done, steps[1:]...)
	})
}

// keeping gives a callback that takes a changed submit, and goes on.
func (s *saving) keeping(next func(error)) func(ledger.Submit, error) {
	return func(submit ledger.Submit, err error) {
		s.submit = submit
		next(err)
	}
}

// answering gives a callback that takes the answer, and so ends the list.
func (s *saving) answering(next func(error)) func(api.Saved, error) {
	return func(saved api.Saved, err error) {
		s.answer = &saved
		next(err)
	}
}

// answerBy takes a submission through steps, the last of which must answer. It begins again if a change of the fleet overtakes it.
func answerBy(g *Ground, caller api.Caller, given api.Trial, done func(api.Saved, error), steps ...saveStep) {
	admit(g, given.Submission, done, func(done func(api.Saved, error)) {
		redrafting(g.requestOf(caller, given.Submission), done, func(request ledger.Request, done func(api.Saved, error)) {
			s := &saving{g: g, caller: caller, request: request, given: given}
			s.run(func(err error) {
				switch {
				case err == nil:
					done(*s.answer, nil)
				case s.isNew && given.Earnest:
					closeRequest(g, caller, request, err, s.saved(done))
				default:
					done(api.Saved{}, err)
				}
			}, steps...)
		})
	})
}

// validate refuses a malformed submission, and brings this replica up to date for any other.
func validate(s *saving, next func(error)) {
	if err := s.given.Submission.Validate(); err != nil {
		s.g.loop.Post(func() { next(err) })
		return
	}
	s.g.read(next)
}

// recall answers a retry as its first attempt was answered.
func recall(s *saving, next func(error)) {
	earlier, ok := s.g.ledger.Answered(s.request)
	if !ok {
		s.isNew = true
		next(nil)
		return
	}
	s.saved(s.answering(next))(outcome(earlier))
}

func refuseForeign(s *saving, next func(error)) {
	if len(s.foreign) == 0 {
		next(nil)
		return
	}
	next(api.Errorf(api.Incomplete, "release %s is neither one that %s has uploaded nor one of an app that it may deploy; upload it first", s.foreign[0].Short(), s.caller.Name))
}

func findRoom(s *saving, next func(error)) {
	s.g.checkRoom(s.submit, 0, func() {
		for _, release := range s.given.Submission.Uploads() {
			s.g.config.Depot.Disown(release)
		}
	}, next)
}

func secureReleases(s *saving, next func(error)) {
	if s.given.Submission.Action != api.Deploy {
		next(nil)
		return
	}
	s.g.secureAll(s.submit, s.g.secure, s.keeping(next))
}

func proposeSaving(s *saving, next func(error)) {
	s.submit.Refused = s.g.checkUsers(s.caller, s.submit, nil)
	s.propose(func(saved api.Saved, err error) { s.answering(next)(withWarnings(saved, s.submit), err) })
}

func (s *saving) propose(done func(api.Saved, error)) {
	s.g.propose(ledger.Command{Caller: &s.caller, Request: s.request, Submit: &s.submit}, s.saved(done))
}

// saved is Ground.saved, unless the caller prefers a brief answer to a wait for very many forecasts.
func (s *saving) saved(done func(api.Saved, error)) func(uint64, error) {
	g, app := s.g, s.given.Submission.App
	return func(generation uint64, err error) {
		if err == nil {
			err = checkOwnValuesRepeated(g, s.given.Submission, generation)
		}
		if saved, _ := g.ledger.Generation(app, generation); err == nil && s.isBrief(len(saved.Clusters)) {
			done(status.Outline(g.view.For(s.caller), app, generation), nil)
			return
		}
		g.saved(s.caller, app, done)(generation, err)
	}
}

func (s *saving) isBrief(targets int) bool {
	return s.given.Submission.Brief && targets > mostForecastUnasked
}

func (g *Ground) saved(caller api.Caller, app string, done func(api.Saved, error)) func(uint64, error) {
	return func(generation uint64, err error) {
		if err != nil {
			done(api.Saved{}, err)
			return
		}
		saved, _ := g.ledger.Generation(app, generation)
		describe(g, caller, len(saved.Clusters), func(view status.View) (api.Saved, error) {
			return withLargest(view.Saved(app, generation), view.Ledger.LargestFiles(app, generation)), nil
		}, done)
	}
}

// withWarnings adds what only the proposer knows.
func withWarnings(saved api.Saved, submit ledger.Submit) api.Saved {
	saved.Warnings = slices.Concat(saved.Warnings, submit.Warnings, status.HotfixWarnings(submit.Submission, saved))
	if saved.Follows != nil {
		saved.Notes = slices.Compact(slices.Sorted(slices.Values(submit.Notes)))
	}
	return saved
}

// withLargest adds the files that were guessed to cost the most, for targets whose patches are not made yet.
func withLargest(saved api.Saved, largest []depot.Cost) api.Saved {
	for i := range saved.Clusters {
		if forecast := &saved.Clusters[i].Forecast; forecast.Estimated && len(largest) > 0 {
			forecast.Dearest = status.Costs(largest)
		}
	}
	return saved
}

// requestOf identifies a submission both by what was chosen for it, and by its Choices.
func (g *Ground) requestOf(caller api.Caller, submission api.Submission) ledger.Request {
	request := g.exactRequestOf(caller, submission)
	if !submission.Choices.IsZero() {
		submission.Release, submission.Releases, submission.Sources, submission.Waves = submission.Choices, nil, nil, nil
		if submission.ClusterSecrets != nil { // checkOwnValuesRepeated compares them
			submission.ClusterSecrets = spec.ClusterSecrets{}
		}
		if fix := submission.Hotfix; submission.OwnReleases && len(fix.AllReleases()) > 0 { // and these
			submission.Hotfix = &api.Hotfix{Release: submission.Choices, BuiltOn: fix.BuiltOn, Bases: fix.Bases}
		}
		request.Given = g.exactRequestOf(caller, submission).Content
	}
	return request
}

// exactRequestOf tells submissions apart by their secrets too, which their encoding leaves out.
// The hash is keyed, so that the ledger gives no way to test a guess.
func (g *Ground) exactRequestOf(caller api.Caller, submission api.Submission) ledger.Request {
	submission = asGiven(submission)
	plain := ledger.NewRequest(caller, submission.RequestID, submission)
	if !submission.HasSecrets() {
		return plain
	}
	secrets := wire.Encode(submission.Secrets)
	if submission.ClusterSecrets != nil {
		secrets = append(secrets, wire.Encode(submission.ClusterSecrets)...)
	}
	request := ledger.NewRequest(caller, submission.RequestID, []any{submission, g.config.Keys.Fingerprint(secrets)})
	request.Former = plain.Content
	return request
}

// asGiven puts its source in the place of each release that was derived from one. That
// depends on a cluster's architectures, level and room, which may change before a retry.
func asGiven(submission api.Submission) api.Submission {
	if len(submission.Sources) == 0 {
		return submission
	}
	given := map[string]digest.Sum{}
	maps.Copy(given, submission.Releases)
	maps.Copy(given, submission.Sources)
	submission.Release, submission.Releases, submission.Sources = given[slices.Min(slices.Collect(maps.Keys(given)))], given, nil
	if len(submission.AllReleases()) == 1 {
		submission.Releases = nil
	}
	return submission
}
