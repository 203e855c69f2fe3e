package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

const rootsKey = "the fleet's authority.key"

func newGrant(term *terminal) *cobra.Command {
	var name string
	command := &cobra.Command{
		Use: "grant FILE.pub --key authority.key", Short: "Let an SSH key sign builds, make tickets and revoke", Args: cobra.ExactArgs(1),
		Example: `  lodestar keys grant ops.pub --key fleet/authority.key`,
	}
	command.Flags().StringVar(&name, "name", "", "what to call the signer (default: the file's name)")
	return keyChange(term, command, rootsKey, func(_ context.Context, _ *api.Client, args []string) (keyDraft, error) {
		signer, err := config.ReadSigner(args[0])
		signer.Name = cmp.Or(name, signer.Name)
		return keyDraft{claims: []signing.Claim{{Grant: &signer}}}, err
	})
}

func newReplaceSigner(term *terminal) *cobra.Command {
	var name string
	var chosen renewal
	command := &cobra.Command{
		Use: "replace SIGNER FILE.pub --key authority.key", Short: "Revoke a signer, grant another, and renew what the first did", Args: cobra.ExactArgs(2),
		Example: `  lodestar keys replace ops new.pub --key fleet/authority.key --renew all`,
	}
	command.Flags().StringVar(&name, "name", "", "what to call the new signer (default: the file's name)")
	chosen.bind(command)
	return keyChange(term, command, rootsKey, func(ctx context.Context, client *api.Client, args []string) (keyDraft, error) {
		next, err := config.ReadSigner(args[1])
		if err != nil {
			return keyDraft{}, err
		}
		next.Name = cmp.Or(name, next.Name)
		keys, err := client.Keys(ctx, "")
		if err != nil {
			return keyDraft{}, err
		}
		at := findSigner(keys, args[0])
		if at <= 0 {
			return keyDraft{}, noSigner(at, args[0])
		}
		draft, err := chosen.revoke(ctx, client, keys, keys.Signers[at])
		draft.claims = append(draft.claims, signing.Claim{Grant: &next})
		return draft, err
	})
}

func findSigner(keys api.Keys, name string) int {
	return slices.IndexFunc(keys.Signers, func(s api.Signer) bool { return s.Name == name || s.Fingerprint == name })
}

func noSigner(at int, name string) error {
	if at == 0 {
		return exit.BadInput.Errorf("the root cannot be revoked; if authority.key is stolen, install a new fleet")
	}
	return exit.BadInput.Errorf("no site or signer that you may revoke is called %q; `lodestar keys` lists those that are revoked already", name)
}

// renewal chooses among what a signer has stated of sites' keys. The rest falls with the signer.
type renewal struct{ renew, except []string }

func (r *renewal) bind(command *cobra.Command) {
	command.Flags().Var((*names)(&r.renew), "renew", "which of the signer's tickets, approvals and revocations stay in force: all, none, or their IDs")
	command.Flags().Var((*names)(&r.except), "except", "IDs to leave out of --renew all")
}

// revoke has no default for the choice: to renew all could trust a thief's ticket, and to renew none would cut sites off.
func (r *renewal) revoke(ctx context.Context, client *api.Client, keys api.Keys, whom api.Signer) (keyDraft, error) {
	signer := signing.Signer{Name: whom.Name, Key: whom.Key}
	draft := keyDraft{claims: []signing.Claim{{Revoke: &signer}}}
	if !keys.Tickets {
		return draft, nil
	}
	_, sites, err := readRolls(ctx, client, api.KeyQuery{SignedBy: whom.Fingerprint})
	if err != nil {
		return draft, err
	}
	var list []string
	unknown := slices.DeleteFunc(slices.Concat(r.renew, r.except), func(id string) bool { return id == "all" || id == "none" })
	for _, site := range sites {
		var kept []signing.KeyChange
		for _, change := range site.roll.SignedBy(signer) {
			id := digest.Of(wire.Encode(change)).Short().String()
			line := fmt.Sprintf("%s  %s: %s", id, site.Site, describeChange(site.roll, change))
			list, unknown = append(list, line), slices.DeleteFunc(unknown, func(given string) bool { return given == id })
			if (slices.Contains(r.renew, "all") || slices.Contains(r.renew, id)) && !slices.Contains(r.except, id) {
				kept = append(kept, change)
			} else {
				draft.warnings = append(draft.warnings, "this lapses: "+line)
			}
		}
		switch renewed := site.roll.Renew(kept); {
		case len(kept) == 0:
		case site.entry.Role == message.Ground:
			draft.claims[0].Keys = &renewed
		default:
			draft.claims = append(draft.claims, signing.Claim{Keys: &renewed})
		}
	}
	switch {
	case len(unknown) > 0:
		return draft, exit.BadInput.Errorf("%s has signed nothing with the ID %s", whom.Name, strings.Join(unknown, ", "))
	case len(list) > 0 && len(r.renew) == 0:
		return draft, exit.Refused.Errorf("%s has signed these, which fall with it:\n  %s\nGive --renew all, with --except for any that you do not know, or --renew with their IDs",
			whom.Name, strings.Join(list, "\n  "))
	}
	return draft, nil
}

func describeChange(roll signing.Roll, change signing.KeyChange) string {
	var parts []string
	for _, e := range roll.Entries {
		if slices.Contains(change.Revoke, e.Key) || slices.Contains(change.Members, e.Key) || slices.Contains(change.Machines, e.Key) {
			parts = append(parts, "revokes "+e.Describe())
		}
	}
	for _, certificate := range change.Certificates {
		parts = append(parts, "revokes the certificate of "+certificate.Place)
	}
	for _, grant := range change.Grants {
		parts = append(parts, "grants "+grant.Describe())
	}
	if change.Rotation > 0 {
		parts = append(parts, "rotates its keys")
	}
	return plain(cmp.Or(strings.Join(parts, "; "), "revokes a key that the ground has not heard of"))
}
