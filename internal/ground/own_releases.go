package ground

import (
	"maps"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
)

// releaseStep does something with one of a submission's releases.
type releaseStep = func(ledger.Submit, digest.Sum, func(ledger.Submit, error))

// onItsClusters shows a step only the targets that get each release, if every cluster has its own. Each release would
// otherwise be measured against every other cluster's, and a command for 1,500 sites would be too large to save.
// The first is still shown all, since the ledger takes its bases for all that the proposer knew of.
func onItsClusters(g *Ground, submission api.Submission, step releaseStep) releaseStep {
	if !submission.OwnReleases {
		return step
	}
	targets := map[digest.Sum][]string{}
	clusters, _ := g.ledger.Targets(submission)
	for _, cluster := range clusters {
		release := submission.ReleaseFor(cluster)
		targets[release] = append(targets[release], cluster)
		if fix := submission.Hotfix.ReleaseFor(cluster); !fix.IsZero() && fix != release {
			targets[fix] = append(targets[fix], cluster)
		}
	}
	return func(whole ledger.Submit, id digest.Sum, done func(ledger.Submit, error)) {
		if id == submission.Release || targets[id] == nil || whole.Refused != nil {
			step(whole, id, done)
			return
		}
		step(partFor(g, whole, targets[id]), id, func(part ledger.Submit, err error) {
			if whole.Specs == nil && (part.Specs != nil || part.Submission.Spec.Derived != whole.Submission.Spec.Derived) {
				whole.Specs = specsOf(whole, clusters)
			}
			if whole.Specs != nil {
				maps.Copy(whole.Specs, specsOf(part, targets[id]))
			}
			part.Submission, part.Specs, part.Measure, part.Away = whole.Submission, whole.Specs, whole.Measure, whole.Away
			done(part, err)
		})
	}
}

// partFor is a submission as far as it concerns some targets. It keeps its first release, so that no other is taken for that.
func partFor(g *Ground, submit ledger.Submit, clusters []string) ledger.Submit {
	releases := map[string]digest.Sum{}
	for _, cluster := range clusters {
		releases[cluster] = submit.Submission.ReleaseFor(cluster)
	}
	if submit.Specs != nil {
		submit.Specs = specsOf(submit, clusters)
	}
	if whole := submit.Submission.Hotfix; whole != nil && whole.Releases != nil {
		submit.Submission.Hotfix = new(*whole)
		submit.Submission.Hotfix.Releases = map[string]digest.Sum{}
		for _, cluster := range clusters {
			if fix, has := whole.Releases[cluster]; has {
				submit.Submission.Hotfix.Releases[cluster] = fix
			}
		}
	}
	submit.Submission.Targets, submit.Submission.Releases, submit.Measure, submit.Away = api.Targets{Clusters: clusters}, releases, ledger.Measure{}, nil
	return withBases(g, submit, submit.Submission, clusters)
}

// specsOf leaves out a cluster that has become a target since the specs were resolved. The ledger refuses that.
func specsOf(submit ledger.Submit, clusters []string) ledger.Specs {
	specs := ledger.Specs{}
	for _, cluster := range clusters {
		if own, resolved := submit.Specs[cluster]; resolved {
			specs[cluster] = own
		} else if submit.Specs == nil {
			specs[cluster] = submit.Submission.Spec
		}
	}
	return specs
}
