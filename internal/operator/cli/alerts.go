package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newAlerts) }

func newAlerts(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "alerts", Short: "List what needs a person, causes before symptoms", GroupID: groupFleet, Args: cobra.NoArgs}
	command.AddCommand(newWebhook(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		alerts, err := client.Alerts(cmd.Context())
		if err != nil {
			return err
		}
		return term.print(alerts, func(w io.Writer) { printAlerts(w, alerts) })
	})
}

func printAlerts(w io.Writer, alerts []api.Alert) {
	if len(alerts) == 0 {
		fmt.Fprintln(w, "Nothing in the latest reports needs a person.")
		return
	}
	var rows []annotated
	for _, alert := range alerts {
		row := annotated{cells: []any{alert.Subject, alert.Kind, stamp(alert.Since), optionalStamp(alert.Reported)}, notes: []string{alert.Message}}
		if alert.Cause != "" && alert.Cause != alert.Subject {
			row.notes = append(row.notes, "perhaps because of "+alert.Cause)
		}
		rows = append(rows, row)
	}
	printAnnotated(w, []any{"SUBJECT", "KIND", "SINCE", "REPORTED"}, 1, rows)
}
