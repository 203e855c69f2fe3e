//go:build linux

package cli

import (
	"github.com/spf13/cobra"

	"lodestar/internal/node"
	"lodestar/internal/node/config"
)

func init() {
	register(func(*terminal) *cobra.Command {
		var path string
		cmd := &cobra.Command{
			Use:     "stop-apps --config FILE",
			Short:   "Stop the apps that a stopped agent has left running, as before a shutdown",
			GroupID: groupNodes,
			Args:    cobra.NoArgs,
			RunE: func(*cobra.Command, []string) error {
				settings, err := config.Read(path)
				if err != nil {
					return err
				}
				return node.StopApps(settings)
			},
		}
		cmd.Flags().StringVar(&path, "config", "", "the agent's node.yaml")
		requireFlags(cmd, "config")
		return cmd
	})
}
