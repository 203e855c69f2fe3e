//go:build linux

package release

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/digest"
)

// Laid is a release, and a directory in which it was written.
type Laid struct {
	Release digest.Sum
	Dir     string
}

// Kept is a directory in which another release was written. The zero value has nothing.
//
// No inode is ever in two trees. Loaders such as ONNX's refuse a file with a second link, and
// a link changes the file for the release that had it first.
type Kept struct {
	Dir      string
	Manifest *Manifest
	// Intact reports whether nobody writes to such a file.
	Intact func(Entry) bool
}

// sources maps each of a release's entries to the kept one with its bytes and mode, or to -1. One that has
// moved to a new path is found too. No kept file serves twice.
func (k Kept) sources(m *Manifest) []int32 {
	old, from := k.Manifest.entries, slices.Repeat([]int32{-1}, len(m.entries))
	taken := make([]bool, len(old))
	take := func(i, j int) bool {
		if e := &m.entries[i]; len(e.Chunks) == 0 || e.Mode != old[j].Mode || !slices.Equal(e.Chunks, old[j].Chunks) || !k.Intact(*e) {
			return false
		}
		from[i], taken[j] = int32(j), true
		return true
	}
	for i, j := 0, 0; i < len(m.entries) && j < len(old); {
		switch {
		case m.entries[i].Path < old[j].Path:
			i++
		case m.entries[i].Path > old[j].Path:
			j++
		default:
			take(i, j)
			i, j = i+1, j+1
		}
	}
	left := map[Chunk][]int32{} // by last chunk
	for j, entry := range slices.Backward(old) {
		if n := len(entry.Chunks); n > 0 && !taken[j] {
			left[entry.Chunks[n-1]] = append(left[entry.Chunks[n-1]], int32(j))
		}
	}
	for i, entry := range m.entries {
		n := len(entry.Chunks)
		if n == 0 || from[i] >= 0 {
			continue
		}
		// A path whose bytes change needs a new time, or caches that go by that would keep the old bytes.
		if _, replaces := k.Manifest.Find(entry.Path); replaces {
			continue
		}
		if like := left[entry.Chunks[n-1]]; len(like) > 0 && take(i, int(like[len(like)-1])) {
			left[entry.Chunks[n-1]] = like[:len(like)-1]
		}
	}
	return from
}

// twins are the files of a new tree that a kept one has too.
type twins struct {
	kept     Kept
	keptRoot *os.Root
	root     *os.Root
	m        *Manifest
	sources  []int32
}

// twinsOf finds none if the kept tree has been deleted since it was chosen. The caller must close them.
func (k Kept) twinsOf(root *os.Root, m *Manifest) twins {
	if k.Manifest == nil {
		return twins{}
	}
	keptRoot, err := os.OpenRoot(k.Dir)
	if err != nil {
		return twins{}
	}
	sources := k.sources(m)
	// A path whose bytes change needs a new time, which a hard link can only have with its file.
	for _, link := range m.entries {
		if link.Kind != HardLink {
			continue
		}
		old, replaces := k.Manifest.Find(link.Path)
		if old.Kind == HardLink {
			old, _ = k.Manifest.Find(old.Link)
		}
		if file, _ := m.search(link.Link); replaces && !slices.Equal(old.Chunks, m.entries[file].Chunks) {
			sources[file] = -1
		}
	}
	return twins{kept: k, keptRoot: keptRoot, root: root, m: m, sources: sources}
}

func (t twins) close() {
	if t.keptRoot != nil {
		_ = t.keptRoot.Close() // it was only read
	}
}

// each visits them in parallel, with the index of the new entry and the path of the kept one.
func (t twins) each(ctx context.Context, visit func(index int, from, to *folder, keptPath string) error) error {
	if t.keptRoot == nil {
		return nil
	}
	return eachSpan(ctx, t.m, func() (func(span) error, func()) {
		from, to := &folder{root: t.keptRoot}, &folder{root: t.root}
		return func(s span) error {
			if t.sources[s.index] < 0 || !s.last {
				return nil
			}
			return visit(s.index, from, to, t.kept.Manifest.entries[t.sources[s.index]].Path)
		}, func() { from.close(); to.close() }
	})
}

// clone makes the large ones that the file system can give the kept file's blocks, as XFS and Btrfs can, and marks them. The rest are left to be written.
func (t twins) clone(ctx context.Context, made []bool) error {
	err := t.each(ctx, func(index int, from, to *folder, keptPath string) error {
		entry := &t.m.entries[index]
		if made[index] || entry.Size() < largeFile { // a clone waits for the disk, so many small files are written sooner
			return nil
		}
		source, err := from.open(keptPath, unix.O_RDONLY, 0)
		if err != nil {
			return nil //nolint:nilerr // It is written instead.
		}
		defer unix.Close(source)
		file, err := to.open(entry.Path, unix.O_WRONLY|unix.O_CREAT, 0o600)
		if err != nil {
			return to.about("write", entry.Path, err)
		}
		defer unix.Close(file)
		if cloneFile(file, source) != nil { // it may have cloned a part
			return cmp.Or(to.about("write", entry.Path, unix.Ftruncate(file, 0)), errNoClones)
		}
		made[index] = true
		return to.about("write", entry.Path, unix.Fchmod(file, entry.Mode))
	})
	if errors.Is(err, errNoClones) {
		return nil
	}
	return err
}

var errNoClones = errors.New("the file system clones no files")

// date gives each twin the time of the kept file, so that caches which go by that stay good. Any other
// file that was there already gets a new time, since the kept release may have other bytes at its path.
func (t *layout) date(ctx context.Context, twins twins) error {
	return eachSpan(ctx, t.m, func() (func(span) error, func()) {
		from, to := &folder{root: twins.keptRoot}, &folder{root: t.root}
		return func(s span) error {
			var times []unix.Timespec // the present
			path, was := t.m.entries[s.index].Path, t.times[s.index]
			switch isTwin := twins.keptRoot != nil && twins.sources[s.index] >= 0; {
			case !s.last, !isTwin && was == 0:
				return nil
			case isTwin:
				stat, err := from.stat(twins.kept.Manifest.entries[twins.sources[s.index]].Path)
				if err != nil || stat.Mtim.Nano() == was {
					return nil //nolint:nilerr // Another time only costs those caches.
				}
				times = []unix.Timespec{stat.Atim, stat.Mtim}
			}
			dir, name, err := to.enter(path)
			if err != nil {
				return err
			}
			return to.about("date", path, unix.UtimesNanoAt(dir, name, times, unix.AT_SYMLINK_NOFOLLOW))
		}, func() { from.close(); to.close() }
	})
}
