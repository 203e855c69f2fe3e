//go:build linux

package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"lodestar/internal/content/digest"
	"lodestar/internal/node"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
)

func init() { register(newRestore) }

type restored struct {
	Replica string       `json:"restored"`
	LeftOut []digest.Sum `json:"leftOut,omitempty"`
}

func newRestore(term *terminal) *cobra.Command {
	var path string
	var partial bool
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
			result := restored{Replica: replica.Target()}
			var leftOut func(digest.Sum)
			if partial {
				leftOut = func(release digest.Sum) { result.LeftOut = append(result.LeftOut, release) }
			}
			if err := node.Restore(cmd.Context(), replica, file, leftOut); err != nil {
				return err
			}
			return term.print(result, func(w io.Writer) {
				for _, release := range result.LeftOut {
					fmt.Fprintf(w, "Left out the release %s, which is damaged. Deploy its artifact again if it is needed.\n", release.Short())
				}
				fmt.Fprintf(w, "Restored %s. Start it, and the other two with empty data directories; then run `lodestar replicas vouch`.\n", replica.Target())
			})
		},
	}
	command.Flags().StringVar(&path, "config", "", "the replica's node.yaml")
	// It gets a ground back from a mirror that has lost a file. Off because another copy may be whole; turn it on
	// when there is none. See journal/mirrors.md.
	command.Flags().BoolVar(&partial, "partial", false, "leave out the releases that are damaged in a mirror, and name them")
	requireFlags(command, "config")
	return command
}
