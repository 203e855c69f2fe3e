package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newBuilders) }

func newBuilders(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "builders", Short: "Show the computers that make patches, and their backlog", GroupID: groupFleet, Args: cobra.NoArgs}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		builders, err := client.Builders(cmd.Context())
		if err != nil {
			return err
		}
		return term.print(builders, func(w io.Writer) { printBuilders(w, builders) })
	})
}

func printBuilders(w io.Writer, builders api.Builders) {
	if len(builders.Computers) == 0 {
		fmt.Fprintln(w, "The backlog is not known: the ground's leader has just changed, is out of reach, or runs an older version.")
		return
	}
	rows := newTable(w, "COMPUTER", "ADDRESS", "STATE", "CORES", "MEMORY", "MAKING", "NOTE")
	for _, c := range builders.Computers {
		state, cores, memory, note := "down", "", "", plain(c.Failure)
		if c.Up {
			state, cores, memory = "up", fmt.Sprint(c.Cores), size(c.Memory)
		} else if c.Address == "" {
			state, note = "unused", "it is out of reach, or runs an older version"
		}
		if c.Up && c.Failures > 0 {
			state = "failing"
		}
		rows.row(c.Name, c.Address, state, cores, memory, fmt.Sprint(c.Making), note)
	}
	rows.end()
	if builders.Oldest == nil {
		fmt.Fprintln(w, "No patch waits.")
		return
	}
	fmt.Fprintf(w, "Patches waiting: %d, the oldest since %s. At the best effort they would take %s.\n", builders.Waiting, stamp(*builders.Oldest), span(builders.WorkSeconds))
}

func makingText(making api.Making) string {
	switch {
	case making.Computer != "":
		return fmt.Sprintf("is being made on %s since %s, at the %s effort, which should take %s", making.Computer, stamp(making.Since), making.Effort, span(max(making.Seconds, 1)))
	case making.Ahead > 0:
		return fmt.Sprintf("waits to be made, as number %d in the queue", making.Ahead+1)
	}
	return "is the next to be made"
}

// printMaking speaks of the patch that is furthest behind, if a deploy has any to wait for.
func printMaking(w io.Writer, targets []api.Target) {
	targets = slices.DeleteFunc(slices.Clone(targets), func(t api.Target) bool { return t.Forecast.Making == nil })
	if len(targets) == 0 {
		return
	}
	behind := func(t api.Target) int {
		if t.Forecast.Making.Computer != "" {
			return -1
		}
		return t.Forecast.Making.Ahead
	}
	last := slices.MaxFunc(targets, func(a, b api.Target) int { return behind(a) - behind(b) })
	fmt.Fprintf(w, "The patch for %s %s.\n", last.Name, makingText(*last.Forecast.Making))
}
