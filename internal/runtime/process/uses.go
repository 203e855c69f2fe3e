package process

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/digest"
)

// The Files that an app uses are in releases/ID.APP.uses/files, for either runtime. Anyone may read the inner
// directory and nobody may write to it, so it suits a container of any user. Only the app may enter the outer one.
// Each has its own inodes. Where the file system can clone, they share their blocks with those of other apps and releases.

const usesSuffix, usedDir = ".uses", "files"

// PrepareUsed implements agent.FilesGiver.
func (r *Runtime) PrepareUsed(app string, release digest.Sum, done func(error)) {
	r.used.Prepare(app+usesSuffix, release, done)
}

func (n *native) installUsed(app string, id digest.Sum, dir string) error {
	runAs, err := n.accounts.of(app)
	if err != nil {
		return err
	}
	n.sharing[id[0]].Lock()
	defer n.sharing[id[0]].Unlock()
	var kept digest.Sum
	var keptDir string
	if _, err := os.Lstat(filepath.Join(dir, usedDir)); err != nil {
		kept, keptDir = n.likeUsed(app, id)
	}
	return n.CheckQuickly(dir, func() error {
		if err := errors.Join(os.MkdirAll(dir, 0o700), n.config.Share(id, filepath.Join(dir, usedDir), kept, keptDir)); err != nil || runAs == agentsOwn || isOpenTo(dir, runAs) {
			return err
		}
		return openTo(dir, runAs)
	})
}

// likeUsed finds the directory with most to share: another app's of the same release, or else the one that this app got last.
func (n *native) likeUsed(app string, id digest.Sum) (kept digest.Sum, keptDir string) {
	var newest time.Time
	for other, dir := range n.Installed {
		info, err := os.Lstat(filepath.Join(dir, usedDir))
		switch {
		case err != nil, !strings.HasSuffix(dir, usesSuffix), dir == n.Release(other)+usesSuffix: // that is an app named "uses"
		case other == id:
			return other, filepath.Join(dir, usedDir)
		case dir == n.ReleaseFor(app+usesSuffix, other) && info.ModTime().After(newest):
			kept, keptDir, newest = other, filepath.Join(dir, usedDir), info.ModTime()
		}
	}
	return kept, keptDir
}

// usedDirs has the directory of each of the Files that an instance uses, by name.
func (in *instance) usedDirs() map[string]string {
	dirs := map[string]string{}
	for name, release := range in.Instance.Spec.Used {
		dirs[name] = filepath.Join(in.runtime.used.ReleaseFor(in.Instance.App+usesSuffix, release), usedDir)
	}
	return dirs
}

// use is appdir.Tree.Use for an instance's release, and for those that it uses.
func (in *instance) use() (end func()) {
	ends := []func(){in.runtime.Use(in.launch().Files, in.access())}
	for _, dir := range in.usedDirs() {
		ends = append(ends, in.runtime.used.Use(filepath.Dir(dir), in.access()))
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// isOpenTo saves openTo's change of ctime, after which the next check would read every byte again.
func isOpenTo(dir string, runAs account) bool {
	var stat unix.Stat_t
	return unix.Stat(dir, &stat) == nil && int(stat.Gid) == runAs.gid && stat.Mode&0o777 == 0o750
}
