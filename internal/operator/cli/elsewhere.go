//go:build !linux

package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"lodestar/internal/platform/exit"
)

// The nodes and the lab need Linux. Their commands say so, where they would otherwise be unknown.
func init() {
	for _, name := range []string{"ground", "builder", "relay", "controller", "agent", "join", "restore", "site", "stop-apps", "lab"} {
		register(func(*terminal) *cobra.Command {
			return &cobra.Command{Use: name, Hidden: true, DisableFlagParsing: true, RunE: func(*cobra.Command, []string) error {
				return exit.BadInput.Errorf("'lodestar %s' runs only on Linux; the program for %s has the operators' commands", name, runtime.GOOS)
			}}
		})
	}
}
