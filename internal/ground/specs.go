package ground

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// resolve gives each target of a deploy its own values. It returns nil if one
// spec serves all. A privileged spec is tied to the targets that were checked for it.
func (g *Ground) resolve(submission api.Submission, clusters []string) (map[string]spec.App, error) {
	if refusal := g.checkClock(); refusal != nil {
		return nil, refusal
	}
	if len(submission.Spec.Overrides)+len(submission.Secrets) == 0 && submission.Spec.Privilege() == "" {
		return nil, nil
	}
	if len(submission.Secrets) > 0 {
		if refusal := cmp.Or(g.checkConfirmed(), g.checkKeys()); refusal != nil {
			return nil, refusal
		}
	}
	if refusal := checkOverrides(g.ledger, submission); refusal != nil {
		return nil, refusal
	}
	specs := map[string]spec.App{}
	for _, name := range clusters {
		cluster, _ := g.ledger.Fleet().Cluster(name)
		specs[name] = submission.Spec.For(name, cluster.Labels)
	}
	return specs, nil
}

const (
	// sealOverhead is the least that sealing adds to a secret.
	sealOverhead = 48
	// mostSealed bounds one deploy's sealed secrets, and so the time that its key exchanges take.
	mostSealed = 8 << 20
)

// seal seals a deploy's secrets to each target, so that the log never holds them
// in the clear. That takes a key exchange for each secret and target, and so is done off the loop.
func (g *Ground) seal(submit ledger.Submit, done func(ledger.Submit, error)) {
	submission, size := submit.Submission, 0
	for name, value := range submission.Secrets {
		size += (len(name) + len(value) + sealOverhead) * len(submit.Specs)
	}
	if size == 0 {
		done(submit, nil)
		return
	}
	if size > mostSealed {
		done(submit, api.Errorf(api.Invalid, "sealed to each of %d clusters, the secrets take more than the limit of %d MiB; deploy to fewer at a time", len(submit.Specs), mostSealed>>20))
		return
	}
	names, nodes := slices.Sorted(maps.Keys(submit.Specs)), map[string]contact.Node{}
	for _, name := range names {
		nodes[name] = g.ledger.Fleet().Node(name)
	}
	var failure error
	g.loop.Go(func() {
		for _, name := range names {
			app := submit.Specs[name]
			app.Sealed, failure = submission.Secrets.Seal(submission.App, func(label string, secret []byte) ([]byte, error) {
				return g.config.Keys.Seal(nodes[name], label, secret)
			})
			submit.Specs[name] = app
			if failure != nil {
				// The charter that names a new cluster has not reached this replica.
				failure = api.Errorf(api.Unavailable, "%s: %v", name, failure)
				return
			}
		}
	}, func() { done(submit, failure) })
}

func checkOverrides(book *ledger.Ledger, submission api.Submission) *api.Error {
	for _, override := range submission.Spec.Overrides {
		named, _ := book.SplitRetired(override.Clusters)
		if _, refusal := book.Fleet().SelectFor(submission.App, api.Targets{Clusters: named}); refusal != nil {
			return api.Errorf(api.Invalid, "spec.overrides: %v", refusal)
		}
	}
	return nil
}
