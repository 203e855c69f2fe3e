package cli

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

func newWebhook(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "webhook", Short: "Have each alert posted to an address, as it begins and ends"}
	command.AddCommand(newWebhookAdd(term), newWebhookList(term), newWebhookUpdate(term), newWebhookRemove(term))
	return command
}

func newWebhookAdd(term *terminal) *cobra.Command {
	var settings api.WebhookSettings
	var secrets webhookSecrets
	var kinds []string
	command := &cobra.Command{
		Use: "add URL", Short: "Add a webhook, and print the secret that signs its posts", Args: cobra.ExactArgs(1),
		Example: "  lodestar alerts webhook add http://alertmanager:9093 --format alertmanager\n" +
			"  lodestar alerts webhook add https://events.pagerduty.com/v2/enqueue --format pagerduty --routing-key @key.txt --kind app-degraded\n" +
			"  lodestar alerts webhook add https://hooks.slack.com/services/T0/B0/XXXX --format slack --app 'nav-*'",
	}
	flags := command.Flags()
	flags.StringVar((*string)(&settings.Format), "format", "", "the shape of the posts: standard (the default), alertmanager, pagerduty or slack")
	flags.StringSliceVar(&kinds, "kind", nil, "post only alerts of these kinds")
	flags.StringSliceVar(&settings.Filter.Apps, "app", nil, "post only alerts of these apps; patterns such as nav-* work")
	flags.StringSliceVar(&settings.Filter.Clusters, "cluster", nil, "post only alerts of these clusters and their apps; patterns work")
	secrets.addFlags(flags)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) (err error) {
		if settings.Headers, settings.RoutingKey, err = secrets.read(); err != nil {
			return err
		}
		for _, list := range [][]string{kinds, settings.Filter.Apps, settings.Filter.Clusters} {
			for i := range list {
				list[i] = strings.TrimSpace(list[i])
			}
		}
		for _, kind := range kinds {
			settings.Filter.Kinds = append(settings.Filter.Kinds, api.AlertKind(kind))
		}
		hook, secret, err := client.AddWebhookWith(cmd.Context(), args[0], settings)
		if err != nil {
			return err
		}
		return printWebhook(term, "Added", hook, secret)
	})
}

func newWebhookUpdate(term *terminal) *cobra.Command {
	var secrets webhookSecrets
	command := &cobra.Command{
		Use: "update (ID | URL)", Short: "Change a webhook's signing secret, headers or routing key", Args: cobra.ExactArgs(1),
		Example: "  lodestar alerts webhook update 3f9a1c07d2 --new-secret\n  lodestar alerts webhook update 3f9a1c07d2 --header @authorization.txt",
	}
	newSecret := command.Flags().Bool("new-secret", false, "draw a new secret to sign its posts, and print it")
	secrets.addFlags(command.Flags())
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		hook, err := findWebhook(cmd.Context(), client, args[0])
		if err != nil {
			return err
		}
		update := api.WebhookUpdate{ID: hook.ID}
		if update.Headers, update.RoutingKey, err = secrets.read(); err != nil {
			return err
		}
		if *newSecret {
			update.Secret = api.NewWebhookSecret()
		}
		if hook, err = client.UpdateWebhook(cmd.Context(), update); err != nil {
			return err
		}
		return printWebhook(term, "Updated", hook, update.Secret)
	})
}

func printWebhook(term *terminal, done string, hook api.Webhook, secret string) error {
	warnUnmatched(term, hook)
	return term.print(struct {
		api.Webhook
		Secret string `json:"secret,omitempty"`
	}{hook, secret}, func(w io.Writer) {
		if secret == "" {
			fmt.Fprintf(w, "%s webhook %s.\n", done, hook.ID)
			return
		}
		fmt.Fprintf(term.err, "%s webhook %s. This secret signs its posts, and is not shown again:\n", done, hook.ID)
		fmt.Fprintln(w, secret)
	})
}

func warnUnmatched(term *terminal, hook api.Webhook) {
	if len(hook.Unmatched) > 0 {
		fmt.Fprintf(term.err, "Warning: the filter of webhook %s has %s, which no app or cluster matches.\n", hook.ID, strings.Join(hook.Unmatched, ", "))
	}
}

func findWebhook(ctx context.Context, client *api.Client, name string) (api.Webhook, error) {
	hooks, err := client.Webhooks(ctx)
	if err != nil {
		return api.Webhook{}, err
	}
	address, _ := url.Parse(name) // nil matches none
	switch hooks = slices.DeleteFunc(hooks, func(hook api.Webhook) bool { return hook.ID != name && hook.URL != address.Redacted() }); len(hooks) {
	case 0:
		return api.Webhook{}, exit.BadInput.Errorf("there is no such webhook; `lodestar alerts webhook list` shows their IDs")
	case 1:
		return hooks[0], nil
	}
	return api.Webhook{}, exit.BadInput.Errorf("%d webhooks have that address; give an ID from `lodestar alerts webhook list`", len(hooks))
}

func newWebhookList(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the webhooks, and what waits for each", Args: cobra.NoArgs}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		hooks, err := client.Webhooks(cmd.Context())
		if err != nil {
			return err
		}
		for _, hook := range hooks {
			warnUnmatched(term, hook)
		}
		return term.print(hooks, func(w io.Writer) {
			out := newTable(w, "ID", "URL", "FORMAT", "FILTER", "WAITING", "DROPPED", "FAILURE")
			for _, hook := range hooks {
				out.row(hook.ID, hook.URL, string(hook.Format), hook.Filter.String(), hook.Waiting, hook.Dropped, hook.Failure)
			}
			out.end()
		})
	})
}

func newWebhookRemove(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "remove (ID | URL)", Short: "Remove a webhook, with the events that wait for it", Args: cobra.ExactArgs(1)}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		hook, err := findWebhook(cmd.Context(), client, args[0])
		if err != nil {
			return err
		}
		if err := client.RemoveWebhook(cmd.Context(), hook.ID); err != nil {
			return err
		}
		return term.print(hook, func(w io.Writer) { fmt.Fprintf(w, "Removed webhook %s.\n", hook.ID) })
	})
}
