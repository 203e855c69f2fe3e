package container

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// Release 3.0 mounts only the directory that has a declared volume's name. If that volume has moved, an app would start
// there without its files, and then have two sets of them. So the name goes to a link that leads nowhere, and such a start fails.

// movedLink is where that link leads.
const movedLink = "%this-volume-has-moved-and-needs-a-later-lodestar-than-3.0"

// usualDir is where release 3.0 looks for the volume.
func (v imageVolume) usualDir() string { return v.beside("") }

// keptDir is where a declared volume is, or else its usualDir.
func (v imageVolume) keptDir() string {
	if _, err := os.Lstat(v.wrapperDir()); err == nil {
		return v.wrapperDir()
	}
	return v.usualDir()
}

// wrapperDir is for a volume that was made around an earlier one. Its name is the same path, with a slash at the end.
func (v imageVolume) wrapperDir() string { return v.usualDir() + "%2F" }

// nameWrappers gives that to each volume that is about to be made so.
func nameWrappers(volumes, declared []imageVolume) {
	for i, volume := range volumes {
		wraps := slices.ContainsFunc(volumes, func(earlier imageVolume) bool {
			outer, _ := around(declared, earlier.target)
			return outer.target == volume.target && !has(declared, earlier.target)
		})
		if _, err := os.Stat(volume.dir); wraps && errors.Is(err, fs.ErrNotExist) {
			volumes[i].dir = volume.wrapperDir()
		}
	}
}

// tendMovedLink makes a volume's link, or takes it out of the way of one that is to be made afresh.
func (l *launcher) tendMovedLink(v imageVolume) error {
	leads, err := os.Readlink(v.usualDir())
	switch moved := v.dir != v.usualDir(); {
	case moved && errors.Is(err, fs.ErrNotExist):
		_ = os.Symlink(movedLink, v.usualDir()) // a hook that starts beside this may just have made it
		return l.sync(filepath.Dir(v.dir))
	case !moved && leads == movedLink:
		return os.Remove(v.usualDir())
	}
	return nil
}
