package ground

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// The sites check signatures for themselves. The ground's check only saves a round trip.

// signingRules include what the sites have given back since a restore, which the ledger may not have taken yet.
func (g *Ground) signingRules() signing.Rules {
	return g.config.Keys.Rules(slices.Concat(g.ledger.Fleet().Charter.Ground().Statements, g.config.Node.Revoked().Statements))
}

// approve gives each of a deploy's targets the signature that it will ask for.
func (g *Ground) approve(submit ledger.Submit, clusters []string, reuses bool) (ledger.Submit, *api.Error) {
	submission := submit.Submission
	if submission.Spec.Class() == "" && (!submission.Spec.IsFiles() || submission.Signature == nil) {
		return submit, nil
	}
	rules := g.signingRules()
	if !rules.Takes(submission.Spec) {
		return submit, nil
	}
	build, problem := rules.OpenBuild(submission.Signature)
	if refusal := g.checkKeys(); refusal != nil && problem == nil && !build.By.Is(rules.Root) {
		return submit, refusal
	}
	submit.SignedBy, problem = build.By.Name, cmp.Or(problem, build.CheckLayers())
	advice := "Run `lodestar sign FILE --key KEY` and deploy again, or set LODESTAR_SIGNING_KEY. KEY is a signer's SSH key, or the authority.key that init wrote"
	if reuses {
		advice = "A key signs nothing under --release, since only the ground would vouch for those files. Deploy from the artifact instead; it is not sent again"
	}
	if submission.Hotfix != nil && len(submission.Hotfix.AllReleases()) == 0 {
		problem, advice = errors.New("no signature covers whatever release a cluster runs"), "Give --hotfix the running release's artifact, and sign with --key; it is not sent again"
	}
	leaves, tree := map[string][]digest.Sum{}, signing.Tree{}
	if !build.Root.IsZero() {
		var all []digest.Sum
		for _, cluster := range clusters {
			leaves[cluster] = signing.Leaves(g.specFor(submission, cluster), submission.SecretNamesOn(cluster), submission.ReleaseFor(cluster), submission.Hotfix.ReleaseFor(cluster))
			all = append(all, leaves[cluster]...)
		}
		tree = signing.NewTree(all)
	}
	var refusal *api.Error
	submit = g.derive(submit, clusters, func(cluster string, app *spec.App) {
		release, secrets, build, err := submission.ReleaseFor(cluster), submission.SecretNamesOn(cluster), build, problem
		if !build.Root.IsZero() {
			build = build.For(tree, leaves[cluster])
		}
		if err == nil {
			err = build.Covers(submission.App, release, *app, secrets)
		}
		if fix := submission.Hotfix; err == nil && fix != nil && !fix.ReleaseFor(cluster).IsZero() {
			err = build.Covers(submission.App, fix.ReleaseFor(cluster), *app, secrets)
		}
		if err == nil {
			app.Signature = build.Signature
		} else if submission.Signature != nil || app.Class() != spec.Upgrades || !g.ledger.HasRun(cluster, submission.App, release) {
			refusal = unsigned(submission.App, submission.Spec, err, advice)
		} else {
			app.Signature = g.earlierSignature(rules, cluster, release, *app)
		}
	})
	return submit, refusal
}

// earlierSignature is one that covers an upgrade, from when the site ran that program. A node that loses its disk forgets that it did.
func (g *Ground) earlierSignature(rules signing.Rules, site string, release digest.Sum, upgrade spec.App) []byte {
	for step := range g.ledger.Runs(site, spec.SelfApp, release) {
		origin, _ := g.ledger.Generation(spec.SelfApp, step.Origin)
		upgrade.Signature = origin.SpecOn(site).Signature
		if rules.Check(spec.SelfApp, release, upgrade) == nil {
			return upgrade.Signature
		}
	}
	return nil
}

func unsigned(name string, app spec.App, cause error, advice string) *api.Error {
	why := "it replaces the nodes' own program"
	if app.Class() == spec.Privileged {
		why = app.Privilege()
	} else if app.IsFiles() {
		why = "a privileged app may use it"
	}
	return api.Errorf(api.Forbidden, "%s must be signed, since %s, and %v. %s", name, why, cause, advice)
}

