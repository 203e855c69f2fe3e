package cli

import (
	"fmt"
	"io"
	"slices"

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
		return term.print(queue, func(io.Writer) { printQueue(term, queue) })
	})
}

// printQueue shares the lines of a long list among the links that will be last to clear.
func printQueue(term *terminal, queue []api.Backlog) {
	const headings = 2
	if len(queue) == 0 {
		fmt.Fprintln(term.out, "No link has a backlog.")
	}
	lines := 0
	for _, link := range queue {
		lines += headings + len(link.Cargo)
	}
	shown, most, unlisted := queue, lines, 0
	if term.isLong(lines) {
		shown = slices.SortedStableFunc(slices.Values(queue), func(a, b api.Backlog) int { return b.Clear.Compare(a.Clear) })[:min(len(queue), shownOfLong)]
		most = longList/len(shown) - headings
	}
	for _, link := range shown {
		fmt.Fprintf(term.out, "%s to %s: %s, from %s until %s\n", link.From, link.To, size(link.Bytes), stamp(link.Next), stamp(link.Clear))
		out := newTable(term.out, "  APP", "CLUSTERS", "PRIORITY", "BYTES")
		for _, cargo := range link.Cargo[:min(len(link.Cargo), most)] {
			out.row("  "+cargo.App, term.names(append([]string{cargo.Cluster}, cargo.Also...)), cargo.Priority, size(cargo.Bytes))
		}
		out.end()
		unlisted += max(0, len(link.Cargo)-most)
	}
	if unlisted > 0 {
		term.leftOut(unlisted, "releases on those links")
	}
	if len(shown) < len(queue) {
		term.leftOut(len(queue)-len(shown), "links")
	}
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
