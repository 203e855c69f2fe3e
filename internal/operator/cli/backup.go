package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/content/digest"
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
		var releases int
		err := client.Backup(cmd.Context(), func(stream io.Reader, from api.Replica) (err error) {
			releases, err = saveBackup(cmd.Context(), args[0], stream, from)
			return err
		})
		if err != nil {
			return err
		}
		return term.print(map[string]any{"file": args[0], "releases": releases}, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote %s: the ground's state and %d releases.\n", plain(args[0]), releases)
		})
	})
}

// saveBackup never lets a backup that lacks a release replace a file that may hold its last copy.
func saveBackup(ctx context.Context, path string, stream io.Reader, from api.Replica) (releases int, err error) {
	draft, err := files.NewDraft(filepath.Dir(path))
	if err != nil {
		return 0, err
	}
	defer draft.Discard()
	label, err := backup.Check(ctx, io.TeeReader(stream, draft))
	if _, local := errors.AsType[*fs.PathError](err); local {
		return 0, err
	} else if err != nil {
		return 0, api.Errorf(api.Unavailable, "ground replica %d: %v", from.Index, err)
	}
	lacking := *cmp.Or(label.Lacking, &from.Lacking)
	if lacking == 0 {
		return len(label.Releases), draft.Commit(filepath.Base(path))
	}
	written := path
	for n := 1; exists(written); n++ {
		if written = fmt.Sprintf("%s.partial-%d", path, n); outdates(label, written) {
			break
		}
	}
	if err := draft.Commit(filepath.Base(written)); err != nil {
		return 0, err
	}
	return 0, fmt.Errorf("%s was written, but without %d releases that the replica lacks; see `lodestar replicas`", written, lacking)
}

// outdates reports whether a file is a partial backup with none of the releases that a newer one lacks.
func outdates(newer media.Label, path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	older, err := backup.Label(file)
	return err == nil && len(older.Absent) > 0 && len(newer.Absent) > 0 &&
		!slices.ContainsFunc(newer.Absent, func(id digest.Sum) bool { return slices.Contains(older.Releases, id) })
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
