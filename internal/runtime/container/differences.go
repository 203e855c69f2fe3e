package container

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/image"
)

// opaqueMark is overlayfs' mark of a directory that hides the lower layers'.
const opaqueMark = "trusted.overlay.opaque"

// differences finds what it takes for a base to lie between some lower layers and a top one, and show nothing
// but the files that the top was spared. The base may have been unpacked on any other layers.
type differences struct {
	// These are layers' files, as overlayfs has them.
	base, top string
	below     []string
	spared    *image.Spared

	// shown are the spared files that the top does not hide.
	shown map[string]bool
	// The top must gain whiteouts for surplus, and lose the marks of needlesslyOpaque.
	surplus, needlesslyOpaque []string
}

var errBaseHides = errors.New("the base hides a part of a lower layer that the new one leaves")

// compare goes through a directory that both the base and the top have.
func (d *differences) compare(dir string) error {
	ofBase, err := os.ReadDir(d.base + dir)
	if err != nil {
		return err
	}
	ofTop, err := os.ReadDir(d.top + dir)
	isDirOnTop := map[string]bool{}
	for _, entry := range ofTop {
		isDirOnTop[entry.Name()] = entry.IsDir()
	}
	for at := 0; at < len(ofBase) && err == nil; at++ {
		name := dir + "/" + ofBase[at].Name()
		switch isDir, isOnTop := isDirOnTop[ofBase[at].Name()]; {
		case isDir:
			err = d.compareUnderDir(name, ofBase[at].IsDir())
		case isOnTop: // which hides it
		case d.spared.Has(name):
			d.shown[name] = true
		case d.isBelow(name):
			err = errBaseHides
		default:
			d.surplus = append(d.surplus, name)
		}
	}
	return err
}

// compareUnderDir takes an entry of the base where the top has a directory.
func (d *differences) compareUnderDir(name string, isDir bool) error {
	isBelow, topHides := d.isBelow(name), isOpaque(d.top+name)
	switch {
	case isBelow && topHides:
		return nil
	case isBelow && (!isDir || isOpaque(d.base+name)):
		return errBaseHides
	case !isDir:
		return nil
	case topHides: // some kernels mark every new directory
		d.needlesslyOpaque = append(d.needlesslyOpaque, name)
	}
	return d.compare(name)
}

// isBelow may be true of a path that the lower layers do not show. It is never false of one that they do.
func (d *differences) isBelow(name string) bool {
	return slices.ContainsFunc(d.below, func(files string) bool {
		_, err := os.Lstat(files + name)
		return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ENOTDIR)
	})
}

func isOpaque(dir string) bool {
	var mark [1]byte
	n, err := unix.Lgetxattr(dir, opaqueMark, mark[:])
	return err == nil && string(mark[:n]) == "y"
}

// mark changes the top, which no overlay may have mounted.
func (d *differences) mark() (err error) {
	for _, name := range d.surplus {
		err = errors.Join(err, unix.Mknod(d.top+name, unix.S_IFCHR, 0))
	}
	for _, name := range d.needlesslyOpaque {
		err = errors.Join(err, unix.Lremovexattr(d.top+name, opaqueMark))
	}
	return err
}
