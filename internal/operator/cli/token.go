package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/node/config"
)

func init() { register(newToken) }

func newToken(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Create, list, revoke and resume operators' tokens", GroupID: groupFleet}
	command.AddCommand(newTokenCreate(term), newTokenList(term), newTokenRevoke(term), newTokenResume(term), newTokenRecover(term))
	return command
}

// grantOptions are the flags that describe what someone may do.
type grantOptions struct {
	grant   api.Grant
	viewAll bool
}

func (o *grantOptions) bind(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar((*string)(&o.grant.Role), "role", string(api.Viewer), "viewer, deployer, admin or backup")
	flags.Var((*names)(&o.grant.Apps), "app", "only these apps; names or patterns such as 'nav-*'")
	flags.Var((*names)(&o.grant.Clusters), "cluster", "only these clusters; names or patterns")
	// Lets a fix pass others in a window. Off because urgent work delays every other team's; grant it to those who
	// answer incidents. Its gain was not measured; see journal/bugs/rollback-permissions.md.
	flags.BoolVar(&o.grant.Urgent, "urgent", false, "a deployer may use the urgent priority")
	// Allows apps that need more than a plain user's rights. Off because those can take over a machine; grant it
	// to those whom you would give root there. Its gain was not measured; see
	// journal/bugs/rollback-permissions.md.
	flags.BoolVar(&o.grant.Privileged, "privileged", false, "a deployer may deploy root containers and Kubernetes apps")
	// Lets a pull request be tried with a token that can save nothing. Off because a dry run tells whether a guess at a secret
	// is right; grant it to pipelines. Its gain was not measured; see journal/keys.md.
	flags.BoolVar(&o.grant.DryRuns, "dry-runs", false, "a viewer may ask for a deployer's dry runs")
	// Lets one token deploy its own apps and watch the whole fleet. Off because viewers read each app's env; grant
	// it where teams hide nothing from each other. Its gain was not measured; see
	// journal/bugs/views-past-a-role.md.
	flags.BoolVar(&o.viewAll, "view-all", false, "also a viewer of every other app and cluster")
	completeWords(command, "role", "viewer", "deployer", "admin", "backup")
}

func (o *grantOptions) grants() []api.Grant {
	if o.viewAll {
		return []api.Grant{o.grant, {Role: api.Viewer}}
	}
	return []api.Grant{o.grant}
}

func newTokenCreate(term *terminal) *cobra.Command {
	var options grantOptions
	var life time.Duration
	command := &cobra.Command{
		Use: "create NAME", Short: "Make a token and print it, this once", Args: cobra.ExactArgs(1),
		Example: "  lodestar token create ada --role deployer --app 'nav-*' --cluster 'moon-*' --view-all --expires 90d",
	}
	options.bind(command)
	durationFlag(command, &life, "expires", "its life (default for ever)")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		return createToken(cmd, term, client, args[0], options.grants(), life)
	})
}

func newTokenList(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the tokens and their roles", Args: cobra.NoArgs}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		tokens, err := client.Tokens(cmd.Context())
		if err != nil {
			return err
		}
		return term.print(tokens, func(w io.Writer) {
			out := newTable(w, "NAME", "CREATED", "EXPIRES", "ROLES")
			for _, token := range tokens {
				roles := api.GrantText(token.Grants)
				if token.Suspended {
					roles = "SUSPENDED: " + roles
				}
				out.row(token.Name, stamp(token.Created), optionalStamp(token.Expires), roles)
			}
			out.end()
		})
	})
}

func newTokenRevoke(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "revoke NAME", Short: "End a token at once", Args: cobra.ExactArgs(1)}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if err := client.RevokeToken(cmd.Context(), args[0]); err != nil {
			return err
		}
		return term.print(map[string]string{"revoked": args[0]}, func(w io.Writer) { fmt.Fprintf(w, "Revoked %s.\n", plain(args[0])) })
	})
}

func newTokenResume(term *terminal) *cobra.Command {
	var change api.Resumption
	command := &cobra.Command{Use: "resume (NAME... | --all)", Short: "Let tokens that a restore suspended be used again"}
	// Ends all access in one step. Off because it stops every pipeline too; use it when you cannot tell which
	// token leaked. Its gain was not measured, and no journal entry covers it.
	command.Flags().BoolVar(&change.All, "all", false, "every token, and single sign-on")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		change.Names = args
		if err := client.ResumeTokens(cmd.Context(), change); err != nil {
			return err
		}
		return term.print(change, func(w io.Writer) { fmt.Fprintln(w, "Resumed.") })
	})
}

func newTokenRecover(term *terminal) *cobra.Command {
	var key string
	var vouch bool
	command := &cobra.Command{
		Use: "recover NAME --key authority.key", Short: "Make an admin's token with the fleet's authority, when none is left", Args: cobra.ExactArgs(1),
	}
	bindConnection(command)
	command.Flags().StringVar(&key, "key", "", "the fleet's authority.key, which does not leave this computer")
	// Gets a token from a ground that waits for a vouching, which itself needs a token. Off because a vouching
	// accepts the loss of what the replicas lack; use it after a restore that left no admin's token. Its gain was
	// not measured; see journal/fleet-changes.md.
	command.Flags().BoolVar(&vouch, "vouch", false, "first vouch for a ground that waits")
	requireFlags(command, "key")
	command.RunE = func(cmd *cobra.Command, args []string) error {
		authority, err := config.ReadAuthority(key)
		if err != nil {
			return err
		}
		login, err := resolveCredentials(cmd)
		if err != nil {
			return err
		}
		login.Token = authority.Pass(time.Now())
		client, err := login.client()
		if err != nil {
			return err
		}
		defer client.Close()
		if vouch {
			if err := client.Vouch(cmd.Context()); err != nil {
				return err
			}
		}
		return createToken(cmd, term, client, args[0], []api.Grant{{Role: api.Admin}}, 0)
	}
	return command
}

func createToken(cmd *cobra.Command, term *terminal, client *api.Client, name string, grants []api.Grant, life time.Duration) error {
	secret, err := client.CreateToken(cmd.Context(), name, grants, life)
	if err != nil {
		return err
	}
	return term.print(map[string]string{"name": name, "token": secret}, func(w io.Writer) { fmt.Fprintln(w, secret) })
}
