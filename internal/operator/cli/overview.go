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

func init() { register(newApps) }

// printOverview stands in for a status that is too long to read, and fetches only the rows that it shows.
func printOverview(ctx context.Context, term *terminal, client *api.Client, query api.Query, summary api.Summary) error {
	first, err := client.Rows(ctx, api.Search{Query: query, Show: api.ShowAttention, Limit: shownOfLong})
	if err != nil {
		return err
	}
	printWrapped(term.out, "", fmt.Sprintf("%d apps on %d clusters, in %d rows: %s.", summary.Apps, summary.Clusters, summary.Rows, summary.Tally))
	printWrapped(term.out, "", fmt.Sprintf("Rows that need a person: %d. Clusters that report trouble: %d; that are overdue or have never reported: %d.", summary.Attention, summary.Troubled, summary.Silent))
	if shown := summary.Rollouts[:min(len(summary.Rollouts), shownOfLong/2)]; len(shown) > 0 {
		fmt.Fprintln(term.out)
		out := newTable(term.out, "UNDER WAY", "GENERATION", "DONE ON", "STATES")
		for _, rollout := range shown {
			out.row(rollout.App, rollout.Generation, fmt.Sprintf("%d of %d", rollout.Done, rollout.Rows), rollout.Tally)
		}
		out.end()
		if more := summary.Unfinished - len(shown); more > 0 {
			fmt.Fprintf(term.out, "... and %d more; see `lodestar apps`.\n", more)
		}
	}
	if len(first.Items) > 0 {
		fmt.Fprintln(term.out)
		printStatus(term, first.Items)
	}
	term.leftOut(summary.Rows-len(first.Items), "rows")
	return nil
}

func newApps(term *terminal) *cobra.Command {
	var search api.Search
	command := &cobra.Command{
		Use: "apps [WORD...]", Short: "List the apps, with their clusters counted by state", GroupID: groupApps,
		Example: `  lodestar apps team=flight 'nav-*' -l region=mars`,
	}
	bindTargets(command, &search.Targets)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, words []string) error {
		search.Apps, search.Order, search.Limit = strings.Join(words, " "), api.OrderName, api.MaxPage
		apps := []api.AppSummary{}
		for more := true; more; {
			page, err := client.AppSummaries(cmd.Context(), search)
			if err != nil {
				return err
			}
			apps, search.After, more = append(apps, page.Items...), page.Next, page.Next != ""
		}
		if len(apps) == 0 && !term.json() {
			fmt.Fprintln(term.err, nothingDeployed)
			return nil
		}
		slices.SortStableFunc(apps, func(a, b api.AppSummary) int { return a.Rank() - b.Rank() })
		return term.print(apps, func(w io.Writer) {
			shown, rest := cut(term, apps, "apps", nil)
			out := newTable(w, "APP", "TEAM", "NEWEST", "VERSION", "CLUSTERS", "STATES")
			for _, app := range shown {
				out.row(app.App, app.Team, app.Generation, app.Version, app.Rows, app.Tally)
			}
			out.end()
			rest()
		})
	})
}
