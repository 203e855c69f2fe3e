package cli

import (
	"github.com/spf13/cobra"

	"lodestar/internal/api"
	"lodestar/internal/config"
	"lodestar/internal/wire"
)

func init() { register(newFleet) }

func newFleet(term *terminal) *cobra.Command {
	var dryRun bool
	apply := &cobra.Command{
		Use: "apply DIR", Short: "Add or retire sites, or change quotas, labels or keys", Args: cobra.ExactArgs(1),
		Long: "Make the running fleet match what 'lodestar init' last wrote in DIR. The contact plan stays as it is.",
		Example: `  lodestar init -f fleet.yaml --out fleet
  lodestar fleet apply fleet --dry-run`,
	}
	apply.Flags().BoolVar(&dryRun, "dry-run", false, "show what would change and save nothing")
	command := &cobra.Command{Use: "fleet", Short: "Change the running fleet", GroupID: groupFleet}
	command.AddCommand(operatorCommand(apply, func(cmd *cobra.Command, client *api.Client, args []string) error {
		roster, err := config.ReadRoster(args[0])
		if err != nil {
			return err
		}
		amendment, err := client.ApplyFleet(cmd.Context(), api.NewFleet{Fleet: roster.Fleet, Members: wire.Encode(roster.Charter.Members), DryRun: dryRun})
		if err != nil {
			return err
		}
		return printAmendment(term, amendment)
	}))
	return command
}
