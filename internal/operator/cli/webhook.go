package cli

import (
	"fmt"
	"io"
	"net/url"
	"slices"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

func newWebhook(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "webhook", Short: "Have each alert posted to an address, as it begins and ends"}
	command.AddCommand(newWebhookAdd(term), newWebhookList(term), newWebhookRemove(term))
	return command
}

func newWebhookAdd(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "add URL", Short: "Add a webhook, and print the secret that signs its posts", Args: cobra.ExactArgs(1)}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		hook, secret, err := client.AddWebhook(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return term.print(struct {
			api.Webhook
			Secret string `json:"secret"`
		}{hook, secret}, func(w io.Writer) {
			fmt.Fprintf(term.err, "Added webhook %s. This secret signs its posts, and is not shown again:\n", hook.ID)
			fmt.Fprintln(w, secret)
		})
	})
}

func newWebhookList(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the webhooks, and what waits for each", Args: cobra.NoArgs}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		hooks, err := client.Webhooks(cmd.Context())
		if err != nil {
			return err
		}
		return term.print(hooks, func(w io.Writer) {
			out := newTable(w, "ID", "URL", "WAITING", "DROPPED", "FAILURE")
			for _, hook := range hooks {
				out.row(hook.ID, hook.URL, hook.Waiting, hook.Dropped, hook.Failure)
			}
			out.end()
		})
	})
}

func newWebhookRemove(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "remove (ID | URL)", Short: "Remove a webhook, with the events that wait for it", Args: cobra.ExactArgs(1)}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		hooks, err := client.Webhooks(cmd.Context())
		if err != nil {
			return err
		}
		address, _ := url.Parse(args[0]) // nil matches none
		at := slices.IndexFunc(hooks, func(hook api.Webhook) bool { return hook.ID == args[0] || hook.URL == address.Redacted() })
		if at < 0 {
			return exit.BadInput.Errorf("there is no such webhook; `lodestar alerts webhook list` shows them")
		}
		if err := client.RemoveWebhook(cmd.Context(), hooks[at].ID); err != nil {
			return err
		}
		return term.print(hooks[at], func(w io.Writer) { fmt.Fprintf(w, "Removed webhook %s.\n", hooks[at].ID) })
	})
}
