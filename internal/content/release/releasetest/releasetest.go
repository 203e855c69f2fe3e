// Package releasetest keeps the chunks of small releases in memory, for tests.
package releasetest

import (
	"bytes"
	"fmt"
	"sync"

	"lodestar/internal/content/release"
)

// Memory is a release.Source and release.Sink for small releases. The zero value is ready.
type Memory struct{ chunks sync.Map }

// Put implements release.Sink.
func (m *Memory) Put(chunk release.Chunk, data []byte) error {
	m.chunks.Store(chunk, bytes.Clone(data))
	return nil
}

// Append implements release.Source.
func (m *Memory) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	data, ok := m.chunks.Load(chunk)
	if !ok {
		return buf, fmt.Errorf("%w: %s", release.ErrMissing, chunk.Sum)
	}
	return append(buf, data.([]byte)...), nil
}
