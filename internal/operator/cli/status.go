package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/protocol/spec"
)

func init() { register(newStatus) }

const nothingDeployed = "Nothing that matches has been deployed."

func newStatus(term *terminal) *cobra.Command {
	var query api.Query
	var watch bool
	command := appCommand("status [APP]", "Show what is desired and what was observed on each cluster")
	command.Args = cobra.MaximumNArgs(1)
	bindTargets(command, &query.Targets)
	// Shows changes without polling. Off so that a script's status ends; use it to follow a rollout. Its gain was
	// not measured; see journal/bugs/watch-cut-on-a-slow-line.md.
	command.Flags().BoolVarP(&watch, "watch", "w", false, "go on, and print each row that changes")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if len(args) > 0 {
			query.App = args[0]
		}
		if watch {
			return watchStatus(cmd.Context(), term, client, query)
		}
		if query.App == "" && term.format == formatText {
			// Any other error comes again below.
			if summary, err := client.Summary(cmd.Context(), api.Search{Query: api.Query{Targets: query.Targets, NoForecast: true}}); err == nil && term.isLong(summary.Rows) {
				return printOverview(cmd.Context(), term, client, query, summary)
			} else if api.KindOf(err) == api.Unavailable {
				return err
			}
		}
		rows, err := client.Status(cmd.Context(), query)
		if err != nil {
			return err
		}
		// The rows are worth showing without it.
		ahead, _ := client.Ahead(cmd.Context(), query)
		if len(rows)+len(ahead) == 0 && query.App != "" {
			// A list that is empty must not pass for the status of a mistyped name.
			if _, err := client.History(cmd.Context(), query.App, api.Page{Limit: 1}); err != nil {
				return err
			}
		}
		if len(rows) == 0 && !term.json() {
			fmt.Fprintln(term.err, nothingDeployed)
			printAhead(term, ahead)
			return nil
		}
		return term.print(withAhead(rows, ahead), func(io.Writer) {
			shown, rest := cutRows(term, rows)
			printStatus(term, shown)
			rest()
			printAhead(term, ahead)
		})
	})
}

// cutRows is cut for rows of status. It first says how far their generations have got.
func cutRows(term *terminal, rows []api.Status) (shown []api.Status, rest func()) {
	if term.isLong(len(rows)) {
		printProgressOf(term.out, rows)
	}
	return cut(term, rows, "rows", api.CompareLast)
}

func printProgressOf(w io.Writer, rows []api.Status) {
	if rows[0].App != rows[len(rows)-1].App {
		var all api.Tally
		for _, row := range rows {
			all.Add(row.Class(), 1)
		}
		fmt.Fprintf(w, "%d rows: %s.\n", all.Rows, all)
		return
	}
	const mostGenerations = 5
	var all []api.Progress
	for _, row := range rows {
		all = api.AddProgress(all, row, 1)
	}
	older := len(rows)
	for _, progress := range all[:min(len(all), mostGenerations)] {
		fmt.Fprintf(w, "Generation %d of %s is done on %d of %d clusters: %s.\n", progress.Generation, progress.App, progress.Done, progress.Rows, progress.Tally)
		older -= progress.Rows
	}
	if older > 0 {
		fmt.Fprintf(w, "Older generations are wanted on %d more.\n", older)
	}
	printReach(w, api.ReachOf(rows))
}

func printReach(w io.Writer, reach api.Reach) {
	if reach.Last == nil {
		return
	}
	nearly := "runs on 99.9% of its clusters, and should run"
	if reach.Nearly != nil {
		nearly = "should run on 99.9% of its clusters by " + stamp(*reach.Nearly) + ", and"
	}
	fmt.Fprintf(w, "Generation %d %s last on %s, at %s.\n", reach.Generation, nearly, reach.Last.Cluster, stamp(reach.Last.ETA))
	if reach.Untimed > 0 {
		fmt.Fprintf(w, "That leaves out %d with no time yet.\n", reach.Untimed)
	}
}

