package release

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// A pull under a stricter umask than the clone's writes files whose modes look chosen. Two signs
// together tell them from a key that was made 0600: nothing has changed the file since it was
// written, and git's own files show that git has worked there under that umask.

// stricterUmasks are those that a pull may have had. In a release, 007 leaves what 027 does.
var stricterUmasks = []uint32{0o027, 0o077}

// asWritten is false after a chmod, which moves a file's ctime and not its mtime.
func asWritten(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Ctim == stat.Mtim
}

// umaskBehind is the stricter umask that would explain a mode, or 0.
func umaskBehind(mode uint32) uint32 {
	for _, umask := range stricterUmasks {
		if remasked(mode, umask, usualUmask) != mode {
			return umask
		}
	}
	return 0
}

// undoPulls gives their usual modes to the strict entries that a pull explains.
func (c *checkouts) undoPulls(ctx context.Context) {
	umasks, committed := map[string][]uint32{}, map[string]map[string]bool{}
	for _, entry := range c.strict {
		if _, asked := umasks[entry.top]; !asked {
			umasks[entry.top] = umasksOfGit(ctx, filepath.Join(c.root, entry.top))
		}
		umask := umaskBehind(entry.mode)
		if !slices.Contains(umasks[entry.top], umask) {
			continue
		}
		if committed[entry.top] == nil {
			committed[entry.top] = c.committed(ctx, entry.top)
		}
		// A pull writes only what is committed. Any other file may be a key that was rewritten after its chmod.
		if committed[entry.top][entry.name] {
			entry.mode = remasked(entry.mode, umask, usualUmask)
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

// umasksOfGit lists the stricter umasks under which git has written its own files of a checkout.
func umasksOfGit(ctx context.Context, dir string) (umasks []uint32) {
	paths, _ := git(ctx, dir, "\n", "rev-parse", "--git-path", "index", "--git-path", "HEAD", "--git-path", "refs", "--git-path", "objects")
	for _, path := range paths {
		if !filepath.IsAbs(path) {
			path = dir + "/" + path // not cleaned, since dir may be a link
		}
		_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || strings.HasPrefix(entry.Name(), "tmp_") {
				return nil // What cannot be read shows no umask.
			}
			if info, err := entry.Info(); err == nil {
				if umask := umaskBehind(uint32(info.Mode())&0o044 | 0o600); umask != 0 && !slices.Contains(umasks, umask) {
					umasks = append(umasks, umask)
				}
			}
			return nil
		})
	}
	return umasks
}
