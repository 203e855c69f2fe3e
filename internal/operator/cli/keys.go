package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

func init() { register(newKeys) }

func newKeys(term *terminal) *cobra.Command {
	command := &cobra.Command{
		Use: "keys [SITE]", Short: "List the signers, or a site's tickets and members; grant, rotate or revoke them", GroupID: groupFleet, Args: cobra.MaximumNArgs(1),
		Example: `  lodestar keys
  lodestar keys aurora`,
	}
	command.AddCommand(newGrant(term), newRotate(term), newRevokeKey(term), newApprove(term), newReplaceSigner(term), newResumeKeys(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if len(args) == 0 {
			return showSigners(cmd.Context(), term, client)
		}
		sites, err := client.SiteKeys(cmd.Context(), api.KeyQuery{Sites: args})
		if err != nil {
			return err
		}
		return term.print(sites[0], func(w io.Writer) { printSiteKeys(w, sites[0]) })
	})
}

func showSigners(ctx context.Context, term *terminal, client *api.Client) (err error) {
	var keys struct {
		api.Keys
		api.OpenKeys
	}
	if keys.Keys, err = client.Keys(ctx, ""); err != nil {
		return err
	}
	if keys.Tickets {
		if keys.OpenKeys, err = client.OpenKeys(ctx); err != nil {
			return err
		}
	}
	return term.print(keys, func(w io.Writer) {
		out := newTable(w, "SIGNER", "KEY", "STATE")
		for _, signer := range keys.Signers {
			out.row(signer.Name, signer.Fingerprint, map[bool]string{false: "signs", true: "revoked"}[signer.Revoked])
		}
		out.end()
		fmt.Fprintf(w, "\nMust be signed: %s\n", listed(keys.Signed))
		if len(keys.Retired)+len(keys.Revoked) > 0 {
			fmt.Fprintf(w, "Retired sites, which can be added again: %s\nNode numbers shut out for good: %s\n", plain(listed(keys.Retired)), listed(keys.Revoked))
		}
		if len(keys.Ticketless) > 0 {
			fmt.Fprintf(w, "Waiting for a ticket: %s\n", plain(someOf(keys.Ticketless)))
		}
		for _, key := range keys.Pending {
			fmt.Fprintf(w, "Waiting for `keys approve`: %s/%s, with the key %s\n", plain(key.Site), plain(key.Name), key.Key)
		}
		if keys.Suspended {
			fmt.Fprintln(w, "Secrets and signers are suspended, since a restore may have lost revocations; see `lodestar keys resume`.")
		}
	})
}

func printSiteKeys(w io.Writer, site api.SiteKeys) {
	when := func(at *time.Time) string {
		if at == nil {
			return ""
		}
		return stamp(*at)
	}
	out := newTable(w, "NAME", "KIND", "KEY", "FOLLOWS", "STATE", "SINCE", "LAST HEARD")
	for _, key := range site.Keys {
		out.row(key.Name, key.Kind, key.Key, key.Follows, key.State, when(key.Since), when(key.Heard))
	}
	out.end()
	switch {
	case site.InUse == "":
		fmt.Fprintf(w, "\n%s has no good key. It gets one once it has a good ticket or member.\n", site.Site)
	case site.Drawn:
		fmt.Fprintf(w, "\n%s is to sign with %s, which the ground drew for it.\n", site.Site, site.InUse)
	default:
		fmt.Fprintf(w, "\n%s signs with %s, the key that it began with.\n", site.Site, site.InUse)
	}
	fmt.Fprintln(w, "Last heard:", cmp.Or(when(site.Heard), "never"))
}

func listed[T any](items []T) string {
	return cmp.Or(strings.ReplaceAll(strings.Trim(fmt.Sprint(items), "[]"), " ", ", "), "none")
}

// siteRoll is what the ground has of one site's keys, with the signatures checked here.
type siteRoll struct {
	api.SiteKeys
	entry message.Member
	roll  signing.Roll
}

func rulesOf(keys api.Keys) (signing.Rules, error) {
	if !keys.Tickets {
		return signing.Rules{}, api.Errorf(api.Conflict, "sites' keys can change once the ground is at level 4; see docs/upgrade.md")
	}
	statements, err := wire.Decode[[]signing.Statement](keys.Statements)
	return signing.Read(signing.Signer{Key: keys.Signers[0].Key}.Plain(), statements), err
}

func readRolls(ctx context.Context, client *api.Client, query api.KeyQuery) (rules signing.Rules, sites []siteRoll, err error) {
	keys, err := client.Keys(ctx, "")
	if err != nil {
		return rules, nil, err
	}
	if rules, err = rulesOf(keys); err != nil {
		return rules, nil, err
	}
	answers, err := client.SiteKeys(ctx, query)
	for _, answer := range answers {
		entry, entryErr := wire.Decode[message.Member](answer.Entry)
		statements, err := wire.Decode[[]signing.Statement](answer.Statements)
		if err := cmp.Or(entryErr, err); err != nil {
			return rules, nil, err
		}
		sites = append(sites, siteRoll{answer, entry, rules.Roll(entry.Origin(), statements)})
	}
	return rules, sites, err
}

// keyRequest has some statements take effect together.
func keyRequest(statements []signing.Statement, dryRun bool) api.KeyChange {
	change := api.KeyChange{Statement: wire.Encode(statements[0]), DryRun: dryRun}
	for _, statement := range statements[1:] {
		change.Further = append(change.Further, wire.Encode(statement))
	}
	return change
}

// keyDraft is what a command is about to sign, and what the signer should know of that.
type keyDraft struct {
	claims   []signing.Claim
	warnings []string
	// byRoot, if set, gives further claims that take the root's own secret.
	byRoot func(keys.Authority) []signing.Claim
}

// keyChange is a command that has the ground take up some statements.
func keyChange(term *terminal, command *cobra.Command, whose string, draft func(context.Context, *api.Client, []string) (keyDraft, error)) *cobra.Command {
	var key signingKey
	var dryRun bool
	key.bind(command, whose)
	// Shows a change that cannot be undone. Off because the command is there to save; use it before a revocation.
	// Its gain was not measured; see journal/signing.md.
	command.Flags().BoolVar(&dryRun, "dry-run", false, "show what would change and save nothing")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		drafted, err := draft(cmd.Context(), client, args)
		if err != nil {
			return err
		}
		signer, err := key.open()
		if err != nil {
			return err
		}
		defer signer.Close()
		if drafted.byRoot != nil && signer.root != nil {
			drafted.claims = append(drafted.claims, drafted.byRoot(*signer.root)...)
		}
		statements := make([]signing.Statement, len(drafted.claims))
		for i, claim := range drafted.claims {
			if statements[i], err = signing.Sign(signer.Signer, claim); err != nil {
				return err
			}
		}
		amendment, err := client.ChangeKeys(cmd.Context(), keyRequest(statements, dryRun))
		if err != nil {
			return err
		}
		amendment.Warnings = append(amendment.Warnings, drafted.warnings...)
		return printAmendment(term, amendment)
	})
}

func newResumeKeys(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "resume", Short: "After a restore, say that no revocation is missing", Args: cobra.NoArgs, Example: `  lodestar keys resume`}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		amendment, err := client.ChangeKeys(cmd.Context(), api.KeyChange{Resume: true})
		if err != nil {
			return err
		}
		return printAmendment(term, amendment)
	})
}
