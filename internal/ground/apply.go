package ground

import (
	"bytes"
	"cmp"
	"maps"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

var errLargeBatch = api.Errorf(api.Invalid, "one request may name %d apps", api.MaxBatch)

// Compare says where each of some deploys would change what is wanted. Their releases need not be here.
func (g *Ground) Compare(caller api.Caller, comparison api.Comparison, done func([]api.Difference, error)) {
	Read(g, caller, func(view status.View) ([]api.Difference, error) {
		if len(comparison.Deploys) > api.MaxBatch {
			return nil, errLargeBatch
		}
		differences := []api.Difference{}
		for _, deploy := range comparison.Deploys {
			difference := g.compare(caller, deploy)
			if difference.Refusal == nil {
				difference.Warnings = view.SpecWarnings(deploy.Spec)
			}
			differences = append(differences, difference)
		}
		return differences, nil
	}, done)
}

func (g *Ground) compare(caller api.Caller, deploy api.Submission) api.Difference {
	difference := api.Difference{App: deploy.App, Targeted: []string{}}
	deploy.Action = api.Deploy
	if err := deploy.Validate(); err != nil {
		difference.Refusal = api.Errorf(api.Invalid, "%v", err)
		return difference
	}
	// Only a deployer may ask, since the answer tells whether a guess at a secret is right.
	clusters, refusal := g.ledger.Targets(deploy)
	if difference.Refusal = cmp.Or(refusal, caller.Check(api.Deployer, deploy.App, clusters), g.checkOverrides(deploy)); difference.Refusal != nil {
		return difference
	}
	difference.Targeted, difference.Newest = clusters, g.ledger.Latest(deploy.App)
	prints, origins := g.fingerprints(deploy), map[uint64]ledger.Generation{}
	for _, cluster := range clusters {
		var step ledger.Step
		skippable := false
		if pair := g.ledger.Pair(cluster, deploy.App); pair != nil && g.ledger.Missed(pair) < pair.Newest().Generation {
			step = pair.Newest()
			skippable = !step.Required && !step.Settled() && !pair.Begun(step)
		}
		origin, read := origins[step.Origin]
		if !read {
			origin, _ = g.ledger.Generation(deploy.App, step.Origin)
			origins[step.Origin] = origin
		}
		site, _ := g.ledger.Fleet().Cluster(cluster)
		wanted := origin.SpecOn(cluster)
		// Secrets that were sealed before the ledger kept fingerprints are not known to be the same.
		sameSecrets := len(wanted.Sealed) == len(prints) && maps.Equal(origin.Fingerprints, prints)
		wanted.Sealed = nil
		release := deploy.ReleaseFor(cluster)
		sameRelease := release == step.Release || !release.IsZero() && release == origin.Sources[cluster]
		difference.Generation = max(difference.Generation, step.Generation)
		if step.Origin != 0 && sameSecrets && sameRelease && step.Version == deploy.Version && (!deploy.Required || !skippable) &&
			bytes.Equal(wire.Encode(wanted), wire.Encode(deploy.Spec.For(cluster, site.Labels))) {
			continue
		}
		if difference.Differing = append(difference.Differing, cluster); step.Action == api.Rollback || step.Action == api.Cancel {
			difference.TurnedBack = append(difference.TurnedBack, cluster)
		}
	}
	difference.Refusal = cmp.Or(caller.CheckPrivilege(deploy.App, deploy.Spec, difference.Differing), g.ledger.CheckLevels(deploy, difference.Differing))
	return difference
}

// fingerprints tell whether secrets have changed, which their sealed forms cannot.
// They are keyed, so that a backup of the ledger does not let anyone test guesses.
func (g *Ground) fingerprints(deploy api.Submission) map[string]digest.Short {
	if len(deploy.Secrets) == 0 {
		return nil
	}
	prints := map[string]digest.Short{}
	for name, value := range deploy.Secrets {
		prints[name] = g.config.Keys.Fingerprint(wire.Encode([]string{deploy.App, name, value}))
	}
	return prints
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
