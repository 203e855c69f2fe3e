package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"lodestar/internal/api"
	"lodestar/internal/config"
	"lodestar/internal/disk/files"
	"lodestar/internal/exit"
	"lodestar/internal/ground/backup"
	"lodestar/internal/media"
	"lodestar/internal/node"
)

func init() {
	register(newBackup)
	register(newRestore)
}

func newBackup(term *terminal) *cobra.Command {
	command := &cobra.Command{
		Use: "backup FILE", Short: "Copy the ground's state and releases into one file", GroupID: groupFleet, Args: cobra.ExactArgs(1),
		Long: "Copy the running ground's state and releases into one file, which appears only once it has been checked.\nIt holds no node's keys: keep init's directory safe too.",
	}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if err := media.Writable(args[0]); err != nil {
			return exit.BadInput.Wrap(err)
		}
		stream, lacking, err := client.Backup(cmd.Context())
		if err != nil {
			return err
		}
		defer stream.Close()
		draft, err := files.NewDraft(filepath.Dir(args[0]))
		if err != nil {
			return err
		}
		defer draft.Discard()
		releases, err := backup.Check(cmd.Context(), io.TeeReader(stream, draft))
		if err != nil {
			return err
		}
		if err := draft.Commit(filepath.Base(args[0])); err != nil {
			return err
		}
		if lacking > 0 {
			return fmt.Errorf("%s was written, but without %d releases that the replica lacks; see `lodestar replicas`", args[0], lacking)
		}
		return term.print(map[string]any{"file": args[0], "releases": releases}, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote %s: the ground's state and %d releases.\n", plain(args[0]), releases)
		})
	})
}

func newRestore(term *terminal) *cobra.Command {
	var path string
	command := &cobra.Command{
		Use: "restore FILE --config NODE", Short: "Load a backup into a stopped, empty ground replica", GroupID: groupNodes, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			replica, err := config.Read(path)
			if err != nil {
				return err
			}
			if replica.Role != config.Ground {
				return exit.BadInput.Errorf("%s is for a %s, and a backup is the ground's", path, replica.Role)
			}
			file, err := os.Open(args[0])
			if err != nil {
				return exit.BadInput.Wrap(err)
			}
			defer file.Close()
			if err := node.Restore(cmd.Context(), replica, file); err != nil {
				return err
			}
			return term.print(map[string]string{"restored": replica.Target()}, func(w io.Writer) {
				fmt.Fprintf(w, "Restored %s. Start it, and the other two with empty data directories; then run `lodestar replicas vouch`.\n", replica.Target())
			})
		},
	}
	command.Flags().StringVar(&path, "config", "", "the replica's node.yaml")
	_ = command.MarkFlagRequired("config")
	return command
}
