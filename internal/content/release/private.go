package release

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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

// privateKey matches the start of one in PEM, also within JSON, and of Lodestar's own files of secrets.
var privateKey = regexp.MustCompile(`-----BEGIN ([A-Z0-9 ]*PRIVATE KEY( BLOCK)?-----(\s|\\[rn])+([A-Za-z0-9+/]{40}|[A-Za-z-]+: )|LODESTAR (AUTHORITY|TICKET|NODE KEYS|OWN KEYS)-----\s)`)

// checkOpened refuses a private key that every user of a machine could read, though only its owner can here.
func (c *checkouts) checkOpened() error {
	const largestKey = 64 << 10
	for _, entry := range c.opened {
		path := filepath.Join(c.root, entry.name)
		if entry.kind != File || entry.mode&0o077 == 0 {
			continue
		}
		if info, err := os.Stat(path); err != nil || info.Size() > largestKey {
			continue
		}
		if text, _ := os.ReadFile(path); privateKey.Match(text) { // one that cannot be read fails the release anyway
			return fmt.Errorf("%w: %q has a private key, and under this checkout's umask would be shipped for all to read; make it 0400 to keep it private, or 0644 if it is no secret", ErrInvalid, entry.name)
		}
	}
	return nil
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
