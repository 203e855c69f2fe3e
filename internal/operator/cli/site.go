//go:build linux

package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"lodestar/internal/cluster"
	"lodestar/internal/cluster/crew"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
)

func init() { register(newSite) }

func newSite(term *terminal) *cobra.Command {
	site := &cobra.Command{
		Use:     "site",
		Short:   "See and steer a cluster from its own LAN, with no link to the ground",
		GroupID: groupFleet,
	}
	site.PersistentFlags().String("config", "", "a controller's node.yaml; a machine's is enough for status")
	_ = site.MarkPersistentFlagRequired("config")
	for _, c := range []struct {
		verb        crew.Verb
		args, short string
		count       cobra.PositionalArgs
	}{
		{crew.Look, "[APP]", "Show the apps and machines now, or one app's instances", cobra.MaximumNArgs(1)},
		{crew.Hold, "[APP]", "Stop the rollouts and restarts of an app, or of all, until released", cobra.MaximumNArgs(1)},
		{crew.Release, "[APP]", "Lift a hold", cobra.MaximumNArgs(1)},
		{crew.Revert, "APP", "Fail the current generation and return to the last good release", cobra.ExactArgs(1)},
		{crew.Drain, "MACHINE", "Move a machine's instances away, except stateful ones", cobra.ExactArgs(1)},
		{crew.Retire, "MACHINE", "Give a machine up, with its data", cobra.ExactArgs(1)},
		{crew.Enlist, "MACHINE", "Return a drained, retired or copied machine to service", cobra.ExactArgs(1)},
		{crew.Adopt, "APP --machine N", adoptShort, cobra.ExactArgs(1)},
		{crew.Discard, "APP --machine N", discardShort, cobra.ExactArgs(1)},
		{crew.Override, "-m WHY", "Go on without the keepers that are silent, giving up what only they know", cobra.NoArgs},
	} {
		asked := crew.Command{Verb: c.verb}
		command := &cobra.Command{Use: string(c.verb) + " " + c.args, Short: c.short, Args: c.count}
		if c.verb == crew.Hold || c.verb == crew.Revert || c.verb == crew.Override {
			command.Flags().StringVarP(&asked.Reason, "message", "m", "", "why, as the ground will see it")
		}
		if c.verb == crew.Override {
			requireFlags(command, "message")
			command.Flags().BoolVar(&asked.StartAnyway, "start-anyway", false, "do not wait for the ground, though an older generation or a second copy of a replica may start")
		}
		if c.verb == crew.Retire {
			bindSwitchedOff(command, &asked.SwitchedOff)
		}
		if c.verb == crew.Adopt || c.verb == crew.Discard {
			replica := bindData(command, &asked.Machine, c.verb == crew.Adopt)
			command.PreRun = func(*cobra.Command, []string) { asked.Replica = replica() }
		}
		command.RunE = func(cmd *cobra.Command, args []string) (err error) {
			if c.args == "MACHINE" {
				if asked.Machine, err = parseMachine(args[0]); err != nil {
					return err
				}
			} else if len(args) > 0 {
				asked.App = args[0]
			}
			return runSite(cmd, term, asked)
		}
		site.AddCommand(command)
	}
	site.AddCommand(newSiteRestored(term))
	return site
}

func runSite(cmd *cobra.Command, term *terminal, asked crew.Command) error {
	node, err := config.Read(cmd.Flag("config").Value.String())
	if err != nil {
		return err
	}
	if node.Role != config.Controller && node.Role != config.Agent {
		return exit.BadInput.Errorf("%s is a %s's, and not of a cluster", node.Path(), node.Role)
	}
	secure, err := node.LAN()
	if err != nil {
		return err
	}
	var controllers []string
	for _, address := range node.Replicas {
		controllers = append(controllers, address.Plus(config.ContentPort).String())
	}
	if asked.Verb == crew.Hold || asked.Verb == crew.Revert {
		asked.Reason = cmp.Or(asked.Reason, "no reason given")
	}
	status, err := crew.Ask(cmd.Context(), controllers, secure, asked)
	if err != nil {
		return err
	}
	if asked.App != "" {
		status.Apps = slices.DeleteFunc(status.Apps, func(app crew.App) bool { return app.Name != asked.App })
		status.Instances = slices.DeleteFunc(status.Instances, func(in cluster.Instance) bool { return in.App != asked.App })
		if len(status.Apps) == 0 {
			return exit.BadInput.Errorf("%s has no app %q", node.Site, asked.App)
		}
	}
	return term.print(status, func(w io.Writer) { printSite(w, node.Site, status, asked.App != "") })
}

func printSite(w io.Writer, name string, status crew.Status, withInstances bool) {
	fmt.Fprintf(w, "%s at %s: %d of %d machines up\n", name, stamp(status.Time), status.Machines-len(status.Down)-len(status.Retired), status.Machines)
	labels := []string{"Down", "Drained", "Retired", "Controllers down"}
	for i, numbers := range [][]int{status.Down, status.Drained, status.Retired, status.ControllersDown} {
		if len(numbers) > 0 {
			fmt.Fprintf(w, "%s: %v\n", labels[i], numbers)
		}
	}
	if keepers := status.Keepers; len(keepers.Controllers) > 0 {
		fmt.Fprintf(w, "Keepers: controllers %v, machines %v\n", keepers.Controllers, keepers.Machines)
	}
	for _, problem := range status.Problems {
		fmt.Fprintln(w, "Problem:", plain(problem))
	}
	if !status.Leading {
		fmt.Fprintln(w, "The controllers have no leader: apps keep running, nothing new begins, and generations may be out of date.")
	}
	for _, freeze := range status.Freezes {
		fmt.Fprintf(w, "The ground has frozen it from %s until %s.\n", stamp(freeze[0]), stamp(freeze[1]))
	}
	if status.Hold != "" {
		fmt.Fprintln(w, "Every app is on hold:", plain(status.Hold))
	}
	fmt.Fprintln(w)
	apps := newTable(w, "APP", "GENERATION", "STATE", "RELEASE", "HEALTHY", "NOTE")
	for _, app := range status.Apps {
		note := app.Note
		if app.Hold != "" {
			note = "on hold: " + app.Hold
		}
		// An app of which nothing has begun has only the rows of what waits.
		if app.Generation != 0 || len(app.Waiting) == 0 {
			apps.row(app.Name, app.Generation, app.State, shortRelease(app.Release), fmt.Sprintf("%d/%d", app.Healthy, app.Replicas), note)
		}
		for _, waiting := range app.Waiting {
			apps.row(app.Name, waiting.Generation, "waiting", "", "", waiting.Reason)
		}
	}
	apps.end()
	if withInstances && len(status.Instances) > 0 {
		fmt.Fprintln(w)
		instances := newTable(w, "MACHINE", "STATE", "PORT", "PROBLEM")
		for _, in := range status.Instances {
			instances.row(in.Machine, in.State, in.Port, in.Problem)
		}
		instances.end()
	}
}
