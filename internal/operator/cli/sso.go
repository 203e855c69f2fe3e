package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

func init() { register(newSSO) }

func newSSO(term *terminal) *cobra.Command {
	var provider api.Provider
	var claim string
	enable := &cobra.Command{Use: "enable --issuer URL --client-id ID", Short: "Let operators sign on with an OpenID Connect provider", Args: cobra.NoArgs}
	enable.Flags().StringVar(&provider.Issuer, "issuer", "", "the provider's issuer URL")
	enable.Flags().StringVar(&provider.ClientID, "client-id", "", "a public client that may use the device flow")
	enable.Flags().StringSliceVar(&provider.Scopes, "scope", nil, "scopes to ask for besides openid and email, such as groups")
	enable.Flags().StringVar(&claim, "groups-claim", "groups", "the claim that lists an operator's groups")
	requireFlags(enable, "issuer", "client-id")

	var options grantOptions
	grant := &cobra.Command{Use: "grant GROUP", Short: "Add a role for a group's members", Args: cobra.ExactArgs(1)}
	options.bind(grant)

	command := &cobra.Command{Use: "sso", Short: "Show or change single sign-on", GroupID: groupFleet, Args: cobra.NoArgs}
	command.AddCommand(
		signOnCommand(term, enable, func(s *api.SignOn, _ []string) error {
			s.Provider, s.GroupsClaim = provider, claim
			return nil
		}),
		signOnCommand(term, &cobra.Command{Use: "disable", Short: "Turn it off, for open sessions too", Args: cobra.NoArgs}, func(s *api.SignOn, _ []string) error {
			s.Provider = api.Provider{}
			return nil
		}),
		signOnCommand(term, grant, func(s *api.SignOn, args []string) error {
			s.Groups[args[0]] = append(s.Groups[args[0]], options.grants()...)
			return nil
		}),
		signOnCommand(term, &cobra.Command{Use: "revoke GROUP", Short: "Take away all of a group's roles", Args: cobra.ExactArgs(1)}, func(s *api.SignOn, args []string) error {
			if s.Groups[args[0]] == nil {
				return exit.BadInput.Errorf("the group %q has no role", args[0])
			}
			delete(s.Groups, args[0])
			return nil
		}),
	)
	return signOnCommand(term, command, nil)
}

// signOnCommand shows the settings, after a change unless that is nil.
func signOnCommand(term *terminal, command *cobra.Command, change func(settings *api.SignOn, args []string) error) *cobra.Command {
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		settings, err := client.SignOn(cmd.Context())
		if err != nil {
			return err
		}
		if change != nil {
			if settings.Groups == nil {
				settings.Groups = map[string][]api.Grant{}
			}
			if err := change(&settings, args); err != nil {
				return err
			}
			if err := client.SetSignOn(cmd.Context(), api.NewSignOn{SignOn: settings}); err != nil {
				return err
			}
			settings.Revision++
		}
		return term.print(settings, func(w io.Writer) { printSignOn(w, settings) })
	})
}

func printSignOn(w io.Writer, settings api.SignOn) {
	if settings.Provider.Issuer == "" {
		fmt.Fprintln(w, "Single sign-on is off.")
	} else {
		fmt.Fprintln(w, plain(fmt.Sprintf("Operators sign on at %s, as client %s; the claim %q lists their groups.", settings.Provider.Issuer, settings.Provider.ClientID, settings.GroupsClaim)))
	}
	out := newTable(w, "GROUP", "ROLES")
	for _, group := range slices.Sorted(maps.Keys(settings.Groups)) {
		out.row(group, api.GrantText(settings.Groups[group]))
	}
	out.end()
}

// signOn runs the device flow (RFC 8628), which works on a machine with no browser.
func signOn(ctx context.Context, term *terminal, client *api.Client) (token string, err error) {
	settings, err := client.Provider(ctx)
	if err != nil {
		return "", err
	}
	provider, err := settings.Find(ctx)
	if err != nil {
		return "", err
	}
	identity, err := settings.DeviceFlow(ctx, provider, func(prompt api.SignOnStep) {
		fmt.Fprintf(term.err, "Open %s and enter the code %s\n", plain(prompt.URL), plain(prompt.Code))
	})
	if err != nil {
		return "", err
	}
	return client.OpenSession(ctx, identity)
}
