package store

import (
	"errors"
	"testing"

	"lodestar/internal/content/release"
)

func TestAQuickReadFindsAFlippedBit(t *testing.T) {
	dir, data := t.TempDir(), noise(1)[:release.MinChunk]
	s, chunk := open(t, dir), release.ChunkOf(data)
	ok(t, s.Put(chunk, data))
	undo := flip(t, dir, data)
	if _, err := s.Append(nil, chunk); !errors.Is(err, release.ErrMissing) {
		t.Fatalf("a read of the damaged chunk gave %v", err)
	}
	undo()
	for range 2 { // the first hashes it, and the second is quick
		_, err := s.Append(nil, chunk)
		ok(t, err)
	}
}

func TestAScrubFindsBytesThatWentWrongBeforeTheyWerePut(t *testing.T) {
	s, chunk := open(t, t.TempDir()), release.ChunkOf(noise(1)[:release.MinChunk])
	ok(t, s.Put(chunk, noise(2)[:release.MinChunk]))
	s.Scrub(t.Context(), 1<<40)
	if _, err := s.Append(nil, chunk); !errors.Is(err, release.ErrMissing) {
		t.Fatalf("a read after the scrub gave %v", err)
	}
}
