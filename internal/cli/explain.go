package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
)

func init() { register(newExplain) }

func newExplain(term *terminal) *cobra.Command {
	var query api.Query
	command := appCommand("explain APP [--cluster C]", "Say where an app's newest generation is, and what it waits for or why it failed")
	bindTargets(command, &query.Targets)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		query.App = args[0]
		journeys, err := client.Explain(cmd.Context(), query)
		if err != nil {
			return err
		}
		return term.print(journeys, func(w io.Writer) {
			for i, journey := range journeys {
				if i > 0 {
					fmt.Fprintln(w)
				}
				printJourney(w, journey)
			}
		})
	})
}

func printJourney(w io.Writer, journey api.Journey) {
	row, outcome := journey.Status, journey.Outcome
	fmt.Fprintf(w, "%s on %s: generation %d (%s, %s), saved by %s at %s\n",
		row.App, row.Cluster, row.Desired.Generation, row.Desired.Action, row.Desired.Priority, plain(journey.By), stamp(journey.Saved))
	state := outcome.State
	if outcome.Reason != "" {
		state += ": " + outcome.Reason
	}
	out := newTable(w, "  State", state)
	if row.Hold != "" {
		out.row("  Crew's hold", row.Hold)
	}
	if seen := row.Observed; seen != nil {
		out.row("  Last report", fmt.Sprintf("generation %d %s, %d of %d healthy, %s", seen.Generation, seen.State, seen.Healthy, seen.Replicas, ageText(seen.AgeSeconds, seen.Overdue)))
	} else {
		out.row("  Last report", "none")
	}
	if outcome.State == api.StatePending {
		printProgress(out, journey)
	}
	if row.ETA != nil {
		out.row("  Runs at", stamp(*row.ETA))
	}
	if journey.Forecast.Confirmed != nil {
		out.row("  Confirmed at", stamp(*journey.Forecast.Confirmed))
	}
	out.end()
	printLogs(w, outcome.Logs)
}

func printProgress(out table, journey api.Journey) {
	switch {
	case journey.IntentArrived:
		out.row("  Intent", "on the cluster")
	case journey.IntentDue != nil:
		out.row("  Intent", "due there at "+stamp(*journey.IntentDue))
	}
	if journey.After != 0 {
		out.row("  Follows", fmt.Sprintf("required generation %d", journey.After))
	}
	out.row("  To arrive", bytesToSend(journey.Forecast))
	for _, place := range journey.Places {
		text := fmt.Sprintf("holds %s, with %s on the way to it", size(place.Held), size(place.Sending))
		if place.AsOf != nil {
			text += ", as of " + stamp(*place.AsOf)
		}
		out.row("  "+place.Name, text)
	}
	for _, hop := range journey.Forecast.Route {
		out.row("  Hop", fmt.Sprintf("%s to %s: leaves %s, arrives %s", hop.From, hop.To, stamp(hop.Leaves), stamp(hop.Arrives)))
	}
}

func printLogs(w io.Writer, logs []api.Log) {
	for _, log := range logs {
		fmt.Fprintf(w, "  Log from machine %d", log.Machine)
		if log.Dropped > 0 {
			fmt.Fprintf(w, ", without its first %d lines", log.Dropped)
		}
		fmt.Fprintln(w, ":")
		printLines(w, "    ", log.Text)
	}
}
