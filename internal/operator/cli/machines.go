package cli

import (
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/message"
)

func init() { register(newMachines) }

func newMachines(term *terminal) *cobra.Command {
	command := &cobra.Command{
		Use: "machines CLUSTER", Short: "List a cluster's controllers and workers", GroupID: groupFleet,
		Args: cobra.ExactArgs(1), ValidArgsFunction: firstArgument(completeClusters),
	}
	command.AddCommand(
		machineCommand(term, message.Drain, "Move a machine's instances away, except stateful ones"),
		machineCommand(term, message.Retire, "Give a machine up, with its data and any hook that it was running"),
		machineCommand(term, message.Enlist, "Undo a drain or a retirement, or accept a copy as the machine"),
	)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		machines, err := client.Machines(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		clusters, err := client.Clusters(cmd.Context(), api.Targets{Clusters: args})
		if err != nil {
			return err
		}
		return term.print(machines, func(w io.Writer) {
			out := newTable(w, "ROLE", "INDEX", "STATE", "DUTY", "AS OF", "DATA OF")
			for _, machine := range machines {
				out.row(machine.Role, machine.Index, machine.State, machine.Duty, sightingText(machine.Observed), strings.Join(machine.Data, ","))
			}
			out.end()
			for _, cluster := range clusters {
				printLines(w, "", strings.Join(cluster.Problems, "\n"))
			}
		})
	})
}

func machineCommand(term *terminal, action message.Action, short string) *cobra.Command {
	oneOff := api.OneOff{Action: action.String()}
	command := &cobra.Command{Use: oneOff.Action + " CLUSTER MACHINE", Short: short, Args: cobra.ExactArgs(2), ValidArgsFunction: firstArgument(completeClusters)}
	if action == message.Retire {
		bindSwitchedOff(command, &oneOff.SwitchedOff)
	}
	return oneOffCommand(term, command, &oneOff, func(args []string) error {
		machine, err := parseMachine(args[1])
		oneOff.Targets.Clusters, oneOff.Machine = args[:1], &machine
		return err
	})
}

func bindSwitchedOff(command *cobra.Command, off *bool) {
	command.Flags().BoolVar(off, "switched-off", false, "the machine is off, so its stateful replicas may move though it does not answer")
}

func parseMachine(text string) (int, error) {
	machine, err := strconv.Atoi(text)
	if err != nil {
		return 0, exit.BadInput.Errorf("a machine is named by its number, not %q", text)
	}
	return machine, nil
}
