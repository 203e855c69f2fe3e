package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

func init() { register(newKeys) }

func newKeys(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "keys", Short: "List the signers, grant one, or revoke a signer or a site", GroupID: groupFleet, Args: cobra.NoArgs}
	command.AddCommand(newGrant(term), newRevokeKey(term), newResumeKeys(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		keys, err := client.Keys(cmd.Context(), "")
		if err != nil {
			return err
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
			if keys.Suspended {
				fmt.Fprintln(w, "Secrets and signers are suspended, since a restore may have lost revocations; see `lodestar keys resume`.")
			}
		})
	})
}

func listed[T any](items []T) string {
	return cmp.Or(strings.ReplaceAll(strings.Trim(fmt.Sprint(items), "[]"), " ", ", "), "none")
}

// keyChange is a command that has the ground take up one statement.
func keyChange(term *terminal, command *cobra.Command, whose string, claim func(*cobra.Command, *api.Client, string) (signing.Claim, error)) *cobra.Command {
	var key signingKey
	var change api.KeyChange
	key.bind(command, whose)
	// Shows a change that cannot be undone. Off because the command is there to save; use it before a revocation.
	// Its gain was not measured; see journal/signing.md.
	command.Flags().BoolVar(&change.DryRun, "dry-run", false, "show what would change and save nothing")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		claimed, err := claim(cmd, client, args[0])
		if err != nil {
			return err
		}
		statement, err := key.sign(claimed)
		if err != nil {
			return err
		}
		change.Statement = wire.Encode(statement)
		amendment, err := client.ChangeKeys(cmd.Context(), change)
		if err != nil {
			return err
		}
		return printAmendment(term, amendment)
	})
}

func newGrant(term *terminal) *cobra.Command {
	var name string
	command := &cobra.Command{
		Use: "grant FILE.pub --key authority.key", Short: "Let an SSH key sign builds and revoke sites", Args: cobra.ExactArgs(1),
		Example: `  lodestar keys grant ops.pub --key fleet/authority.key`,
	}
	command.Flags().StringVar(&name, "name", "", "what to call the signer (default: the file's name)")
	return keyChange(term, command, "the fleet's authority.key", func(_ *cobra.Command, _ *api.Client, path string) (signing.Claim, error) {
		signer, err := config.ReadSigner(path)
		signer.Name = cmp.Or(name, signer.Name)
		return signing.Claim{Grant: &signer}, err
	})
}

func newRevokeKey(term *terminal) *cobra.Command {
	command := &cobra.Command{
		Use: "revoke (SITE | SIGNER | FINGERPRINT) --key KEY", Short: "Shut a stolen site or signer out for good", Args: cobra.ExactArgs(1),
		Example: `  lodestar keys revoke aurora --key ~/.ssh/ops
  lodestar keys revoke ops --key fleet/authority.key`,
	}
	return keyChange(term, command, "for a site, any signer's key; for a signer, the fleet's authority.key", func(cmd *cobra.Command, client *api.Client, name string) (signing.Claim, error) {
		keys, err := client.Keys(cmd.Context(), name)
		if err != nil {
			return signing.Claim{}, err
		}
		switch at := slices.IndexFunc(keys.Signers, func(s api.Signer) bool { return s.Name == name || s.Fingerprint == name }); {
		case at > 0 && keys.Node != 0:
			return signing.Claim{}, exit.BadInput.Errorf("%s is both a site and a signer; give %s for the signer, or revoke that signer first", name, keys.Signers[at].Fingerprint)
		case at > 0:
			return signing.Claim{Revoke: &signing.Signer{Name: keys.Signers[at].Name, Key: keys.Signers[at].Key}}, nil
		case keys.Node != 0:
			return signing.Claim{ShutOut: &signing.ShutOut{Fleet: keys.Signers[0].Fingerprint, Node: contact.Node(keys.Node)}}, nil
		case at == 0:
			return signing.Claim{}, exit.BadInput.Errorf("the root cannot be revoked; if authority.key is stolen, install a new fleet")
		}
		return signing.Claim{}, exit.BadInput.Errorf("no site or signer that you may revoke is called %q; `lodestar keys` lists those that are revoked already", name)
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
