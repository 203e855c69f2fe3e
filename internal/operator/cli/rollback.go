package cli

import (
	"strconv"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

func init() { register(newRollback) }

func newRollback(term *terminal) *cobra.Command {
	var options submitOptions
	var to string
	var change uint64
	command := appCommand("rollback {APP (--cluster a,b | -l key=value) | --change N}", "Return an app to an earlier release")
	options.bind(command, api.Rollback)
	command.Flags().StringVar(&to, "to", "", "a generation, or last-good, which the cluster resolves and which needs no bytes")
	completeWords(command, "to", "last-good")
	options.hotfix.bind(command, "'running': where the release has not arrived, first return to the newest good one that has")
	completeWords(command, "hotfix", onRunning)
	changeFlag(command, &change, "in place of an app, undo all that one apply saved", "to", "at", "wave", "if-generation")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if change != 0 {
			return options.undoChange(cmd, term, client, change)
		}
		options.submission.LastGood = to == "last-good"
		if to != "" && to != "last-good" {
			generation, err := strconv.ParseUint(to, 10, 64)
			if err != nil || generation == 0 {
				return exit.BadInput.Errorf("--to takes a generation's number or last-good, not %q", to)
			}
			options.submission.To = generation
		}
		return options.run(cmd, term, client, args[0])
	})
}
