//go:build linux

package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/internal/lab/spread"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/spec"
)

func init() { registerLab(newLabSpreadCommand) }

func newLabSpreadCommand(term *terminal) *cobra.Command {
	options := spread.Options{}
	var size, rate string
	cmd := &cobra.Command{
		Use:   "spread --machines N --size SIZE --out DIR",
		Short: "Time a release from a cluster's controllers onto one machine, and onto all",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			err := errors.Join(options.Size.UnmarshalText([]byte(size)), options.Rate.UnmarshalText([]byte(rate)), completeSharing(&options.Options))
			if err != nil {
				return exit.BadInput.Wrap(err)
			}
			if options.Machines < 1 || options.Machines >= spec.MaxMachines {
				return exit.BadInput.Errorf("--machines must be from 1 to %d", spec.MaxMachines-1)
			}
			const smallest, largest units.Size = 1e6, 16e9
			if options.Size < smallest || options.Size > largest {
				return exit.BadInput.Errorf("--size must be from %v to %v", smallest, largest)
			}
			options.Progress = term.err
			result, err := spread.Measure(cmd.Context(), options)
			if result == nil {
				return err
			}
			return errors.Join(err, term.print(result, func(w io.Writer) {
				fmt.Fprintf(w, "%v onto one machine: %.1f s. Onto %d: %.1f s, or %.2f times as long (first %.1f s, median %.1f s).\n",
					options.Size, result.One, options.Machines, result.Last, result.Last/result.One, result.First, result.Median)
			}))
		},
	}
	cmd.Flags().IntVar(&options.Machines, "machines", 0, "how many machines get the release together")
	cmd.Flags().StringVar(&size, "size", "", "the release's size, such as 1GB")
	cmd.Flags().StringVar(&rate, "rate", "0", "the bytes a second that each controller and machine may send, and receive; 0 is no limit")
	cmd.Flags().StringVar(&options.Dir, "out", "", "where the nodes' data and logs go")
	portFlag(cmd, &options.Options)
	sharingFlags(cmd, &options.Options)
	requireFlags(cmd, "machines", "size", "out")
	return cmd
}
