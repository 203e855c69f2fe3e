package cli

import (
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newAudit) }

func newAudit(term *terminal) *cobra.Command {
	var app, by, words string
	var limit int
	command := &cobra.Command{Use: "audit", Short: "List what operators did or were refused, newest first", GroupID: groupFleet, Args: cobra.NoArgs}
	command.Flags().StringVar(&app, "app", "", "only this app's entries")
	command.Flags().StringVar(&by, "by", "", "only this operator's entries")
	command.Flags().StringVar(&words, "match", "", "only entries with these words, in any case")
	command.Flags().IntVar(&limit, "limit", 100, "list only this many; 0 lists all")
	_ = command.RegisterFlagCompletionFunc("app", completeApps)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		entries := []api.AuditEntry{}
		for page := (api.Page{}); ; {
			page.Limit = max(0, limit-len(entries))
			found, err := client.SearchAudit(cmd.Context(), app, by, words, page)
			if err != nil {
				return err
			}
			entries, page.From = append(entries, found.Entries...), found.Next
			if found.Next == 0 || (limit > 0 && len(entries) >= limit) {
				return term.print(entries, func(w io.Writer) { printAudit(term, w, entries) })
			}
		}
	})
}

func printAudit(term *terminal, w io.Writer, entries []api.AuditEntry) {
	out := newTable(w, "TIME", "BY", "ACTION", "APP", "GENERATION", "CLUSTERS", "DETAIL")
	for _, entry := range entries {
		generation, detail := "", entry.Detail
		if entry.Generation != 0 {
			generation = strconv.FormatUint(entry.Generation, 10)
		}
		if entry.Refused != "" {
			detail = strings.TrimPrefix(detail+"; REFUSED: "+entry.Refused, "; ")
		} else if entry.Message != "" {
			detail += ": " + entry.Message
		}
		out.row(stamp(entry.Time), entry.By, entry.Action, entry.App, generation, term.names(entry.Clusters), detail)
	}
	out.end()
}
