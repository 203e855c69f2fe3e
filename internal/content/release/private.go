package release

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
)

// checkedOut is an entry of a checkout, with its path and that of the checkout's top.
type checkedOut struct {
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
	names, _ := git(ctx, dir, "\x00", "ls-files", "-z")
	return names
}

// git runs a command in a directory, and splits what it prints.
func git(ctx context.Context, dir, separator string, args ...string) ([]string, error) {
	printed, err := exec.CommandContext(ctx, "git", append([]string{"-C", dir, "-c", "core.fsmonitor="}, args...)...).Output()
	if err != nil || len(printed) == 0 {
		return nil, err
	}
	return strings.Split(strings.TrimSuffix(string(printed), separator), separator), nil
}
