//go:build linux

package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/platform/exit"
)

func init() { registerLab(newLabScore) }

func newLabScore(term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:   "score SCENARIO RECORD",
		Short: "Check a run's record against the promises, and measure its lateness",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			s, err := scenario.Load(args[0])
			if err != nil {
				return err
			}
			data, err := os.ReadFile(args[1])
			if err != nil {
				return exit.BadInput.Wrap(err)
			}
			events, err := record.Parse(args[1], data)
			if err != nil {
				return exit.BadInput.Wrap(err)
			}
			return printScore(term, score.Check(s, events))
		},
	}
}

// printScore fails if a promise is broken.
func printScore(term *terminal, result *score.Result) error {
	return errors.Join(term.print(result.Figures(), func(w io.Writer) { fmt.Fprint(w, result.Report()) }), result.Err())
}
