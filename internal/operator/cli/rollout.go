package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newRollout) }

func newRollout(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "rollout", Short: "Pause or resume a generation, open its next wave, or waive what it waits behind", GroupID: groupApps}
	command.AddCommand(
		steerCommand(term, api.Steering{Verb: api.Pause}, "pause", "Keep a generation from beginning, on the clusters that this reaches in time"),
		steerCommand(term, api.Steering{Verb: api.Resume}, "resume", "Let a paused generation begin"),
		steerCommand(term, api.Steering{Verb: api.NextWave}, "promote", "Open the next wave now, whatever the earlier ones have reported"),
		steerCommand(term, api.Steering{Verb: api.Waive}, "waive", "Let a generation pass the required ones before it"),
		steerCommand(term, api.Steering{Verb: api.BreakFreeze}, "break-freeze", "Let a generation begin in a freeze, or outside its window"),
	)
	return command
}

// steerCommand changes a saved generation.
func steerCommand(term *terminal, steering api.Steering, name, short string) *cobra.Command {
	command := appCommand(name+" APP", short)
	command.GroupID = ""
	command.Flags().Uint64Var(&steering.Generation, "generation", 0, "the generation (default the newest, or the one that waits for the targets)")
	if steering.Verb != api.NextWave {
		bindTargets(command, &steering.Targets)
	} else {
		command.Flags().IntVar(&steering.Wave, "wave", 0, "open this wave and no other; needed once a wave can have opened by itself")
	}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		steering.App = args[0]
		saved, err := client.Steer(cmd.Context(), steering)
		if err != nil {
			return err
		}
		return term.print(saved, func(w io.Writer) {
			fmt.Fprintf(w, "Saved the change to generation %d of %s.\n", saved.Generation, saved.App)
			printTargets(term, w, saved)
			var said remarks
			for _, target := range saved.Clusters {
				if target.Paused && steering.Verb != api.Pause {
					said.add("On ", target.Name, " it stays paused until `lodestar rollout resume "+saved.App+"`.")
				}
			}
			said.print(term, w)
			if steering.Verb == api.Pause {
				fmt.Fprintln(w, "The pause is on its way. It races the release, and any wave that opens without the ground; status says when it has arrived.")
				printUnpaused(term, w, steering.Targets, saved)
			}
		})
	})
}

// printUnpaused names the clusters that a pause was given, and does not hold.
func printUnpaused(term *terminal, w io.Writer, targets api.Targets, saved api.Saved) {
	var said remarks
	defer said.print(term, w)
	for _, name := range targets.Clusters {
		if !slices.ContainsFunc(saved.Clusters, func(t api.Target) bool { return t.Name == strings.TrimSpace(name) && t.Paused }) {
			said.add("Nothing was paused on ", plain(name), fmt.Sprintf(": generation %d is not waiting there.", saved.Generation))
		}
	}
}
