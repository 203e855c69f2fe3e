package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newHistory) }

func newHistory(term *terminal) *cobra.Command {
	var limit int
	command := appCommand("history APP", "List an app's generations, newest first, with their outcomes")
	command.Flags().IntVar(&limit, "limit", 0, "list only this many (default all)")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		history := []api.Generation{}
		for page := (api.Page{}); ; page.From = history[len(history)-1].Generation - 1 {
			if limit > 0 {
				page.Limit = limit - len(history)
			}
			found, err := client.History(cmd.Context(), args[0], page)
			if err != nil {
				return err
			}
			history = append(history, found...)
			if len(found) == 0 || len(history) == limit || found[len(found)-1].Generation == 1 {
				return term.print(history, func(w io.Writer) { printHistory(w, history) })
			}
		}
	})
}

func printHistory(w io.Writer, history []api.Generation) {
	out := newTable(w, "GENERATION", "SAVED", "BY", "ACTION", "PRIORITY", "RELEASE", "OUTCOMES", "MESSAGE")
	for _, generation := range history {
		action := string(generation.Action)
		if generation.Required {
			action += " (required)"
		}
		if generation.Hotfix {
			action += " (hotfix)"
		}
		if generation.Purge {
			action += " (purge)"
		}
		if generation.Abandon {
			action += " (abandon)"
		}
		out.row(generation.Generation, stamp(generation.Time), generation.By, action, generation.Priority,
			versioned(generation.Release, generation.Version), outcomesText(generation.Clusters), generation.Message)
	}
	out.end()
}

// outcomesText groups the clusters by state, and names those of a small group.
func outcomesText(outcomes []api.Outcome) string {
	const mostNamed = 4
	var groups []string
	for _, state := range []string{api.StateFailed, api.StateUnknown, api.StatePending, api.StateRollingOut, api.StateRunning, api.StateRemoved, api.StateReplaced, api.StateSuperseded} {
		var names []string
		for _, outcome := range outcomes {
			if outcome.State == state {
				names = append(names, outcome.Name)
			}
		}
		if len(names) > mostNamed {
			groups = append(groups, fmt.Sprintf("%s on %d clusters", state, len(names)))
		} else if len(names) > 0 {
			groups = append(groups, state+" on "+strings.Join(names, ","))
		}
	}
	return strings.Join(groups, "; ")
}
