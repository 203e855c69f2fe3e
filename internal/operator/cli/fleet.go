package cli

import (
	"context"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func init() { register(newFleet) }

func newFleet(term *terminal) *cobra.Command {
	var change api.NewFleet
	apply := &cobra.Command{
		Use: "apply FILE|DIR", Short: "Change labels, quotas, addresses or bearers, or add or retire sites", Args: cobra.ExactArgs(1),
		Example: `  lodestar fleet apply fleet.yaml --dry-run
  lodestar init -f fleet.yaml --out fleet && lodestar fleet apply fleet`,
	}
	// Shows which sites and keys would change. Off because the command is there to save; use it before a
	// retirement or a change of keys. Its gain was not measured, and no journal entry covers it.
	apply.Flags().BoolVar(&change.DryRun, "dry-run", false, "show what would change and save nothing")
	apply.Flags().Var((*names)(&change.Retire), "retire", "stop serving these sites, which the fleet leaves out")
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
		info, err := os.Stat(args[0])
		if err != nil {
			return exit.BadInput.Wrap(err)
		}
		if info.IsDir() {
			err = readFleetDir(cmd.Context(), client, args[0], &change)
		} else {
			err = readFleetFile(cmd.Context(), client, args[0], &change)
		}
		if err != nil {
			return err
		}
		amendment, err := client.ApplyFleet(cmd.Context(), change)
		if err != nil {
			return err
		}
		return printAmendment(term, amendment)
	}))
	return command
}

func readFleetDir(ctx context.Context, client *api.Client, dir string, change *api.NewFleet) error {
	installed, err := config.ReadCharter(dir)
	if err != nil {
		return err
	}
	change.Fleet, change.Members, change.Endorsement = installed.Fleet, wire.Encode(installed.Charter.Members), installed.Endorsement
	for _, fingerprint := range installed.History {
		change.History = append(change.History, fingerprint.String())
	}
	keys, err := client.Keys(ctx, "")
	if keys.Tickets && installed.Layouts != nil {
		change.Layouts = wire.Encode(installed.Layouts)
	}
	return err
}

func readFleetFile(ctx context.Context, client *api.Client, path string, change *api.NewFleet) error {
	if len(change.RevokeKey) > 0 {
		return exit.BadInput.Errorf("a fleet file replaces no key; give --revoke-key with the directory that init wrote")
	}
	fleet, err := spec.ReadFleet(path)
	if err != nil {
		return err
	}
	// The plan beside the file was only the first, and may be long out of date.
	if err := config.CheckAddresses(fleet, new(contact.Plan)); err != nil {
		return exit.BadInput.Errorf("%s: %w", path, err)
	}
	keys, err := client.Keys(ctx, "")
	if err != nil {
		return err
	}
	if signed := config.SignedIn(fleet); !slices.Equal(signed, keys.Signed) {
		return api.Errorf(api.Forbidden, "the fleet has `signed: %v`, and only the root can make that %v; correct %s, or run `lodestar init` and apply its directory", keys.Signed, signed, path)
	}
	change.Fleet, change.Members, change.KeepKeys = fleet, wire.Encode(message.MembersOf(fleet)), true
	if keys.Tickets {
		change.Layouts = wire.Encode(fleet.Layouts())
	}
	return nil
}
