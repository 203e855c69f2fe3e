package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newExplain) }

func newExplain(term *terminal) *cobra.Command {
	var query api.Query
	command := appCommand("explain APP [--cluster C]", "Say where an app's newest generation is, and what it waits for or why it failed")
	bindTargets(command, &query.Targets)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		query.App = args[0]
		left, err := narrowToLast(cmd.Context(), term, client, &query)
		if err != nil {
			return err
		}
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
			if left > 0 {
				term.leftOut(left, "clusters")
			}
		})
	})
}

// narrowToLast keeps, of very many clusters, the few that will be last, and counts the others.
func narrowToLast(ctx context.Context, term *terminal, client *api.Client, query *api.Query) (left int, err error) {
	const explained = 5
	if term.format != formatText {
		return 0, nil
	}
	rows, err := client.Status(ctx, *query)
	if err != nil || !term.isLong(len(rows)) {
		return 0, err
	}
	shown, _ := cutRows(term, rows)
	fmt.Fprintln(term.out)
	query.Targets = api.Targets{}
	for _, row := range shown[:explained] {
		query.Targets.Clusters = append(query.Targets.Clusters, row.Cluster)
	}
	return len(rows) - explained, nil
}

func printJourney(w io.Writer, journey api.Journey) {
	row, outcome := journey.Status, journey.Outcome
	if row.Desired.Generation == 0 {
		fmt.Fprintf(w, "%s on %s: the ground has no record of it\n", row.App, row.Cluster)
	} else {
		fmt.Fprintf(w, "%s on %s: generation %d (%s, %s), saved by %s at %s\n",
			row.App, row.Cluster, row.Desired.Generation, row.Desired.Action, row.Desired.Priority, plain(journey.By), stamp(journey.Saved))
	}
	state := outcome.State
	if outcome.Reason != "" {
		state += ": " + outcome.Reason
	}
	if ailment := row.Observed.Ailment(); ailment != "" && outcome.State == api.StateRunning {
		state = ailment
	}
	out := newTable(w, "  State", state)
	if row.PauseMissed {
		out.row("  Pause", "it came too late")
	}
	for _, problem := range journey.Problems {
		out.row("  The cluster", problem)
	}
	if row.Hold != "" {
		out.row("  Crew's hold", row.Hold)
	}
	if seen := row.Observed; seen != nil {
		out.row("  Last report", fmt.Sprintf("generation %d %s, %d of %d healthy, %s", seen.Generation, shownState(journey.Status), seen.Healthy, seen.Replicas, ageText(seen.AgeSeconds, seen.Overdue)))
		if seen.Runs != nil {
			out.row("  Runs", seen.Runs.String())
		}
		if seen.Restarts != nil {
			out.row("  Restarts", seen.Restarts.String())
		}
		if seen.Old > 0 {
			out.row("  Still up", fmt.Sprintf("%d of an older generation", seen.Old))
		}
		if seen.Reason != "" && !strings.Contains(state, seen.Reason) {
			out.row("  It said", seen.Reason)
		}
	} else if row.Reported != nil {
		out.row("  Last report", "waiting for its first generation to begin, "+sightingText(row.Reported))
	} else {
		out.row("  Last report", "none")
	}
	if outcome.State == api.StatePending {
		printProgress(out, journey)
	}
	if row.ETA != nil {
		out.row("  Runs at", stamp(*row.ETA))
	}
	if journey.Forecast.Cautious != nil {
		out.row("  If a window fails", stamp(*journey.Forecast.Cautious))
	}
	if journey.Forecast.Confirmed != nil {
		out.row("  Confirmed at", stamp(*journey.Forecast.Confirmed))
	}
	out.end()
	printLargest(w, journey.Forecast)
	printLogs(w, outcome.Logs)
}

func printProgress(out table, journey api.Journey) {
	switch {
	case journey.IntentArrived:
		out.row("  Intent", "on the cluster")
	case journey.IntentDue != nil:
		out.row("  Intent", "due there at "+stamp(*journey.IntentDue))
	}
	for _, relay := range journey.Forecast.Silent {
		out.row("  "+relay, "this relay is silent, so nothing that must pass it has a time")
	}
	if journey.After != 0 {
		out.row("  Follows", fmt.Sprintf("required generation %d", journey.After))
	}
	if making := journey.Forecast.Making; making != nil {
		out.row("  Patch", makingText(*making))
	}
	if journey.Forecast.Bytes > 0 || !journey.Status.Halted {
		text := bytesToSend(journey.Forecast)
		if hurried := ifHurried(journey.Forecast); hurried != "" {
			text += ", or " + hurried
		}
		out.row("  To arrive", text)
	}
	if journey.Forecast.Cost > 0 {
		out.row("  Cost", costText(journey.Forecast))
	}
	places := placesOnTheWay(journey)
	for _, place := range places {
		text := fmt.Sprintf("holds %s, with %s on the way to it", size(place.Held), size(place.Sending))
		if place.AsOf != nil {
			text += ", as of " + stamp(*place.AsOf)
		}
		out.row("  "+place.Name, text)
	}
	if others := len(journey.Places) - len(places); others > 0 {
		out.row("  Elsewhere", fmt.Sprintf("it also goes to %d sites that are off this route; -o json lists them", others))
	}
	for _, hop := range journey.Forecast.Route {
		out.row("  Hop", fmt.Sprintf("%s to %s: leaves %s, arrives %s", hop.From, hop.To, stamp(hop.Leaves), stamp(hop.Arrives)))
	}
}

// placesOnTheWay keeps only the route's own places, if a release that many clusters share has spread to many more.
func placesOnTheWay(journey api.Journey) []api.Place {
	const mostElsewhere = 5
	own := slices.DeleteFunc(slices.Clone(journey.Places), func(place api.Place) bool {
		return place.Name != journey.Status.Cluster &&
			!slices.ContainsFunc(journey.Forecast.Route, func(hop api.Hop) bool { return hop.From == place.Name || hop.To == place.Name })
	})
	if len(journey.Places)-len(own) <= mostElsewhere {
		return journey.Places
	}
	return own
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
