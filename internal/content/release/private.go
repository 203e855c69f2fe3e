package release

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
)

// openedEntry is one that only its owner could read, until its checkout's umask was undone.
type openedEntry struct {
	*node
	name, top string
}

// keepPrivate gives the opened entries their modes back, unless git tracks every file among them:
// under umask 077, a key that was made 0600 looks like any other file. All go back together,
// so that DiffersOnlyByCheckout still knows the release under another umask.
func (c *checkouts) keepPrivate(ctx context.Context) {
	asked, tracked := map[string]bool{}, map[string]bool{}
	for _, entry := range c.opened {
		if entry.kind != File {
			continue
		}
		if !asked[entry.top] {
			asked[entry.top] = true
			for _, name := range trackedFiles(ctx, filepath.Join(c.root, entry.top)) {
				tracked[filepath.Join(entry.top, name)] = true
			}
		}
		if !tracked[entry.name] {
			for _, entry := range c.opened {
				entry.mode &^= 0o077
			}
			return
		}
	}
}

// trackedFiles lists what git's index has under a directory. Where git cannot say, that is nothing.
func trackedFiles(ctx context.Context, dir string) []string {
	names, err := exec.CommandContext(ctx, "git", "-C", dir, "-c", "core.fsmonitor=", "ls-files", "-z").Output()
	if err != nil {
		return nil
	}
	return strings.Split(string(names), "\x00")
}
