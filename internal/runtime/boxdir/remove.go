package boxdir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/message"
)

// An app may rename a new file over one that is about to be deleted, and would take its
// going for a sign that it is safe. So a file is first moved to a bin beside its folder,
// where the name is the agent's own. If it proves to be the new one, it is put back.

func binName(box message.Box) string { return ".taken-" + box.Name }

// Remove implements outbox.Folders.
func (d Dir) Remove(id digest.Sum, done func(error)) {
	var err error
	d.Loop.Go(func() { err = d.remove(id) }, func() { done(err) })
}

func (d Dir) remove(id digest.Sum) error {
	crates, err := d.Crates()
	if err != nil {
		return err
	}
	label, files, err := crate.Open(crates.Source(), id)
	if err != nil {
		return err
	}
	box := label.Box
	folder, err := d.open(box.App, box.Name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	defer folder.Close()
	if err := os.Mkdir(filepath.Join(d.Path(box.App), binName(box)), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	bin, err := d.open(box.App, binName(box))
	if err != nil {
		return err
	}
	defer bin.Close()
	d.putBack(box, folder) // a crash may have left one of these there
	for _, file := range files {
		err = errors.Join(err, d.discard(folder, bin, file))
	}
	d.putBack(box, folder)
	// Otherwise a power cut could bring the files back once their crate has gone.
	return errors.Join(err, folder.Sync())
}

// sameAs reads a file whose mark has changed. So it does when another link to it goes, or it gets a new owner.
func (d Dir) sameAs(file crate.File, folder *os.File, now unix.Stat_t) bool {
	if now.Size != file.Size() || now.Mtim.Nano() != file.Modified {
		return false
	}
	again, err := add(d.Context, folder, candidate{name: file.Name, size: now.Size}, release.Discard)
	return err == nil && again.Mark == markOf(now) && slices.Equal(again.Chunks, file.Chunks)
}

func (d Dir) discard(folder, bin *os.File, file crate.File) error {
	packed, err := statAt(folder, file.Name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && markOf(packed) != file.Mark && !d.sameAs(file, folder, packed) {
		return nil
	} else if err != nil {
		return err
	}
	if err := unix.Renameat(int(folder.Fd()), file.Name, int(bin.Fd()), file.Name); err != nil {
		return err
	}
	moved, err := statAt(bin, file.Name)
	if same := moved.Ino == packed.Ino && moved.Size == packed.Size && moved.Mtim == packed.Mtim; err != nil || !same {
		return err
	}
	return unix.Unlinkat(int(bin.Fd()), file.Name, 0)
}

// putBack empties the bin.
func (d Dir) putBack(box message.Box, folder *os.File) {
	bin, err := d.open(box.App, binName(box))
	if err != nil {
		return
	}
	defer bin.Close()
	names, _ := bin.Readdirnames(0) // the next look tries again
	for _, name := range names {
		// If the app has used the name again, this one waits until that has been taken.
		_ = unix.Renameat2(int(bin.Fd()), name, int(folder.Fd()), name, unix.RENAME_NOREPLACE)
	}
}
