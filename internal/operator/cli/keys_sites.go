package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

const signersKey = "a signer's key"

// siteChange is what the commands that change sites' keys share.
type siteChange struct{ oldPackages bool }

func (c *siteChange) bind(command *cobra.Command) {
	// Off because such a site, once every disk is wiped, can be brought back only by a visit; give it after
	// a theft, or once the packages are new. Its gain was not measured; see journal/joining.md.
	command.Flags().BoolVar(&c.oldPackages, "despite-old-packages", false, "go on although a package from before 4.0 may be installed, which can follow no change of keys")
}

// draft words one statement for each site.
func (c *siteChange) draft(ctx context.Context, client *api.Client, query api.KeyQuery, word func(siteRoll) (signing.KeyChange, error)) (draft keyDraft, _ error) {
	_, sites, err := readRolls(ctx, client, query)
	if err != nil {
		return draft, err
	}
	for _, site := range sites {
		change, err := word(site)
		if err != nil {
			return draft, exit.BadInput.Errorf("%s: %s", site.Site, plain(err.Error()))
		}
		ends := change.Rotation > 0 || len(change.Revoke)+len(change.Members) > 0
		if ends && !site.Drawn && len(site.Upgraded) > 0 && !c.oldPackages {
			return draft, exit.Refused.Errorf("this ends the key that init wrote for %s, which is all that a package from before 4.0 knows. One may still be installed at %s, "+
				"which then could not come back from the loss of all its data. Install a newer package there, or accept that, and give --despite-old-packages", site.Site, someOf(site.Upgraded))
		}
		draft.warnings = append(draft.warnings, describeEffect(site, change)...)
		if site.roll.Ground && !ends {
			draft.byRoot = func(root keys.Authority) []signing.Claim { return handBack(root, site.roll, change.Grants) }
		}
		draft.claims = append(draft.claims, signing.Claim{Keys: &change})
	}
	return draft, nil
}

func describeEffect(site siteRoll, change signing.KeyChange) (warnings []string) {
	effect := site.roll.EffectOf(change)
	warn := func(format string, args ...any) {
		warnings = append(warnings, site.Site+": "+fmt.Sprintf(format, args...))
	}
	for _, grant := range effect.Stay {
		warn("%s, stays good; revoke it too if you do not know it, or if it was on a stolen computer", grant.Describe())
	}
	if len(change.Members) > 0 && site.entry.Role == message.Cluster && site.roll.Derived {
		warn("the agents that init wrote stay members; revoke any that was on a stolen computer, as %s/init/machine/N", site.Site)
	}
	mayBeOld := !site.entry.AdmitsByKey() || slices.Contains(site.Upgraded, site.Site)
	switch {
	case site.roll.Ground && len(effect.Shared) > 0:
		warn("a copy of %s has the certificate of its replacement, and stays a member until you raise the ground's lanKeyVersion", strings.Join(effect.Shared, " or "))
	case site.entry.Role == message.Cluster && len(effect.Shared) > 0:
		warn("a copy of %s has the certificate of its replacement, which init's agents and any node that runs 4.0 take until you raise the site's lanKeyVersion", strings.Join(effect.Shared, " or "))
	case site.entry.Role == message.Cluster && site.roll.Derived && len(change.Revoke) > 0 && mayBeOld:
		warn("a node there that runs 4.0, or has a package from before that, still admits a copy of what init wrote for its present controllers")
	}
	return warnings
}

// handBack gives the replicas that are approved the ground's earlier keys, to which its webhooks are sealed.
func handBack(root keys.Authority, ground signing.Roll, approved []signing.Grant) []signing.Claim {
	var members []signing.Key
	for _, grant := range approved {
		if grant.Kind == signing.Member {
			members = append(members, grant.Key)
		}
	}
	handed, holds := root.HandBack(ground, members)
	if !holds || len(members) == 0 {
		return nil
	}
	return []signing.Claim{{SiteKey: &handed}}
}

func newRotate(term *terminal) *cobra.Command {
	var change siteChange
	var query api.KeyQuery
	command := &cobra.Command{
		Use: "rotate (SITE... | -l KEY=VALUE) --key KEY", Short: "Give sites new keys, over the link",
		Example: `  lodestar keys rotate aurora --key ~/.ssh/ops`,
	}
	change.bind(command)
	bindSiteLabels(command, &query)
	return keyChange(term, command, signersKey, func(ctx context.Context, client *api.Client, args []string) (keyDraft, error) {
		query.Sites = args
		return change.draft(ctx, client, query, func(site siteRoll) (signing.KeyChange, error) { return site.roll.Rotate(), nil })
	})
}

// bindSiteLabels is for a command whose arguments are sites, for which labels may stand.
func bindSiteLabels(command *cobra.Command, query *api.KeyQuery) {
	command.Flags().VarP((*labels)(&query.Labels), "selector", "l", "the clusters with all these labels")
	command.Args = func(_ *cobra.Command, args []string) error {
		if len(args)+len(query.Labels) == 0 {
			return exit.BadInput.Errorf("name a site, or give -l")
		}
		return nil
	}
}

