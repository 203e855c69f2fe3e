//go:build linux

package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"lodestar/internal/content/release"
	"lodestar/internal/lab/demo"
	"lodestar/internal/lab/live"
	"lodestar/internal/lab/stage"
)

func init() { registerLab(newLabDemoCommand) }

func newLabDemoCommand(term *terminal) *cobra.Command {
	var keep bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Deploy, upgrade, break and roll back an app on Mars, in about a minute",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return runLabDemo(cmd.Context(), term, keep) },
	}
	// Gives a running fleet to explore. Off so that the demo ends by itself; use it to try commands afterwards.
	// Its gain was not measured, and no journal entry covers it.
	cmd.Flags().BoolVar(&keep, "keep", false, "leave the fleet up afterwards, until interrupted")
	return cmd
}

func runLabDemo(ctx context.Context, term *terminal, keep bool) (err error) {
	options := live.Options{Speed: demo.Speed, Hosts: stage.Hosts{Port: stage.DefaultPort}, Progress: term.err}
	if options.Scenario, err = demo.Scenario(); err != nil {
		return err
	}
	if options.Dir, err = os.MkdirTemp("", "lodestar-demo-"); err != nil {
		return err
	}
	if err := os.Chmod(options.Dir, 0o755); err != nil { // apps may run as another user
		return err
	}
	story := term.out
	if term.json() {
		story = term.err
	}
	err = live.Up(ctx, options, func(ctx context.Context, fleet live.Fleet) error {
		if err := demo.Tour(ctx, fleet, story); err != nil || !keep {
			return err
		}
		fmt.Fprintf(story, "\nThe example app is in %s/hello.\n", fleet.Dir)
		return keepUp(ctx, term, fleet)
	})
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w; the nodes' logs are in %s", err, options.Dir)
	}
	return cmp.Or(err, release.Remove(options.Dir))
}
