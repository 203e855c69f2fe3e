//go:build linux

package cli

import (
	"github.com/spf13/cobra"

	"lodestar/internal/lab/faulthost"
	"lodestar/internal/lab/witness"
	"lodestar/internal/node"
	"lodestar/internal/node/config"
)

// These are the commands that lab run starts for itself.
func init() {
	registerLab(func(*terminal) *cobra.Command {
		return &cobra.Command{Use: "app", Hidden: true, RunE: func(cmd *cobra.Command, _ []string) error { return witness.RunApp(cmd.Context()) }}
	})
	registerLab(func(*terminal) *cobra.Command {
		return &cobra.Command{Use: "hook", Hidden: true, RunE: func(*cobra.Command, []string) error { return witness.RunHook() }}
	})
	registerLab(func(term *terminal) *cobra.Command {
		return &cobra.Command{Use: "node FILE", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
			settings, err := config.Read(args[0])
			if err != nil {
				return err
			}
			return node.Run(cmd.Context(), settings, faulthost.Host(cmd.Context(), settings.Dir), term.err, false)
		}}
	})
}
