package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
)

func init() { register(newOutbox) }

func newOutbox(term *terminal) *cobra.Command {
	var query api.Query
	command := appCommand("outbox [APP[/BOX]]", "Show what has come home from apps' outboxes, and what waits")
	command.Args = cobra.MaximumNArgs(1)
	bindTargets(command, &query.Targets)
	command.AddCommand(newOutboxList(term), newOutboxGet(term), newOutboxDiscard(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		var box string
		if len(args) > 0 {
			query.App, box, _ = strings.Cut(args[0], "/")
		}
		rows, err := client.Outboxes(cmd.Context(), query)
		if err != nil {
			return err
		}
		rows = slices.DeleteFunc(rows, func(row api.Outbox) bool { return box != "" && row.Box != box })
		if len(rows) == 0 && len(args) > 0 {
			return exit.BadInput.Errorf("no such cluster has an outbox of %q", args[0])
		}
		return term.print(rows, func(w io.Writer) { printOutboxes(w, rows) })
	})
}

func printOutboxes(w io.Writer, rows []api.Outbox) {
	if len(rows) == 0 {
		fmt.Fprintln(w, "No outbox has sent a file, or reported one that waits.")
		return
	}
	t := newTable(w, "OUTBOX", "CLUSTER", "HOME", "WAITING", "NOTE")
	for _, row := range rows {
		home, waiting := "nothing yet", "nothing"
		if h := row.Home; h.Taken != nil {
			home = fmt.Sprintf("%s, to %s", filesText(h.Files, h.Bytes), stamp(*h.Taken))
		}
		if row.Waiting != nil && row.Waiting.Files > 0 {
			waiting = filesText(row.Waiting.Files, row.Waiting.Bytes)
		}
		t.row(row.App+"/"+row.Box, row.Cluster, home, waiting, strings.Join(append(backlogNotes(row.Waiting), gapNotes(row.Home.Gap)...), "; "))
	}
	t.end()
}

func filesText(count int, bytes int64) string {
	if count == 1 {
		return fmt.Sprintf("1 file, %s", units.Size(bytes))
	}
	return fmt.Sprintf("%d files, %s", count, units.Size(bytes))
}

func gapNotes(gap *api.OutboxGap) []string {
	if gap == nil {
		return nil
	}
	note := "the ground was restored, and may have lost files taken after " + stamp(gap.From)
	if gap.Until != nil {
		note += " and before " + stamp(*gap.Until)
	}
	return []string{note}
}

func backlogNotes(b *api.OutboxBacklog) (notes []string) {
	if b == nil {
		return nil
	}
	if b.Refused > 0 {
		notes = append(notes, fmt.Sprintf("full, and refuses %d more", b.Refused))
	}
	switch {
	case b.Files == 0:
	case b.GrowsDaily > b.CarriesDaily:
		notes = append(notes, fmt.Sprintf("grows %s a day; the plan carries %s", units.Size(b.GrowsDaily), units.Size(b.CarriesDaily)))
	case b.ETA == nil:
		notes = append(notes, fmt.Sprintf("the plan does not carry it: about %s is left to send, at %s a day", units.Size(b.Unsent), units.Size(b.CarriesDaily)))
	default:
		notes = append(notes, "home at "+stamp(*b.ETA)+" at best")
	}
	if b.Problem != "" {
		notes = append(notes, b.Problem)
	}
	return notes
}

// boxCommand is one whose first argument is APP/BOX, on one cluster.
func boxCommand(command *cobra.Command, run func(cmd *cobra.Command, client *api.Client, box api.OutboxName, rest []string) error) *cobra.Command {
	var targets api.Targets
	bindTargets(command, &targets)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		box, err := message.ParseBox(args[0])
		if err != nil {
			return exit.BadInput.Wrap(err)
		}
		clusters := targets.Clusters
		if len(clusters) != 1 || len(targets.Labels) > 0 {
			rows, err := client.Outboxes(cmd.Context(), api.Query{App: box.App, Targets: targets})
			clusters = nil
			if err != nil {
				return err
			}
			for _, row := range rows {
				if row.Box == box.Name {
					clusters = append(clusters, row.Cluster)
				}
			}
		}
		if len(clusters) == 0 {
			return exit.BadInput.Errorf("no such cluster has the outbox %s; 'lodestar outbox %s' lists the app's", box, box.App)
		}
		if len(clusters) != 1 {
			return exit.BadInput.Errorf("%d clusters have the outbox %s; name one with --cluster", len(clusters), box)
		}
		return run(cmd, client, api.OutboxName{App: box.App, Box: box.Name, Cluster: clusters[0]}, args[1:])
	})
}

func bindCrates(command *cobra.Command, query *api.OutboxQuery) {
	command.Flags().Uint64Var(&query.After, "after", 0, "only those that came after this crate")
	command.Flags().Uint64Var(&query.Through, "through", 0, "only those that came in this crate, or before it")
}

func newOutboxList(term *terminal) *cobra.Command {
	var query api.OutboxQuery
	command := &cobra.Command{Use: "list APP/BOX", Short: "List the files that are home, oldest first", Args: cobra.ExactArgs(1)}
	bindCrates(command, &query)
	return boxCommand(command, func(cmd *cobra.Command, client *api.Client, box api.OutboxName, _ []string) error {
		query.OutboxName = box
		files, err := soundFiles(cmd, term, client, query)
		if err != nil {
			return err
		}
		return term.print(files, func(w io.Writer) {
			t := newTable(w, "CRATE", "TAKEN", "MACHINE", "SIZE", "NAME")
			for _, file := range files {
				t.row(file.Crate, stamp(file.Taken), file.Machine, units.Size(file.Size), file.Name)
			}
			t.end()
		})
	})
}

// soundFiles lists a box, and warns of what the ground has lost of it.
func soundFiles(cmd *cobra.Command, term *terminal, client *api.Client, query api.OutboxQuery) ([]api.OutboxFile, error) {
	contents, err := client.OutboxContents(cmd.Context(), query)
	for _, lost := range contents.Lost {
		fmt.Fprintf(term.err, "Warning: the ground has lost crate %d, with %d files that were taken at %s.\n", lost.Crate, lost.Files, stamp(lost.Taken))
	}
	return contents.Files, err
}

func newOutboxDiscard(term *terminal) *cobra.Command {
	var through uint64
	command := &cobra.Command{Use: "discard APP/BOX --through CRATE", Short: "Delete files from the ground, for good", Args: cobra.ExactArgs(1)}
	command.Flags().Uint64Var(&through, "through", 0, "the last crate to go, as list and get print it")
	return boxCommand(command, func(cmd *cobra.Command, client *api.Client, box api.OutboxName, _ []string) error {
		if through == 0 {
			return exit.BadInput.Errorf("say which files go, with --through CRATE; 'lodestar outbox list' shows their crates")
		}
		gone, err := client.OutboxDiscard(cmd.Context(), api.OutboxDiscard{OutboxName: box, Through: through})
		if err != nil {
			return err
		}
		return term.print(gone, func(w io.Writer) {
			fmt.Fprintf(w, "Discarded through crate %d (files: %d).\n", through, gone.Files)
			if gone.Kept != 0 {
				fmt.Fprintf(w, "Crate %d stays, since it has the file that a restore would load.\n", gone.Kept)
			}
		})
	})
}
