//go:build linux

package release

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/disk/files"
)

// A spare tree is one that nothing runs from. It may lack any of its release's files. A file gets its mode
// only once its bytes are written, so one with the right mode and size is taken for whole, and work that broke off can go on.

// Amend turns a spare tree into a release's, where it lies, and writes only the files that it lacks. It reads none of
// the rest, so the result is only as good as the spare until it is verified. A file that differs is made anew, never written in place.
func Amend(ctx context.Context, spare Kept, m *Manifest, how Writing) error {
	t, err := openLayout(spare.Dir, m)
	if err != nil {
		return err
	}
	defer t.close()
	if err := t.prune(ctx, spare); err != nil {
		return err
	}
	return t.fill(ctx, how)
}

// Prune turns a spare tree into a spare of another release, and writes no file.
func Prune(ctx context.Context, spare Kept, m *Manifest) error {
	t, err := openLayout(spare.Dir, m)
	if err != nil {
		return err
	}
	defer t.close()
	return t.prune(ctx, spare)
}

// prune leaves all of the release's directories, and at its other paths only what is right.
// Names that neither release has are left for Verify to find.
func (t *layout) prune(ctx context.Context, spare Kept) error {
	parked, err := t.park(ctx, spare)
	if err == nil {
		err = t.removeGone(ctx, spare.Manifest)
	}
	if err == nil {
		err = t.keepDirs()
	}
	if err != nil {
		return err
	}
	err = eachSpan(ctx, t.m, func() (func(span) error, func()) {
		c, lot := &folder{root: t.root}, &folder{root: t.root}
		return func(s span) error {
			entry := &t.m.entries[s.index]
			if entry.Kind == Dir || !s.last {
				return nil
			}
			moved := parked.has(s.index) && rename(lot, parked.path(s.index), c, entry.Path) == nil
			if (moved || spare.has(entry)) && t.keep(c, s.index) {
				return nil
			}
			return c.remove(entry.Path)
		}, func() { c.close(); lot.close() }
	})
	if parked.dir == "" {
		return err
	}
	return cmp.Or(err, files.RemoveIn(t.root, parked.dir))
}

// has reports whether the tree's release has the same file or symbolic link at the same path.
func (k Kept) has(entry *Entry) bool {
	old, found := k.Manifest.Find(entry.Path)
	if !found || old.Kind != entry.Kind {
		return false
	}
	if entry.Kind == File {
		return old.Mode == entry.Mode && slices.Equal(old.Chunks, entry.Chunks) && k.Intact(old)
	}
	return entry.Kind == Symlink && old.Link == entry.Link
}

var ownUser = uint32(os.Geteuid())

// keep marks an entry as made, if it looks so. One with a second link may be in another tree too.
func (t *layout) keep(c *folder, index int) bool {
	entry := &t.m.entries[index]
	stat, err := c.stat(entry.Path)
	if err != nil || stat.Nlink != 1 || stat.Uid != ownUser {
		return false
	}
	if entry.Kind == Symlink {
		t.made[index] = stat.Mode&unix.S_IFMT == unix.S_IFLNK
	} else if stat.Mode == unix.S_IFREG|entry.Mode && stat.Size == entry.Size() {
		t.made[index], t.times[index] = true, stat.Mtim.Nano()
	}
	return t.made[index]
}

// parking is a directory in the tree, for the files on their way to another path. Each is named by its new entry's index.
type parking struct {
	dir    string
	parked []bool
}

func (p parking) has(index int) bool    { return p.dir != "" && p.parked[index] }
func (p parking) path(index int) string { return p.dir + "/" + strconv.Itoa(index) }

func (t *layout) park(ctx context.Context, spare Kept) (parking, error) {
	from, moves := spare.sources(t.m), false
	for i, j := range from {
		if j >= 0 && spare.Manifest.entries[j].Path == t.m.entries[i].Path {
			from[i] = -1
		}
		moves = moves || from[i] >= 0
	}
	if !moves {
		return parking{}, nil
	}
	p := parking{dir: "." + rand.Text(), parked: make([]bool, len(from))}
	if err := t.root.Mkdir(p.dir, 0o700); err != nil {
		return p, err
	}
	moving := twins{kept: spare, keptRoot: t.root, root: t.root, m: t.m, sources: from}
	return p, moving.each(ctx, func(index int, c, lot *folder, oldPath string) error {
		p.parked[index] = rename(c, oldPath, lot, p.path(index)) == nil // or else it is written
		return nil
	})
}

func rename(from *folder, oldPath string, to *folder, newPath string) error {
	oldDir, oldName, err := from.enter(oldPath)
	if err != nil {
		return err
	}
	dir, name, err := to.enter(newPath)
	if err != nil {
		return err
	}
	return unix.Renameat(oldDir, oldName, dir, name)
}

// removeGone deletes the paths that only the old release has. What it cannot is left for Verify to find.
func (t *layout) removeGone(ctx context.Context, old *Manifest) error {
	isGone := func(entry *Entry) bool {
		_, stays := t.m.Find(entry.Path)
		return !stays
	}
	err := eachSpan(ctx, old, func() (func(span) error, func()) {
		c := &folder{root: t.root}
		return func(s span) error {
			if entry := &old.entries[s.index]; s.last && entry.Kind != Dir && isGone(entry) {
				_ = c.remove(entry.Path)
			}
			return nil
		}, c.close
	})
	c := &folder{root: t.root}
	defer c.close()
	for i := range slices.Backward(old.entries) {
		if entry := &old.entries[i]; entry.Kind == Dir && isGone(entry) {
			_ = c.remove(entry.Path)
		}
	}
	return err
}

// keepDirs makes anew each directory that is not this process's own, since its owner may have marked it in ways that nothing checks.
// A parent comes first, so no path here leads through a link.
func (t *layout) keepDirs() error {
	for i, entry := range t.m.entries {
		if entry.Kind != Dir {
			continue
		}
		var stat unix.Stat_t
		err := unix.Fstatat(t.top.fd, entry.Path, &stat, unix.AT_SYMLINK_NOFOLLOW)
		if err == nil && stat.Mode&unix.S_IFMT == unix.S_IFDIR && stat.Uid == ownUser {
			t.made[i] = stat.Mode&^unix.S_IFMT == entry.Mode
			continue
		}
		if err == nil {
			err = files.RemoveIn(t.root, entry.Path)
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			err = unix.Mkdirat(t.top.fd, entry.Path, 0o700)
		}
		if err != nil {
			return t.top.about("mkdir", entry.Path, err)
		}
	}
	return nil
}
