package cli

import (
	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

func init() { register(newRestart) }

func newRestart(term *terminal) *cobra.Command {
	oneOff := api.OneOff{Action: message.Restart.String()}
	command := appCommand("restart APP (--cluster a,b | -l key=value)", "Restart an app's instances once, as a rollout would")
	bindTargets(command, &oneOff.Targets)
	breakFreezeFlag(command, &oneOff.BreakFreeze)
	return oneOffCommand(term, command, &oneOff, func(args []string) error {
		oneOff.App = args[0]
		return nil
	})
}
