package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
)

func init() { register(newStatus) }

func newStatus(term *terminal) *cobra.Command {
	var query api.Query
	var watch bool
	command := appCommand("status [APP]", "Show what is desired and what was observed on each cluster")
	command.Args = cobra.MaximumNArgs(1)
	bindTargets(command, &query.Targets)
	command.Flags().BoolVarP(&watch, "watch", "w", false, "go on, and print each row that changes")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if len(args) > 0 {
			query.App = args[0]
		}
		if watch {
			return watchStatus(cmd.Context(), term, client, query)
		}
		rows, err := client.Status(cmd.Context(), query)
		if err != nil {
			return err
		}
		if len(rows) == 0 && !term.json() {
			fmt.Fprintln(term.err, "Nothing that matches has been deployed.")
			return nil
		}
		return term.print(rows, func(w io.Writer) { printStatus(w, rows) })
	})
}

// watchStatus prints the rows that are news: a table, or one JSON list a line.
func watchStatus(ctx context.Context, term *terminal, client *api.Client, query api.Query) error {
	printed := map[[2]string]api.Status{}
	err := client.Watch(ctx, query, func(update api.Update) error {
		var news []api.Status
		for _, row := range update.Rows {
			gist := row
			if row.Observed != nil {
				gist.Observed = new(*row.Observed)
				gist.Observed.AgeSeconds = 0
			}
			if key := [2]string{row.App, row.Cluster}; !reflect.DeepEqual(printed[key], gist) {
				printed[key], news = gist, append(news, row)
			}
		}
		switch {
		case len(news) == 0:
			return nil
		case term.json():
			return json.NewEncoder(term.out).Encode(news)
		}
		fmt.Fprintln(term.out, stamp(update.Now))
		printStatus(term.out, news)
		_, err := fmt.Fprintln(term.out)
		return err
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func printStatus(w io.Writer, rows []api.Status) {
	out := newTable(w, "APP", "CLUSTER", "DESIRED", "OBSERVED", "STATE", "RELEASE", "HEALTHY", "AS OF", "ETA", "NOTE")
	for _, row := range rows {
		if seen := row.Observed; seen != nil {
			out.row(row.App, row.Cluster, row.Desired.Generation, seen.Generation, seen.State, shortRelease(seen.Release),
				fmt.Sprintf("%d/%d", seen.Healthy, seen.Replicas), ageText(seen.AgeSeconds, seen.Overdue), optionalStamp(row.ETA), statusNote(row))
		} else {
			out.row(row.App, row.Cluster, row.Desired.Generation, "", "unknown", "", "", "no report", optionalStamp(row.ETA), statusNote(row))
		}
	}
	out.end()
}

func ageText(seconds int64, overdue bool) string {
	if overdue {
		return span(seconds) + " ago (OVERDUE)"
	}
	return span(seconds) + " ago"
}

func statusNote(row api.Status) string {
	var notes []string
	if row.Observed != nil && row.Observed.Version != "" {
		notes = append(notes, "version "+row.Observed.Version)
	}
	if row.Hold != "" {
		notes = append(notes, "held by the crew: "+row.Hold)
	}
	if row.Observed != nil && row.Observed.Reason != "" {
		notes = append(notes, row.Observed.Reason)
	}
	for _, waiting := range row.Waiting {
		if waiting.Generation != row.Desired.Generation {
			notes = append(notes, fmt.Sprintf("generation %d: %s", waiting.Generation, waiting.Reason))
		}
	}
	if row.Pending != "" {
		notes = append(notes, fmt.Sprintf("generation %d: %s", row.Desired.Generation, row.Pending))
	}
	return strings.Join(notes, "; ")
}
