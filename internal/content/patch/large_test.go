package patch

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/release"
)

func TestUnitsThatDoNotFitInMemoryGoThroughTheDisk(t *testing.T) {
	var s store
	base, target := s.add(t, Files{"app": patchtest.GoProgram(t, "amd64", 1)}), s.add(t, Files{"app": patchtest.GoProgram(t, "amd64", 3)})
	inMemory, _ := s.ship(t, target, MakeOptions{Base: base})
	onDisk, _ := s.ship(t, target, MakeOptions{Base: base, Memory: NewBudget(1 << 20), TempDir: t.TempDir()})
	if !bytes.Equal(inMemory, onDisk) {
		t.Fatal("the memory changed the patch")
	}
	apply := func(dir string) (*release.Manifest, error) {
		return Apply(t.Context(), bytes.NewReader(onDisk), []*release.Manifest{base}, &s, release.Discard, ApplyOptions{Memory: NewBudget(1 << 20), TempDir: dir})
	}
	if got, err := apply(t.TempDir()); err != nil || got.ID() != target.ID() {
		t.Fatalf("it does not apply: %v", err)
	}
	if _, err := apply(filepath.Join(t.TempDir(), "gone")); err == nil || errors.Is(err, ErrMalformed) {
		t.Fatalf("without a disk: %v", err)
	}
}

func TestARoughPatchStillPredictsAddresses(t *testing.T) {
	var s store
	base, target := s.add(t, Files{"app": patchtest.GoProgram(t, "amd64", 1)}), s.add(t, Files{"app": patchtest.GoProgram(t, "amd64", 3)})
	best, _ := s.ship(t, target, MakeOptions{Base: base})
	if rough, _ := s.ship(t, target, MakeOptions{Base: base, Effort: Rough}); len(rough) > 4*len(best) {
		t.Errorf("%d bytes, against %d at best", len(rough), len(best))
	}
}

func TestARawPatchOpensNothingButStillFindsRandomBytes(t *testing.T) {
	var s store
	text, noise := patchtest.Text(1, 100_000), patchtest.Random(1, 1<<20)
	base := s.add(t, Files{"app": patchtest.Library(t, 1), "a.gz": patchtest.Gzip(t, text, 6), "noise": noise})
	files := Files{"app": patchtest.Library(t, 2), "a.gz": patchtest.Gzip(t, patchtest.Edit(1, text, 30), 6), "noise": patchtest.Edit(1, noise, 30)}
	patch, _ := s.ship(t, s.add(t, files), MakeOptions{Base: base, Effort: Raw})
	if packed := len(files["a.gz"]); len(patch) < packed/2 || len(patch) > packed+len(files["app"]) {
		t.Errorf("%d bytes, with %d in gzip", len(patch), packed)
	}
}

func TestMakeSaysWhichFilesCostTheMostAndWhy(t *testing.T) {
	var s store
	text := patchtest.Text(1, 20_000)
	layer := func(secret, notes []byte) []byte {
		return patchtest.Gzip(t, patchtest.Tar(t, Files{"secret": secret, "notes": notes}), 6)
	}
	base := s.add(t, Files{"layer": layer(patchtest.Random(1, 50_000), text)})
	target := s.add(t, Files{"layer": layer(patchtest.Random(2, 50_000), patchtest.Edit(1, text, 40)), "added": patchtest.Text(2, 9000)})
	var costs []Cost
	s.ship(t, target, MakeOptions{Base: base, Costs: func(c []Cost) { costs = c }})
	if len(costs) < 3 || costs[0].Path != "layer!secret" || costs[0].Bytes/1000 != 50 || !strings.Contains(costs[0].Why, "plain bytes") ||
		costs[1].Path != "added" || costs[1].Why != "new" || costs[2].Path != "layer!notes" || costs[2].Why != "" {
		t.Fatalf("got %v", costs)
	}
}

func TestStreamsAmongAProgramsConstantsAreOpened(t *testing.T) {
	program, text := patchtest.Library(t, 1), patchtest.Text(1, 30_000)
	with := func(text []byte) Files { return Files{"app": patchtest.Embed(t, program, text)} }
	if size := len(upgrade(t, with(text), with(patchtest.Edit(1, text, 3)))); size > 400 {
		t.Errorf("three edits took %d bytes", size)
	}
	if size := len(upgrade(t, Files{"app": program}, with(text))); size > len(text)/2 {
		t.Errorf("a first stream took %d bytes", size)
	}
}

func TestAHurriedInstallOpensNothing(t *testing.T) {
	var s store
	text := patchtest.Text(1, 30_000)
	other, target := s.add(t, Files{"a.gz": patchtest.Gzip(t, text, 6)}), s.add(t, Files{"a.gz": patchtest.Gzip(t, patchtest.Edit(1, text, 3), 6)})
	for name, o := range map[string]MakeOptions{"beside another app": {Related: []*release.Manifest{other}}, "over a stub": {Base: s.add(t, Files{"a.gz": []byte("x")})}} {
		o.Effort = Fast
		if patch, _ := s.ship(t, target, o); int64(len(patch)) < target.Size() {
			t.Errorf("%s: %d bytes for %d", name, len(patch), target.Size())
		}
	}
}
