package delta

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
)

var swiftly = Options{Rough: true}

func TestSwiftSizes(t *testing.T) {
	noise := patchtest.Random(1, 3<<20)
	scattered := slices.Clone(noise)
	for at := 0; at < len(scattered); at += 50 {
		scattered[at]++
	}
	for name, c := range map[string]struct {
		old, next []byte
		most      int
	}{
		"nothing":                    {nil, nil, 20},
		"no change":                  {noise, noise, 100},
		"halves that change places":  {noise, slices.Concat(noise[1<<20+3:], noise[:1<<20+3]), 150},
		"new bytes between old ones": {noise, slices.Concat(noise[:999], patchtest.Random(2, 100_000), noise[999:]), 100_200},
		"an edit in every 50 bytes":  {noise, scattered, 300},
		"more than a block":          {nil, slices.Repeat(noise[:1000], 10_000), 5000},
	} {
		if delta := roundTrip(t, c.old, c.next, swiftly); len(delta) > c.most || !isSwift(delta) {
			t.Errorf("%s took %d bytes", name, len(delta))
		}
	}
}

func TestSwiftPredictsAddresses(t *testing.T) {
	for _, arch := range []string{"amd64", "arm64"} {
		old, next := patchtest.GoProgram(t, arch, 1), patchtest.GoProgram(t, arch, 2)
		if predicted, plain := roundTrip(t, old, next, swiftly), roundTrip(t, old, next, Options{Rough: true, Raw: true}); len(predicted) >= len(plain) {
			t.Errorf("%s took %d bytes, and %d with no prediction", arch, len(predicted), len(plain))
		}
	}
}

func TestAnEarlierFormatHasNoSwiftDeltas(t *testing.T) {
	old, next := patchtest.Library(t, 1), patchtest.Library(t, 2)
	u := unitOf(old, next)
	u.Version = version.Second
	if err := Decode(t.Context(), u, roundTrip(t, old, next, swiftly)); !errors.Is(err, ErrMalformed) {
		t.Errorf("decoding one gave %v", err)
	}
	var delta bytes.Buffer
	if _, err := Encode(t.Context(), &delta, u, swiftly); err != nil || isSwift(delta.Bytes()) {
		t.Errorf("one was made: %v", err)
	}
}

func framed(t testing.TB, room byte, s streams) []byte {
	t.Helper()
	var arena offheap.Arena
	defer arena.Free()
	delta := bytes.NewBuffer([]byte{room, swiftExecutables})
	_, err := s.write(delta, func(raw []byte) ([]byte, error) { return compress(&arena, raw, zstd.SpeedDefault, streamBlock) })
	patchtest.Must(t, err)
	return delta.Bytes()
}

func TestSwiftStreamsKeepToTheRoomThatTheyDeclare(t *testing.T) {
	text := patchtest.Text(1, 10_000)
	padded := func(padding int) streams {
		return streams{streamPrologue: make([]byte, 2+padding), streamLiterals: text}
	}
	decodesTo(t, nil, text, framed(t, roomFor(1002), padded(1000)))
	for _, delta := range [][]byte{framed(t, roomFor(500), padded(1000)), framed(t, roomFor(1<<20), padded(1<<19))} {
		if err := Decode(t.Context(), unitOf(nil, text), delta); !errors.Is(err, ErrMalformed) {
			t.Errorf("got %v", err)
		}
	}
}

// FuzzSwiftStreams changes what is inside the frames, which a change to their bytes seldom survives.
func FuzzSwiftStreams(f *testing.F) {
	old, next := patchtest.Library(f, 1), patchtest.Library(f, 2)
	var arena offheap.Arena
	s, err := readStreams(version.Newest, roundTrip(f, old, next, swiftly)[2:], &arena, 1<<20, make([]byte, len(next)), func() {})
	patchtest.Must(f, err)
	f.Add(s[0], s[1], s[2], s[3], s[4], s[5], s[6])
	f.Fuzz(func(t *testing.T, prologue, gaps, offsets, lengths, skips, edits, literals []byte) {
		delta := framed(t, roomFor(1<<20), streams{prologue, gaps, offsets, lengths, skips, edits, literals})
		if err := Decode(t.Context(), unitOf(old, next), delta); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatal(err)
		}
	})
}

func TestOnlyFormatFourReadsLZMA(t *testing.T) {
	text := patchtest.Text(1, 50_000)
	dense := roundTrip(t, nil, text, Options{Rough: true, Dense: true})
	if plain := roundTrip(t, nil, text, swiftly); len(dense) >= len(plain) {
		t.Errorf("it took %d bytes, and zstd %d", len(dense), len(plain))
	}
	u := unitOf(nil, text)
	u.Version = version.Third
	if err := Decode(t.Context(), u, dense); !errors.Is(err, ErrMalformed) {
		t.Errorf("format 3 gave %v", err)
	}
}
