package delta

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"lodestar/internal/patch/exe"
	"lodestar/internal/patch/match"
	"lodestar/internal/patch/mix"
	"lodestar/internal/patch/offheap"
	"lodestar/internal/patch/patchtest"
)

func unitOf(old, next []byte) Unit {
	return Unit{Data: slices.Concat(old, next), Sources: []int{len(old)}, Targets: []int{len(next)}}
}

func decodesTo(t testing.TB, old, next, delta []byte) {
	t.Helper()
	// A decoder that looked ahead would see these bytes, and go wrong.
	u := unitOf(old, patchtest.Random(9, len(next)))
	if err := Decode(t.Context(), u, delta); err != nil || !bytes.Equal(u.Data[len(old):], next) {
		t.Fatalf("the delta does not give the target: %v", err)
	}
}

func roundTrip(t testing.TB, old, next []byte, o Options) []byte {
	t.Helper()
	delta, err := Encode(t.Context(), unitOf(old, next), o)
	patchtest.Must(t, err)
	decodesTo(t, old, next, delta)
	return delta
}

var thorough = Options{Thorough: true, Modelled: 1 << 15}

func TestSizes(t *testing.T) {
	text, random := patchtest.Text(1, 100_000), patchtest.Random(1, 100_000)
	renumbered := bytes.ReplaceAll(text, text[:4], []byte("zzzz"))
	for name, c := range map[string]struct {
		old, next []byte
		most      int
	}{
		"nothing":             {nil, nil, 3},
		"unchanged":           {text, text, 12},
		"a few edits":         {text, patchtest.Edit(1, text, 20), 350},
		"one edit all over":   {text, renumbered, 200},
		"moved":               {random, slices.Concat(random[60_000:], random[:60_000]), 24},
		"incompressible":      {text, random, len(random) + 16},
		"zeros":               {nil, make([]byte, 60_000), 24},
		"a repeat of itself":  {nil, slices.Repeat(random[:1000], 50), 1030},
		"too much for models": {nil, text, len(text) / 2},
	} {
		if size := len(roundTrip(t, c.old, c.next, thorough)); size > c.most {
			t.Errorf("%s: %d bytes, and at most %d are expected", name, size, c.most)
		}
	}
}

func TestDataThatChangedAllOverBypassesTheSlowCoder(t *testing.T) {
	old := patchtest.Random(1, 400_000)
	next := slices.Clone(old)
	for i, noise := range patchtest.Random(2, len(next)/8) {
		next[8*i] = noise
	}
	var arena offheap.Arena
	defer arena.Free()
	if a := align(&arena, unitOf(old, next), false, Options{Modelled: 1000}); a.work.edits > a.maxEdits || a.work.literals > 0 {
		t.Fatalf("%+v is left to model", a.work)
	}
	if size := len(roundTrip(t, old, next, Options{Modelled: 1000})); size > len(next)/3 {
		t.Fatalf("changing an eighth took %d bytes", size)
	}
}

// inLanes encodes as Encode would a far larger unit.
func inLanes(t testing.TB, old, next []byte, lanes int) []byte {
	var arena offheap.Arena
	defer arena.Free()
	u := unitOf(old, next)
	j := newJob(t.Context(), &arena, u, 3<<primingShift, mix.MinTableBits)
	var starts []int
	for i := range lanes {
		starts = append(starts, len(old)+i*len(next)/lanes)
	}
	ranges := laneRanges(starts, len(u.Data))
	for _, r := range ranges {
		j.addLane(r, mix.NewEncoder(&arena, mix.MinTableBits)).allowance = len(next)
	}
	segments := match.NewFinder(&arena, u.Data, len(old), searchOptions(next, len(u.Data), thorough)).Find(ranges)
	patchtest.Must(t, j.code(segments, nil, exe.Corrections{}))
	delta, err := j.frame(true)
	patchtest.Must(t, err)
	return delta
}

func TestLanesNeverReadEachOther(t *testing.T) {
	for seed := range uint64(8) {
		old := patchtest.Text(seed, 1000)
		next := patchtest.Edit(seed, slices.Concat(old[500:], patchtest.Text(seed+1, 600), old, old, patchtest.Text(seed+1, 600)), 40)
		decodesTo(t, old, next, inLanes(t, old, next, 1+int(seed)))
	}
}

func TestCancellingStopsTheDecoder(t *testing.T) {
	text := patchtest.Text(1, 1000)
	delta := roundTrip(t, nil, text, thorough)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Decode(ctx, unitOf(nil, text), delta); !errors.Is(err, context.Canceled) || errors.Is(err, ErrMalformed) {
		t.Fatalf("got %v", err)
	}
}

func FuzzRoundTrip(f *testing.F) {
	text := patchtest.Text(1, 500)
	f.Add(text, patchtest.Edit(1, text, 5), true)
	f.Add(text, slices.Concat(text[100:], patchtest.Random(1, 300), make([]byte, 99)), false)
	f.Add(patchtest.Library(f, 1), patchtest.Library(f, 2), false)
	f.Fuzz(func(t *testing.T, old, next []byte, modelled bool) {
		o := Options{}
		if modelled {
			o = thorough
		}
		roundTrip(t, old, next, o)
	})
}

func FuzzDecode(f *testing.F) {
	old, next := patchtest.Library(f, 1), patchtest.Library(f, 2)
	f.Add(roundTrip(f, old, next, thorough))
	f.Add(roundTrip(f, old, next, Options{}))
	f.Add(inLanes(f, old, next, 3))
	f.Fuzz(func(t *testing.T, delta []byte) {
		if err := Decode(t.Context(), unitOf(old, next), delta); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatal(err)
		}
	})
}
