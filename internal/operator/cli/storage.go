package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newStorage) }

func newStorage(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "storage", Short: "Show the releases that the ground keeps, and which will go", GroupID: groupFleet, Args: cobra.NoArgs}
	var trial api.Retention
	command.Flags().IntVar(&trial.Releases, "releases", 0, "show what would go if each app kept this many, and change nothing")
	durationFlag(command, (*time.Duration)(&trial.Unused), "unused", "show what would go if unused apps kept theirs this long, and change nothing")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		if flags := cmd.Flags(); flags.Changed("releases") && trial.Releases == 0 || flags.Changed("unused") && trial.Unused == 0 {
			return api.Errorf(api.Invalid, "the least retention is --releases 1 and --unused 1h")
		}
		storage, err := client.Storage(cmd.Context(), trial)
		if err != nil {
			return err
		}
		return term.print(storage, func(w io.Writer) { printStorage(w, storage, trial != api.Retention{}) })
	})
}

func printStorage(w io.Writer, storage api.Storage, tried bool) {
	if storage.OutboxFiles > 0 {
		fmt.Fprintf(w, "The ground keeps %s from outboxes; see 'lodestar outbox'.\n", filesText(storage.OutboxFiles, storage.OutboxBytes))
	}
	if len(storage.Apps) == 0 {
		fmt.Fprintln(w, "The ground keeps no release.")
		return
	}
	rows := newTable(w, "APP", "RELEASES", "NEEDED", "SIZE", "TO GO", "FREEING", "FROM")
	for _, app := range storage.Apps {
		var needed, going int
		var first time.Time
		for _, release := range app.Releases {
			if release.For == api.KeptNeeded {
				needed++
			}
			if release.Until == nil {
				continue
			}
			going++
			if going == 1 || release.Until.Before(first) {
				first = *release.Until
			}
		}
		cells := []any{app.App, fmt.Sprint(len(app.Releases)), fmt.Sprint(needed), size(app.Bytes), "", "", ""}
		if going > 0 {
			copy(cells[4:], []any{fmt.Sprint(going), size(app.Freed), stamp(first)})
		}
		rows.row(cells...)
	}
	rows.end()
	if tried {
		fmt.Fprintf(w, "Nothing was changed. To have this, put `retention: %v` in the fleet file, and apply it.\n", storage.Retention)
	} else {
		fmt.Fprintf(w, "The retention is %v.\n", storage.Retention)
	}
}
