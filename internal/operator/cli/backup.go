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
	xterm "golang.org/x/term"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/ground/backup"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/exit"
)

func init() { register(newBackup) }

func newBackup(term *terminal) *cobra.Command {
	var dir string
	var follow bool
	command := &cobra.Command{
		Use: "backup [FILE]", Short: "Copy the ground's state and releases into a file or a mirror", GroupID: groupFleet,
		Example: "  lodestar backup ground.bak\n  lodestar backup --mirror /srv/mirror --follow",
		Args:    cobra.MaximumNArgs(1),
		PreRunE: func(_ *cobra.Command, args []string) error {
			switch {
			case (len(args) == 1) == (dir != ""):
				return exit.BadInput.Errorf("give one FILE, or --mirror DIR")
			case follow && dir == "":
				return exit.BadInput.Errorf("--follow needs --mirror")
			}
			return nil
		},
	}
	command.Flags().StringVar(&dir, "mirror", "", "a `directory` to bring up to date, in place of a file")
	// It cuts what a fire loses from the time since the last run to under a minute. Off because the command then
	// never ends; turn it on under a service manager. See journal/mirrors.md.
	command.Flags().BoolVar(&follow, "follow", false, "keep the mirror up to date until interrupted")
	command.AddCommand(newBackupVerify(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		switch {
		case dir != "":
			return mirror(cmd.Context(), term, client, dir, follow)
		case args[0] == "-":
			return pipeBackup(cmd.Context(), term, client)
		}
		return backUpToFile(cmd.Context(), term, client, args[0])
	})
}

func backUpToFile(ctx context.Context, term *terminal, client *api.Client, path string) error {
	if err := media.Writable(path); err != nil {
		return exit.BadInput.Wrap(err)
	}
	var summary backup.Summary
	err := client.Backup(ctx, func(stream io.Reader, from api.Replica) (err error) {
		summary, err = saveBackup(ctx, path, stream, from)
		return err
	})
	if err == nil {
		err = client.BackedUp(ctx)
	}
	if err != nil {
		return err
	}
	return term.print(map[string]any{"file": path, "releases": summary.Releases, "crates": summary.Crates}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s: %v.\n", plain(path), summary)
	})
}

// pipeBackup cannot begin again once it has written, so no failure of its own is api.Unavailable.
func pipeBackup(ctx context.Context, term *terminal, client *api.Client) error {
	if file, ok := term.out.(*os.File); ok && xterm.IsTerminal(int(file.Fd())) {
		return exit.BadInput.Errorf("a backup is not text; send it to a file or a pipe")
	}
	err := client.Backup(ctx, func(stream io.Reader, from api.Replica) error {
		label, err := backup.Copy(ctx, term.out, stream)
		if err != nil {
			return errors.New("what was written is not a whole backup: " + err.Error())
		}
		if lacking := *cmp.Or(label.Lacking, &from.Lacking); lacking > 0 {
			return writtenWithout("the backup", lacking)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return client.BackedUp(ctx)
}

func writtenWithout(what string, lacking int) error {
	return fmt.Errorf("%s was written, but without %d releases that the replica lacks; see `lodestar replicas`", what, lacking)
}

// saveBackup never lets a backup that lacks a release take the name of a whole one, or replace a file that may hold its last copy.
func saveBackup(ctx context.Context, path string, stream io.Reader, from api.Replica) (none backup.Summary, err error) {
	draft, err := files.NewDraft(filepath.Dir(path))
	if err != nil {
		return none, err
	}
	defer draft.Discard()
	label, err := backup.Copy(ctx, draft, stream)
	if _, local := errors.AsType[*fs.PathError](err); local {
		return none, err
	} else if err != nil {
		return none, api.Errorf(api.Unavailable, "ground replica %d: %v", from.Index, err)
	}
	lacking := *cmp.Or(label.Lacking, &from.Lacking)
	if lacking == 0 {
		return backup.Summary{Releases: len(label.Releases) - label.Crates, Crates: label.Crates}, draft.Commit(filepath.Base(path))
	}
	var written string
	for n := 1; ; n++ {
		written = fmt.Sprintf("%s.partial-%d", path, n)
		if !exists(written) || outdates(label, written) {
			break
		}
	}
	if err := draft.Commit(filepath.Base(written)); err != nil {
		return none, err
	}
	return none, writtenWithout(written, lacking)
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
