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

func TestOnlyAChunksOwnBytesMatchIt(t *testing.T) {
	right, wrong := noise(1)[:release.MinChunk], noise(2)[:release.MinChunk]
	chunk := release.ChunkOf(right)
	for name, stored := range map[string]struct {
		bytes []byte
		noted bool
	}{"it is absent": {}, "it was put": {right, false}, "it was noted": {right, true}, "it went wrong before its put": {wrong, false}, "it went wrong after its hash": {wrong, true}} {
		s := open(t, t.TempDir())
		if stored.bytes != nil {
			ok(t, s.Put(chunk, stored.bytes))
		}
		if stored.noted {
			s.Proofs.Note(chunk, release.QuickSumOf(right))
		}
		for range 2 {
			if s.Proofs.Matches(chunk, wrong) || s.Proofs.Matches(chunk, right[1:]) || !s.Proofs.Matches(chunk, right) {
				t.Errorf("%s: other bytes match, or its own do not", name)
			}
		}
	}
}
