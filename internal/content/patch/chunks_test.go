package patch

import (
	"errors"
	"io"
	"slices"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
)

func TestAStreamIsCutAsItsWholeIs(t *testing.T) {
	const full = len(batch{})
	data := append(patchtest.Random(1, 4*full), make([]byte, full)...)
	for _, size := range []int{0, 1, full - 1, full, full + 1, len(data)} {
		var kept releasetest.Memory
		got, err := chunked(&kept, func(w io.Writer) (err error) {
			for part := range slices.Chunk(data[:size], 700_001) {
				_, err = w.Write(part)
			}
			return err
		})
		want, _ := release.Split(data[:size], release.Discard)
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("%d bytes gave %d chunks, not %d: %v", size, len(got), len(want), err)
		}
		for _, chunk := range want {
			if stored, _ := kept.Append(nil, chunk); release.ChunkOf(stored) != chunk {
				t.Fatalf("of %d bytes, a chunk was not stored", size)
			}
		}
	}
}

// refusing is a sink that cannot take one chunk.
type refusing release.Chunk

func (r refusing) Put(chunk release.Chunk, _ []byte) error {
	if chunk == release.Chunk(r) {
		return io.ErrShortWrite
	}
	return nil
}

func TestAChunkThatCannotBeStoredFailsItsStream(t *testing.T) {
	data := patchtest.Random(1, 2*len(batch{}))
	chunks, _ := release.Split(data, release.Discard)
	for _, refused := range []release.Chunk{chunks[0], chunks[len(chunks)-1]} {
		if _, err := chunked(refusing(refused), func(w io.Writer) error { _, err := w.Write(data); return err }); !errors.Is(err, io.ErrShortWrite) {
			t.Errorf("it gave %v", err)
		}
	}
}
