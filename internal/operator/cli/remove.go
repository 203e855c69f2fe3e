package cli

import (
	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newRemove) }

func newRemove(term *terminal) *cobra.Command {
	var options submitOptions
	command := appCommand("remove APP (--cluster a,b | -l key=value)", "Stop an app")
	options.bind(command, api.Remove)
	// Frees the app's disk on every machine. Off because no rollback brings the data back; use it once nobody
	// needs that. Its gain was not measured; see journal/bugs/superseded-purge-deletes.md.
	command.Flags().BoolVar(&options.submission.Purge, "purge", false, "delete its data directory too")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		return options.run(cmd, term, client, args[0])
	})
}
