package related_test

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/related"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
)

type counting struct {
	releasetest.Memory
	read atomic.Int64
}

func (c *counting) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	c.read.Add(int64(chunk.Size))
	return c.Memory.Append(buf, chunk)
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestOnlyWhatAddsSomethingIsChosenAndTheRestIsSampledOnce(t *testing.T) {
	source := &counting{}
	of := func(parts ...[]byte) *release.Manifest {
		chunks, _ := release.Split(slices.Concat(parts...), source)
		m, _ := release.New([]release.Entry{{Path: "file", Chunks: chunks}})
		return m
	}
	a, b := noise(1, 1<<20), noise(2, 300_000)
	target, large := of(a, b), of(noise(3, 16<<20))
	most, alike, rest := of(a, noise(4, 1<<20)), of(a[:900_000]), of(noise(5, 100_000), b)
	finder := related.Finder{Source: source, Has: func(digest.Sum) bool { return true }}
	for _, mostRead := range []int64{15 << 20, 4 << 20} {
		source.read.Store(0)
		found, _, err := finder.Find(t.Context(), target, nil, []*release.Manifest{large, rest, alike, most})
		if err != nil || !slices.Equal(found, []*release.Manifest{most, rest}) || source.read.Load() > mostRead {
			t.Fatalf("found %d, having read %d bytes: %v", len(found), source.read.Load(), err)
		}
	}
}

// A store shares one copy of each manifest, and collects by it.
func TestSamplingLeavesAReleasesManifestAsItWas(t *testing.T) {
	source := &counting{}
	of := func(data []byte) *release.Manifest {
		chunks, _ := release.Split(data, source)
		m, _ := release.New([]release.Entry{{Path: "file", Chunks: chunks}})
		return m
	}
	target, other := of(noise(1, 1<<20)), of(noise(2, 16<<20))
	before := slices.Clone(other.Entries()[0].Chunks)
	finder := related.Finder{Source: source, Has: func(digest.Sum) bool { return true }}
	if _, _, err := finder.Find(t.Context(), target, nil, []*release.Manifest{other}); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(other.Entries()[0].Chunks, before) {
		t.Fatal("the search changed the chunks that another release lists")
	}
}
