package filetree

import (
	"io"
	"slices"

	"lodestar/internal/content/release"
)

// A source hashes each chunk that it gives, which takes as long as anything that a reader does with it.
const runsAhead, runChunks = 4, 16

// Stream is Open for a reader that goes once from start to end. The chunks ahead of it are read on other cores.
func (f File) Stream() (io.ReadCloser, error) {
	if len(f.chunks) <= runChunks {
		return f.Open()
	}
	s := &stream{from: f.from, chunks: f.chunks}
	for range runsAhead {
		s.begin(nil)
	}
	return s, nil
}

type stream struct {
	from release.Source
	// chunks are those that no run has yet.
	chunks  []release.Chunk
	pending []chan run
	current run
	given   int
}

// run is the bytes of some neighbouring chunks, up to any that failed.
type run struct {
	data []byte
	err  error
}

func (s *stream) begin(buf []byte) {
	chunks := s.chunks[:min(runChunks, len(s.chunks))]
	if len(chunks) == 0 {
		return
	}
	done := make(chan run, 1)
	s.chunks, s.pending = s.chunks[len(chunks):], append(s.pending, done)
	go func() {
		r := run{data: slices.Grow(buf[:0], int(release.Entry{Chunks: chunks}.Size()))}
		for i := 0; i < len(chunks) && r.err == nil; i++ {
			r.data, r.err = s.from.Append(r.data, chunks[i])
		}
		done <- r
	}()
}

func (s *stream) Read(p []byte) (int, error) {
	for s.given == len(s.current.data) {
		if s.current.err != nil {
			return 0, s.current.err
		}
		s.begin(s.current.data)
		if len(s.pending) == 0 {
			return 0, io.EOF
		}
		s.current, s.given, s.pending = <-s.pending[0], 0, s.pending[1:]
	}
	n := copy(p, s.current.data[s.given:])
	s.given += n
	return n, nil
}

// Close returns once nothing reads the source.
func (s *stream) Close() error {
	for _, done := range s.pending {
		<-done
	}
	s.chunks, s.pending = nil, nil
	return nil
}
