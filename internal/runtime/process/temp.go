package process

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/digest"
)

// linkDir holds a root agent's links. Unlike /tmp, nothing clears it of what looks unused.
const linkDir = "/run/lodestar-tmp"

// temp is an instance's temporary directory.
func (n *native) temp(id string) string { return n.Path("tmp", id) }

// tempLinks are the places for a link to it. Programs make Unix sockets in their
// TMPDIR, and a socket's whole path may take only 107 bytes.
func (n *native) tempLinks(id string) []string {
	name := digest.Of([]byte(n.temp(id))).Short().String()
	return []string{filepath.Join(linkDir, name), "/tmp/lodestar-" + name}
}

func (n *native) makeTemp(id string, runAs account) error {
	if err := provideData(n.temp(id), runAs.uid, runAs.gid); err != nil {
		return err
	}
	if os.Mkdir(linkDir, 0o711) == nil {
		_ = os.Chmod(linkDir, 0o711) // whatever the umask
	}
	for _, link := range n.tempLinks(id) {
		if os.Symlink(n.temp(id), link) == nil {
			break
		}
	}
	return nil
}

// shortTemp is an instance's TMPDIR: a link if one could be made, or else the directory itself.
func (n *native) shortTemp(id string) string {
	for _, link := range n.tempLinks(id) {
		var stat unix.Stat_t
		if unix.Lstat(link, &stat) == nil && int(stat.Uid) == os.Geteuid() {
			return link
		}
	}
	return n.temp(id)
}

func (n *native) unlinkTemp(id string) {
	if link := n.shortTemp(id); link != n.temp(id) {
		n.Warn("cannot clean up after an instance", os.Remove(link))
	}
}
