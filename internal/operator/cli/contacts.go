package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/exit"
)

func init() { register(newContacts) }

func newContacts(term *terminal) *cobra.Command {
	var site string
	within := 24 * time.Hour
	command := &cobra.Command{Use: "contacts", Short: "List the coming contacts, or apply a new plan", GroupID: groupFleet, Args: cobra.NoArgs}
	command.Flags().StringVar(&site, "site", "", "only those to and from this cluster or relay")
	durationFlag(command, &within, "within", "how far ahead to look (default 24h)")
	_ = command.RegisterFlagCompletionFunc("site", completeClusters)
	command.AddCommand(newContactsApply(term), newContactsGet(term), newContactsWanted(term), newContactsBehind(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		contacts, err := client.Contacts(cmd.Context(), site, within)
		if err != nil {
			return err
		}
		return term.print(contacts, func(w io.Writer) {
			defer sayWhoIsBehind(cmd.Context(), term, client, site)
			// One site's contacts, like a small fleet's, are few enough for any span.
			shown, rest := contacts, func() {}
			if links := linksOf(contacts); term.isLong(len(links)) {
				fmt.Fprintf(w, "%d contacts on %d links. --site gives one site's. Those that carry something come first:\n", len(contacts), len(links))
				shown, rest = cut(term, contacts, "contacts", trueFirst(func(c api.Contact) bool { return c.Booked > 0 }))
			}
			defer rest()
			out := newTable(w, "FROM", "TO", "OPENS", "LASTS", "RATE", "DELAY", "BOOKED", "REALLY")
			for _, c := range shown {
				opens, lasts := stamp(c.Start), span(int64(c.End.Sub(c.Start).Seconds()))
				if c.Start.Equal(contact.Dawn) {
					opens = "always"
				}
				if c.End.Equal(contact.Forever) {
					lasts = "for ever"
				}
				out.row(c.From, c.To, opens, lasts, size(c.Rate)+"/s", span(int64(c.DelaySeconds)), size(c.Booked), really(c.Real))
			}
			out.end()
		})
	})
}

func linksOf(contacts []api.Contact) map[[2]string]bool {
	links := map[[2]string]bool{}
	for _, c := range contacts {
		links[[2]string{c.From, c.To}] = true
	}
	return links
}

// really says how a link has differed from its plan.
func really(link *api.RealLink) string {
	if link == nil {
		return "-"
	}
	var parts []string
	if link.Rate > 0 {
		parts = append(parts, size(link.Rate)+"/s")
	}
	switch {
	case link.LateSeconds >= 30:
		parts = append(parts, "opens "+span(link.LateSeconds)+" late")
	case link.LateSeconds <= -30:
		parts = append(parts, "opens "+span(-link.LateSeconds)+" early")
	}
	if link.LastsSeconds > 0 {
		parts = append(parts, "lasts "+span(link.LastsSeconds))
	}
	if link.Planned > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d kept", link.Kept, link.Planned))
	}
	if link.Unplanned > 0 {
		parts = append(parts, fmt.Sprintf("%d unplanned", link.Unplanned))
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}

// sayWhoIsBehind follows a list of contacts.
func sayWhoIsBehind(ctx context.Context, term *terminal, client *api.Client, site string) {
	lags, _ := client.Behind(ctx)
	var names []string
	for _, lag := range lags {
		if site == "" || lag.Site == site {
			names = append(names, lag.Site)
		}
	}
	if len(names) > 0 {
		fmt.Fprintf(term.err, "Not yet known to have the newest plan and fleet: %s. See `lodestar contacts behind`.\n", term.names(names))
	}
}

