package filetree

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
)

func TestAStreamGivesAFileUpToItsFirstMissingChunk(t *testing.T) {
	data, store := make([]byte, 8<<20), &releasetest.Memory{}
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	chunks, _ := release.Split(data, store)
	for _, sound := range []int{0, 3, runChunks, runChunks*runsAhead + 1, len(chunks)} {
		listed, want := chunks, error(nil)
		if sound < len(chunks) {
			listed, want = slices.Insert(slices.Clone(chunks), sound, release.ChunkOf([]byte("lost"))), release.ErrMissing
		}
		stream, _ := OfChunks(listed, store).Stream()
		got, err := io.ReadAll(stream)
		if !errors.Is(err, want) || !bytes.Equal(got, data[:release.Entry{Chunks: chunks[:sound]}.Size()]) || stream.Close() != nil {
			t.Errorf("with %d sound chunks, it gave %d bytes: %v", sound, len(got), err)
		}
	}
}
