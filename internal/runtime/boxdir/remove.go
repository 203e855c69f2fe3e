package boxdir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/message"
)

// An app may rename a new file over one that is about to be deleted, or open that again to write more.
// So a file is first hidden under a name that is the agent's own, and deleted only if it is then still
// the one that was packed, and has no writer. Otherwise it is put back. It stays in its folder
// meanwhile, since that may be a disk of its own.

// hiddenPrefix is followed by the file's inode, a dot, and its own name.
const hiddenPrefix = ".lodestar-taken-"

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
	box, err := d.openBox(label.Box)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	defer box.close()
	for _, folder := range box { // a purge may have moved the files since they were packed
		err = errors.Join(err, d.removeFrom(folder, files))
	}
	box.dropEmptyPurged()
	return err
}

func (d Dir) removeFrom(folder *boxFolder, files []crate.File) (err error) {
	var hidden []hiddenFile
	for _, file := range files {
		h, failure := d.hide(folder, file)
		if err = errors.Join(err, failure); h.name != "" {
			hidden = append(hidden, h)
		}
	}
	// This also lets an open that had found a file by its old name come far enough to be seen.
	err = errors.Join(err, folder.Sync())
	folder.writers.forget()
	for _, h := range hidden {
		err = errors.Join(err, h.delete(folder))
	}
	_ = putBack(folder.File) // the next look tries again, and says what is wrong
	// Otherwise a power cut could bring the files back once their crate has gone.
	return errors.Join(err, folder.Sync())
}

// sameAs reads a file whose mark has changed. So it does when another link to it goes, or it gets a new owner.
func (d Dir) sameAs(file crate.File, folder *boxFolder, now unix.Stat_t) bool {
	if now.Size != file.Size() || now.Mtim.Nano() != file.Modified {
		return false
	}
	again, err := add(d.Context, candidate{folder: folder, name: file.Name, size: now.Size}, release.Discard)
	return err == nil && again.Mark == markOf(now) && slices.Equal(again.Chunks, file.Chunks)
}

// hiddenFile is one that was found as it had been packed.
type hiddenFile struct {
	name   string
	packed unix.Stat_t
}

// hide gives no name if the file has gone, has changed, or is being written.
func (d Dir) hide(folder *boxFolder, file crate.File) (hiddenFile, error) {
	packed, err := statAt(folder.File, file.Name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return hiddenFile{}, nil
	case err != nil, markOf(packed) != file.Mark && !d.sameAs(file, folder, packed), folder.isOpen(file.Name):
		return hiddenFile{}, err
	}
	name := fmt.Sprintf("%s%x.%s", hiddenPrefix, packed.Ino, file.Name)
	switch err := unix.Renameat(int(folder.Fd()), file.Name, int(folder.Fd()), name); {
	case errors.Is(err, unix.ENAMETOOLONG), errors.Is(err, unix.ENOSPC), errors.Is(err, unix.EDQUOT): // a full disk must still be emptied
		return hiddenFile{file.Name, packed}, nil
	case err != nil:
		return hiddenFile{}, fmt.Errorf("%q: %w", file.Name, err)
	}
	return hiddenFile{name, packed}, nil
}

func (h hiddenFile) delete(folder *boxFolder) error {
	if folder.isOpen(h.name) { // asked first, so that a writer who has come and gone shows below
		return nil
	}
	now, err := statAt(folder.File, h.name)
	if same := now.Ino == h.packed.Ino && now.Size == h.packed.Size && now.Mtim == h.packed.Mtim; err != nil || !same {
		return err
	}
	return unix.Unlinkat(int(folder.Fd()), h.name, 0)
}

// unhidden gives a file's own name.
func unhidden(entry string) (name string, hidden bool) {
	rest, hidden := strings.CutPrefix(entry, hiddenPrefix)
	if !hidden {
		return entry, false
	}
	_, name, _ = strings.Cut(rest, ".")
	return name, true
}

// putBack gives each hidden file its name again.
func putBack(folder *os.File) (err error) {
	names, _ := namesIn(folder) // the next look tries again
	for _, entry := range names {
		if name, hidden := unhidden(entry); hidden {
			err = cmp.Or(err, reveal(folder, entry, folder, name))
		}
	}
	return err
}

// reveal moves a hidden file to its name. If the app has used that meanwhile, it waits until the other has been taken.
func reveal(from *os.File, hidden string, to *os.File, name string) error {
	err := unix.Renameat2(int(from.Fd()), hidden, int(to.Fd()), name, unix.RENAME_NOREPLACE)
	if isUnsupported(err) { // as on NFS
		err = unix.Linkat(int(from.Fd()), hidden, int(to.Fd()), name, 0)
	}
	own, gone := statAt(from, hidden)
	if errors.Is(gone, fs.ErrNotExist) {
		return nil
	}
	switch named, failure := statAt(to, name); {
	case failure == nil && named.Ino == own.Ino: // it has been linked, now or before a crash
		err = unix.Unlinkat(int(from.Fd()), hidden, 0)
	case isUnsupported(err): // any rename to its own name could replace a new file of the app's
		err = unix.Renameat(int(from.Fd()), hidden, int(to.Fd()), fmt.Sprintf("%s.~%x~", name, own.Ino))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%q is not sent, since it cannot be renamed from %q: %w", name, hidden, err)
	}
	return nil
}

// isUnsupported has what file systems and seccomp filters answer to a call that they lack.
func isUnsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EPERM)
}

// binName is the directory beside a box in which release 3.0 hid files.
func binName(box message.Box) string { return ".taken-" + box.Name }

// emptyBin puts back what a crash of release 3.0 left there.
func (d Dir) emptyBin(box message.Box, folder *os.File) error {
	bin, err := d.open(box.App, binName(box))
	if err != nil {
		return nil
	}
	defer bin.Close()
	names, _ := namesIn(bin) // the next look tries again
	for _, name := range names {
		err = cmp.Or(err, reveal(bin, name, folder, name))
	}
	return err
}
