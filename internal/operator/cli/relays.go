package cli

import (
	"io"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newRelays) }

func newRelays(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "relays", Short: "List the relays and how full they are", GroupID: groupFleet, Args: cobra.NoArgs}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		relays, err := client.Relays(cmd.Context())
		if err != nil {
			return err
		}
		return term.print(relays, func(w io.Writer) {
			shown, rest := cut(term, relays, "relays", trueFirst(func(relay api.Relay) bool { return relay.Silent || relay.Problem != "" }))
			defer rest()
			out := newTable(w, "RELAY", "STORAGE", "IN CUSTODY", "CACHED", "AS OF", "VERSION")
			for _, relay := range shown {
				silence := ""
				if relay.Silent {
					silence = " (SILENT)"
				}
				if relay.AsOf == nil {
					out.row(relay.Name, size(relay.Storage), "", "", "no report"+silence, "-")
				} else {
					out.row(relay.Name, size(relay.Storage), size(relay.Custody), size(relay.Cached), stamp(*relay.AsOf)+silence, relay.Version)
				}
			}
			out.end()
		})
	})
}
