//go:build linux

package release

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// ErrLinked is from a Verify that has found nothing wrong, but that a file has a link which the release lacks.
var ErrLinked = errors.New("a file is linked from outside its release")

// Verify reads every byte in dir, and says how it differs from a release, if it does.
// matches says whether bytes are a chunk's. Names that the release lacks are returned apart, since a running app may add some.
func Verify(ctx context.Context, dir string, m *Manifest, matches func(Chunk, []byte) bool) (extra []string, err error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	v := &verifier{m: m, root: root, matches: matches, links: map[string]uint64{}}
	for _, entry := range m.entries {
		if entry.Kind == HardLink {
			v.links[entry.Link]++
		}
	}
	top := &folder{root: root}
	defer top.close()
	if err := v.list(top, "."); err != nil {
		return nil, err
	}
	err = eachSpan(ctx, m, func() (func(span) error, func()) {
		c, buf := &folder{root: root}, make([]byte, MaxChunk)
		return func(s span) error { return c.about("verify", m.entries[s.index].Path, v.check(c, s, buf)) }, c.close
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(v.extra)
	if v.linked.Load() {
		return v.extra, ErrLinked
	}
	return v.extra, nil
}

type verifier struct {
	m       *Manifest
	root    *os.Root
	matches func(Chunk, []byte) bool
	// links counts the hard links to each file that has any.
	links  map[string]uint64
	linked atomic.Bool
	mu     sync.Mutex
	extra  []string
}

func (v *verifier) differs(entry *Entry, where string) error {
	return fmt.Errorf("%s differs from the release%s", filepath.Join(v.root.Name(), entry.Path), where)
}

func (v *verifier) check(c *folder, s span, buf []byte) error {
	entry := &v.m.entries[s.index]
	if entry.Kind == File {
		return v.read(c, entry, s, buf)
	}
	stat, err := c.stat(entry.Path)
	if err != nil {
		return err
	}
	switch entry.Kind {
	case Dir: // a new one inherits set-group-id from its parent
		if stat.Mode&(unix.S_IFMT|0o777) == unix.S_IFDIR|entry.Mode&0o777 {
			return v.list(c, entry.Path)
		}
	case Symlink:
		if target, err := v.root.Readlink(entry.Path); err == nil && target == entry.Link {
			return nil
		}
	case HardLink:
		if first, err := c.stat(entry.Link); err == nil && first.Dev == stat.Dev && first.Ino == stat.Ino {
			return nil
		}
	}
	return v.differs(entry, "")
}

// list notes what a directory has besides the release's own.
func (v *verifier) list(c *folder, name string) error {
	fd, err := c.openDir(name)
	if err != nil {
		return err
	}
	dir := os.NewFile(uintptr(fd), filepath.Join(v.root.Name(), name))
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	for _, base := range names {
		inner := path.Join(name, base)
		if _, ok := v.m.Find(inner); !ok {
			v.mu.Lock()
			v.extra = append(v.extra, inner)
			v.mu.Unlock()
		}
	}
	return err
}

func (v *verifier) read(c *folder, entry *Entry, s span, buf []byte) error {
	file, err := c.open(entry.Path, unix.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer unix.Close(file)
	var stat unix.Stat_t
	if err := unix.Fstat(file, &stat); err != nil {
		return err
	}
	if uint32(stat.Mode) != unix.S_IFREG|entry.Mode || s.last && stat.Size != entry.Size() { //nolint:unconvert // It has 16 bits on macOS.
		return v.differs(entry, "")
	}
	if uint64(stat.Nlink) > 1+v.links[entry.Path] { //nolint:unconvert // Its type varies by platform.
		v.linked.Store(true)
	}
	for _, chunk := range s.chunks {
		if err := readAt(file, buf[:chunk.Size], s.offset); err != nil && !errors.Is(err, io.EOF) {
			return err
		} else if err != nil || !v.matches(chunk, buf[:chunk.Size]) {
			return v.differs(entry, fmt.Sprintf(" near byte %d", s.offset))
		}
		s.offset += int64(chunk.Size)
	}
	return nil
}

func readAt(file int, data []byte, offset int64) error {
	for len(data) > 0 {
		n, err := uninterrupted(func() (int, error) { return unix.Pread(file, data, offset) })
		if err != nil {
			return err
		} else if n == 0 {
			return io.EOF
		}
		data, offset = data[n:], offset+int64(n)
	}
	return nil
}
