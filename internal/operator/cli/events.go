package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newEvents) }

func newEvents(term *terminal) *cobra.Command {
	var query api.LogbookQuery
	command := appCommand("events [APP]", "Show what happened at some sites, from their logbooks")
	command.Args = cobra.MaximumNArgs(1)
	bindTargets(command, &query.Targets)
	durationFlag(command, &query.Since, "since", "begin this long ago; by default, a day before the end")
	durationFlag(command, &query.Until, "until", "end this long ago")
	command.Flags().StringVar(&query.Source, "source", "", "only one node's, such as machine/3")
	// Gives every exit its own time and last lines. Off because a crash loop would fill the screen. See journal/logbook.md.
	command.Flags().BoolVar(&query.Each, "each", false, "keep the repeats of an event apart")
	// Fills in the plots between each hour's extremes. Off because that is nine tenths of a logbook's bytes. See journal/status-budget.md.
	detail := command.Flags().Bool("detail", false, "also ask those sites for each minute's samples of that time")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if len(args) > 0 {
			query.App = args[0]
		}
		books, err := client.Events(cmd.Context(), query)
		if err == nil && *detail {
			wanted := api.DetailWanted{SinceSeconds: int64(query.Since.Seconds()), UntilSeconds: int64(query.Until.Seconds())}
			for _, book := range books {
				wanted.Targets.Clusters = append(wanted.Targets.Clusters, book.Site)
			}
			_, err = client.AskForDetail(cmd.Context(), wanted)
		}
		if err != nil {
			return err
		}
		return term.print(books, func(w io.Writer) {
			for i, book := range books {
				if i > 0 {
					fmt.Fprintln(w)
				}
				printLogbook(w, book)
			}
			if *detail {
				fmt.Fprintln(w, "Each minute's samples are asked for, and come after a round trip. The console plots them.")
			}
		})
	})
}

func printLogbook(w io.Writer, book api.Logbook) {
	const tailLines = 5
	if book.Earlier {
		fmt.Fprintln(w, "Earlier events are left out; --until shows them.")
	} else if len(book.Events) == 0 {
		fmt.Fprintf(w, "%s has no events in that time.\n", plain(book.Site))
	}
	day := ""
	for _, event := range book.Events {
		if ended := event.Time.UTC().Format(time.DateOnly); ended != day {
			day = ended
			fmt.Fprintf(w, "%s on %s, UTC\n", plain(book.Site), day)
		}
		fmt.Fprintf(w, "%-11s  %s\n", eventTimes(event), plain(eventText(event)))
		if lines := slices.Collect(strings.Lines(event.Tail)); len(lines) > 0 {
			printLines(w, strings.Repeat(" ", 13)+"| ", strings.Join(lines[max(0, len(lines)-tailLines):], ""))
		}
	}
	fmt.Fprintln(w, plain(completeness(book)))
}

func eventTimes(event api.Event) string {
	end := event.Time.UTC()
	switch {
	case event.Since == nil || event.Since.Truncate(time.Minute).Equal(end.Truncate(time.Minute)):
		return end.Format(time.TimeOnly)
	case event.Since.UTC().Format(time.DateOnly) == end.Format(time.DateOnly):
		return event.Since.UTC().Format("15:04-") + end.Format("15:04")
	}
	return event.Since.UTC().Format("Jan 2 15:04 to ") + end.Format("15:04")
}

func eventText(event api.Event) string {
	subject := strings.Join(event.Sources, ", ")
	if event.App != "" {
		subject = strings.TrimSuffix(event.App+" on "+subject, " on ")
	}
	text := strings.TrimPrefix(subject+": "+event.Text, ": ")
	if event.Count > 1 {
		text += fmt.Sprintf(", %d times", event.Count)
	}
	if event.Generation != 0 && event.Kind != "generation" {
		text += fmt.Sprintf(", in generation %d", event.Generation)
	}
	return text
}

func completeness(book api.Logbook) string {
	text := "No logbook has come. Over a paid or metered link, only the summary in status and alerts does."
	switch {
	case book.Note != "":
		return fmt.Sprintf("Only its rollouts are known: %s.", book.Note)
	case book.CompleteTo != nil:
		text = fmt.Sprintf("Complete to %s.", stamp(*book.CompleteTo))
	}
	if book.MoreDue == nil {
		return text + " No contact is planned."
	}
	return fmt.Sprintf("%s More can come at %s.", text, stamp(*book.MoreDue))
}
