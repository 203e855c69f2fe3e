package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/units"
)

func init() { register(newLinks) }

func newLinks(term *terminal) *cobra.Command {
	command := &cobra.Command{
		Use: "links [SITE]", Short: "List the bearers and IP links, with their state and what they have used", GroupID: groupFleet, Args: cobra.MaximumNArgs(1),
	}
	command.AddCommand(newSpend(term), newCarriers(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		links, err := client.Links(cmd.Context(), cmp.Or(args...))
		if err != nil {
			return err
		}
		return term.print(links, func(w io.Writer) { printLinks(term, w, links) })
	})
}

func printLinks(term *terminal, w io.Writer, links []api.Link) {
	if len(links) == 0 {
		fmt.Fprintln(w, "There is no bearer, and no IP link is open. `lodestar contacts` lists the planned links.")
		return
	}
	shown, rest := cut(term, links, "links", trueFirst(func(l api.Link) bool { return !slices.Contains([]string{"up", "standby"}, l.State) }))
	defer rest()
	out := newTable(w, "SITE", "BEARER", "TO", "STATE", "SINCE", "OVER", "RATE", "RTT", "CARRIES", "USED")
	for _, l := range shown {
		var rate, roundTrip string
		if l.Rate > 0 {
			rate = size(l.Rate) + "/s"
		}
		if l.RoundTripSeconds > 0 {
			roundTrip = time.Duration(l.RoundTripSeconds * float64(time.Second)).Round(time.Millisecond).String()
		}
		hub := l.Hub
		if l.Carrier != "" {
			hub += " on " + l.Carrier
		}
		out.row(l.Site, cmp.Or(l.Bearer, "(planned)"), hub, l.State, optionalStamp(l.Since), l.Over, rate, roundTrip, l.Carries, usedText(l))
	}
	out.end()
}

func usedText(l api.Link) string {
	if l.Bearer == "" {
		return ""
	}
	text, period := size(l.Used), " this "+l.Period
	if l.Period == "day" {
		period = " today"
	}
	if l.Budget > 0 {
		text += " of " + size(l.Budget)
	}
	text += period
	if l.Price > 0 {
		text += ", cost " + units.Money(l.Cost)
	}
	return text
}

func newSpend(term *terminal) *cobra.Command {
	var spending api.Spending
	command := &cobra.Command{
		Use: "spend SITE BEARER SIZE [--app APP]", Short: "Let some bytes cross a bearer, beyond its budget and at any priority", Args: cobra.ExactArgs(3),
		Example: "  lodestar links spend ship certus 20MB --app maps",
	}
	command.Flags().StringVar(&spending.App, "app", "", "let only this app's work cross at any priority")
	// Shows the cost before it is agreed to. Off because the command is there to save; use it on a dear
	// bearer. Its gain was not measured; see journal/bearers.md.
	command.Flags().BoolVar(&spending.DryRun, "dry-run", false, "show what it would cost and save nothing")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		bytes, err := units.ParseSize(args[2])
		if err != nil {
			return exit.BadInput.Wrap(err)
		}
		spending.Site, spending.Bearer, spending.Bytes = args[0], args[1], int64(bytes)
		amendment, err := client.Spend(cmd.Context(), spending)
		if err != nil {
			return err
		}
		return printAmendment(term, amendment)
	})
}

func costText(forecast api.Forecast) string {
	return units.Money(forecast.Cost) + " over " + strings.Join(forecast.PaidOver, " and ")
}
