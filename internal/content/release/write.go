package release

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/platform/disk/files"
)

// Write creates a release's files in dir, which must be empty or absent. It
// does not sync them: a directory is verified before it is used.
func Write(ctx context.Context, dir string, m *Manifest, source Source) error {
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
	for _, entry := range m.entries {
		if entry.Kind != Dir {
			continue
		}
		if err := root.Mkdir(entry.Path, 0o700); err != nil {
			return err
		}
	}
	if err := eachSpan(ctx, m, func(s span, buf []byte) error { return s.write(root, source, buf) }); err != nil {
		return err
	}
	// Links come last, so nothing is written through one. Going backwards
	// closes a read-only directory after what it holds.
	for _, entry := range m.entries {
		if err := writeLink(root, entry); err != nil {
			return err
		}
	}
	for _, entry := range slices.Backward(m.entries) {
		if entry.Kind == Dir || entry.Kind == File && len(entry.Chunks) > spanChunks {
			if err := root.Chmod(entry.Path, fileMode(entry.Mode)); err != nil {
				return err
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

// span is a run of one file's chunks, so that a large file is worked on in parallel.
type span struct {
	path   string
	offset int64
	chunks []Chunk
	// whole is true if it is all of its file, and last if it ends that.
	whole, last bool
	mode        uint32
}

const spanChunks = 32

func spansOf(entry Entry) (spans []span) {
	if len(entry.Chunks) <= spanChunks {
		return []span{{path: entry.Path, chunks: entry.Chunks, whole: true, last: true, mode: entry.Mode}}
	}
	var offset int64
	for chunks := range slices.Chunk(entry.Chunks, spanChunks) {
		spans = append(spans, span{path: entry.Path, offset: offset, chunks: chunks})
		offset += Entry{Chunks: chunks}.Size()
	}
	spans[len(spans)-1].last = true
	return spans
}

// eachSpan works on all of a release's files, and gives work a buffer of
// MaxChunk bytes. It lists few spans at a time, since there may be millions.
func eachSpan(ctx context.Context, m *Manifest, work func(s span, buf []byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var mu sync.Mutex
	var spans []span
	entries := m.entries
	next := func() (s span, ok bool) {
		mu.Lock()
		defer mu.Unlock()
		for ; len(spans) == 0 && len(entries) > 0; entries = entries[1:] {
			if entries[0].Kind == File {
				spans = spansOf(entries[0])
			}
		}
		if ok = len(spans) > 0; ok {
			s, spans = spans[0], spans[1:]
		}
		return s, ok
	}
	for range workers() {
		group.Go(func() error {
			buf := make([]byte, MaxChunk)
			for s, ok := next(); ok; s, ok = next() {
				if err := errors.Join(ctx.Err(), work(s, buf)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (s span) write(root *os.Root, source Source, buf []byte) (err error) {
	file, err := root.OpenFile(s.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, chunk := range s.chunks {
		if buf, err = source.Append(buf[:0], chunk); err != nil {
			return err
		}
		if err := writeSparse(file, buf, s.offset); err != nil {
			return err
		}
		s.offset += int64(len(buf))
	}
	if s.last && len(s.chunks) > 0 && buf[len(buf)-1] == 0 { // it may end in a hole
		if err := file.Truncate(s.offset); err != nil {
			return err
		}
	}
	if s.whole {
		return file.Chmod(fileMode(s.mode))
	}
	return nil
}

// writeSparse leaves a hole for each block of zeros, so that a disk image takes
// no more room on a machine than at its source.
func writeSparse(file *os.File, data []byte, offset int64) error {
	var zeros [4096]byte
	pending := 0 // data from here on has yet to be written
	for at := 0; at < len(data); {
		end := min(len(data), at+len(zeros)-int((offset+int64(at))%int64(len(zeros))))
		if bytes.Equal(data[at:end], zeros[:end-at]) {
			if _, err := file.WriteAt(data[pending:at], offset+int64(pending)); err != nil {
				return err
			}
			pending = end
		}
		at = end
	}
	_, err := file.WriteAt(data[pending:], offset+int64(pending))
	return err
}

// Verify reads every byte in dir, and says how it differs from a release, if it does.
// Names that the release lacks are returned apart, since a running app may add some.
func Verify(ctx context.Context, dir string, m *Manifest) (extra []string, err error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	found := 0
	err = files.Walk(root, func(name string, info fs.FileInfo) error {
		entry, ok := m.Find(name)
		if !ok {
			if extra = append(extra, name); info.IsDir() {
				return filepath.SkipDir
			}
			return nil
		}
		if !matches(root, entry, info) {
			return fmt.Errorf("%s differs from the release", filepath.Join(dir, name))
		}
		found++
		return nil
	})
	if err != nil {
		return nil, err
	}
	if found < len(m.entries) {
		return nil, fmt.Errorf("%s lacks %d of the release's files", dir, len(m.entries)-found)
	}
	return extra, eachSpan(ctx, m, func(s span, buf []byte) error { return s.verify(root, buf) })
}

func matches(root *os.Root, entry Entry, info fs.FileInfo) bool {
	switch entry.Kind {
	case Dir:
		// A new directory inherits set-group-id from its parent.
		return info.IsDir() && info.Mode().Perm() == fileMode(entry.Mode).Perm()
	case Symlink:
		target, err := root.Readlink(entry.Path)
		return err == nil && target == entry.Link
	case HardLink:
		first, err := root.Lstat(entry.Link)
		return err == nil && os.SameFile(first, info)
	}
	return info.Mode() == fileMode(entry.Mode) && info.Size() == entry.Size()
}

// verify stays under root, and waits for no pipe, whatever a running app has put there meanwhile.
func (s span) verify(root *os.Root, buf []byte) error {
	if len(s.chunks) == 0 {
		return nil
	}
	file, err := root.OpenFile(s.path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, chunk := range s.chunks {
		n, err := file.ReadAt(buf[:chunk.Size], s.offset)
		if err != nil && err != io.EOF {
			return err
		}
		if ChunkOf(buf[:n]) != chunk {
			return fmt.Errorf("%s differs from the release near byte %d", filepath.Join(root.Name(), s.path), s.offset)
		}
		s.offset += int64(n)
	}
	return nil
}

// Remove deletes what Write made, read-only directories included.
func Remove(dir string) error { return files.Remove(dir) }
