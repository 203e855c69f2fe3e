package image

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	securejoin "github.com/cyphar/filepath-securejoin"
)

// Limits on all of an image's layers together, once they are unpacked.
const (
	MaxSize    = 64 << 30
	MaxEntries = 4_000_000
)

const (
	whiteoutPrefix = ".wh."
	opaqueWhiteout = ".wh..wh..opq"
)

// Unpack makes root the image's file system. Nobody else may reach root
// meanwhile, and after an error it must be deleted.
//
// Every path and link is resolved as if root were /. Devices and extended
// attributes are left out, and only the root user can keep the files' owners.
func (i *Image) Unpack(root string) error {
	if err := makeDir(root); err != nil {
		return err
	}
	return i.UnpackLayers(root, 0, len(i.Layers))
}

// UnpackLayers applies some of the image's layers to a root that has those before them. It
// touches root only from the caller's goroutine, which may have mounts of its own.
func (i *Image) UnpackLayers(root string, from, to int) error {
	u := newUnpacker(root)
	for n := from; n < to; n++ {
		if err := u.unpack(i, n); err != nil {
			return err
		}
	}
	return nil
}

func newUnpacker(root string) *unpacker {
	return &unpacker{root: root, owners: os.Geteuid() == 0, buffer: make([]byte, 128<<10)}
}

func (u *unpacker) unpack(i *Image, n int) error {
	u.added, u.parents = map[string]bool{}, map[string]string{}
	return i.readLayer(n, Decompress, func(stream io.Reader) error { return eachIn(stream, u.apply) })
}

type unpacker struct {
	root   string
	owners bool
	buffer []byte
	// added has this layer's files and their parents, which its whiteouts spare.
	added map[string]bool
	// parents has what directories' names have resolved to, until an entry may have changed that.
	parents map[string]string
	// spared is nil unless the layer is unpacked beside another.
	spared *Spared
	tally
}

// tally holds an image's entries to the limits. Several layers may add to it at once.
type tally struct{ size, entries atomic.Int64 }

func (t *tally) add(size, entries int64) error {
	if size > MaxSize || t.entries.Add(entries) > MaxEntries || t.size.Add(size) > MaxSize {
		return fmt.Errorf("an image may unpack to %d files and %d GiB", MaxEntries, MaxSize>>30)
	}
	return nil
}

// resolve follows the links on the way to a name, but not the name itself.
func (u *unpacker) resolve(name string) (string, error) {
	dir, base := path.Split(path.Clean("/" + name))
	parent, known := u.parents[dir]
	if !known {
		var err error
		if parent, err = securejoin.SecureJoin(u.root, dir); err != nil {
			return "", err
		}
		u.parents[dir] = parent
	}
	return filepath.Join(parent, base), nil
}

// remove and link are all that can change where a name leads.
func (u *unpacker) remove(target string) error {
	u.parents = map[string]string{}
	return os.RemoveAll(target)
}

func (u *unpacker) link(link func(old, name string) error, old, name string) error {
	u.parents = map[string]string{}
	return link(old, name)
}

func (u *unpacker) apply(header *tar.Header, content io.Reader) error {
	if err := u.add(header.Size, 1); err != nil {
		return err
	}
	target, err := u.resolve(header.Name)
	if err != nil || header.Typeflag == tar.TypeXGlobalHeader {
		return err
	}
	if target == u.root {
		if header.Typeflag != tar.TypeDir {
			return errors.New("the root must be a directory")
		}
		return nil // it stays open to whichever user runs the image
	}
	parent, base := filepath.Dir(target), filepath.Base(target)
	if err := u.makeParents(parent); err != nil {
		return err
	}
	switch hidden, isWhiteout := strings.CutPrefix(base, whiteoutPrefix); {
	case base == opaqueWhiteout:
		return u.hideWithin(parent)
	case isWhiteout && (hidden == "" || hidden == "." || hidden == ".."):
		return errors.New("the whiteout names no file")
	case isWhiteout:
		return u.hide(filepath.Join(parent, hidden))
	}
	u.added[target] = true
	if u.spared != nil {
		return u.spared.place(target, header, content)
	}
	return u.replace(target, header, content)
}

func (u *unpacker) replace(target string, header *tar.Header, content io.Reader) error {
	if info, err := os.Lstat(target); err == nil && (!info.IsDir() || header.Typeflag != tar.TypeDir) {
		if err := u.remove(target); err != nil {
			return err
		}
	}
	return u.create(target, header, content)
}

func (u *unpacker) makeParents(dir string) error {
	if dir == u.root {
		return nil
	}
	if info, err := os.Lstat(dir); err == nil && info.IsDir() && u.added[dir] {
		return nil
	}
	if u.spared != nil && u.spared.Has(dir[len(u.root):]) {
		return syscall.ENOTDIR
	}
	if err := u.makeParents(filepath.Dir(dir)); err != nil {
		return err
	}
	u.added[dir] = true
	if err := makeDir(dir); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// makeDir does not depend on the umask.
func makeDir(dir string) error {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	return os.Chmod(dir, 0o755)
}

// hide removes what lower layers have at a path.
func (u *unpacker) hide(target string) error {
	if !u.added[target] {
		return u.remove(target)
	}
	if info, err := os.Lstat(target); err == nil && info.IsDir() {
		return u.hideWithin(target)
	}
	return nil
}

func (u *unpacker) hideWithin(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, u.hide(filepath.Join(dir, entry.Name())))
	}
	return err
}

func (u *unpacker) create(target string, header *tar.Header, content io.Reader) (err error) {
	switch header.Typeflag {
	case tar.TypeDir:
		if err = os.Mkdir(target, 0o700); errors.Is(err, fs.ErrExist) {
			err = nil
		}
	case tar.TypeReg, tar.TypeGNUSparse:
		err = u.write(target, content)
	case tar.TypeSymlink:
		err = u.link(os.Symlink, header.Linkname, target)
	case tar.TypeFifo:
		err = makePipe(target)
	case tar.TypeLink:
		// The first name has the owner and mode. It may be a symbolic link.
		first, err := u.resolve(header.Linkname)
		if err != nil {
			return err
		}
		return u.link(os.Link, first, target)
	case tar.TypeChar, tar.TypeBlock:
		return nil
	default:
		return fmt.Errorf("the tar type %q is unknown", header.Typeflag)
	}
	if err == nil && u.owners {
		err = os.Lchown(target, header.Uid, header.Gid)
	}
	if err != nil || header.Typeflag == tar.TypeSymlink {
		return err
	}
	// Python, for one, discards its compiled files if their sources' times change.
	return errors.Join(os.Chmod(target, header.FileInfo().Mode()), os.Chtimes(target, time.Time{}, header.ModTime))
}

func (u *unpacker) write(target string, content io.Reader) error {
	file, err := os.OpenFile(target, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{file}, content, u.buffer) // a bare File would allocate its own
	return errors.Join(err, file.Close())
}
