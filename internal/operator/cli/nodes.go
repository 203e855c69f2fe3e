package cli

import (
	"github.com/spf13/cobra"

	"lodestar/internal/node"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
)

func init() {
	register(nodeCommand(config.Ground, "Run one of the ground's three replicas"))
	register(nodeCommand(config.Relay, "Run a relay"))
	register(nodeCommand(config.Controller, "Run one of a cluster's three controllers"))
	register(nodeCommand(config.Agent, "Run a machine's agent"))
}

func nodeCommand(role config.Role, short string) constructor {
	return func(term *terminal) *cobra.Command {
		var path string
		cmd := &cobra.Command{
			Use:     string(role) + " --config FILE",
			Short:   short,
			GroupID: groupNodes,
			Args:    cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error {
				settings, err := config.Read(path)
				if err != nil {
					return err
				}
				if settings.Role != role {
					return exit.BadInput.Errorf("%s is for 'lodestar %s', not 'lodestar %s'", path, settings.Role, role)
				}
				return node.Run(cmd.Context(), settings, node.RealHost{}, term.err, term.json())
			},
		}
		cmd.Flags().StringVar(&path, "config", "", "the node.yaml that init wrote")
		requireFlags(cmd, "config")
		return cmd
	}
}
