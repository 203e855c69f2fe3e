// Package scratch holds the intermediate bytes of one job: the first few
// megabytes in memory, and the rest in a nameless temporary file.
package scratch

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sort"
	"sync"

	"lodestar/internal/platform/disk/files"
)

// Blob is bytes that can be read at any offset, from any goroutine.
type Blob interface {
	io.ReaderAt
	Size() int64
}

// Reader reads a blob from its start.
func Reader(b Blob) *io.SectionReader { return io.NewSectionReader(b, 0, b.Size()) }

var copyBuffers = sync.Pool{New: func() any { return new([extentSize]byte) }}

// Copy writes all of a blob.
func Copy(w io.Writer, b Blob) error {
	buffer := copyBuffers.Get().(*[extentSize]byte)
	defer copyBuffers.Put(buffer)
	_, err := io.CopyBuffer(w, Reader(b), buffer[:])
	return err
}

// ErrFull is returned for a write past a store's limit.
var ErrFull = errors.New("it expands past the limit on temporary space")

const (
	memoryBudget = 8 << 20
	extentSize   = 256 << 10
)

// Store is safe for concurrent use.
type Store struct {
	dir   string
	limit int64

	mu     sync.Mutex
	file   *os.File
	stored int64 // in the file
	held   int   // in memory
}

// New returns a store of up to limit bytes in dir, or in the temporary directory if dir is "".
func New(dir string, limit int64) *Store { return &Store{dir: dir, limit: limit} }

// Close frees the store. Its blobs become unreadable.
func (s *Store) Close() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

// reserve finds room for n bytes: an offset in the file, or -1 for memory.
func (s *Store) reserve(n int) (int64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if int64(s.held+n)+s.stored > s.limit {
		return 0, ErrFull
	}
	if s.held+n <= memoryBudget {
		s.held += n
		return -1, nil
	}
	if s.file == nil {
		file, err := files.Nameless(s.dir, "lodestar-patch-")
		if err != nil {
			return 0, err
		}
		s.file = file
	}
	s.stored += int64(n)
	return s.stored - int64(n), nil
}

// Keep stores a copy of data.
func (s *Store) Keep(data []byte) (Blob, error) {
	at, err := s.reserve(len(data))
	if err != nil {
		return nil, err
	}
	if at < 0 {
		return bytes.NewReader(bytes.Clone(data)), nil
	}
	_, err = s.file.WriteAt(data, at)
	return io.NewSectionReader(s.file, at, int64(len(data))), err
}

// Writer makes one blob.
type Writer struct {
	store   *Store
	pending []byte
	written []Blob
	size    int64
	err     error
}

// NewWriter starts a blob.
func (s *Store) NewWriter() *Writer { return &Writer{store: s} }

// Write keeps its first error for Blob to return as well.
func (w *Writer) Write(p []byte) (int, error) {
	if len(w.pending) > 0 && len(w.pending)+len(p) > extentSize {
		w.flush(w.pending)
		w.pending = w.pending[:0]
	}
	if len(p) >= extentSize {
		w.flush(p)
	} else {
		w.pending = append(w.pending, p...)
	}
	w.size += int64(len(p))
	return len(p), w.err
}

// Size counts the bytes written.
func (w *Writer) Size() int64 { return w.size }

func (w *Writer) flush(data []byte) {
	if w.err == nil {
		var extent Blob
		extent, w.err = w.store.Keep(data)
		w.written = append(w.written, extent)
	}
}

// Blob ends the writer.
func (w *Writer) Blob() (Blob, error) {
	if len(w.pending) > 0 {
		w.flush(w.pending)
	}
	if w.err != nil {
		return nil, w.err
	}
	return Join(w.written...), nil
}

// Join returns the blobs end to end, without copying them.
func Join(parts ...Blob) Blob {
	if len(parts) == 1 {
		return parts[0]
	}
	j := &joined{parts: parts, starts: make([]int64, len(parts)+1)}
	for i, part := range parts {
		j.starts[i+1] = j.starts[i] + part.Size()
	}
	return j
}

type joined struct {
	parts  []Blob
	starts []int64 // of each part, and then the end
}

func (j *joined) Size() int64 { return j.starts[len(j.parts)] }

func (j *joined) ReadAt(p []byte, at int64) (read int, err error) {
	i := sort.Search(len(j.parts), func(i int) bool { return j.starts[i+1] > at })
	for ; read < len(p) && i < len(j.parts); i++ {
		n := int(min(int64(len(p)-read), j.starts[i+1]-at))
		if got, err := j.parts[i].ReadAt(p[read:read+n], at-j.starts[i]); got < n {
			return read + got, err
		}
		read, at = read+n, at+int64(n)
	}
	if read < len(p) {
		return read, io.EOF
	}
	return read, nil
}
