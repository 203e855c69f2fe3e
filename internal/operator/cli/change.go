package cli

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

// changeFlag lets --change take the place of a command's app.
func changeFlag(command *cobra.Command, number *uint64, usage string, excluded ...string) {
	command.Flags().Uint64Var(number, "change", 0, usage)
	for _, flag := range excluded {
		command.MarkFlagsMutuallyExclusive("change", flag)
	}
	command.Args = func(cmd *cobra.Command, args []string) error {
		if !cmd.Flags().Changed("change") {
			return cobra.ExactArgs(1)(cmd, args)
		} else if len(args) > 0 || *number == 0 {
			return exit.BadInput.Errorf("--change takes the number that apply printed, in place of an app")
		}
		return nil
	}
}

// undoChange rolls back the apps of one apply.
func (o *submitOptions) undoChange(cmd *cobra.Command, term *terminal, client *api.Client, number uint64) error {
	asked, err := o.finish(cmd, "")
	if err != nil {
		return err
	}
	change := api.Change{
		Undo:    &api.Undo{Change: number, Targets: asked.Targets, Priority: asked.Priority, Abandon: asked.Abandon, BreakFreeze: asked.BreakFreeze, Hotfix: asked.Hotfix != nil},
		Message: asked.Message, RequestID: cmp.Or(asked.RequestID, rand.Text()), DryRun: o.dryRun,
	}
	saved, err := client.SaveChange(cmd.Context(), change)
	if err != nil {
		return o.unsure(cmd, err, change.RequestID)
	}
	return term.print(saved, func(w io.Writer) {
		heading := "Saved change %d, which undoes change %d.\n"
		if o.dryRun {
			heading = "Nothing was saved. This would be change %d, which undoes change %d.\n"
		}
		fmt.Fprintf(w, heading, saved.Change, number)
		for _, app := range saved.Apps {
			fmt.Fprintf(w, "\n%s, generation %d:\n", app.App, app.Generation)
			printSaved(term, w, app)
			offerHotfix(term, w, retyped(cmd), app.Clusters)
		}
	})
}
