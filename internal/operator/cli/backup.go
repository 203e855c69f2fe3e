package cli

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/content/media"
	"lodestar/internal/ground/backup"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/exit"
)

func init() { register(newBackup) }

func newBackup(term *terminal) *cobra.Command {
	command := &cobra.Command{
		Use: "backup FILE", Short: "Copy the ground's state and releases into one file", GroupID: groupFleet, Args: cobra.ExactArgs(1),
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
