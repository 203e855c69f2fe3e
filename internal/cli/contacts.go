package cli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/exit"
)

func init() { register(newContacts) }

func newContacts(term *terminal) *cobra.Command {
	var site string
	within := 24 * time.Hour
	command := &cobra.Command{Use: "contacts", Short: "List the coming contacts, or apply a new plan", GroupID: groupFleet, Args: cobra.NoArgs}
	command.Flags().StringVar(&site, "site", "", "only those to and from this cluster or relay")
	durationFlag(command, &within, "within", "how far ahead to look (default 24h)")
	_ = command.RegisterFlagCompletionFunc("site", completeClusters)
	command.AddCommand(newContactsApply(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		contacts, err := client.Contacts(cmd.Context(), site, within)
		if err != nil {
			return err
		}
		return term.print(contacts, func(w io.Writer) {
			out := newTable(w, "FROM", "TO", "OPENS", "LASTS", "RATE", "DELAY", "BOOKED")
			for _, c := range contacts {
				opens, lasts := stamp(c.Start), span(int64(c.End.Sub(c.Start).Seconds()))
				if c.Start.Equal(contact.Dawn) {
					opens = "always"
				}
				if c.End.Equal(contact.Forever) {
					lasts = "for ever"
				}
				out.row(c.From, c.To, opens, lasts, size(c.Rate)+"/s", span(int64(c.DelaySeconds)), size(c.Booked))
			}
			out.end()
		})
	})
}

func newContactsApply(term *terminal) *cobra.Command {
	var plan api.NewPlan
	var epoch string
	command := &cobra.Command{
		Use: "apply FILE", Short: "Replace the contact plan", Args: cobra.ExactArgs(1),
		Long: "Replace the contact plan with a file in ION's text form or HDTN's JSON, and send it to every node.",
	}
	command.Flags().StringVar(&epoch, "epoch", "", "the RFC 3339 time that relative times count from (default now)")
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
		for _, warning := range amendment.Warnings {
			fmt.Fprintln(w, "Warning:", plain(warning))
		}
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
