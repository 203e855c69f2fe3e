package ground

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
)

// Try answers as Submit would, and saves nothing. The release need not be here.
func (g *Ground) Try(caller api.Caller, trial api.Trial, done func(api.Saved, error)) {
	answerBy(g, caller, trial, done, validate, recall, prepareTrial, forecast)
}

// prepareTrial is prepare for releases that need not be here.
func prepareTrial(s *saving, next func(error)) { withChosenHotfix(s, prepareTrialAsGiven, next) }

func prepareTrialAsGiven(s *saving, next func(error)) {
	s.run(func(err error) {
		s.submit.With = s.given.With
		next(err)
	}, examine, sealSecrets, findHearing, findForeign, refuseForeignIfStored, foreseeRoom, estimateReleases)
}

func refuseForeignIfStored(s *saving, next func(error)) {
	if !s.given.Stored {
		next(nil)
		return
	}
	refuseForeign(s, next)
}

func foreseeRoom(s *saving, next func(error)) {
	s.g.checkRoom(s.submit, min(max(s.given.Missing, 0), release.MaxSize), func() {}, next)
}

func estimateReleases(s *saving, next func(error)) {
	switch {
	case s.given.Submission.Action != api.Deploy:
		next(nil)
	case s.given.Stored:
		inTurn(s.submit, s.submit.Submission.Uploads(), s.keeping(next), onItsClusters(s.g, s.submit.Submission, s.g.secure))
	default:
		inTurn(s.submit, s.submit.Submission.Uploads(), s.keeping(next), onItsClusters(s.g, s.submit.Submission, s.estimate))
	}
}

// estimate measures a release if the caller may use the one that is here, and otherwise takes the caller's word.
func (s *saving) estimate(submit ledger.Submit, id digest.Sum, done func(ledger.Submit, error)) {
	if submit.Refused == nil && !slices.Contains(s.foreign, id) && s.g.config.Depot.Has(id) {
		s.g.measure(submit, id, done)
		return
	}
	trial := s.given
	told := api.Sizes{Release: trial.Submission.Release, Size: trial.Size, Missing: trial.Missing, Added: trial.Added, Guess: trial.Guess}
	if at := slices.IndexFunc(trial.Further, func(sizes api.Sizes) bool { return sizes.Release == id }); at >= 0 {
		told = trial.Further[at]
	}
	measured, unknown := asTold(told, submit.Measure.Bases)
	measured, untold := toldOfNeighbours(s.g.ledger, s.caller, submit, told, measured)
	submit.Guessed = true
	submit.Measured(id, measured)
	if s.guessed == nil {
		s.guessed = slices.Concat(unknown, untold)
	}
	if s.guessedFor == nil {
		s.guessedFor = map[string][]string{}
	}
	if submit.Submission.OwnReleases {
		s.guessedFor[id.String()] = append(append([]string{}, unknown...), untold...)
	}
	done(submit, nil)
}

// asTold measures a release that is not here by its sender's word. For the bases
// that it returns, what the ground lacks had to stand in for what they lack.
func asTold(told api.Sizes, bases []digest.Sum) (measured depot.Measured, guessed []string) {
	measured.Size = min(max(told.Size, 0), release.MaxSize)
	for _, base := range bases {
		added, known := told.Added[base.String()]
		if !known {
			added = told.Missing
			if !base.IsZero() {
				guessed = append(guessed, base.String())
			}
		}
		added, bytes := min(max(added, 0), measured.Size), told.Guess.Install
		if !base.IsZero() {
			bytes = 0
			if known && told.Guess.Changed > 0 {
				bytes = depot.Work{Changed: told.Guess.Changed, Guess: told.Guess.Upgrade}.Scaled(added)
			}
			bytes = cmp.Or(told.Guess.From[base.String()], bytes)
		}
		measured.Added, measured.Guesses = append(measured.Added, added), append(measured.Guesses, min(max(bytes, 0), release.MaxSize))
	}
	return measured, guessed
}

// forecast answers with what the ledger would do. An earnest trial that is refused is saved as such, for the audit.
func forecast(s *saving, next func(error)) {
	g, submission := s.g, s.given.Submission
	if submission.RequestID != "" { // a change's member has none, and the rest of that change may mend its users
		s.submit.Refused = g.checkUsers(s.caller, s.submit, nil)
	}
	var refusal *api.Error
	targets, _ := g.ledger.Targets(submission)
	describe(g, s.caller, len(targets), func(view status.View) (quoted []api.Saved, _ error) {
		if s.isBrief(len(targets)) {
			quoted = make([]api.Saved, 1)
			quoted[0], refusal = status.OutlineTrial(view, s.submit)
		} else {
			quoted, refusal = view.Rehearse(s.submit)
		}
		return quoted, nil
	}, func(quoted []api.Saved, err error) {
		switch {
		case err != nil:
			next(err)
		case refusal == nil:
			quoted[0].Bases, quoted[0].OwnBases, quoted[0].Rivals = s.guessed, s.guessedFor, rivalsAmong(g.ledger, s.submit, s.guessed)
			g.foreseeRemoval(submission, withLargest(withWarnings(quoted[0], s.submit), s.submit.Largest), s.answering(next))
		case s.given.Earnest:
			s.submit.Refused = refusal
			s.propose(s.answering(next))
		default:
			next(refusal)
		}
	})
}
