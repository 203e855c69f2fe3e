package ground

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// examine finds out what the ledger needs to know of a submission. A dry run is not
// earnest, and needs no signature, since whoever reviews a change seldom has the key.
func examine(s *saving, next func(error)) {
	g, caller, submission, peers := s.g, s.caller, s.given.Submission, s.given.With
	if doubt := g.doubtStaged(caller, submission); doubt != nil {
		s.submit.Submission = submission
		next(doubt)
		return
	}
	// A target that is unknown now is refused even if the fleet gains it before the
	// command is applied: nothing would have been checked, or sealed, for it.
	clusters, unnamed := g.ledger.Targets(submission)
	reuses, running := submission.Reuses(), submission.Running
	if reuses && unnamed == nil {
		submission, unnamed = g.ledger.Reuse(submission, clusters)
	}
	submit := ledger.Submit{Submission: submission, By: caller.Name, Running: running, Reuses: reuses, RelayOrGround: slices.ContainsFunc(clusters, g.ledger.Fleet().IsRelayOrGround)}
	submit.Fingerprints, submit.OwnFingerprints = g.fingerprints(g.ledger, asComparable(caller, submission, clusters), clusters)
	// The ledger does not check these, since its log may hold deploys from before the rules.
	submit.Refused = cmp.Or(
		caller.CheckTargets(submission.App, clusters, submission.Targets.Clusters), unnamed, caller.CheckPrivilege(submission.App, submission.Spec, clusters), g.checkNeeds(caller, submission, peers),
		checkProject(g.ledger, submission, clusters), g.checkStaged(submission), checkRead(submission, clusters, s.given.Earnest), g.ledger.CheckPurge(submission, clusters),
		g.ledger.CheckLevels(submission, clusters), g.ledger.CheckLimits(submission, clusters), g.ledger.CheckCalendars(caller, submission, clusters),
		g.ledger.Allows(ledger.Command{Submit: &submit}), checkReleases(submission, clusters), g.checkAddresses(caller, submission, clusters, peers))
	var err error
	if submit.Refused == nil {
		submit.Specs, err = g.resolve(submission, clusters)
	}
	if err != nil {
		s.submit = submit
		next(err)
		return
	}
	if submit.Refused == nil && (submit.Specs != nil || submission.Spec.Derive() != spec.Derived{}) {
		submit = g.derive(submit, clusters, func(cluster string, app *spec.App) { app.Derived = app.Derive(submission.SecretNamesOn(cluster)...) })
	}
	if submit.Refused == nil {
		var refusal *api.Error
		if submit, refusal = g.approve(submit, clusters, reuses); s.given.Earnest || refusal == nil {
			submit.Refused = cmp.Or(refusal, g.checkReturn(caller, submit))
		} else {
			submit.Warnings.Add(api.Warning{Kind: api.WarnUnsigned, Message: refusal.Message})
		}
	}
	s.submit, s.clusters = withBases(g, submit, submission, clusters), clusters
	next(nil)
}

// withBases lists the releases that a submission's own are measured against, and the clusters that are away.
func withBases(g *Ground, submit ledger.Submit, submission api.Submission, clusters []string) ledger.Submit {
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
	return submit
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

func sealSecrets(s *saving, next func(error)) { s.g.seal(s.submit, s.keeping(next)) }