func newContactsBehind(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "behind", Short: "List the sites that have yet to confirm a change of the plan or the fleet", Args: cobra.NoArgs}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		lags, err := client.Behind(cmd.Context())
		if err != nil {
			return err
		}
		return term.print(lags, func(w io.Writer) {
			if len(lags) == 0 {
				fmt.Fprintln(w, "No site is behind.")
				return
			}
			shown, rest := cut(term, lags, "sites", trueFirst(func(lag api.Lag) bool { return lag.Next == nil }))
			out := newTable(w, "SITE", "LACKS", "HEARD", "NEXT CONTACT")
			for _, lag := range shown {
				lacks, heard, next := "plan and fleet", "never", "none planned"
				if !lag.Fleet {
					lacks = "plan"
				} else if !lag.Plan {
					lacks = "fleet"
				}
				if lag.Heard != nil {
					heard = stamp(*lag.Heard)
				}
				if lag.Next != nil {
					next = stamp(*lag.Next)
				}
				out.row(lag.Site, lacks, heard, next)
			}
			out.end()
			rest()
		})
	})
}

func newContactsGet(term *terminal) *cobra.Command {
	var query api.PlanQuery
	command := &cobra.Command{Use: "get", Short: "Print the contact plan, as a file to edit and apply", Args: cobra.NoArgs}
	command.Flags().StringVar(&query.Site, "site", "", "only the contacts to and from this cluster or relay")
	command.Flags().StringVar(&query.Format, "format", "ion", "ion or csv")
	_ = command.RegisterFlagCompletionFunc("site", completeClusters)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		if query.Format != "ion" && query.Format != "csv" {
			return exit.BadInput.Errorf("--format is ion or csv, not %q", query.Format)
		}
		plan, err := client.PlanAs(cmd.Context(), query)
		if err != nil {
			return err
		}
		return term.print(plan, func(w io.Writer) { fmt.Fprint(w, plan.Text) })
	})
}

func newContactsApply(term *terminal) *cobra.Command {
	var plan api.NewPlan
	var epoch string
	command := &cobra.Command{
		Use: "apply FILE", Short: "Change the contact plan", Args: cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&epoch, "epoch", "", "the RFC 3339 time that relative times count from (default: the last plan's, for an edit of it)")
	// Changes a few links without restating the rest. Off because a whole plan also drops the links that it leaves out;
	// use it for one provider's file. See journal/splicing-plans.md.
	command.Flags().BoolVar(&plan.Merge, "merge", false, "replace only the directions that the file names, over the time that it spans")
	// Shows a plan's changes and warnings first. Off because the command is there to save; use it to check a plan.
	// Its gain was not measured, and no journal entry covers it.
	command.Flags().BoolVar(&plan.DryRun, "dry-run", false, "show what would change and save nothing")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) (err error) {
		if plan.Epoch, err = parseTime("--epoch", epoch); err != nil {
			return err
		}
		plan.Name = args[0]
		if plan.File, err = readPlanFile(plan.Name); err != nil {
			return exit.BadInput.Wrap(err)
		}
		amendment, err := client.ApplyPlan(cmd.Context(), plan)
		if err != nil {
			return err
		}
		return printAmendment(term, amendment)
	})
}

func readPlanFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, contact.MaxFileSize+1))
	if len(data) > contact.MaxFileSize {
		return nil, fmt.Errorf("%s is larger than %s, the limit for a plan", path, size(contact.MaxFileSize))
	}
	return data, err
}

func printAmendment(term *terminal, amendment api.Amendment) error {
	return term.print(amendment, func(w io.Writer) {
		for _, change := range amendment.Changes {
			fmt.Fprintln(w, plain(change))
		}
		shown, rest := cut(term, amendment.Warnings, "warnings", nil)
		for _, warning := range shown {
			fmt.Fprintln(w, "Warning:", plain(warning))
		}
		rest()
		switch {
		case amendment.Applied:
			fmt.Fprintln(w, "Saved.")
		case len(amendment.Changes) == 0:
			fmt.Fprintln(w, "Nothing changes.")
		default:
			fmt.Fprintln(w, "Nothing was saved.")
		}
	})
}
