package patch

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/release"
)

func TestABasesLargeTarNeedsNoTemporaryCopy(t *testing.T) {
	layer := func(edits int) Files {
		text := patchtest.Edit(1, patchtest.Text(1, 400_000), edits)
		members := Files{"inner.zip": patchtest.Zip(t, Files{"text": text, "rest": patchtest.Random(99, 1<<20)})}
		for i := range uint64(12) {
			members[fmt.Sprint("file", i)] = patchtest.Random(i, 1<<20)
		}
		return Files{"layer.tar": patchtest.Tar(t, members)}
	}
	var s store
	base := s.add(t, layer(0))
	patch, _ := s.ship(t, s.add(t, layer(3)), MakeOptions{Base: base})
	apply := func(source release.Source) error {
		_, err := Apply(t.Context(), bytes.NewReader(patch), []*release.Manifest{base}, source, release.Discard, ApplyOptions{TempDir: "/absent"})
		return err
	}
	patchtest.Must(t, apply(&s))
	// The zip is last. Its reader must not take a lost chunk for a flaw in its format.
	for _, lost := range base.Chunks()[len(base.Chunks())-20:] {
		if err := apply(without{&s, lost}); !errors.Is(err, release.ErrMissing) || errors.Is(err, ErrMalformed) {
			t.Fatalf("with a chunk lost: %v", err)
		}
	}
}

func TestAFileThatIsReadAllOverIsCopiedAfterAll(t *testing.T) {
	var s store
	data, random := patchtest.Random(1, 4<<20), rand.New(rand.NewPCG(1, 1))
	f := &forest{source: &s, store: scratch.New(t.TempDir(), 1<<30), failure: new(atomic.Pointer[error])}
	defer f.store.Close()
	blob := f.readInPlace(newRoot(1, s.add(t, Files{"file": data}).Entries()).part(0))
	for range 5000 {
		at := random.IntN(len(data))
		got := make([]byte, random.IntN(1+100_000>>random.IntN(16)))
		n, err := blob.ReadAt(got, int64(at))
		if want := data[at:min(len(data), at+len(got))]; !bytes.Equal(got[:n], want) || (err != nil) != (n < len(got)) {
			t.Fatalf("%d bytes at %d: got %d, and %v", len(got), at, n, err)
		}
	}
	if passes := s.read.Load() / int64(len(data)); passes > mostPasses+1 {
		t.Errorf("it was read %d times", passes)
	}
}
