package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
)

func init() { register(newRollout) }

func newRollout(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "rollout", Short: "Pause or resume a generation, or open its next wave", GroupID: groupApps}
	command.AddCommand(
		steerCommand(term, api.Pause, "pause", "Keep a generation from beginning, on the clusters that this reaches in time", nil),
		steerCommand(term, api.Resume, "resume", "Let a paused generation begin", nil),
		steerCommand(term, api.NextWave, "promote", "Open the next wave now, whatever the earlier ones have reported", nil),
	)
	return command
}

// steerCommand changes a saved generation. finish, unless nil, adds its own flags.
func steerCommand(term *terminal, verb api.Verb, name, short string, finish func(*api.Steering) error) *cobra.Command {
	steering := api.Steering{Verb: verb}
	command := appCommand(name+" APP", short)
	command.GroupID = ""
	command.Flags().Uint64Var(&steering.Generation, "generation", 0, "the generation (default the newest)")
	if verb != api.NextWave {
		bindTargets(command, &steering.Targets)
	} else {
		command.Flags().IntVar(&steering.Wave, "wave", 0, "open this wave and no other; needed once a wave can have opened by itself")
	}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		steering.App = args[0]
		if finish != nil {
			if err := finish(&steering); err != nil {
				return err
			}
		}
		saved, err := client.Steer(cmd.Context(), steering)
		if err != nil {
			return err
		}
		return term.print(saved, func(w io.Writer) {
			fmt.Fprintf(w, "Saved the change to generation %d of %s.\n", saved.Generation, saved.App)
			printTargets(w, saved)
		})
	})
}
