package release

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestSectionsGiveTheChunksOfOneCutter(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	for round := range 40 {
		// Cuts from a wrong place never meet the true ones within zeros.
		var data []byte
		for range 1 + draw.IntN(4) {
			stretch := make([]byte, 1+draw.IntN(1<<20))
			if draw.IntN(2) == 0 {
				_, _ = rand.NewChaCha8([32]byte{byte(round), byte(len(data))}).Read(stretch)
			}
			data = append(data, stretch...)
		}
		file := pendingFile{node: &node{}, at: origin{path: filepath.Join(t.TempDir(), "file")}, size: int64(len(data))}
		if err := os.WriteFile(file.at.path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		hashers, ctx := startHashers(t.Context(), func(chunk Chunk, _ []byte, at origin) error {
			if ChunkOf(data[at.offset:][:chunk.Size]) != chunk {
				t.Errorf("round %d: a chunk is not at %d", round, at.offset)
			}
			return nil
		})
		count := 1 + draw.IntN(12)
		if err := hashers.finish(cutInSections(ctx, file, count, hashers)); err != nil {
			t.Fatal(err)
		}
		if want, _ := Split(data, Discard); !slices.Equal(file.node.values(), want) {
			t.Errorf("round %d: %d sections of %d bytes give other chunks", round, count, len(data))
		}
	}
}
