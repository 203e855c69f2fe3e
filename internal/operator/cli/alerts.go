package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newAlerts) }

func newAlerts(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "alerts", Short: "List what needs a person, causes before symptoms", GroupID: groupFleet, Args: cobra.NoArgs}
	each := command.Flags().Bool("each", false, "list every cluster's own alert, even if many share it")
	command.AddCommand(newWebhook(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		list := client.Alerts
		if *each {
			list = client.EachAlert
		}
		alerts, err := list(cmd.Context())
		if err != nil {
			return err
		}
		return term.print(alerts, func(w io.Writer) { printAlerts(term, w, alerts) })
	})
}

func printAlerts(term *terminal, w io.Writer, alerts []api.Alert) {
	if len(alerts) == 0 {
		fmt.Fprintln(w, "Nothing in the latest reports needs a person.")
		return
	}
	shown, rest := alerts, func() {}
	if term.isLong(len(alerts)) {
		shown = firstOfEachKind(w, alerts)
		rest = func() { term.leftOut(len(alerts)-len(shown), "alerts") }
	}
	defer rest()
	var rows []annotated
	for _, alert := range shown {
		row := annotated{cells: []any{alert.Subject, alert.Kind, stamp(alert.Since), optionalStamp(alert.Reported)}, notes: []string{alert.Message}}
		if alert.Cause != "" && alert.Cause != alert.Subject {
			row.notes = append(row.notes, "perhaps because of "+alert.Cause)
		}
		rows = append(rows, row)
	}
	printAnnotated(w, []any{"SUBJECT", "KIND", "SINCE", "REPORTED"}, 1, rows)
}

// firstOfEachKind first prints how many there are of each.
func firstOfEachKind(w io.Writer, alerts []api.Alert) []api.Alert {
	summary := api.SumUp(alerts, shownOfLong/2)
	var counts []string
	for _, kind := range summary.Kinds {
		counts = append(counts, fmt.Sprint(kind.Count, " ", kind.Kind))
		if kind.Down {
			counts[len(counts)-1] += " (down)"
		}
	}
	printWrapped(w, "", fmt.Sprintf("%d alerts: %s.", summary.Total, strings.Join(counts, ", ")))
	return summary.Items
}
