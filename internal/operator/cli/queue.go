package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/protocol/message"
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
			shown, rest := cut(term, queue, "links", func(a, b api.Backlog) int { return b.Clear.Compare(a.Clear) })
			defer rest()
			for _, link := range shown {
				fmt.Fprintf(w, "%s to %s: %s, from %s until %s\n", link.From, link.To, size(link.Bytes), stamp(link.Next), stamp(link.Clear))
				out := newTable(w, "  APP", "CLUSTERS", "PRIORITY", "BYTES")
				first, more := cut(term, link.Cargo, "releases", nil)
				for _, cargo := range first {
					out.row("  "+cargo.App, term.names(append([]string{cargo.Cluster}, cargo.Also...)), cargo.Priority, size(cargo.Bytes))
				}
				out.end()
				more()
			}
		})
	})
}

func newQueuePromote(term *terminal) *cobra.Command {
	steering := api.Steering{Verb: api.Reprioritise, Priority: new(message.Urgent)}
	command := steerCommand(term, steering, "promote", "Change the priority of a generation that is still waiting")
	priorityFlag(command, steering.Priority)
	return command
}

func newQueueCancel(term *terminal) *cobra.Command {
	var options submitOptions
	command := appCommand("cancel APP", "Undo a deploy that has not been reported begun")
	command.GroupID = ""
	options.bind(command, api.Cancel)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		return options.run(cmd, term, client, args[0])
	})
}
