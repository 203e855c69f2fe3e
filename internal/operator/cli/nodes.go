//go:build linux

package cli

import (
	"os"

	"github.com/spf13/cobra"

	"lodestar/internal/node"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
)

func init() {
	register(nodeCommand(config.Ground, "Run one of the ground's three replicas"))
	register(nodeCommand(config.Builder, "Run a computer that makes patches for the ground"))
	register(nodeCommand(config.Relay, "Run a relay"))
	register(nodeCommand(config.Controller, "Run one of a cluster's controllers"))
	register(nodeCommand(config.Agent, "Run a machine's agent"))
}

// noAppsVariable is set by the units that run as an ordinary user, and end all their processes at a restart.
const noAppsVariable = "LODESTAR_NO_APPS"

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
				if settings.Agent && os.Getenv(noAppsVariable) != "" {
					return exit.BadInput.Errorf("%s runs apps too, which this unit cannot; move its directory to /var/lib/lodestar/agent, and start lodestar-agent", path)
				}
				if settings.Role != role && settings.AgentPart().Role != role {
					return exit.BadInput.Errorf("%s is for 'lodestar %s', not 'lodestar %s'", path, settings.Role, role)
				}
				return node.Run(cmd.Context(), settings, node.RealHost{Unplugged: settings.Agent}, term.err, term.json())
			},
		}
		cmd.Flags().StringVar(&path, "config", "", "the node.yaml that init wrote")
		requireFlags(cmd, "config")
		return cmd
	}
}