// watchStatus prints the rows that are news: a table, or one JSON list a line.
func watchStatus(ctx context.Context, term *terminal, client *api.Client, query api.Query) error {
	printed, large := map[[2]string]api.Status{}, false
	err := client.Watch(ctx, query, func(update api.Update) error {
		var news []api.Status
		large = large || term.isLong(len(update.Rows))
		for _, row := range update.Rows {
			gist := row.Aged(time.Time{})
			// In a large fleet, some cluster has always just said that nothing has changed.
			if large {
				gist = gist.HeardAt(api.Sighting{Overdue: row.Observed != nil && row.Observed.Overdue || row.Reported != nil && row.Reported.Overdue})
			}
			if key := [2]string{row.App, row.Cluster}; !reflect.DeepEqual(printed[key], gist) {
				printed[key], news = gist, append(news, row)
			}
		}
		switch {
		case len(news) == 0:
			return nil
		case term.json():
			return term.printJSON(news, "")
		}
		fmt.Fprintln(term.out, stamp(update.Now))
		shown, rest := cutRows(term, news)
		printStatus(term, shown)
		rest()
		_, err := fmt.Fprintln(term.out)
		return err
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func printStatus(term *terminal, rows []api.Status) {
	if term.format == formatWide {
		printWideStatus(term.out, rows)
		return
	}
	var lines []annotated
	for _, row := range rows {
		generation, state, healthy, release := fmt.Sprint("- > ", row.Desired.Generation), "unknown", "", ""
		asOf, overdue := "no report", false
		if seen := row.Observed; seen != nil {
			generation = fmt.Sprint(seen.Generation)
			if seen.Generation != row.Desired.Generation {
				generation += fmt.Sprint(" > ", row.Desired.Generation)
			}
			state, healthy, release = shownState(row), fmt.Sprintf("%d/%d", seen.Healthy, seen.Replicas), versioned(seen.Release, versionOf(row))
			asOf, overdue = span(seen.AgeSeconds)+" ago", seen.Overdue
		} else if row.Reported != nil {
			state, asOf, overdue = "waiting", span(row.Reported.AgeSeconds)+" ago", row.Reported.Overdue
		}
		notes := statusNotes(row)
		if overdue {
			notes = slices.Insert(notes, 0, "a newer report is OVERDUE")
		}
		lines = append(lines, annotated{[]any{row.App, row.Cluster, generation, state, healthy, asOf, optionalStamp(row.ETA), release}, notes})
	}
	printAnnotated(term.out, []any{"APP", "CLUSTER", "GENERATION", "STATE", "HEALTHY", "AS OF", "ETA", "RELEASE"}, 2, lines)
}

func printWideStatus(w io.Writer, rows []api.Status) {
	out := newTable(w, "APP", "CLUSTER", "DESIRED", "OBSERVED", "STATE", "RELEASE", "HEALTHY", "AS OF", "ETA", "NOTE")
	for _, row := range rows {
		note := strings.Join(statusNotes(row), "; ")
		if seen := row.Observed; seen != nil {
			out.row(row.App, row.Cluster, row.Desired.Generation, seen.Generation, shownState(row), versioned(seen.Release, versionOf(row)),
				fmt.Sprintf("%d/%d", seen.Healthy, seen.Replicas), ageText(seen.AgeSeconds, seen.Overdue), optionalStamp(row.ETA), note)
		} else if row.Reported != nil {
			out.row(row.App, row.Cluster, row.Desired.Generation, "", "waiting", "", "", sightingText(row.Reported), optionalStamp(row.ETA), note)
		} else {
			out.row(row.App, row.Cluster, row.Desired.Generation, "", "unknown", "", "", "no report", optionalStamp(row.ETA), note)
		}
	}
	out.end()
}

// shownState is that of the observed generation. A ground of the release before gives no verdict.
func shownState(row api.Status) string { return cmp.Or(row.Verdict.Observed, row.Observed.Condition()) }

// versionOf leaves Lodestar's own to the notes.
func versionOf(row api.Status) string {
	if row.App == spec.SelfApp {
		return ""
	}
	return row.Observed.Version
}

func statusNotes(row api.Status) (notes []string) {
	if row.App == spec.SelfApp && row.Observed != nil && row.Observed.Version != "" {
		notes = append(notes, "version "+row.Observed.Version)
	}
	if row.Hold != "" {
		notes = append(notes, "held by the crew: "+row.Hold)
	}
	if row.Observed != nil && row.Observed.Reason != "" {
		notes = append(notes, row.Observed.Reason)
	}
	if row.Observed != nil && row.Observed.Probation != nil {
		notes = append(notes, row.Observed.Probation.String())
	}
	if row.Observed != nil && row.Observed.Runs != nil {
		notes = append(notes, row.Observed.Runs.String())
	}
	if row.Observed != nil && row.Observed.Restarts != nil {
		notes = append(notes, row.Observed.Restarts.String())
	}
	if remnant := row.Observed.Remnant(); remnant != "" {
		notes = append(notes, remnant)
	}
	for _, waiting := range row.Waiting {
		if waiting.Generation != row.Desired.Generation {
			notes = append(notes, fmt.Sprintf("generation %d: %s", waiting.Generation, waiting.Reason))
		}
	}
	if row.Pending != "" {
		notes = append(notes, fmt.Sprintf("generation %d: %s", row.Desired.Generation, row.Pending))
	}
	if row.Behind != 0 {
		notes = append(notes, fmt.Sprintf("'rollout waive', or --abandon, passes required generation %d", row.Behind))
	}
	if row.PauseMissed {
		notes = append(notes, "its pause came too late")
	}
	return notes
}
