package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"lodestar/internal/node"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
)

func init() { register(newRestore) }

func newRestore(term *terminal) *cobra.Command {
	var path string
	command := &cobra.Command{
		Use: "restore FILE --config NODE", Short: "Load a backup into a stopped, empty ground replica", GroupID: groupNodes, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			replica, err := config.Read(path)
			if err != nil {
				return err
			}
			if replica.Role != config.Ground {
				return exit.BadInput.Errorf("%s is for a %s, and a backup is the ground's", path, replica.Role)
			}
			file, err := os.Open(args[0])
			if err != nil {
				return exit.BadInput.Wrap(err)
			}
			defer file.Close()
			if err := node.Restore(cmd.Context(), replica, file); err != nil {
				return err
			}
			return term.print(map[string]string{"restored": replica.Target()}, func(w io.Writer) {
				fmt.Fprintf(w, "Restored %s. Start it, and the other two with empty data directories; then run `lodestar replicas vouch`.\n", replica.Target())
			})
		},
	}
	command.Flags().StringVar(&path, "config", "", "the replica's node.yaml")
	requireFlags(command, "config")
	return command
}
