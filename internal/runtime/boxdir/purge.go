package boxdir

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/crate"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/protocol/message"
)

// purgedPrefix begins the name of a directory in a box, which has the files that waited there at a purge.
// They still go home. An app that is installed again does not find them, and no restore loads them.
const purgedPrefix = ".lodestar-purged-"

// Purge implements outbox.Folders.
func (d Dir) Purge(app string, largest map[string]int64, done func(error)) {
	var err error
	d.Loop.Go(func() { err = d.purge(app, largest) }, func() { done(err) })
}

func (d Dir) purge(app string, largest map[string]int64) error {
	top, err := os.OpenRoot(d.Path(app))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer top.Close()
	spared := map[string]bool{}
	for _, box := range d.Boxes(app) {
		if err := d.purgeBox(top, box, cmp.Or(largest[box.Name], crate.LargestFile)); err != nil {
			return err
		}
		spared[box.Name] = top.Remove(box.Name) != nil // it has files, or is a mount point
	}
	entries, err := fs.ReadDir(top.FS(), ".")
	for _, entry := range entries {
		if !spared[entry.Name()] {
			err = errors.Join(err, files.RemoveIn(top, entry.Name()))
		}
	}
	// These stay if anything was spared.
	_ = os.Remove(d.Path(app))
	_ = os.Remove(filepath.Dir(d.Path(app)))
	return err
}

// purgeBox moves the files that wait to a new directory in the box, and deletes drafts and whatever else could never be taken.
func (d Dir) purgeBox(top *os.Root, name message.Box, largest int64) error {
	box, err := d.openBox(name)
	if err != nil {
		return err
	}
	defer box.close()
	entries, err := fs.ReadDir(top.FS(), name.Name)
	if err != nil {
		return err
	}
	var waiting []string
	for _, entry := range entries {
		stat, _ := statAt(box.own(), entry.Name()) // it may just have been taken
		switch file := entry.Name(); {
		case file == lostAndFound, entry.IsDir() && strings.HasPrefix(file, purgedPrefix):
		case entry.Type().IsRegular() && stat.Size <= largest && crate.IsName(file) && (!strings.HasPrefix(file, ".") || strings.HasPrefix(file, hiddenPrefix)):
			waiting = append(waiting, file)
		default:
			err = errors.Join(err, files.RemoveIn(top, filepath.Join(name.Name, file)))
		}
	}
	box.dropEmptyPurged()
	if err != nil || len(waiting) == 0 {
		return err
	}
	own, dir := box.own(), purgedPrefix+rand.Text()
	if err := unix.Mkdirat(int(own.Fd()), dir, 0o700); err != nil {
		return err
	}
	purged, err := openFolder(own, dir)
	if err != nil {
		return err
	}
	defer purged.Close()
	for _, file := range waiting {
		if failure := unix.Renameat(int(own.Fd()), file, int(purged.Fd()), file); !errors.Is(failure, fs.ErrNotExist) { // or it has just been taken
			err = errors.Join(err, failure)
		}
	}
	return errors.Join(err, purged.Sync(), own.Sync())
}

func (b openedBox) dropEmptyPurged() {
	for _, folder := range b {
		if folder.purged {
			_ = unix.Unlinkat(int(b.own().Fd()), folder.Name(), unix.AT_REMOVEDIR) // it fails unless it is empty
		}
	}
}
