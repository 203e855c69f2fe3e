package simdepot

import (
	"bytes"
	"math"
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	patcher "lodestar/internal/content/patch"
	archive "lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/lab/artifact"
	"lodestar/internal/lab/scenario"
)

func TestModelledPatchesAreAsLargeAsRealOnes(t *testing.T) {
	const seed, size, none = 21, 2_000_000, -1
	changes := []float64{0.002, 0.05, 0, 0.1, 0.1, 0.1, 0.35}
	for _, kind := range []string{"binary", "tree", "model", "image"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			app := artifact.App{Seed: seed, Name: "app", Kind: kind, Size: size}
			neighbour := artifact.App{Seed: seed, Name: "neighbour", Kind: kind, Size: 2 * size}
			s := &scenario.Scenario{Header: scenario.Header{Seed: seed, Apps: []scenario.App{
				{Name: app.Name, Kind: scenario.AppKind(kind), Size: size},
				{Name: neighbour.Name, Kind: scenario.AppKind(kind), Size: 2 * size},
			}}}
			for _, change := range changes {
				s.Ops = append(s.Ops, scenario.Op{Kind: scenario.Deploy, App: app.Name, Change: change})
			}
			catalog, chunks := NewCatalog(s), &releasetest.Memory{}
			for _, test := range []struct {
				name         string
				base, target int
				beside       bool
			}{
				{name: "a small step", base: 0, target: 1},
				{name: "a step", base: 1, target: 2},
				{name: "a step that reaches an image's base", base: 6, target: 7},
				{name: "merged steps", base: 2, target: 6},
				{name: "a rollback", base: 5, target: 4},
				{name: "a first install", base: none, target: 2},
				{name: "a first install beside another app", base: none, target: 2, beside: true},
			} {
				order := depot.Order{Target: catalog.Release(app.Name, test.target)}
				options := patcher.MakeOptions{}
				if test.base != none {
					order.Base = catalog.Release(app.Name, test.base)
					options.Base = generate(t, app.Version(changes[:test.base]...), chunks)
				}
				if test.beside {
					order.Others = []digest.Sum{catalog.Release(neighbour.Name, 0)}
					options.Others = []*archive.Manifest{generate(t, neighbour.Version(), chunks)}
				}
				var made bytes.Buffer
				bases, err := patcher.Make(t.Context(), &made, generate(t, app.Version(changes[:test.target]...), chunks), chunks, options)
				if err != nil {
					t.Fatal(err)
				}
				model := catalog.patch(order)
				if math.Abs(float64(model.Size)/float64(made.Len())-1) > 0.01 || len(model.Bases) != len(bases) {
					t.Errorf("%s is modelled as %d bytes from %d bases, but is %d from %d", test.name, model.Size, len(model.Bases), made.Len(), len(bases))
				}
			}
		})
	}
}

func generate(t *testing.T, version artifact.Version, chunks archive.Sink) *archive.Manifest {
	t.Helper()
	dir := t.TempDir()
	if err := version.Write(dir); err != nil {
		t.Fatal(err)
	}
	manifest, err := archive.Read(t.Context(), dir, chunks)
	if err != nil {
		t.Fatal(err)
	}
	return manifest
}
