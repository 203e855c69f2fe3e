package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/operator/compose"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/spec"
)

func init() { register(newConvert) }

func newConvert(term *terminal) *cobra.Command {
	var out string
	var targets api.Targets
	var waveFlags []string
	command := &cobra.Command{
		Use: "convert compose.yaml... --out DIR", Short: "Write an app file for each service of a Compose project, and list what is not kept", GroupID: groupApps,
		Example: `  lodestar convert compose.yaml --out apps -l kind=ship --wave ring=canary`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			written, err := fileTargets(targets, waveFlags)
			if err != nil {
				return err
			}
			stack, err := compose.Convert(cmd.Context(), paths, out, written)
			if err != nil {
				return err
			}
			if err := stack.Write(); err != nil {
				return err
			}
			if err := term.print(stack, func(w io.Writer) { printStack(w, stack) }); err != nil {
				return err
			}
			return checkConverted(stack)
		},
	}
	command.Flags().StringVar(&out, "out", "", "the directory for the app files")
	bindTargets(command, &targets)
	command.Flags().StringArrayVar(&waveFlags, "wave", nil, "the label of targets that go first, as key=value; repeat for more waves")
	requireFlags(command, "out")
	return command
}

func fileTargets(targets api.Targets, waveFlags []string) (spec.FileTargets, error) {
	written := spec.FileTargets{Targets: spec.Targets(targets)}
	waves, err := parseWaves(waveFlags)
	if waves == nil || err != nil {
		return written, err
	}
	for _, wave := range waves.First {
		if len(wave.Clusters) > 0 {
			return written, exit.BadInput.Errorf("a file's wave is a label, such as --wave ring=canary")
		}
		written.Waves = append(written.Waves, wave.Labels)
	}
	return written, nil
}

func printStack(w io.Writer, stack compose.Stack) {
	for _, service := range stack.Services {
		if service.Refusal != "" {
			fmt.Fprintf(w, "%s is not converted: %s.\n", plain(service.Name), plain(service.Refusal))
		} else {
			fmt.Fprintf(w, "%s is %s.\n", plain(service.Name), plain(service.File))
		}
		for _, note := range service.Notes {
			fmt.Fprintf(w, "  %s: %s.\n", plain(note.Key), plain(note.Text))
		}
	}
	fmt.Fprintln(w)
	for _, note := range stack.Notes {
		fmt.Fprintln(w, plain(note))
	}
}

// checkConverted keeps a pipeline from applying part of a stack.
func checkConverted(stack compose.Stack) error {
	refused := 0
	for _, service := range stack.Services {
		if service.Refusal != "" && !service.LeftOut {
			refused++
		}
	}
	if refused > 0 {
		return exit.BadInput.Errorf("not every service was converted: %d of %d lack a file", refused, len(stack.Services))
	}
	return nil
}
