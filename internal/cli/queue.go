package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
	"lodestar/internal/exit"
	"lodestar/internal/message"
)

func init() { register(newQueue) }

func newQueue(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "queue", Short: "Show each link's backlog, or promote or cancel a waiting release", GroupID: groupApps, Args: cobra.NoArgs}
	command.AddCommand(newQueuePromote(term), newQueueCancel(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		queue, err := client.Queue(cmd.Context())
		if err != nil {
			return err
		}
		return term.print(queue, func(w io.Writer) {
			if len(queue) == 0 {
				fmt.Fprintln(w, "No link has a backlog.")
			}
			for _, link := range queue {
				fmt.Fprintf(w, "%s to %s: %s, from %s until %s\n", link.From, link.To, size(link.Bytes), stamp(link.Next), stamp(link.Clear))
				out := newTable(w, "  APP", "CLUSTER", "PRIORITY", "BYTES")
				for _, cargo := range link.Cargo {
					out.row("  "+cargo.App, cargo.Cluster, cargo.Priority, size(cargo.Bytes))
				}
				out.end()
			}
		})
	})
}

func newQueuePromote(term *terminal) *cobra.Command {
	var priority string
	command := steerCommand(term, api.Reprioritise, "promote", "Change the priority of a generation that is still waiting", func(steering *api.Steering) error {
		steering.Priority = new(message.Priority)
		return exit.BadInput.Wrap(steering.Priority.UnmarshalText([]byte(priority)))
	})
	command.Flags().StringVar(&priority, "priority", "urgent", "urgent, routine or bulk")
	completeWords(command, "priority", "urgent", "routine", "bulk")
	return command
}

func newQueueCancel(term *terminal) *cobra.Command {
	var options submitOptions
	command := appCommand("cancel APP", "Undo a deploy that has not been reported begun")
	command.GroupID = ""
	command.Long = `Undo a deploy on the clusters that have not reported it begun, and recall its bytes. It may be there already,
so this is a new generation: of what was intended before, or a removal if the app was not installed.`
	options.bind(command, api.Cancel)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		return options.run(cmd, term, client, args[0])
	})
}
