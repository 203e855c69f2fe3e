package ground

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Submit saves a generation. A deploy's release must be in some replica's depot.
func (g *Ground) Submit(caller api.Caller, submission api.Submission, done func(api.Saved, error)) {
	admit(g, submission, done, func(done func(api.Saved, error)) {
		redrafting(g.requestOf(caller, submission), done, func(request ledger.Request, done func(api.Saved, error)) {
			g.submit(caller, submission, request, done)
		})
	})
}

// requestOf identifies a submission both by what was chosen for it, and by its Choices.
func (g *Ground) requestOf(caller api.Caller, submission api.Submission) ledger.Request {
	request := g.exactRequestOf(caller, submission)
	if !submission.Choices.IsZero() {
		submission.Release, submission.Releases, submission.Sources, submission.Waves = submission.Choices, nil, nil, nil
		request.Given = g.exactRequestOf(caller, submission).Content
	}
	return request
}

// exactRequestOf tells submissions apart by their secrets too, which their encoding leaves out.
// The hash is keyed, so that the ledger gives no way to test a guess.
func (g *Ground) exactRequestOf(caller api.Caller, submission api.Submission) ledger.Request {
	submission = asGiven(submission)
	plain := ledger.NewRequest(caller, submission.RequestID, submission)
	if len(submission.Secrets) == 0 {
		return plain
	}
	request := ledger.NewRequest(caller, submission.RequestID, []any{submission, g.config.Keys.Fingerprint(wire.Encode(submission.Secrets))})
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

func (g *Ground) submit(caller api.Caller, submission api.Submission, request ledger.Request, done func(api.Saved, error)) {
	g.consider(caller, submission, request, done, func() {
		g.prepare(caller, submission, nil, func(submit ledger.Submit, err error) {
			if err != nil {
				done(api.Saved{}, err)
				return
			}
			submit.Refused = g.checkUsers(caller, submit, nil)
			g.propose(ledger.Command{Caller: &caller, Request: request, Submit: &submit}, g.saved(caller, submission.App, func(saved api.Saved, err error) {
				if err == nil {
					saved = withWarnings(saved, submit)
				}
				done(saved, err)
			}))
		})
	})
}

// prepare makes a submission ready for the log, with its releases on a majority. peers are the apps that are saved with it.
func (g *Ground) prepare(caller api.Caller, submission api.Submission, peers []string, done func(ledger.Submit, error)) {
	g.examine(caller, submission, peers, true, done, func(submit ledger.Submit, foreign []digest.Sum) {
		if len(foreign) > 0 {
			done(submit, errForeign(caller, foreign[0]))
			return
		}
		if submission.Action != api.Deploy {
			done(submit, nil)
			return
		}
		disown := func() {
			for _, release := range submission.Uploads() {
				g.config.Depot.Disown(release)
			}
		}
		g.checkRoom(submit, 0, disown, func(err error) {
			if err != nil {
				done(submit, err)
				return
			}
			g.secureAll(submit, g.secure, done)
		})
	})
}

// withWarnings adds what only the proposer knows.
func withWarnings(saved api.Saved, submit ledger.Submit) api.Saved {
	saved.Warnings = slices.Concat(saved.Warnings, submit.Warnings, status.HotfixWarnings(submit.Submission, saved))
	if saved.Follows != nil {
		saved.Notes = slices.Compact(slices.Sorted(slices.Values(submit.Notes)))
	}
	return saved
}

func errForeign(caller api.Caller, id digest.Sum) error {
	return api.Errorf(api.Incomplete, "release %s is neither one that %s has uploaded nor one of an app that it may deploy; upload it first", id.Short(), caller.Name)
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

// Try answers as Submit would, and saves nothing. The release need not be here.
func (g *Ground) Try(caller api.Caller, trial api.Trial, done func(api.Saved, error)) {
	admit(g, trial.Submission, done, func(done func(api.Saved, error)) {
		redrafting(g.requestOf(caller, trial.Submission), done, func(request ledger.Request, done func(api.Saved, error)) {
			g.try(caller, trial, request, done)
		})
	})
}

func (g *Ground) try(caller api.Caller, trial api.Trial, request ledger.Request, done func(api.Saved, error)) {
	submission := trial.Submission
	g.consider(caller, submission, request, done, func() {
		g.prepareTrial(caller, trial, func(submit ledger.Submit, guessed []string, err error) {
			if err != nil {
				done(api.Saved{}, err)
				return
			}
			if submission.RequestID != "" { // a change's member has none, and the rest of that change may mend its users
				submit.Refused = g.checkUsers(caller, submit, nil)
			}
			var refusal *api.Error
			targets, _ := g.ledger.Targets(submission)
			describe(g, caller, len(targets), func(view status.View) (quoted []api.Saved, _ error) {
				quoted, refusal = view.Rehearse(submit)
				return quoted, nil
			}, func(quoted []api.Saved, err error) {
				switch {
				case err != nil:
					done(api.Saved{}, err)
				case refusal == nil:
					quoted[0].Bases, quoted[0].Rivals = guessed, rivalsAmong(g.ledger, submit, guessed)
					g.foreseeRemoval(submission, withLargest(withWarnings(quoted[0], submit), submit.Largest), done)
				case trial.Earnest:
					submit.Refused = refusal
					g.propose(ledger.Command{Caller: &caller, Request: request, Submit: &submit}, g.saved(caller, submission.App, done))
				default:
					done(api.Saved{}, refusal)
				}
			})
		})
	})
}

// prepareTrial is prepare for releases that need not be here. guessed is as in asTold.
func (g *Ground) prepareTrial(caller api.Caller, trial api.Trial, done func(_ ledger.Submit, guessed []string, _ error)) {
	var guessed []string
	submission, finish := trial.Submission, func(submit ledger.Submit, err error) {
		submit.With = trial.With
		done(submit, guessed, err)
	}
	g.examine(caller, submission, trial.With, trial.Earnest, finish, func(submit ledger.Submit, foreign []digest.Sum) {
		sizes := append(slices.Clip(trial.Further), api.Sizes{Release: submission.Release, Size: trial.Size, Missing: trial.Missing, Added: trial.Added, Guess: trial.Guess})
		measure := func(submit ledger.Submit, id digest.Sum, done func(ledger.Submit, error)) {
			if submit.Refused == nil && !slices.Contains(foreign, id) && g.config.Depot.Has(id) {
				g.measure(submit, id, done)
				return
			}
			told := sizes[len(sizes)-1]
			if at := slices.IndexFunc(sizes, func(s api.Sizes) bool { return s.Release == id }); at >= 0 {
				told = sizes[at]
			}
			measured, unknown := asTold(told, submit.Measure.Bases)
			measured, untold := toldOfNeighbours(g.ledger, caller, submit, told, measured)
			submit.Guessed = true
			submit.Measured(id, measured)
			if guessed == nil {
				guessed = append(unknown, untold...)
			}
			done(submit, nil)
		}
		switch {
		case submission.Action != api.Deploy:
			finish(submit, nil)
			return
		case trial.Stored && len(foreign) > 0:
			finish(submit, errForeign(caller, foreign[0]))
			return
		case trial.Stored:
			measure = g.secure
		}
		g.checkRoom(submit, min(max(trial.Missing, 0), release.MaxSize), func() {}, func(err error) {
			if err != nil {
				finish(submit, err)
				return
			}
			inTurn(submit, submit.Submission.Uploads(), finish, measure)
		})
	})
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

// inTurn takes a submission through a step for each of some releases, until one fails.
func inTurn(submit ledger.Submit, releases []digest.Sum, done func(ledger.Submit, error), step func(ledger.Submit, digest.Sum, func(ledger.Submit, error))) {
	step(submit, releases[0], func(submit ledger.Submit, err error) {
		if err != nil || len(releases) == 1 {
			done(submit, err)
			return
		}
		inTurn(submit, releases[1:], done, step)
	})
}

// consider answers a submission that is malformed or a retry, and otherwise calls next once this replica is up to date.
func (g *Ground) consider(caller api.Caller, submission api.Submission, request ledger.Request, done func(api.Saved, error), next func()) {
	if err := submission.Validate(); err != nil {
		g.loop.Post(func() { done(api.Saved{}, err) })
		return
	}
	g.read(func(err error) {
		if err != nil {
			done(api.Saved{}, err)
		} else if earlier, ok := g.ledger.Answered(request); ok {
			g.saved(caller, submission.App, done)(outcome(earlier))
		} else {
			next()
		}
	})
}

// examine finds out what the ledger needs to know of a submission, and its foreign releases. A dry run
// is not earnest, and needs no signature, since whoever reviews a change seldom has the key.
func (g *Ground) examine(caller api.Caller, submission api.Submission, peers []string, earnest bool, fail func(ledger.Submit, error), next func(ledger.Submit, []digest.Sum)) {
	if doubt := g.doubtStaged(caller, submission); doubt != nil {
		fail(ledger.Submit{Submission: submission}, doubt)
		return
	}
	// A target that is unknown now is refused even if the fleet gains it before the
	// command is applied: nothing would have been checked, or sealed, for it.
	clusters, unnamed := g.ledger.Targets(submission)
	reuses, running := submission.Reuses(), submission.Running
	if reuses && unnamed == nil {
		submission, unnamed = g.ledger.Reuse(submission, clusters)
	}
	submit := ledger.Submit{Submission: submission, Running: running, Fingerprints: g.fingerprints(submission), RelayOrGround: slices.ContainsFunc(clusters, g.ledger.Fleet().IsRelayOrGround)}
	// The ledger does not check these, since its log may hold deploys from before the rules.
	submit.Refused = cmp.Or(
		caller.CheckTargets(submission.App, clusters, submission.Targets.Clusters), unnamed, caller.CheckPrivilege(submission.App, submission.Spec, clusters), g.checkNeeds(caller, submission, peers),
		g.checkStaged(submission), g.ledger.CheckPurge(submission, clusters),
		g.ledger.CheckLevels(submission, clusters), g.ledger.CheckLimits(submission, clusters), g.ledger.CheckCalendars(caller, submission, clusters),
		g.ledger.Allows(ledger.Command{Submit: &submit}), checkReleases(submission, clusters), g.checkAddresses(caller, submission, clusters, peers))
	var err error
	if submit.Refused == nil {
		submit.Specs, err = g.resolve(submission, clusters)
	}
	if err != nil {
		fail(submit, err)
		return
	}
	if secrets := slices.Collect(maps.Keys(submission.Secrets)); submit.Refused == nil && (submit.Specs != nil || submission.Spec.Derive() != spec.Derived{}) {
		submit = g.derive(submit, clusters, func(_ string, app *spec.App) { app.Derived = app.Derive(secrets...) })
	}
	if submit.Refused == nil {
		var refusal *api.Error
		if submit, refusal = g.approve(submit, clusters, reuses); earnest || refusal == nil {
			submit.Refused = cmp.Or(refusal, g.checkReturn(caller, submit))
		} else {
			submit.Warnings.Add(api.Warning{Kind: api.WarnUnsigned, Message: refusal.Message})
		}
	}
	for _, cluster := range clusters {
		var base digest.Sum
		if pair := g.ledger.Pair(cluster, submission.App); pair != nil {
			base, _ = pair.Base()
			if len(pair.Steps) > 1 && g.away(cluster) {
				submit.Away = append(submit.Away, cluster)
			}
		}
		if !slices.Contains(submit.Measure.Bases, base) {
			submit.Measure.Bases = append(submit.Measure.Bases, base)
		}
	}
	submit.Measure.Bases = g.withHeldBases(submit.Measure.Bases, submission.App, clusters)
	submit.Measure.Bases = g.withHotfixBases(submit.Measure.Bases, submission, clusters)
	g.seal(submit, func(submit ledger.Submit, err error) {
		if err != nil {
			fail(submit, err)
			return
		}
		g.hear(submit, clusters, func(submit ledger.Submit) {
			g.foreign(caller, submit, func(foreign []digest.Sum) { next(submit, foreign) })
		})
	})
}

// withHotfixBases adds the releases that a submission's fixes may have been built on, so that those are measured against them.
func (g *Ground) withHotfixBases(releases []digest.Sum, submission api.Submission, clusters []string) []digest.Sum {
	const latest = 6
	if len(submission.Hotfix.AllReleases()) == 0 {
		return releases
	}
	bases, _ := g.ledger.HotfixBases(ledger.Submit{Submission: submission, Guessed: true}, clusters, g.config.Node.Now().Unix()) // the ledger repeats a refusal
	for _, cluster := range clusters {
		if base := bases[cluster].Release; !base.IsZero() && !slices.Contains(releases, base) && g.ledger.Keeps(g.ledger.App(submission.App), base) {
			releases = append(releases, base)
		}
	}
	if app := g.ledger.App(submission.App); app != nil {
		releases = append(releases, slices.DeleteFunc(slices.Clone(app.Offered[max(0, len(app.Offered)-latest):]), func(id digest.Sum) bool { return slices.Contains(releases, id) })...)
	}
	return releases
}

// withHeldBases adds a few of the releases that clusters have while an upgrade travels, since a fix may be built on one.
func (g *Ground) withHeldBases(releases []digest.Sum, app string, clusters []string) []digest.Sum {
	most := len(releases) + 4
	for _, cluster := range clusters {
		if pair := g.ledger.Pair(cluster, app); pair != nil && len(releases) < most {
			if held, _, behind := pair.Behind(); behind && !slices.Contains(releases, held) {
				releases = append(releases, held)
			}
		}
	}
	return releases
}

func (g *Ground) away(cluster string) bool {
	fleet, now := g.ledger.Fleet(), g.config.Node.Now()
	arrives, planned := g.config.Node.Arrival(fleet.Spec.Ground.Node, fleet.Node(cluster), now)
	return !planned || arrives.Sub(now) > ledger.LongAbsence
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

// secureAll takes each release through a step that secures it. If that took so long that
// the first may be collected before the intent is saved, it secures them all again.
func (g *Ground) secureAll(submit ledger.Submit, step func(ledger.Submit, digest.Sum, func(ledger.Submit, error)), done func(ledger.Submit, error)) {
	began := g.loop.Elapsed()
	inTurn(submit, submit.Submission.Uploads(), func(submit ledger.Submit, err error) {
		if err == nil && submit.Refused == nil && g.loop.Elapsed()-began > loop.Wall(g.loop, depot.Grace/2) {
			g.secureAll(submit, g.replicate, done)
			return
		}
		done(submit, err)
	}, step)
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
