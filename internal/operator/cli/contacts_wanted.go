package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/dtn/wanted"
	"lodestar/internal/platform/exit"
)

// mostAsked is the longest that one window may be asked to grow.
const mostAsked = 24 * time.Hour

func newContactsWanted(term *terminal) *cobra.Command {
	var query api.WantedQuery
	terms := wanted.Usual
	command := &cobra.Command{Use: "wanted", Short: "Print the extra contact time that would save the most lateness, as a file to send and apply", Args: cobra.NoArgs}
	command.Flags().StringVar(&query.Site, "site", "", "only the contacts to and from this cluster or relay, and those that its releases need")
	command.Flags().StringVar(&query.App, "app", "", "only what this app's releases need")
	durationFlag(command, &terms.Most, "most", "how much later a window may end (default 15m)")
	durationFlag(command, &terms.Notice, "notice", "how long before a window ends the provider must be asked (default 1h)")
	command.Flags().StringVar(&query.Format, "format", "csv", "csv or ion")
	_ = command.RegisterFlagCompletionFunc("site", completeClusters)
	completeWords(command, "format", "csv", "ion")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		if query.Format != "ion" && query.Format != "csv" {
			return exit.BadInput.Errorf("--format is csv or ion, not %q", query.Format)
		}
		if terms.Most < time.Second || terms.Most > mostAsked {
			return exit.BadInput.Errorf("--most is from 1s to 24h, not %v", terms.Most)
		}
		query.MostSeconds, query.NoticeSeconds = int64(terms.Most.Seconds()), int64(terms.Notice.Seconds())
		list, err := client.WantedContacts(cmd.Context(), query)
		if err != nil {
			return err
		}
		return term.print(list, func(w io.Writer) {
			fmt.Fprint(w, list.Text)
			if len(list.Requests) == 0 {
				fmt.Fprintf(term.err, "No release would come sooner with %s more of any contact that ends in %s or later.\n", span(query.MostSeconds), span(query.NoticeSeconds))
			}
		})
	})
}

// offerContacts prints what to ask a provider for, if a saved generation misses a window. It is
// only advice, so the command neither fails nor waits long for it.
func offerContacts(ctx context.Context, w io.Writer, client *api.Client, results ...applied) {
	const patience, mostShown = 20 * time.Second, 5
	late := slices.DeleteFunc(slices.Clone(results), func(r applied) bool {
		return !slices.ContainsFunc(r.Clusters, func(t api.Target) bool { return t.Forecast.MissesWindow })
	})
	if len(late) == 0 {
		return
	}
	query, command := api.WantedQuery{NoticeSeconds: int64(wanted.Usual.Notice.Seconds())}, "lodestar contacts wanted"
	if len(late) == 1 {
		query.App, command = late[0].App, command+" --app "+late[0].App
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	list, err := client.WantedContacts(ctx, query)
	if err != nil || len(list.Requests) == 0 {
		return
	}
	fmt.Fprintln(w, "A window is too short. More contact time would help:")
	rows := newTable(w, "FROM", "TO", "ENDS", "ASK FOR", "TO BRING", "AT", "SOONER BY")
	for _, r := range list.Requests[:min(mostShown, len(list.Requests))] {
		best := r.For[0]
		rows.row(r.From, r.To, stamp(r.End), span(int64(r.Until.Sub(r.End).Seconds()))+" more", best.App+" to "+best.Cluster, stamp(best.Arrives), span(best.SoonerSeconds))
	}
	rows.end()
	fmt.Fprintln(w, "For the whole request, run:", command)
}