// checkReturn refuses to go back to a privileged version that its cluster would refuse. An
// upgrade is not checked, since a node may return to any program that it has run.
func (g *Ground) checkReturn(caller api.Caller, submit ledger.Submit) *api.Error {
	if submit.Submission.Action != api.Rollback && submit.Submission.Action != api.Cancel {
		return nil
	}
	rules := g.signingRules()
	if !slices.Contains(rules.Policy.Signed, spec.Privileged) {
		return nil
	}
	draft, _ := g.ledger.Draft(caller, submit, g.config.Node.Now().Unix()) // the ledger will refuse it itself
	for _, pair := range draft.Pairs {
		step := pair.Newest()
		origin, _ := g.ledger.Generation(pair.App, step.Origin)
		app := origin.SpecOn(pair.Cluster)
		// Until a newer generation has succeeded, the cluster has the first of the steps as its last good one.
		if lastGood := pair.Steps[0]; app.Class() != spec.Privileged || lastGood.Origin == step.Origin && lastGood.Outcome.State == message.Running {
			continue
		}
		if err := rules.Check(pair.App, step.Release, app); err != nil {
			return unsigned(fmt.Sprintf("generation %d of %s", step.Origin, pair.App), app, err,
				"Deploy that version again from your own file and artifact, signed")
		}
	}
	return nil
}

// warnUnsigned is for the clusters where a privileged app's file changes nothing. What they run may be
// from before signatures were required, or its signer may have been revoked since.
func (g *Ground) warnUnsigned(book *ledger.Ledger, deploy api.Submission, difference *api.Difference) {
	if deploy.Spec.Class() != spec.Privileged {
		return
	}
	rules := g.config.Keys.Rules(book.Fleet().Charter.Ground().Statements)
	if !rules.Requires(deploy.Spec) {
		return
	}
	// Most clusters have the same version, and a check is slow.
	problems := map[digest.Sum]error{}
	for _, cluster := range difference.Targeted {
		if slices.Contains(difference.Differing, cluster) {
			continue
		}
		step := book.Pair(cluster, deploy.App).Newest()
		origin, _ := book.Generation(deploy.App, step.Origin)
		app := origin.SpecOn(cluster)
		problem, checked := problems[digest.Of(app.Signature)]
		if !checked {
			problem = rules.Check(deploy.App, step.Release, app)
			problems[digest.Of(app.Signature)] = problem
		}
		if problem != nil {
			text := fmt.Sprintf("it could not be rolled back to or restored, since %v; `lodestar deploy --key KEY` signs it", problem)
			difference.Warnings.Add(api.Warning{Kind: api.WarnUnsigned, Message: text}, cluster)
		}
	}
}

// Keys lists the signers, and finds a site's number for whoever would revoke it.
func (g *Ground) Keys(caller api.Caller, site string, done func(api.Keys, error)) {
	Read(g, caller, func(view status.View) (api.Keys, error) {
		fleet := view.Ledger.Fleet()
		rules := g.config.Keys.Rules(fleet.Charter.Ground().Statements)
		keys := api.Keys{Signed: append([]spec.Class{}, rules.Policy.Signed...), Retired: []string{}, Revoked: []uint32{}, Suspended: fleet.Suspension.Holds()}
		keys.Tickets, keys.Statements = amend.KeepsRolls(fleet.Charter.Ground()), wire.Encode(rules.Statements)
		for i, signer := range slices.Concat([]signing.Signer{rules.Root}, rules.Signers, rules.Revoked) {
			keys.Signers = append(keys.Signers, api.Signer{Name: signer.Name, Key: signer.Key, Fingerprint: signer.Fingerprint(), Revoked: i > len(rules.Signers)})
		}
		if caller.CheckAdmin() != nil { // sites' names are not for everyone
			return keys, nil
		}
		for _, member := range fleet.Former {
			keys.Retired = append(keys.Retired, member.Name)
		}
		for _, node := range fleet.Charter.Retired {
			keys.Revoked = append(keys.Revoked, uint32(node))
		}
		// A name that was given again is the present site's.
		for _, member := range slices.Concat(fleet.Former, fleet.Charter.Members) {
			if member.Name == site {
				keys.Node = uint32(member.Node)
			}
		}
		return keys, nil
	}, done)
}
