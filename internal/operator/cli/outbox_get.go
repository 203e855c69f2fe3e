package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

// downloadsAtOnce share round trips, and the file system's commits.
const downloadsAtOnce = 16

// savedFile is one that get has written, or found there already.
type savedFile struct {
	api.OutboxFile
	Path    string `json:"path"`
	Written bool   `json:"written"`
}

func newOutboxGet(term *terminal) *cobra.Command {
	var after uint64
	var newest bool
	out := "."
	command := &cobra.Command{Use: "get APP/BOX [NAME...] --out DIR", Short: "Download the files that are home", Args: cobra.MinimumNArgs(1)}
	command.Flags().StringVar(&out, "out", out, "the directory to write them in")
	command.Flags().Uint64Var(&after, "after", 0, "only those that came after this crate")
	// Spares the download of older dumps. Off because a box may hold files that are all needed. See journal/outbox.md.
	command.Flags().BoolVar(&newest, "newest", false, "only the one that was taken last")
	return boxCommand(command, func(cmd *cobra.Command, client *api.Client, box api.OutboxName, names []string) error {
		files, err := client.OutboxFiles(cmd.Context(), api.OutboxQuery{OutboxName: box, After: after})
		if err != nil {
			return err
		}
		for _, name := range names {
			if !slices.ContainsFunc(files, func(f api.OutboxFile) bool { return f.Name == name }) {
				return exit.BadInput.Errorf("no file named %q is home; 'lodestar outbox list' shows those that are", name)
			}
		}
		files = slices.DeleteFunc(files, func(f api.OutboxFile) bool { return len(names) > 0 && !slices.Contains(names, f.Name) })
		slices.SortStableFunc(files, func(a, b api.OutboxFile) int { return cmp.Compare(a.Order, b.Order) })
		if newest && len(files) == 0 {
			return fmt.Errorf("no file of %s/%s is home", box.App, box.Box)
		} else if newest {
			files = files[len(files)-1:]
		}
		saved := placeFiles(files, out)
		if err := saveAll(cmd.Context(), client, box, saved); err != nil {
			return err
		}
		return term.print(saved, func(w io.Writer) { printDownloads(w, saved, out, len(names) == 0 && !newest) })
	})
}

// placeFiles gives the newest file of each name that name, and each older one NAME.~CRATE~.
func placeFiles(oldestFirst []api.OutboxFile, dir string) []savedFile {
	const longestName = 255
	saved, used := make([]savedFile, len(oldestFirst)), map[string]bool{}
	for _, file := range oldestFirst {
		used[file.Name] = false
	}
	for at, file := range slices.Backward(oldestFirst) {
		name := filepath.Base(file.Name)
		for suffix := fmt.Sprintf(".~%d~", file.Crate); used[name]; suffix += "~" {
			name = strings.ToValidUTF8(file.Name[:min(len(file.Name), longestName-len(suffix))], "") + suffix
			if _, anothers := used[name]; anothers {
				name = file.Name
			}
		}
		saved[at], used[name] = savedFile{OutboxFile: file, Path: filepath.Join(dir, name)}, true
	}
	return saved
}

// saveAll passes over a file that is there with its size and time, so a second get goes on where the first stopped.
func saveAll(ctx context.Context, client *api.Client, box api.OutboxName, files []savedFile) error {
	versions := map[string]int{}
	for _, file := range files {
		versions[fmt.Sprint(file.Name, file.Size, file.Modified)]++
	}
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(downloadsAtOnce)
	for at := 0; at < len(files) && failed.Err() == nil; at++ {
		file := &files[at]
		alone := versions[fmt.Sprint(file.Name, file.Size, file.Modified)] == 1
		if there, err := os.Stat(file.Path); err == nil && there.Size() == file.Size && there.ModTime().Equal(file.Modified) && alone {
			continue
		}
		group.Go(func() error {
			err := writeWhole(file.Path, func(w io.Writer) error { return client.OutboxDownload(ctx, box, file.OutboxFile, w) })
			if file.Written = true; err != nil {
				return fmt.Errorf("saving %q: %w", file.Name, err)
			}
			return os.Chtimes(file.Path, file.Modified, file.Modified)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func printDownloads(w io.Writer, files []savedFile, dir string, all bool) {
	count, bytes, last := 0, int64(0), uint64(0)
	for _, file := range files {
		if last = max(last, file.Crate); file.Written {
			count, bytes = count+1, bytes+file.Size
		}
	}
	if fmt.Fprintf(w, "Wrote %s in %s", filesText(count, bytes), plain(dir)); count < len(files) {
		fmt.Fprintf(w, "; %d more were there already", len(files)-count)
	}
	if all && last > 0 {
		fmt.Fprintf(w, ". The last crate is %d", last)
	}
	fmt.Fprintln(w, ".")
}
