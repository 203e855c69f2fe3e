package cli

import (
	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

func init() { register(newData) }

const (
	adoptShort   = "Have a stateful replica run on the data that a machine has now"
	discardShort = "Give up a machine's data that is lost or in doubt, so that its replica starts empty"
)

func newData(term *terminal) *cobra.Command {
	data := &cobra.Command{
		Use: "data", Short: "Decide about a stateful replica's data that is lost or in doubt", GroupID: groupFleet,
		Long: `A stateful replica waits if its machine has lost its data, has files of unknown age, or is one of
several with data of that replica. 'lodestar alerts' names the machine.

Neither command deletes anything. Data that gives way is moved to data/apps/aside/APP when its machine
is next needed, and stays there until a purge. On a controller's computer, data/apps is data/machine/apps.`,
	}
	data.AddCommand(dataCommand(term, message.Adopt, adoptShort), dataCommand(term, message.Discard, discardShort))
	return data
}

func dataCommand(term *terminal, action message.Action, short string) *cobra.Command {
	oneOff := api.OneOff{Action: action.String(), Machine: new(int), Targets: api.Targets{Clusters: make([]string, 1)}}
	command := appCommand(oneOff.Action+" APP --cluster NAME --machine N", short)
	command.GroupID = ""
	command.Flags().StringVar(&oneOff.Targets.Clusters[0], "cluster", "", "the cluster")
	_ = command.RegisterFlagCompletionFunc("cluster", completeClusters) // the flag exists
	requireFlags(command, "cluster")
	replica := bindData(command, oneOff.Machine, action == message.Adopt)
	return oneOffCommand(term, command, &oneOff, func(args []string) error {
		oneOff.App, oneOff.Replica = args[0], replica()
		return nil
	})
}

// bindData adds the flags that name a machine's data. The replica is nil unless it was given.
func bindData(command *cobra.Command, machine *int, adopts bool) (replica func() *int) {
	var number int
	command.Flags().IntVar(machine, "machine", 0, "the number of the machine")
	requireFlags(command, "machine")
	if adopts {
		command.Flags().IntVar(&number, "replica", 0, "the replica whose data it is, if that is not clear")
	}
	return func() *int {
		if command.Flags().Changed("replica") {
			return &number
		}
		return nil
	}
}
