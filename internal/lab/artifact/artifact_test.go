package artifact

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"

	"pgregory.net/rapid"

	"lodestar/internal/content/release"
)

func TestEveryVersionHasItsSizeAndExactlyItsNewBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		kind := rapid.SampledFrom([]string{"binary", "tree", "model", "image"}).Draw(t, "kind")
		app := App{Seed: rapid.Uint64().Draw(t, "seed"), Name: "app", Kind: kind, Size: rapid.Int64Range(1, 30_000_000).Draw(t, "size")}
		v := app.Version()
		for _, change := range rapid.SliceOfN(rapid.SampledFrom([]float64{0, 1e-5, 0.01, 0.15, 0.6, 1}), 1, 6).Draw(t, "changes") {
			v = v.Next(change)
			var size, fresh, freshInBase int64
			for _, f := range v.files {
				for _, e := range f.extents {
					size += e.size
					if e.stream == app.stream(v.number) {
						fresh += e.size
						if f.base {
							freshInBase += e.size
						}
					}
				}
			}
			if want := int64(math.Round(change * float64(app.Size))); size != app.Size || fresh != want {
				t.Fatalf("%d bytes with %d new, want %d with %d", size, fresh, app.Size, want)
			}
			if change < 0.2 && freshInBase > 0 {
				t.Fatalf("%d new bytes in the base", freshInBase)
			}
		}
	})
}

func written(t *testing.T, v Version) (string, *release.Manifest) {
	t.Helper()
	dir := t.TempDir()
	if err := v.Write(dir); err != nil {
		t.Fatal(err)
	}
	m, err := release.Read(t.Context(), dir, release.Discard)
	if err != nil {
		t.Fatal(err)
	}
	return dir, m
}

func TestWrittenVersionsRepeatAndShareTheirOldBytes(t *testing.T) {
	app := App{Seed: 1, Name: "app", Kind: "binary", Size: 8_000_000}
	first := app.Version()
	second := first.Next(0.01)
	oldDir, old := written(t, first)
	newDir, next := written(t, second)
	if _, again := written(t, app.Version(0.01, 0)); again.ID() != next.ID() {
		t.Error("the same changes gave other files")
	}
	if added := next.UniqueSize(old); old.UniqueSize() != app.Size || added < 80_000 || added > 2_000_000 {
		t.Errorf("%d distinct bytes, then %d in new chunks", old.UniqueSize(), added)
	}
	before, _ := os.ReadFile(filepath.Join(oldDir, "bin/app"))
	after, _ := os.ReadFile(filepath.Join(newDir, "bin/app"))
	for _, e := range second.files[0].extents {
		if e.stream == app.stream(0) && !bytes.Equal(after[:e.size], before[e.offset:][:e.size]) {
			t.Fatalf("the bytes kept from offset %d differ", e.offset)
		}
		after = after[e.size:]
	}
}

func TestImagesShareTheirBase(t *testing.T) {
	_, one := written(t, App{Seed: 1, Name: "one", Kind: "image", Size: 5_000_000}.Version())
	_, two := written(t, App{Seed: 1, Name: "two", Kind: "image", Size: 4_000_000}.Version())
	if added := two.UniqueSize(one); added < 800_000 || added > 800_000+release.MaxChunk {
		t.Errorf("the second image adds %d bytes, want a fifth of it", added)
	}
}
