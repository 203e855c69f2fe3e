package patch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/content/release"
)

// everyFeature is version 1 or 2 of a release that needs every part of the format.
func everyFeature(t testing.TB, version int) patchtest.Files {
	text := patchtest.Edit(uint64(version), patchtest.Text(1, 1500), 3)
	jar := patchtest.Zip(t, patchtest.Files{"Changed": text[:700], "Same": patchtest.Text(2, 300)})
	return patchtest.Files{
		"layer.tar.gz": patchtest.Gzip(t, patchtest.Tar(t, patchtest.Files{"app.jar": jar, "notes": text}), 6),
		"lib.so":       patchtest.Library(t, version),
		"odd.gz":       unfamiliarGzip(t, text),
		"weights":      slices.Concat(make([]byte, 600_000), patchtest.Random(uint64(version), 300)),
		"twin":         text[:10*version], "twin2": text[:10*version],
	}
}

// Makes the stored patch anew. Off because that would hide a change of format; use it only while the newest
// format is unreleased. Its gain was not measured, and no journal entry covers it.
var update = flag.Bool("update", false, "rewrite the stored patch of the newest format, which must not be released yet")

// A patch already on its way must apply after an upgrade, and on every architecture.
// If this fails, the format has changed, and needs a new Version.
func TestStoredPatchesStillApply(t *testing.T) {
	// Formats 3 and 4 share the releases of 2. This is their swift coder, and package delta stores the rest.
	const swiftPatch = "testdata/format4/patch"
	if *update {
		var s store
		old, err1 := release.Read(t.Context(), "testdata/format2/old.tar.gz", &s)
		next, err2 := release.Read(t.Context(), "testdata/format2/new.tar.gz", &s)
		patch, _ := s.ship(t, next, MakeOptions{Base: old, Effort: Rough})
		patchtest.Must(t, err1, err2, os.WriteFile(swiftPatch, patch, 0o644))
	}
	for v := version.First; v <= version.Newest; v++ {
		var s store
		dir := fmt.Sprintf("testdata/format%d/", min(v, version.Second))
		old, err1 := release.Read(t.Context(), dir+"old.tar.gz", &s)
		want, err2 := release.Read(t.Context(), dir+"new.tar.gz", release.Discard)
		patch, err3 := os.ReadFile(fmt.Sprintf("testdata/format%d/patch", v))
		patchtest.Must(t, err1, err2, err3)
		if got, err := Apply(t.Context(), bytes.NewReader(patch), []*release.Manifest{old}, &s, &s, ApplyOptions{}); err != nil || got.ID() != want.ID() {
			t.Errorf("format %d no longer gives its target: %v", v, err)
		}
	}
	// This is a first install of jars, as one stream each, and of a program, through LZMA.
	const install, installed = "testdata/format4/install", "testdata/format4/install.id"
	var s store
	if *update {
		target := s.add(t, denseInstall(t))
		patch, _ := s.ship(t, target, MakeOptions{Effort: Quick})
		patchtest.Must(t, os.WriteFile(install, patch, 0o644), os.WriteFile(installed, []byte(target.ID().String()), 0o644))
	}
	patch, err1 := os.ReadFile(install)
	want, err2 := os.ReadFile(installed)
	patchtest.Must(t, err1, err2)
	if got, err := Apply(t.Context(), bytes.NewReader(patch), nil, &s, release.Discard, ApplyOptions{}); err != nil || got.ID().String() != string(want) {
		t.Errorf("the first install no longer gives its target: %v", err)
	}
}

type fixture struct {
	store
	base, target *release.Manifest
	patch        []byte
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{}
	f.base, f.target = f.add(t, everyFeature(t, 1)), f.add(t, everyFeature(t, 2))
	f.patch, _ = f.ship(t, f.target, MakeOptions{Base: f.base})
	return f
}

func (f *fixture) apply(t testing.TB, patch []byte, o ApplyOptions) error {
	got, err := Apply(t.Context(), bytes.NewReader(patch), []*release.Manifest{f.base}, f, release.Discard, o)
	if err == nil && uint64(got.ID().Short()) != binary.BigEndian.Uint64(patch[1:]) {
		t.Fatal("a wrong release was accepted")
	}
	return err
}

