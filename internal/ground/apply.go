package ground

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

var errLargeBatch = api.Errorf(api.Invalid, "one request may name %d apps", api.MaxBatch)

// Compare says where each of some deploys would change what is wanted. Their releases need not be here.
func (g *Ground) Compare(caller api.Caller, comparison api.Comparison, done func([]api.Difference, error)) {
	var doubtful []checkouts
	note := func(pair checkouts) bool {
		if !slices.Contains(doubtful, pair) {
			doubtful = append(doubtful, pair)
		}
		return false
	}
	// Manifests are read off the loop, so a first pass finds out which are needed.
	g.compareAll(caller, comparison, note, func(differences []api.Difference, err error) {
		g.sameCommits(doubtful, func(same []checkouts) {
			if len(same) == 0 {
				done(differences, err)
			} else {
				g.compareAll(caller, comparison, func(pair checkouts) bool { return slices.Contains(same, pair) }, done)
			}
		})
	})
}

func (g *Ground) compareAll(caller api.Caller, comparison api.Comparison, sameCommit func(checkouts) bool, done func([]api.Difference, error)) {
	Read(g, caller, func(view status.View) ([]api.Difference, error) {
		if len(comparison.Deploys) > api.MaxBatch {
			return nil, errLargeBatch
		}
		differences := []api.Difference{}
		var batch []ledger.Proposal
		for _, deploy := range comparison.Deploys {
			difference := g.compare(view.Ledger, caller, deploy, sameCommit)
			if difference.Refusal == nil {
				addLostReleases(view, &difference)
				difference.Warnings = g.warningsOf(view, asComparable(caller, deploy, difference.Targeted), difference.Differing)
				g.warnUnsigned(view.Ledger, deploy, &difference)
				warnUnheard(view.Ledger, &difference)
				batch = append(batch, ledger.Proposal{App: deploy.App, Spec: deploy.Spec, Clusters: difference.Differing})
			}
			differences = append(differences, difference)
		}
		if app, refusal := view.Ledger.CheckTogether(batch); refusal != nil {
			differences[slices.IndexFunc(differences, func(d api.Difference) bool { return d.App == app })].Refusal = refusal
		}
		return differences, nil
	}, done)
}

func (g *Ground) warningsOf(view status.View, deploy api.Submission, clusters []string) api.Warnings {
	warnings := view.SpecWarnings(deploy.Spec)
	next := ledger.Generation{Number: math.MaxUint64}
	next.Fingerprints, next.OwnFingerprints = g.fingerprints(view.Ledger, deploy, clusters)
	for _, cluster := range clusters {
		site, _ := view.Ledger.Fleet().Cluster(cluster)
		next.Spec = deploy.Spec.For(cluster, site.Labels)
		for _, warning := range view.SpreadWarnings(cluster, deploy.App, deploy.ReleaseFor(cluster), next) {
			warnings.Add(warning, cluster)
		}
	}
	return warnings
}

