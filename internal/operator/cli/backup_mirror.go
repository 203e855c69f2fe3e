package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/ground/backup"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/units"
	"lodestar/internal/platform/wait"
)

// followGap is the pause between two updates of a mirror.
const followGap = 15 * time.Second

func mirror(ctx context.Context, term *terminal, client *api.Client, dir string, follow bool) error {
	updater, err := backup.Mirror(dir).Update()
	if err != nil {
		return err
	}
	defer updater.Close()
	for quiet, current := false, client; ; {
		summary, err := updateMirror(ctx, current, updater, func(source api.BackupSource) { current = client.Including(source) })
		if err == nil && (!quiet || summary.Copied > 0) {
			err = term.print(summary, func(w io.Writer) {
				fmt.Fprintf(w, "%s has %v; %s was new.\n", plain(dir), summary, units.Size(summary.Copied))
			})
		}
		passing := api.KindOf(err) == api.Unavailable || summary.Lacking > 0
		switch quiet = err == nil; {
		case follow && ctx.Err() != nil:
		case !follow, err != nil && !passing:
			return err
		case err != nil:
			fmt.Fprintf(term.err, "lodestar: %s; trying again\n", plain(err.Error()))
		}
		if !wait.For(ctx, followGap) {
			return nil
		}
	}
}

func updateMirror(ctx context.Context, client *api.Client, updater *backup.Updater, reached func(api.BackupSource)) (summary backup.Summary, err error) {
	err = client.Mirror(ctx, func(source api.BackupSource) (err error) {
		reached(source)
		before := summary.Copied
		summary, err = updater.From(ctx, source)
		summary.Copied += before
		return err
	})
	if err != nil {
		return summary, err
	}
	if summary.Lacking > 0 {
		return summary, writtenWithout("the mirror", summary.Lacking)
	}
	return summary, client.BackedUp(ctx)
}

func newBackupVerify(term *terminal) *cobra.Command {
	return &cobra.Command{
		Use: "verify PATH", Short: "Check every hash of a backup or a mirror, with no ground", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			summary, err := verifyBackup(cmd.Context(), term.in, args[0])
			if err != nil {
				return err
			} else if summary.Lacking > 0 {
				return fmt.Errorf("%s is sound, but was made without %d releases that the ground lacked", args[0], summary.Lacking)
			}
			return term.print(map[string]int{"releases": summary.Releases, "crates": summary.Crates}, func(w io.Writer) {
				fmt.Fprintf(w, "%s is whole: %v.\n", plain(args[0]), summary)
			})
		},
	}
}

func verifyBackup(ctx context.Context, in io.Reader, path string) (backup.Summary, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return backup.Summary{}, exit.BadInput.Wrap(err)
		}
		defer file.Close()
		if info, err := file.Stat(); err == nil && info.IsDir() {
			return backup.Mirror(path).Verify(ctx)
		}
		in = file
	}
	return backup.Verify(ctx, bufio.NewReader(in))
}
