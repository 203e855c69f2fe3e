package cli

import (
	"math"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
)

func init() { register(newLogs) }

func newLogs(term *terminal) *cobra.Command {
	oneOff := api.OneOff{Action: message.ReadLogs.String()}
	var machine int
	var budget string
	command := appCommand("logs APP (--cluster a,b | -l key=value)", "Ask clusters for the end of an app's logs")
	bindTargets(command, &oneOff.Targets)
	command.Flags().IntVar(&machine, "machine", 0, "only this machine's (default all)")
	command.Flags().StringVar(&budget, "budget", "4KiB", "bytes from each cluster, up to 32KiB")
	// Shows why a hook failed. Off because most apps have none; use it when a rollout fails before any instance
	// starts. Its gain was not measured, and no journal entry covers it.
	command.Flags().BoolVar(&oneOff.Hook, "hook", false, "the latest hook's log, and not the instances'")
	command.Flags().StringVar(&oneOff.Match, "match", "", "only the lines that this regular expression matches")
	var since, until time.Duration
	durationFlag(command, &since, "since", "only the lines printed since this long ago")
	durationFlag(command, &until, "until", "only the lines printed until this long ago")
	return oneOffCommand(term, command, &oneOff, func(args []string) error {
		if command.Flags().Changed("machine") {
			oneOff.Machine = &machine
		}
		oneOff.SinceSeconds, oneOff.UntilSeconds = int64(math.Ceil(since.Seconds())), int64(math.Ceil(until.Seconds()))
		bytes, err := units.ParseSize(budget)
		oneOff.App, oneOff.Budget = args[0], int(bytes)
		return exit.BadInput.Wrap(err)
	})
}
