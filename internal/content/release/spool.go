package release

import (
	"fmt"
	"os"
	"slices"
	"sync"
)

// Spool is a Source and Sink for one command's work on large releases. It keeps
// one copy of each chunk in a nameless temporary file.
type Spool struct {
	file *os.File

	mu      sync.RWMutex
	offsets map[Chunk]int64
	size    int64
}

// NewSpool makes an empty spool in dir, or in the temporary directory if dir is "".
func NewSpool(dir string) (*Spool, error) {
	file, err := os.CreateTemp(dir, "lodestar-spool-")
	if err != nil {
		return nil, err
	}
	return &Spool{file: file, offsets: map[Chunk]int64{}}, os.Remove(file.Name())
}

// Put implements Sink.
func (s *Spool) Put(chunk Chunk, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.offsets[chunk]; ok {
		return nil
	}
	if _, err := s.file.WriteAt(data, s.size); err != nil {
		return err
	}
	s.offsets[chunk] = s.size
	s.size += int64(len(data))
	return nil
}

// Append implements Source.
func (s *Spool) Append(buf []byte, chunk Chunk) ([]byte, error) {
	s.mu.RLock()
	offset, ok := s.offsets[chunk]
	s.mu.RUnlock()
	if !ok {
		return buf, fmt.Errorf("%w: %s", ErrMissing, chunk.Sum)
	}
	grown := slices.Grow(buf, int(chunk.Size))[:len(buf)+int(chunk.Size)]
	if _, err := s.file.ReadAt(grown[len(buf):], offset); err != nil {
		return buf, err
	}
	return grown, nil
}

// Close frees the spool's disk space.
func (s *Spool) Close() error { return s.file.Close() }
