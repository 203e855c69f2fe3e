package ground

import (
	"lodestar/api"
	"lodestar/internal/protocol/spec"
)

// resolve gives each target of a deploy its own values, and seals the secrets
// to it, so that the log never holds them in the clear. It returns nil if one
// spec serves all. A privileged spec is tied to the targets that were checked for it.
func (g *Ground) resolve(submission api.Submission, clusters []string) (map[string]spec.App, error) {
	if len(submission.Spec.Overrides)+len(submission.Secrets) == 0 && submission.Spec.Privilege() == "" {
		return nil, nil
	}
	if refusal := g.checkConfirmed(); refusal != nil && len(submission.Secrets) > 0 {
		return nil, refusal
	}
	fleet := g.ledger.Fleet()
	if refusal := g.checkOverrides(submission); refusal != nil {
		return nil, refusal
	}
	specs := map[string]spec.App{}
	for _, name := range clusters {
		cluster, _ := fleet.Cluster(name)
		app := submission.Spec.For(name, cluster.Labels)
		if len(submission.Secrets) > 0 {
			var err error
			app.Sealed, err = submission.Secrets.Seal(submission.App, func(label string, secret []byte) ([]byte, error) {
				return g.config.Keys.Seal(cluster.Node, label, secret)
			})
			if err != nil {
				// The charter that names a new cluster has not reached this replica.
				return nil, api.Errorf(api.Unavailable, "%s: %v", name, err)
			}
		}
		specs[name] = app
	}
	return specs, nil
}

func (g *Ground) checkOverrides(submission api.Submission) *api.Error {
	for _, override := range submission.Spec.Overrides {
		if _, refusal := g.ledger.Fleet().SelectFor(submission.App, api.Targets{Clusters: override.Clusters}); refusal != nil {
			return api.Errorf(api.Invalid, "spec.overrides: %v", refusal)
		}
	}
	return nil
}
