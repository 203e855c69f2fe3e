//go:build linux

package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"lodestar/internal/node"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
)

func newSiteRestored(term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:   "restored",
		Short: "Tell a stopped controller or agent that its disk was put back from a copy, so that nothing rests on that",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			settings, err := config.Read(cmd.Flag("config").Value.String())
			if err != nil {
				return err
			}
			if settings.Role != config.Controller && settings.Role != config.Agent {
				return exit.BadInput.Errorf("%s is neither a controller's nor an agent's", settings.Path())
			}
			if err := node.Restored(settings); err != nil {
				return err
			}
			fmt.Fprintf(term.err, "%s has forgotten what it had done, and has kept its releases and its apps' data. Start it now.\n", settings.Target())
			if settings.AgentPart().Role == config.Agent {
				fmt.Fprintln(term.err, "The alert data-lost will name each stateful replica that goes on with that older data.")
			}
			if settings.Alone() && settings.Role == config.Controller {
				fmt.Fprintln(term.err, "It starts no app or hook until the ground has answered.")
			}
			return nil
		},
	}
}
