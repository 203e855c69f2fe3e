package ground

import (
	"cmp"
	"maps"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
)

// checkOwnValuesRepeated refuses to answer for a generation that gave any of a deploy's targets another artifact or secret of
// its own. A request's identity leaves those out, since a retry has more or fewer if a cluster has gained or lost the label.
func checkOwnValuesRepeated(g *Ground, deploy api.Submission, number uint64) error {
	if !deploy.OwnReleases && deploy.ClusterSecrets == nil {
		return nil
	}
	saved, _ := g.ledger.Generation(deploy.App, number)
	_, secrets := g.fingerprints(g.ledger, deploy, saved.Clusters)
	for _, cluster := range saved.Clusters {
		if _, read := deploy.ClusterSecrets[cluster]; read && !maps.Equal(secrets[cluster], saved.OwnFingerprints[cluster]) {
			return ledger.ErrOtherRequest
		}
		if deploy.OwnReleases && deploy.Hotfix != nil && !deploy.Hotfix.ReleaseFor(cluster).IsZero() {
			if first, _ := g.ledger.Step(cluster, deploy.App, number-1); first.Hotfix != nil && first.Release != deploy.Hotfix.ReleaseFor(cluster) {
				return ledger.ErrOtherRequest
			}
		}
		if given := cmp.Or(deploy.Sources[cluster], deploy.Releases[cluster]); deploy.OwnReleases && !given.IsZero() {
			if step, _ := g.ledger.Step(cluster, deploy.App, number); given != cmp.Or(saved.Sources[cluster], step.Release) {
				return ledger.ErrOtherRequest
			}
		}
	}
	return nil
}
