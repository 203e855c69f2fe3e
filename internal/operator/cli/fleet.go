package cli

import (
	"os"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/wire"
)

func init() { register(newFleet) }

func newFleet(term *terminal) *cobra.Command {
	var change api.NewFleet
	apply := &cobra.Command{
		Use: "apply DIR", Short: "Add or retire sites, or change quotas, labels or keys", Args: cobra.ExactArgs(1),
		Example: `  lodestar init -f fleet.yaml --out fleet
  lodestar fleet apply fleet --dry-run`,
	}
	// Shows which sites and keys would change. Off because the command is there to save; use it before a
	// retirement or a change of keys. Its gain was not measured, and no journal entry covers it.
	apply.Flags().BoolVar(&change.DryRun, "dry-run", false, "show what would change and save nothing")
	apply.Flags().Var((*names)(&change.Retire), "retire", "stop serving these sites, which DIR leaves out")
	apply.Flags().Var((*names)(&change.ForceBearers), "force-bearers", "change the bearers of these sites although none that works stays, or a budget's count starts again")
	apply.Flags().Var((*names)(&change.RevokeKey), "revoke-key", "replace the keys of these sites although they lack the new ones, which cuts them off meanwhile")
	// Lets a restored ground speak for the fleet. Off so that a restore drill cannot take production over; use it once the
	// old ground has gone for good. Its gain was not measured; see journal/fleet-changes.md.
	apply.Flags().BoolVar(&change.MoveGround, "move-ground", false, "let a ground that was restored at other addresses, or under an earlier clock, take the fleet over")
	// Lets admins keep separate directories. Off because an older one retires the clusters that it lacks; use it
	// once a dry run shows only what you mean. Its gain was not measured; see journal/fleet-changes.md.
	apply.Flags().BoolVar(&change.Overwrite, "overwrite", false, "apply DIR although the fleet was last changed from another directory")
	command := &cobra.Command{Use: "fleet", Short: "Change the running fleet", GroupID: groupFleet}
	command.AddCommand(operatorCommand(apply, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if info, err := os.Stat(args[0]); err == nil && !info.IsDir() {
			return exit.BadInput.Errorf("%s is a file; run `lodestar init -f %[1]s --out DIR`, with the fleet's DIR, and then `lodestar fleet apply DIR`", args[0])
		}
		installed, err := config.ReadCharter(args[0])
		if err != nil {
			return err
		}
		change.Fleet, change.Members = installed.Fleet, wire.Encode(installed.Charter.Members)
		for _, fingerprint := range installed.History {
			change.History = append(change.History, fingerprint.String())
		}
		amendment, err := client.ApplyFleet(cmd.Context(), change)
		if err != nil {
			return err
		}
		return printAmendment(term, amendment)
	}))
	return command
}
