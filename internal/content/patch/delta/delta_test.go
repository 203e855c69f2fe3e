package delta

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/content/patch/elf64"
	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
)

func unitOf(old, next []byte) Unit {
	return Unit{Version: version.Newest, Data: slices.Concat(old, next), Sources: []int{len(old)}, Targets: []int{len(next)}}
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
	var delta bytes.Buffer
	_, err := Encode(t.Context(), &delta, unitOf(old, next), o)
	patchtest.Must(t, err)
	decodesTo(t, old, next, delta.Bytes())
	return delta.Bytes()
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
	if a := align(t.Context(), &arena, unitOf(old, next), false, Options{Modelled: 1000}); a.work.edits > a.maxEdits || a.work.literals > 8 {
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
	segments := match.NewFinder(&arena, u.Data, len(old), searchOptions(u, thorough)).Find(ranges)
	patchtest.Must(t, j.code(segments, nil, exe.Corrections{}))
	var delta bytes.Buffer
	patchtest.Must(t, j.frame(&delta, zstd.SpeedBestCompression))
	return delta.Bytes()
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
	f.Add(patchtest.Program(f, "throwing", 1), patchtest.Program(f, "throwing", 2), true)
	f.Fuzz(func(t *testing.T, old, next []byte, modelled bool) {
		o := Options{}
		if modelled {
			o = thorough
		}
		roundTrip(t, old, next, o)
		roundTrip(t, old, next, Options{Rough: true, Raw: modelled})
	})
}

func FuzzDecode(f *testing.F) {
	old, next := patchtest.Library(f, 1), patchtest.Library(f, 2)
	f.Add(roundTrip(f, old, next, thorough))
	f.Add(roundTrip(f, old, next, Options{}))
	f.Add(inLanes(f, old, next, 3))
	f.Add(roundTrip(f, old, next, swiftly))
	f.Fuzz(func(t *testing.T, delta []byte) {
		if err := Decode(t.Context(), unitOf(old, next), delta); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatal(err)
		}
	})
}

func TestAFileThatCannotBeRestoredStillHasItsAddressesPredicted(t *testing.T) {
	// A wrong length in the table of frames makes its entries overlap.
	spoilt := func(n int) []byte {
		file := patchtest.Library(t, n)
		for seed := uint64(0); ; seed++ {
			noisy, noise := slices.Clone(file), patchtest.Random(seed, 3)
			frames := elf64.Parse(version.Newest, bytes.NewReader(file), int64(len(file))).Section(".eh_frame")
			copy(noisy[frames.Offset+int64(noise[0])&^3:], []byte{noise[1] & 15, 0, 0, 0})
			if fixes, _ := normalize(unitOf(nil, noisy)); len(fixes) > 0 {
				return noisy
			} else if seed > 10_000 {
				t.Fatal("no file needs a fix")
			}
		}
	}
	old := patchtest.Library(t, 1)
	sound := len(roundTrip(t, old, patchtest.Library(t, 2), thorough))
	if delta := roundTrip(t, old, spoilt(2), thorough); delta[0]&flagExecutables == 0 || len(delta) > 2*sound {
		t.Fatalf("it took %d bytes, and a sound file %d", len(delta), sound)
	}
}

func TestChangesThatFilesShareAreNotSplitBetweenLanes(t *testing.T) {
	old, added := patchtest.Random(1, 3<<20), patchtest.Random(2, 600_000)
	for i := range added {
		added[i] &= 15
	}
	var arena offheap.Arena
	defer arena.Free()
	o := Options{Thorough: true, Modelled: Unlimited, Cores: 4}
	if a := align(t.Context(), &arena, unitOf(old, slices.Concat(added, old)), false, o); len(a.lanes) != 2 {
		t.Errorf("new bytes that occur once take %d lanes", len(a.lanes))
	}
	if a := align(t.Context(), &arena, unitOf(old, slices.Concat(added, old, added)), false, o); len(a.lanes) != 1 {
		t.Errorf("new bytes that occur twice take %d lanes", len(a.lanes))
	}
}
