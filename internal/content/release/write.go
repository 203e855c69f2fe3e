//go:build linux

package release

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/disk/files"
)

// Write creates a release's files in dir, which must be empty or absent. It
// does not sync them: a directory is verified before it is used.
func Write(ctx context.Context, dir string, m *Manifest, source Source) error {
	return WriteBeside(ctx, dir, m, source, Kept{})
}

// WriteBeside is Write, but the files that a kept tree has already keep their times, and are moved from its spare
// or cloned where that can be done. It reads none of those, so the result is only as good as those trees until it is verified.
func WriteBeside(ctx context.Context, dir string, m *Manifest, source Source, kept Kept) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if present, err := os.ReadDir(dir); err != nil {
		return err
	} else if len(present) > 0 {
		return fmt.Errorf("%s is not empty", dir)
	}
	// Each path is followed from here, since with dir it may be longer than the kernel takes.
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	// A manifest has no link on the way to an entry, so the kernel may follow these paths in one call. Root takes two for each name.
	top := &folder{root: root}
	defer top.close()
	topFD, _, err := top.enter(".")
	if err != nil {
		return err
	}
	for _, entry := range m.entries {
		if entry.Kind != Dir {
			continue
		}
		if err := unix.Mkdirat(topFD, entry.Path, 0o700); err != nil {
			return top.about("mkdir", entry.Path, err)
		}
	}
	twins, made := kept.twinsOf(root, m), make([]bool, len(m.entries))
	defer twins.close()
	if kept.Spare != nil {
		spares := kept.Spare.twinsOf(root, m)
		defer spares.close()
		if err := spares.move(ctx, made); err != nil {
			return err
		}
	}
	if err := twins.clone(ctx, made); err != nil {
		return err
	}
	if err := eachSpan(ctx, m, func() (func(span) error, func()) {
		c, buf := &folder{root: root}, make([]byte, 2*MaxChunk)
		return func(s span) error {
			if entry := &m.entries[s.index]; entry.Kind == File && !made[s.index] {
				return c.about("write", entry.Path, s.write(c, entry, source, buf))
			}
			return nil
		}, c.close
	}); err != nil {
		return err
	}
	if err := twins.keepTimes(ctx); err != nil {
		return err
	}
	// Links come last, so nothing is written through one. Going backwards
	// closes a read-only directory after what it holds.
	for _, entry := range m.entries {
		if err := writeLink(root, entry); err != nil {
			return err
		}
	}
	for i, entry := range slices.Backward(m.entries) {
		if entry.Kind == Dir || len(entry.Chunks) > spanChunks && !made[i] {
			if err := unix.Fchmodat(topFD, entry.Path, entry.Mode, 0); err != nil {
				return top.about("chmod", entry.Path, err)
			}
		}
	}
	return nil
}

func writeLink(root *os.Root, entry Entry) error {
	switch entry.Kind {
	case Symlink:
		return root.Symlink(entry.Link, entry.Path)
	case HardLink:
		return root.Link(entry.Link, entry.Path)
	}
	return nil
}

func (s span) write(c *folder, entry *Entry, source Source, buf []byte) (err error) {
	file, err := c.open(entry.Path, unix.O_WRONLY|unix.O_CREAT, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, unix.Close(file)) }()
	for rest := s.chunks; len(rest) > 0; {
		// The kernel takes long writes in fewer, larger pages.
		for buf = buf[:0]; len(rest) > 0 && len(buf)+int(rest[0].Size) <= cap(buf); rest = rest[1:] {
			if buf, err = source.Append(buf, rest[0]); err != nil {
				return err
			}
		}
		if err := writeSparse(file, buf, s.offset); err != nil {
			return err
		}
		s.offset += int64(len(buf))
	}
	if s.last && len(s.chunks) > 0 && buf[len(buf)-1] == 0 { // it may end in a hole
		if err := unix.Ftruncate(file, s.offset); err != nil {
			return err
		}
	}
	if s.whole {
		return unix.Fchmod(file, entry.Mode)
	}
	return nil
}

// writeSparse leaves a hole for each block of zeros, so that a disk image takes
// no more room on a machine than at its source.
func writeSparse(file int, data []byte, offset int64) error {
	var zeros [4096]byte
	pending := 0 // data from here on has yet to be written
	for at := 0; at < len(data); {
		end := min(len(data), at+len(zeros)-int((offset+int64(at))%int64(len(zeros))))
		if bytes.Equal(data[at:end], zeros[:end-at]) {
			if err := writeAt(file, data[pending:at], offset+int64(pending)); err != nil {
				return err
			}
			pending = end
		}
		at = end
	}
	return writeAt(file, data[pending:], offset+int64(pending))
}

func writeAt(file int, data []byte, offset int64) error {
	for len(data) > 0 {
		n, err := uninterrupted(func() (int, error) { return unix.Pwrite(file, data, offset) })
		if err != nil || n == 0 {
			return cmp.Or(err, io.ErrShortWrite)
		}
		data, offset = data[n:], offset+int64(n)
	}
	return nil
}

// Remove deletes what Write made, read-only directories included.
func Remove(dir string) error { return files.Remove(dir) }
