package ground

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// resolve gives each target of a deploy its own values. It returns nil if one
// spec serves all. A privileged spec is tied to the targets that were checked for it.
func (g *Ground) resolve(submission api.Submission, clusters []string) (map[string]spec.App, error) {
	if refusal := g.checkClock(); refusal != nil {
		return nil, refusal
	}
	if !submission.DiffersByCluster() {
		return nil, nil
	}
	if submission.HasSecrets() {
		if refusal := cmp.Or(g.checkConfirmed(), g.checkKeys()); refusal != nil {
			return nil, refusal
		}
	}
	if refusal := checkOwnValues(g.ledger, submission, clusters); refusal != nil {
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
	// mostSeals bounds the time that one deploy's key exchanges take.
	mostSeals = 200_000
)

// seal seals a deploy's secrets to each target, so that the log never holds them
// in the clear. That takes a key exchange for each secret and target, and so is done off the loop.
func (g *Ground) seal(submit ledger.Submit, done func(ledger.Submit, error)) {
	submission, size, seals := submit.Submission, 0, 0
	for cluster := range submit.Specs {
		for name, value := range submission.SecretsOn(cluster) {
			size, seals = size+len(name)+len(value)+sealOverhead, seals+1
		}
	}
	if size == 0 {
		done(submit, nil)
		return
	}
	if most := mostSealed(g.ledger.Fleet().Level(spec.GroundName)); size > most || seals > mostSeals {
		done(submit, api.Errorf(api.Invalid, "sealed to each of %d clusters, the secrets pass the limit of %d MiB or %d values; deploy to fewer at a time", len(submit.Specs), most>>20, mostSeals))
		return
	}
	names, nodes := slices.Sorted(maps.Keys(submit.Specs)), map[string]contact.Node{}
	for _, name := range names {
		nodes[name] = g.ledger.Fleet().Node(name)
	}
	var failure error
	seal, charter := sealer(g), g.ledger.Fleet().Charter
	g.loop.Go(func() {
		for _, name := range names {
			app := submit.Specs[name]
			app.Sealed, failure = submission.SecretsOn(name).Seal(submission.App, func(label string, secret []byte) ([]byte, error) {
				return seal(nodes[name], label, secret)
			})
			submit.Specs[name] = app
			if failure == nil {
				continue
			}
			// The charter that names a new cluster, or its new key, may not have reached this replica.
			failure = api.Errorf(api.Unavailable, "%s: %v", name, failure)
			if site, _ := charter.Member(nodes[name]); keys.AwaitsTicket(site) {
				failure = api.Errorf(api.Conflict, "%s has no key to seal a secret to; first run `lodestar ticket %[1]s`", name)
			}
			return
		}
	}, func() { done(submit, failure) })
}

// checkOwnValues refuses a deploy whole if it lacks a value for any target.
func checkOwnValues(book *ledger.Ledger, submission api.Submission, clusters []string) *api.Error {
	for _, override := range submission.Spec.Overrides {
		named, _ := book.SplitRetired(override.Clusters)
		if _, refusal := book.Fleet().SelectFor(submission.App, api.Targets{Clusters: named}); refusal != nil {
			return api.Errorf(api.Invalid, "spec.overrides: %v", refusal)
		}
	}
	field := spec.OwnValue(submission.Spec)
	if field == "" && submission.ClusterSecrets == nil {
		return nil
	}
	for _, name := range clusters {
		if _, read := submission.ClusterSecrets[name]; !read && submission.ClusterSecrets != nil {
			return api.Errorf(api.Conflict, "%s is a target, but its own secrets were not read; repeat the deploy", name)
		}
		if field == "" {
			continue
		}
		cluster, _ := book.Fleet().Cluster(name)
		if err := spec.CheckOn(submission.Spec, name, cluster.Labels); err != nil {
			return api.Errorf(api.Invalid, "on %s: %v", name, err)
		}
	}
	return nil
}

// fingerprints tell whether secrets have changed, which their sealed forms cannot.
// They are keyed, so that a backup of the ledger does not let anyone test guesses.
func (g *Ground) fingerprints(book *ledger.Ledger, deploy api.Submission, clusters []string) (common ledger.Fingerprints, own map[string]ledger.Fingerprints) {
	// A cluster's name is among what is hashed, so nothing shows which clusters share a value.
	of := func(secrets spec.Secrets, where ...string) ledger.Fingerprints {
		prints := ledger.Fingerprints{}
		for name, value := range secrets {
			prints[name] = g.config.Keys.Fingerprint(wire.Encode(append([]string{deploy.App, name, value}, where...)))
		}
		return prints
	}
	if !deploy.HasSecrets() {
		return nil, nil
	}
	common, own = of(deploy.Secrets), map[string]ledger.Fingerprints{}
	for _, cluster := range clusters {
		if secrets := deploy.ClusterSecrets[cluster]; len(secrets) > 0 {
			own[cluster] = of(secrets, cluster)
		}
		if wanted := wantedInPlaceOfUnread(book, deploy, cluster); len(wanted) > 0 {
			own[cluster] = maps.Collect(maps.All(own[cluster]))
			maps.Copy(own[cluster], wanted)
		}
	}
	if len(own) > 0 {
		common[ledger.AllOwn] = digest.Of(wire.Encode(own)).Short()
	}
	return common, own
}

// asComparable has every secret unread, for a caller who may not test guesses at them.
func asComparable(caller api.Caller, deploy api.Submission, clusters []string) api.Submission {
	if !deploy.HasSecrets() || caller.MayGuess(deploy.App, clusters) {
		return deploy
	}
	unread := func(secrets spec.Secrets) spec.Secrets {
		secrets = maps.Clone(secrets)
		for name := range secrets {
			secrets[name] = spec.Unread
		}
		return secrets
	}
	deploy.Secrets, deploy.ClusterSecrets = unread(deploy.Secrets), maps.Clone(deploy.ClusterSecrets)
	for cluster, secrets := range deploy.ClusterSecrets {
		deploy.ClusterSecrets[cluster] = unread(secrets)
	}
	return deploy
}

// wantedInPlaceOfUnread has the fingerprints that a cluster has now, of the secrets that a dry run lacks.
func wantedInPlaceOfUnread(book *ledger.Ledger, deploy api.Submission, cluster string) ledger.Fingerprints {
	pair, secrets := book.Pair(cluster, deploy.App), deploy.SecretsOn(cluster)
	if pair == nil || !hasUnread(secrets) {
		return nil
	}
	wanted := book.OriginOf(cluster, deploy.App, pair.Newest()).FingerprintsOn(cluster)
	maps.DeleteFunc(wanted, func(name string, _ digest.Short) bool { return secrets[name] != spec.Unread })
	return wanted
}

func hasUnread(secrets spec.Secrets) bool {
	return slices.Contains(slices.Collect(maps.Values(secrets)), spec.Unread)
}

// checkRead refuses to save what only stands for a secret.
func checkRead(deploy api.Submission, clusters []string, earnest bool) *api.Error {
	if earnest && deploy.HasSecrets() && slices.ContainsFunc(clusters, func(cluster string) bool { return hasUnread(deploy.SecretsOn(cluster)) }) {
		return api.Errorf(api.Invalid, "a secret has not been read, which only a dry run allows")
	}
	return nil
}