func TestRefusalsNameTheirCause(t *testing.T) {
	f := newFixture(t)
	changed := func(at int) []byte {
		patch := slices.Clone(f.patch)
		patch[at]++
		return patch
	}
	for name, c := range map[string]struct {
		patch []byte
		o     ApplyOptions
		want  error
	}{
		"empty":          {nil, ApplyOptions{}, ErrMalformed},
		"newer":          {slices.Concat([]byte{Version + 1}, f.patch[1:]), ApplyOptions{}, ErrVersion},
		"another target": {changed(1), ApplyOptions{}, ErrMalformed},
		"another base":   {changed(10), ApplyOptions{}, ErrBase},
		"cut short":      {f.patch[:len(f.patch)-1], ApplyOptions{}, ErrMalformed},
		"too long":       {append(slices.Clone(f.patch), 0), ApplyOptions{}, ErrMalformed},
		"too large":      {f.patch, ApplyOptions{MaxSize: f.target.Size() - 1}, ErrMalformed},
	} {
		if err := f.apply(t, c.patch, c.o); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// without is a source that has lost one chunk.
type without struct {
	release.Source
	lost release.Chunk
}

func (w without) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	if chunk == w.lost {
		return buf, release.ErrMissing
	}
	return w.Source.Append(buf, chunk)
}

func TestADamagedBaseIsNotBlamedOnThePatch(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"layer.tar.gz", "lib.so", "odd.gz", "weights"} {
		entry, _ := f.base.Find(name)
		source := without{f, entry.Chunks[len(entry.Chunks)-1]}
		_, err := Apply(t.Context(), bytes.NewReader(f.patch), []*release.Manifest{f.base}, source, release.Discard, ApplyOptions{})
		if !errors.Is(err, release.ErrMissing) || errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestHugeDeclaredSizesAreRefusedInBoundedMemory(t *testing.T) {
	f := newFixture(t)
	header := Header{Version: version.Newest, Target: f.target.ID().Short(), Bases: []digest.Short{f.base.ID().Short()}}.encode()
	huge := binary.AppendUvarint(nil, 1<<50)
	// withPlan keeps the base's list of files, and gives the first of them these runs.
	withPlan := func(runs func(base *node) []run) []byte {
		roots := []*node{newRoot(0, f.base.Entries()).filled(), newRoot(1, f.base.Entries()).filled()}
		for i, file := range roots[0].parts {
			file.same = roots[1].parts[i]
		}
		roots[0].parts[0].method, roots[0].parts[0].runs = spliced, runs(roots[1])
		var arena offheap.Arena
		defer arena.Free()
		coder := mix.NewEncoder(&arena, planTableBits)
		_, err := (&forest{roots: roots, version: version.Newest}).codePlan(coder)
		out := bytes.NewBuffer(append(slices.Clone(header), 0))
		patchtest.Must(t, err, writeSection(out, bytes.NewReader(coder.Finish())))
		return out.Bytes()
	}
	for name, patch := range map[string][]byte{
		"listing": slices.Concat(header, huge),
		"plan":    slices.Concat(header, []byte{0}, binary.AppendUvarint(nil, maxPlan)),
		"unit":    withPlan(func(*node) []run { return []run{{fresh: true, growth: 1 << 35}} }),
		"delta":   append(withPlan(func(*node) []run { return []run{{fresh: true, growth: 10}} }), huge...),
		"target":  withPlan(func(base *node) []run { return slices.Repeat([]run{{from: base.parts[len(base.parts)-1]}}, 2000) }),
		"chunks":  withPlan(func(base *node) []run { return []run{{from: base.parts[0], first: 1 << 34, count: 1 << 34}} }),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := f.apply(t, patch, ApplyOptions{MaxSize: 1 << 30})
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrMalformed) || allocated > 16<<20 {
			t.Errorf("%s: after allocating %d bytes: %v", name, allocated, err)
		}
	}
}

func FuzzApply(f *testing.F) {
	fixture := newFixture(f)
	f.Add(fixture.patch)
	unchanged, _ := fixture.ship(f, fixture.base, MakeOptions{Base: fixture.base})
	f.Add(unchanged)
	first, _ := fixture.ship(f, fixture.target, MakeOptions{Base: fixture.base, Version: version.First})
	f.Add(first)
	jars, _ := fixture.ship(f, fixture.add(f, Files{"app.jar": patchtest.Zip(f, classes(1, 40))}), MakeOptions{Effort: Rough})
	f.Add(jars)
	f.Fuzz(func(t *testing.T, patch []byte) {
		err := fixture.apply(t, patch, ApplyOptions{MaxSize: 1 << 20})
		if err != nil && !errors.Is(err, ErrMalformed) && !errors.Is(err, ErrVersion) && !errors.Is(err, ErrBase) {
			t.Fatal(err)
		}
	})
}
