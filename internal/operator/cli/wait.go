package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

func init() { register(newWait) }

func newWait(term *terminal) *cobra.Command {
	var query api.Query
	var generation, change uint64
	var timeout time.Duration
	command := appCommand("wait {APP [--generation N] | --change N}", "Wait until a generation has settled on its clusters")
	bindTargets(command, &query.Targets)
	command.Flags().Uint64Var(&generation, "generation", 0, "the generation (default the newest)")
	changeFlag(command, &change, "in place of an app, wait for all that one apply saved", "generation")
	durationFlag(command, &timeout, "timeout", "give up after this long by the wall clock (default never)")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		ctx, cancel := limited(cmd.Context(), timeout)
		defer cancel()
		var rows []api.Status
		var err error
		subject := fmt.Sprint("change ", change)
		if change != 0 {
			rows, err = client.WaitChange(ctx, change, query.Targets)
		} else {
			subject, query.App = args[0], args[0]
			rows, err = waitFor(ctx, client, query, generation, timeout)
		}
		if errors.Is(err, context.DeadlineExceeded) {
			err = exit.TimedOut.Errorf("%s has not settled everywhere after %s", subject, timeout)
		}
		if rows == nil {
			return err
		}
		var said remarks
		for _, row := range rows {
			if ailment := row.Observed.Ailment(); ailment != "" {
				said.add("The rollout of "+row.App+" on ", row.Cluster, " succeeded, but the app is now "+plain(ailment))
			}
		}
		said.print(term, term.err)
		return errors.Join(err, term.print(rows, func(w io.Writer) {
			shown, rest := cutRows(term, rows)
			printWideStatus(w, shown)
			rest()
		}))
	})
}

func waitFor(ctx context.Context, client *api.Client, query api.Query, generation uint64, timeout time.Duration) ([]api.Status, error) {
	// With no timeout, a mistyped number would wait for ever, so Wait refuses it.
	if timeout > 0 && generation > 0 {
		if err := client.WaitSaved(ctx, query.App, generation); errors.Is(err, context.DeadlineExceeded) {
			return nil, exit.TimedOut.Errorf("found no generation %d of %s within %s", generation, query.App, timeout)
		} else if err != nil {
			return nil, err
		}
	}
	return client.Wait(ctx, query, generation)
}

// limited takes a timeout of zero for none.
func limited(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}