// bySite splits arguments of the form SITE/NAME.
func bySite(args []string) (api.KeyQuery, map[string][]string, error) {
	named := map[string][]string{}
	for _, arg := range args {
		site, name, _ := strings.Cut(arg, "/")
		if name == "" {
			return api.KeyQuery{}, nil, exit.BadInput.Errorf("%q is not SITE/NAME or SITE/KEY; `lodestar keys SITE` lists those", arg)
		}
		named[site] = append(named[site], name)
	}
	return api.KeyQuery{Sites: slices.Sorted(maps.Keys(named))}, named, nil
}

func newApprove(term *terminal) *cobra.Command {
	command := &cobra.Command{
		Use: "approve SITE/KEY... --key KEY", Short: "Grant keys that are pending", Args: cobra.MinimumNArgs(1),
		Example: `  lodestar keys approve aurora/controller/1 --key ~/.ssh/ops`,
	}
	return keyChange(term, command, signersKey, func(ctx context.Context, client *api.Client, args []string) (keyDraft, error) {
		query, named, err := bySite(args)
		if err != nil {
			return keyDraft{}, err
		}
		return new(siteChange).draft(ctx, client, query, func(site siteRoll) (signing.KeyChange, error) {
			var pending []signing.Key
			for _, name := range named[site.Site] {
				found := site.roll.Find(name, func(e signing.Entry) bool { return !e.Good && !e.Revoked })
				if len(found) > 1 {
					return signing.KeyChange{}, signing.Ambiguous(name, found)
				} else if len(found) == 0 {
					return signing.KeyChange{}, fmt.Errorf("no pending key is called %q", name)
				}
				pending = append(pending, found[0].Key)
			}
			return site.roll.Approve(pending...)
		})
	})
}

func newRevokeKey(term *terminal) *cobra.Command {
	var change siteChange
	var chosen renewal
	var superseded, derived bool
	command := &cobra.Command{
		Use: "revoke (SITE/NAME... | SITE | SIGNER) --key KEY", Short: "Shut out a stolen node, ticket, site or signer, for good", Args: cobra.MinimumNArgs(1),
		Example: `  lodestar keys revoke aurora/controller/1 --key ~/.ssh/ops
  lodestar keys revoke aurora --superseded --key ~/.ssh/ops
  lodestar keys revoke ops --key fleet/authority.key --renew all`,
	}
	change.bind(command)
	chosen.bind(command)
	command.Flags().BoolVar(&superseded, "superseded", false, "revoke only the keys that the sites' members have replaced")
	command.Flags().BoolVar(&derived, "derived", false, "revoke only the key that init wrote for the sites")
	command.MarkFlagsMutuallyExclusive("superseded", "derived", "renew")
	return keyChange(term, command, "a signer's key, or to revoke a signer, "+rootsKey, func(ctx context.Context, client *api.Client, args []string) (keyDraft, error) {
		switch {
		case superseded:
			return change.draft(ctx, client, api.KeyQuery{Sites: args}, func(site siteRoll) (signing.KeyChange, error) { return site.roll.RevokeSuperseded() })
		case derived:
			return change.draft(ctx, client, api.KeyQuery{Sites: args}, revokeDerived)
		case len(args) == 1 && (!strings.Contains(args[0], "/") || strings.HasPrefix(args[0], "SHA256:")):
			return revokeWhole(ctx, client, args[0], chosen)
		}
		query, named, err := bySite(args)
		if err != nil {
			return keyDraft{}, err
		}
		return change.draft(ctx, client, query, func(site siteRoll) (signing.KeyChange, error) {
			return site.roll.RevokeNamed(named[site.Site], site.entry.AdmitsByKey())
		})
	})
}

func revokeDerived(site siteRoll) (signing.KeyChange, error) {
	if !site.roll.Derived {
		return signing.KeyChange{}, fmt.Errorf("it was added by ticket, and has no derived key")
	}
	return site.roll.Revoke(site.roll.Key)
}

// revokeWhole is for a site or a signer.
func revokeWhole(ctx context.Context, client *api.Client, name string, chosen renewal) (keyDraft, error) {
	keys, err := client.Keys(ctx, name)
	if err != nil {
		return keyDraft{}, err
	}
	switch at := findSigner(keys, name); {
	case at > 0 && keys.Node != 0:
		return keyDraft{}, exit.BadInput.Errorf("%s is both a site and a signer; give %s for the signer, or revoke that signer first", name, keys.Signers[at].Fingerprint)
	case at > 0:
		return chosen.revoke(ctx, client, keys, keys.Signers[at])
	case keys.Node != 0:
		return keyDraft{claims: []signing.Claim{{ShutOut: &signing.ShutOut{Fleet: keys.Signers[0].Fingerprint, Node: contact.Node(keys.Node)}}}}, nil
	default:
		return keyDraft{}, noSigner(at, name)
	}
}
