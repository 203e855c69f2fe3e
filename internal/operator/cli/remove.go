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
	command.Flags().BoolVar(&options.submission.Purge, "purge", false, "delete its data directory too")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		return options.run(cmd, term, client, args[0])
	})
}
