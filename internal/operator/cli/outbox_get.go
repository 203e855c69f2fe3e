package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/content/crate"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/exit"
)

// downloadsAtOnce share round trips, and the file system's commits.
const downloadsAtOnce = 16

// savedFile is one that get has written, or found there already.
type savedFile struct {
	api.OutboxFile
	Path    string `json:"path"`
	Written bool   `json:"written"`
	// own is its name as this system can have it. Path has that, unless a newer file does.
	own string
}

func newOutboxGet(term *terminal) *cobra.Command {
	var query api.OutboxQuery
	var newest bool
	out := "."
	command := &cobra.Command{Use: "get APP/BOX [NAME...] --out DIR", Short: "Download the files that are home", Args: cobra.MinimumNArgs(1)}
	command.Flags().StringVar(&out, "out", out, "the directory to write them in")
	bindCrates(command, &query)
	// Spares the download of older dumps. Off because a box may hold files that are all needed. See journal/outbox.md.
	command.Flags().BoolVar(&newest, "newest", false, "only the one that was taken last")
	return boxCommand(command, func(cmd *cobra.Command, client *api.Client, box api.OutboxName, names []string) error {
		query.OutboxName = box
		files, err := soundFiles(cmd, term, client, query)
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
		saved := placeFiles(system(runtime.GOOS), files, out)
		moved := func(from, to string) {
			fmt.Fprintf(term.err, "%s was another file, and is now %s\n", plain(from), plain(to))
		}
		if err := makeWay(cmd.Context(), saved, moved); err != nil {
			return err
		}
		if err := saveAll(cmd.Context(), client, box, saved); err != nil {
			return err
		}
		return term.print(saved, func(w io.Writer) { printDownloads(w, saved, out, len(names) == 0 && !newest) })
	})
}

// placeFiles gives the newest file of each name that name, and each older one NAME.~CRATE~.
func placeFiles(on system, oldestFirst []api.OutboxFile, dir string) []savedFile {
	saved, used := make([]savedFile, len(oldestFirst)), map[string]bool{}
	for _, file := range oldestFirst {
		used[on.fold(on.fit(file.Name))] = false
	}
	for at, file := range slices.Backward(oldestFirst) {
		own := filepath.Base(on.fit(file.Name))
		name := own
		for suffix := fmt.Sprintf(".~%d~", file.Crate); used[on.fold(name)]; suffix += "~" {
			name = suffixed(own, suffix)
			if _, anothers := used[on.fold(name)]; anothers {
				name = own
			}
		}
		saved[at], used[on.fold(name)] = savedFile{OutboxFile: file, Path: filepath.Join(dir, name), Written: true, own: own}, true
	}
	return saved
}

func suffixed(name, suffix string) string {
	const longestName = 255
	return strings.ToValidUTF8(name[:min(len(name), longestName-len(suffix))], "") + suffix
}

// makeWay finds the files that are there already, so a second get goes on where the first stopped. It moves
// aside any other that has the name of one: it may be an earlier version, of which the ground has no copy left.
func makeWay(ctx context.Context, files []savedFile, moved func(from, to string)) error {
	versions, paths := map[string][]*savedFile{}, map[string]bool{}
	for at, file := range files {
		versions[file.Name], paths[file.Path] = append(versions[file.Name], &files[at]), true
	}
	free := func(path string) bool { _, err := os.Lstat(path); return err != nil }
	for _, file := range slices.Backward(files) {
		there, err := os.Lstat(file.Path)
		if err != nil {
			continue
		}
		same, err := findVersion(ctx, file.Path, there, versions[file.Name])
		if err != nil {
			return err
		}
		if same != nil && same.Path == file.Path {
			same.Written = false
			continue
		}
		if same != nil && free(same.Path) {
			same.Written = false
			if err := os.Rename(file.Path, same.Path); err != nil {
				return err
			}
			continue
		}
		aside := file.Path
		for number := 1; paths[aside] || !free(aside); number++ {
			aside = filepath.Join(filepath.Dir(file.Path), suffixed(file.own, fmt.Sprintf(".~old%d~", number)))
		}
		if err := os.Rename(file.Path, aside); err != nil {
			return err
		}
		moved(file.Path, aside)
	}
	return nil
}

// findVersion finds one with the bytes of a file that is here, and prefers the one that belongs at its path.
func findVersion(ctx context.Context, path string, info os.FileInfo, versions []*savedFile) (same *savedFile, _ error) {
	if !info.Mode().IsRegular() || !slices.ContainsFunc(versions, func(v *savedFile) bool { return v.Size == info.Size() }) {
		return nil, nil
	}
	content, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	here, err := crate.Add(ctx, crate.File{}, content, release.Discard)
	for _, v := range versions {
		here.Name, here.Modified = v.Name, v.Modified.UnixNano()
		if here.ID(v.Machine).String() == v.ID && (same == nil || v.Path == path) {
			same = v
		}
	}
	return same, err
}

func saveAll(ctx context.Context, client *api.Client, box api.OutboxName, files []savedFile) error {
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(downloadsAtOnce)
	var naming sync.Mutex
	for _, file := range files {
		if !file.Written || failed.Err() != nil {
			continue
		}
		group.Go(func() error {
			err := writeNew(file.Path, &naming, func(w io.Writer) error { return client.OutboxDownload(ctx, box, file.OutboxFile, w) })
			if err != nil {
				return fmt.Errorf("saving %q: %w", file.Name, err)
			}
			return os.Chtimes(file.Path, file.Modified, file.Modified)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// writeNew is writeWhole for a path that makeWay has freed. If something is there now, the disk takes two of the names for one.
func writeNew(path string, naming *sync.Mutex, write func(io.Writer) error) error {
	return writeNamed(path, write, func(draft files.Draft) error {
		if err := draft.Sync(); err != nil { // before the lock, so that the others' syncs overlap it
			return err
		}
		naming.Lock()
		_, absent := os.Lstat(path)
		err := fmt.Errorf("another file has just taken the name %s; get this one by name into another directory", path)
		if absent != nil {
			err = os.Rename(draft.Name(), path)
		}
		naming.Unlock()
		return cmp.Or(err, files.SyncDir(filepath.Dir(path)))
	})
}

func printDownloads(w io.Writer, files []savedFile, dir string, all bool) {
	count, bytes, last := 0, int64(0), uint64(0)
	for _, file := range files {
		last = max(last, file.Crate)
		if file.Written {
			count, bytes = count+1, bytes+file.Size
		}
	}
	fmt.Fprintf(w, "Wrote %s in %s", filesText(count, bytes), plain(dir))
	if count < len(files) {
		fmt.Fprintf(w, "; %d more were there already", len(files)-count)
	}
	if all && last > 0 {
		fmt.Fprintf(w, ". The last crate is %d", last)
	}
	fmt.Fprintln(w, ".")
}
