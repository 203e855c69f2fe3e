package cli

import (
	"io"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
)

func init() { register(newMachines) }

func newMachines(term *terminal) *cobra.Command {
	command := &cobra.Command{
		Use: "machines CLUSTER", Short: "List a cluster's controllers and workers", GroupID: groupFleet,
		Args: cobra.ExactArgs(1), ValidArgsFunction: firstArgument(completeClusters),
	}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		machines, err := client.Machines(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return term.print(machines, func(w io.Writer) {
			out := newTable(w, "ROLE", "INDEX", "STATE", "AS OF")
			for _, machine := range machines {
				out.row(machine.Role, machine.Index, machine.State, sightingText(machine.Observed))
			}
			out.end()
		})
	})
}