func (g *Ground) compare(book *ledger.Ledger, caller api.Caller, deploy api.Submission, sameCommit func(checkouts) bool) api.Difference {
	difference := api.Difference{App: deploy.App, Targeted: []string{}}
	deploy.Action = api.Deploy
	if err := deploy.Validate(); err != nil {
		difference.Refusal = api.Errorf(api.Invalid, "%v", err)
		return difference
	}
	deploy.Targets.Clusters, difference.Retired = book.SplitRetired(deploy.Targets.Clusters)
	if picksNone(book, deploy.Targets, difference.Retired) {
		// The empty name refuses one who may deploy the app nowhere.
		if refusal := caller.Check(api.Deployer, deploy.App, []string{""}); refusal != nil {
			return api.Difference{App: deploy.App, Targeted: []string{}, Refusal: refusal}
		}
		difference.Vacant, difference.Newest = true, book.Latest(deploy.App)
		difference.Refusal = api.Errorf(api.NotFound, "no cluster has those labels or names; `lodestar clusters` lists them")
		return difference
	}
	clusters, refusal := book.Targets(deploy)
	difference.Refusal = cmp.Or(refusal, caller.CheckTargets(deploy.App, clusters, deploy.Targets.Clusters), checkOwnValues(book, deploy, clusters))
	if difference.Refusal != nil {
		return difference
	}
	difference.Targeted, difference.Newest = clusters, book.Latest(deploy.App)
	var given ledger.Generation
	given.Fingerprints, given.OwnFingerprints = g.fingerprints(book, asComparable(caller, deploy, clusters), clusters)
	origins, halted := map[uint64]ledger.Generation{}, map[uint64]bool{}
	untried := map[string]uint64{}
	for _, cluster := range clusters {
		var step ledger.Step
		skippable, queued := false, false
		if pair := book.Pair(cluster, deploy.App); pair != nil && book.Missed(pair) < pair.Newest().Generation {
			step = pair.Newest()
			waits := !step.Settled() && !pair.Begun(step)
			skippable, queued = waits && !step.Required, waits && step.Queued
		}
		origin, read := origins[step.Origin]
		if !read {
			origin, _ = book.Generation(deploy.App, step.Origin)
			origins[step.Origin], halted[step.Origin] = origin, origin.Change != 0 && book.HaltedByGroup(deploy.App, origin)
		}
		site, _ := book.Fleet().Cluster(cluster)
		wanted, prints := origin.SpecOn(cluster), given.FingerprintsOn(cluster)
		// Secrets that were sealed before the ledger kept fingerprints are not known to be the same.
		sameSecrets := len(wanted.Sealed) == len(prints) && maps.Equal(origin.FingerprintsOn(cluster), prints)
		// What was saved below level 3 reads the same file in another way. That is no reason to run a job again.
		sameMeaning := len(wanted.Literal()) == 0 || wanted.RunsOnce()
		wanted.Sealed, wanted.Derived, wanted.Signature = nil, deploy.Spec.Derived, nil
		release := deploy.ReleaseFor(cluster)
		sameRelease := release == step.Release || !release.IsZero() && release == origin.Sources[cluster]
		difference.Generation = max(difference.Generation, step.Generation)
		sameSettings := sameSecrets && sameMeaning && step.Version == deploy.Version && (!deploy.Required || !skippable) &&
			bytes.Equal(wire.Encode(wanted), wire.Encode(deploy.Spec.For(cluster, site.Labels)))
		same := step.Certain().Origin != 0 && step.Settings == 0 && sameSettings && (sameRelease || sameCommit(checkouts{step.Release, release}))
		if !same && !sameRelease {
			untried[cluster] = 0
		} else if queued {
			untried[cluster] = step.Generation
		}
		if same && !wasLeftBehind(book, book.Pair(cluster, deploy.App), halted[step.Origin]) {
			if release != step.Release && book.Widened(book.Pair(cluster, deploy.App)) {
				difference.Widened = append(difference.Widened, cluster)
			}
			continue
		}
		difference.Differing = append(difference.Differing, cluster)
		if step.Action == api.Rollback || step.Action == api.Cancel {
			difference.TurnedBack = append(difference.TurnedBack, cluster)
		}
	}
	noteWaiting(book, deploy, untried, &difference)
	difference.Refusal = cmp.Or(caller.CheckPrivilege(deploy.App, deploy.Spec, difference.Differing), book.CheckLevels(deploy, difference.Differing),
		book.CheckLimits(deploy, difference.Differing))
	return difference
}

// picksNone reports whether targets are left with no cluster by the loss of labels, or by the retirement of all that they named.
func picksNone(book *ledger.Ledger, targets api.Targets, retired []string) bool {
	if len(retired) > 0 && len(targets.Clusters) == 0 {
		return true
	}
	_, unknownName := book.Fleet().Select(api.Targets{Clusters: targets.Clusters})
	_, unpicked := book.Fleet().Select(targets)
	return unknownName == nil && unpicked != nil
}

// Claim records which files some apps come from.
func (g *Ground) Claim(caller api.Caller, claims api.Claims, done func(error)) {
	refusal := (*api.Error)(nil)
	for _, claim := range claims.Claims {
		if err := spec.CheckAppName(claim.App); err != nil {
			refusal = api.Errorf(api.Invalid, "%v, not %q", err, claim.App)
		}
	}
	if len(claims.Claims) > api.MaxBatch {
		refusal = errLargeBatch
	}
	if refusal != nil {
		g.loop.Post(func() { done(refusal) })
		return
	}
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, claims.RequestID, claims), Claims: &claims}, func(_ uint64, err error) { done(err) })
}
