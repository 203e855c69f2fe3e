package ondisk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/patchtest"
)

// stopping fails once it is given a patch's first unit.
type stopping struct{ dir string }

func (s stopping) Write(p []byte) (int, error) {
	if kept, _ := filepath.Glob(filepath.Join(s.dir, begunDir, "*", "*")); len(kept) > 0 {
		return 0, errors.New("stopped")
	}
	return len(p), nil
}

func TestABuildsFinishedPartsOutliveARestart(t *testing.T) {
	ground := newSite(t, 0)[0]
	data := noise(1, 200_000)
	old, next := newSample(t, data), newSample(t, patchtest.Edit(1, data, 30))
	ground.upload(t, old, next)
	order, dir := depot.Order{Target: next.ID(), Base: old.ID()}, t.TempDir()
	r := recipe{Target: next.ID(), Bases: []digest.Sum{old.ID()}, HasBase: true}
	start := func() *begun {
		b, err := openBegun(filepath.Join(dir, begunDir))
		ok(t, err)
		return b
	}
	var want bytes.Buffer
	_, err := ground.ground.makeDifference(t.Context(), start(), &want, r)
	ok(t, err)

	for _, damaged := range []bool{false, true} {
		if _, err := ground.ground.makeDifference(t.Context(), start(), stopping{dir}, r); err == nil {
			t.Fatal("it kept no unit")
		}
		if marks := start().on(depot.Computer{}).Begun; !slices.Contains(marks[:], order.Mark()) {
			t.Errorf("after a restart it tells of %v", marks)
		}
		kept, _ := filepath.Glob(filepath.Join(dir, begunDir, "*", "*"))
		unit, err := os.ReadFile(kept[0])
		ok(t, err)
		// A cost that no coder would give shows whether the unit was coded again.
		unit[2] = 1
		if sum := digest.Of(unit[:len(unit)-len(digest.Sum{})]); !damaged {
			copy(unit[len(unit)-len(sum):], sum[:])
		}
		ok(t, os.WriteFile(kept[0], unit, 0o600)) //nolint:gosec // It is the test's own.
		var got bytes.Buffer
		largest, err := ground.ground.makeDifference(t.Context(), start(), &got, r)
		ok(t, err)
		if reused := largest[0].Bytes >= 1<<40; reused == damaged || !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Errorf("with damage %v, it gave %d bytes for %d, at the costs %v", damaged, got.Len(), want.Len(), largest)
		}
		if marks := start().on(depot.Computer{}); marks != (depot.Computer{}) {
			t.Errorf("once it is made, it tells of %v", marks)
		}
	}
}
