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
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/disk/files"
)

// Write creates a release's files in dir, which must be empty or absent. It
// does not sync them: a directory is verified before it is used.
func Write(ctx context.Context, dir string, m *Manifest, source Source) error {
	return WriteBeside(ctx, dir, m, Writing{Source: source})
}

// Writing says how a release's files are written.
type Writing struct {
	Source Source
	// The files that Kept has too keep their times, and are cloned where that can be done. None
	// of those is read, so the result is only as good as that tree until it is verified.
	Kept Kept
	// Admit, if set, may refuse the blocks that are about to be written.
	Admit func(bytes int64) error
	// Idle is for a spare tree that nobody waits for. It is written on one core, at the pace of
	// the disk, and without what an Amend would not keep. Kept.Intact must be set.
	Idle bool
}

// WriteBeside is Write with more to say.
func WriteBeside(ctx context.Context, dir string, m *Manifest, how Writing) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if present, err := os.ReadDir(dir); err != nil {
		return err
	} else if len(present) > 0 {
		return fmt.Errorf("%s is not empty", dir)
	}
	t, err := openLayout(dir, m)
	if err != nil {
		return err
	}
	defer t.close()
	for _, entry := range m.entries {
		if entry.Kind != Dir {
			continue
		}
		if err := unix.Mkdirat(t.top.fd, entry.Path, 0o700); err != nil {
			return t.top.about("mkdir", entry.Path, err)
		}
	}
	return t.fill(ctx, how)
}

// layout is a directory that is becoming a release's.
type layout struct {
	m *Manifest
	// Each path is followed from root, since with the directory's own it may be longer than the kernel takes.
	root *os.Root
	// A manifest has no link on the way to an entry, so the kernel may follow a path from top in one call. Root takes two for each name.
	top *folder
	// made marks the entries that need no writing. times has the mtime of each file that was there already, and is otherwise zero.
	made  []bool
	times []int64
}

func openLayout(dir string, m *Manifest) (*layout, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	t := &layout{m: m, root: root, top: &folder{root: root}, made: make([]bool, len(m.entries)), times: make([]int64, len(m.entries))}
	if _, _, err := t.top.enter("."); err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *layout) close() {
	t.top.close()
	_ = t.root.Close() // it was only searched
}

// fill needs every directory to be there, and nothing at the other paths that are not made.
func (t *layout) fill(ctx context.Context, how Writing) error {
	twins := how.Kept.twinsOf(t.root, t.m)
	defer twins.close()
	if how.Idle {
		ctx = onOneCore(ctx)
		for i, entry := range t.m.entries {
			t.made[i] = t.made[i] || entry.Kind == HardLink || entry.Kind == File && !how.Kept.Intact(entry)
		}
	}
	if err := twins.clone(ctx, t.made); err != nil {
		return err
	}
	if how.Admit != nil {
		if err := how.Admit(t.lacking()); err != nil {
			return err
		}
	}
	if err := t.writeFiles(ctx, how); err != nil {
		return err
	}
	if err := t.date(ctx, twins); err != nil {
		return err
	}
	// Links come last, so nothing is written through one. Going backwards
	// closes a read-only directory after what it holds.
	for i, entry := range t.m.entries {
		if !t.made[i] {
			if err := writeLink(t.root, entry); err != nil {
				return err
			}
		}
	}
	for i, entry := range slices.Backward(t.m.entries) {
		if entry.Kind == Dir && !t.made[i] {
			if err := unix.Fchmodat(t.top.fd, entry.Path, entry.Mode, 0); err != nil {
				return t.top.about("chmod", entry.Path, err)
			}
		}
	}
	return nil
}

// hole is what a long run of zeros is cut into.
var hole = sync.OnceValue(func() Chunk { return ChunkOf(make([]byte, MaxChunk)) })

// Unholed is the length of some chunks, but for long runs of zeros, which take no room in a file.
func Unholed(chunks []Chunk) (bytes int64) {
	for _, chunk := range chunks {
		if chunk.Size < MaxChunk || chunk != hole() {
			bytes += int64(chunk.Size)
		}
	}
	return bytes
}

// lacking is the bytes that the files which are not made will take.
func (t *layout) lacking() (bytes int64) {
	for i, entry := range t.m.entries {
		if !t.made[i] {
			bytes += Unholed(entry.Chunks)
		}
	}
	return bytes
}

// writeFiles gives each its mode once all of its spans are written.
func (t *layout) writeFiles(ctx context.Context, how Writing) error {
	written := make([]atomic.Int32, len(t.m.entries)) // counts chunks
	return eachSpan(ctx, t.m, func() (func(span) error, func()) {
		c, buf := &folder{root: t.root}, make([]byte, 2*MaxChunk)
		return func(s span) (err error) {
			entry := &t.m.entries[s.index]
			if entry.Kind != File || t.made[s.index] {
				return nil
			}
			defer func() { err = c.about("write", entry.Path, err) }()
			file, err := c.open(entry.Path, unix.O_WRONLY|unix.O_CREAT, 0o600)
			if err != nil {
				return err
			}
			err = s.write(file, how.Source, buf)
			if err == nil && how.Idle && len(s.chunks) >= pacedChunks {
				err = unix.SyncFileRange(file, s.offset, Entry{Chunks: s.chunks}.Size(), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
			}
			if err == nil && int(written[s.index].Add(int32(len(s.chunks)))) == len(entry.Chunks) {
				err = unix.Fchmod(file, entry.Mode)
			}
			return cmp.Or(err, unix.Close(file))
		}, c.close
	})
}

// pacedChunks is the least that is worth a wait for the disk. Unpaced, a large tree would fill the disk's queue, ahead of apps' syncs.
const pacedChunks = 8

func writeLink(root *os.Root, entry Entry) error {
	switch entry.Kind {
	case Symlink:
		return root.Symlink(entry.Link, entry.Path)
	case HardLink:
		return root.Link(entry.Link, entry.Path)
	}
	return nil
}

func (s span) write(file int, source Source, buf []byte) (err error) {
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
		return unix.Ftruncate(file, s.offset)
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
