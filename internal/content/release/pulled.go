package release

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A pull under a stricter umask than the clone's writes files whose modes look chosen. Two signs
// together tell them from a key that was made 0600: nothing has changed the file since it was
// written, and git's own files show that git has worked there under that umask. A copy of the checkout,
// or a new owner, wipes out the first sign. The times at which the file and git's own were written then stand in for it.

type strictEntry struct {
	checkedOut
	info fs.FileInfo
}

// gitFile is one of git's own, and the stricter umask that it shows, or 0.
type gitFile struct {
	umask            uint32
	written, changed time.Time
}

// stricterUmasks are those that a pull may have had. Git's own files look the same under 007 as under 027, so that stands for both.
var stricterUmasks = []uint32{0o027, 0o077}

// umaskBehind is the stricter umask that would explain a mode, or 0.
func umaskBehind(mode uint32) uint32 {
	mode = remasked(mode, 0o007, 0o027)
	for _, umask := range stricterUmasks {
		if remasked(mode, umask, usualUmask) != mode {
			return umask
		}
	}
	return 0
}

// pulledUnder reports whether git's files show that git wrote the entry, under some umask.
func (e strictEntry) pulledUnder(umask uint32, own []gitFile) bool {
	written := e.info.ModTime()
	if changeTime(e.info).Equal(written) {
		return slices.ContainsFunc(own, func(f gitFile) bool { return f.umask == umask })
	}
	// A pull writes the objects before the files. If git's last file before this one has changed since too, that was no chmod of a key.
	var last time.Time
	for _, f := range own {
		if f.written.Before(written) && f.written.After(last) {
			last = f.written
		}
	}
	// One of the same tick may have come before it or after.
	return slices.ContainsFunc(own, func(f gitFile) bool {
		return (f.written.Equal(last) || f.written.Equal(written)) && f.umask == umask && f.changed.After(written)
	})
}

// undoPulls gives their usual modes to the strict entries that a pull explains.
func (c *checkouts) undoPulls(ctx context.Context) {
	own, committed := map[string][]gitFile{}, map[string]map[string]bool{}
	for _, entry := range c.strict {
		if _, asked := own[entry.top]; !asked {
			own[entry.top] = filesOfGit(ctx, filepath.Join(c.root, entry.top))
		}
		umask := umaskBehind(entry.mode)
		if !entry.pulledUnder(umask, own[entry.top]) {
			continue
		}
		if committed[entry.top] == nil {
			committed[entry.top] = c.committed(ctx, entry.top)
		}
		// A pull writes only what is committed. Any other file may be a key that was rewritten after its chmod.
		if committed[entry.top][entry.name] {
			entry.mode = remasked(remasked(entry.mode, 0o007, 0o027), umask, usualUmask)
		}
	}
}

// committed has the files that are as git's index has them, and the directories that hold no others.
func (c *checkouts) committed(ctx context.Context, top string) map[string]bool {
	found := map[string]bool{}
	mark := func(names []string, committed bool) {
		for _, name := range names {
			for name = filepath.Join(top, name); name != top; name = filepath.Dir(name) {
				found[name] = committed
			}
		}
	}
	dir := filepath.Join(c.root, top)
	others, err := git(ctx, dir, "\x00", "ls-files", "-z", "--modified", "--others", "--directory")
	if err == nil {
		mark(trackedFiles(ctx, dir), true)
		mark(others, false)
	}
	return found
}

// filesOfGit lists git's own files of a checkout.
func filesOfGit(ctx context.Context, dir string) (files []gitFile) {
	paths, _ := git(ctx, dir, "\n", "rev-parse", "--git-path", "index", "--git-path", "HEAD", "--git-path", "ORIG_HEAD", "--git-path", "refs", "--git-path", "objects")
	for _, path := range paths {
		if !filepath.IsAbs(path) {
			path = dir + "/" + path // not cleaned, since dir may be a link
		}
		_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || strings.HasPrefix(entry.Name(), "tmp_") {
				return nil // What cannot be read shows no umask.
			}
			if info, err := entry.Info(); err == nil {
				files = append(files, gitFile{umaskBehind(uint32(info.Mode())&0o044 | 0o600), info.ModTime(), changeTime(info)})
			}
			return nil
		})
	}
	return files
}
