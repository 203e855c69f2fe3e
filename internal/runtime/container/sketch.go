package container

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/wire"
)

const (
	sketchFile = "sketch"
	// leastSketched, in chunks, is about a megabyte. A smaller layer is unpacked as soon as it is compared.
	leastSketched, sketchChunks = 16, 128
)

// sketch is a sample of a whole layer's chunks. It only picks a base: no byte of that is taken on its word.
type sketch struct {
	Size   int64          `cbor:"1,keyasint"`
	Chunks []digest.Short `cbor:"2,keyasint"`
}

func shortsOf(chunks []release.Chunk) (shorts []digest.Short) {
	for _, chunk := range chunks {
		shorts = append(shorts, chunk.Sum.Short())
	}
	slices.Sort(shorts)
	return slices.Compact(shorts)
}

func writeSketch(files string, chunks []release.Chunk) error {
	if len(chunks) < leastSketched {
		return nil
	}
	shorts := shortsOf(chunks)
	drawn := sketch{Size: release.Entry{Chunks: chunks}.Size(), Chunks: shorts[:min(len(shorts), sketchChunks)]}
	return os.WriteFile(filepath.Join(filepath.Dir(files), sketchFile), wire.Encode(drawn), 0o600)
}

// likeLayer is a whole layer, and how much of it another has too.
type likeLayer struct {
	sketch
	files  string
	shared int64
}

// likeLayers lists those in a directory that share many of some chunks, the likest first. A chunk holds
// many small files, so a layer may have most of another's files and few of its chunks.
func likeLayers(dir string, chunks []release.Chunk) (found []likeLayer) {
	const leastShare = 8
	if len(chunks) < leastSketched {
		return nil
	}
	shorts := shortsOf(chunks)
	entries, _ := os.ReadDir(dir) // the layer is then unpacked whole
	for _, entry := range entries {
		stored, _ := os.ReadFile(filepath.Join(dir, entry.Name(), sketchFile)) // many have none
		drawn, err := wire.Decode[sketch](stored)
		hits := 0
		for _, short := range drawn.Chunks {
			if _, has := slices.BinarySearch(shorts, short); has {
				hits++
			}
		}
		if err == nil && hits*leastShare > len(drawn.Chunks) {
			found = append(found, likeLayer{drawn, filepath.Join(dir, entry.Name(), filesDir), drawn.Size * int64(hits) / int64(len(drawn.Chunks))})
		}
	}
	slices.SortStableFunc(found, func(a, b likeLayer) int { return cmp.Compare(b.shared, a.shared) })
	return found
}
