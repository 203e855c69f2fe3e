package release

import (
	"fmt"
	"os"
	"slices"
	"sync"

	"lodestar/internal/platform/disk/files"
)

// Spool is a Source and Sink for one command's work on large releases. It keeps
// one copy of each chunk in a nameless temporary file.
type Spool struct {
	file *os.File

	mu      sync.RWMutex
	offsets map[Chunk]int64
	size    int64
	// promised has the way to get each of some further chunks.
	promised map[Chunk]func() error
}

// NewSpool makes an empty spool in dir, or in the temporary directory if dir is "".
func NewSpool(dir string) (*Spool, error) {
	file, err := files.Nameless(dir, "lodestar-spool-")
	if err != nil {
		return nil, err
	}
	return &Spool{file: file, offsets: map[Chunk]int64{}, promised: map[Chunk]func() error{}}, nil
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

func (s *Spool) promise(chunks []Chunk, load func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, chunk := range chunks {
		s.promised[chunk] = load
	}
}

func (s *Spool) find(chunk Chunk) (offset int64, ok bool, load func() error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	offset, ok = s.offsets[chunk]
	return offset, ok, s.promised[chunk]
}

// Append implements Source.
func (s *Spool) Append(buf []byte, chunk Chunk) ([]byte, error) {
	offset, ok, load := s.find(chunk)
	if !ok && load != nil {
		if err := load(); err != nil {
			return buf, err
		}
		offset, ok, _ = s.find(chunk)
	}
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
