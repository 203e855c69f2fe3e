package cli

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
	"lodestar/internal/exit"
)

func init() { register(newWait) }

func newWait(term *terminal) *cobra.Command {
	var query api.Query
	var generation uint64
	var timeout time.Duration
	command := appCommand("wait APP [--generation N]", "Wait until a generation has settled on its clusters")
	command.Long = "Wait until every target shows a generation, or a newer one, settled. Exits with 4 if it failed, and 5 on a timeout."
	bindTargets(command, &query.Targets)
	command.Flags().Uint64Var(&generation, "generation", 0, "the generation (default the newest)")
	durationFlag(command, &timeout, "timeout", "give up after this long by the wall clock (default never)")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		ctx, cancel := limited(cmd.Context(), timeout)
		defer cancel()
		query.App = args[0]
		// With no timeout, a mistyped number would wait for ever, so Wait refuses it.
		if timeout > 0 && generation > 0 {
			if err := client.WaitSaved(ctx, query.App, generation); errors.Is(err, context.DeadlineExceeded) {
				return exit.TimedOut.Errorf("found no generation %d of %s within %s", generation, query.App, timeout)
			} else if err != nil {
				return err
			}
		}
		rows, err := client.Wait(ctx, query, generation)
		if errors.Is(err, context.DeadlineExceeded) {
			err = exit.TimedOut.Errorf("%s has not settled everywhere after %s", query.App, timeout)
		}
		if rows == nil {
			return err
		}
		return errors.Join(err, term.print(rows, func(w io.Writer) { printStatus(w, rows) }))
	})
}

// limited takes a timeout of zero for none.
func limited(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}
