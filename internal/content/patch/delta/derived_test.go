package delta

import (
	"bytes"
	"flag"
	"os"
	"slices"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
)

var best = Options{Thorough: true, Modelled: Unlimited, Cores: 4}

// Makes the stored deltas anew. Off because that would hide a change of format; use it only while the newest
// format is unreleased. Its gain was not measured, and no journal entry covers it.
var update = flag.Bool("update", false, "rewrite the stored deltas of the newest format, which must not be released yet")

// If this fails, the format has changed, and needs a new Version.
func TestStoredDeltasStillDecode(t *testing.T) {
	t.Parallel()
	for _, name := range patchtest.Programs {
		old, next, path := patchtest.Program(t, name, 1), patchtest.Program(t, name, 2), "testdata/"+name+"2.delta"
		if *update {
			patchtest.Must(t, os.WriteFile(path, roundTrip(t, old, next, best), 0o644))
		}
		delta, err := os.ReadFile(path)
		patchtest.Must(t, err)
		decodesTo(t, old, next, delta)
	}
}

func TestDerivingTablesMakesADeltaSmaller(t *testing.T) {
	t.Parallel()
	for _, name := range patchtest.Programs {
		old, next := patchtest.Program(t, name, 1), patchtest.Program(t, name, 2)
		var earlier bytes.Buffer
		u := unitOf(old, next)
		u.Version = version.Second
		_, err := Encode(t.Context(), &earlier, u, best)
		patchtest.Must(t, err)
		if size := len(roundTrip(t, old, next, best)); size > earlier.Len()*17/20 {
			t.Errorf("%s takes %d bytes, and %d in format 2", name, size, earlier.Len())
		}
	}
}

// The bytes before a lane travel as they are, and must not have their jumps put back first.
func TestTablesAreDerivedAcrossLanes(t *testing.T) {
	t.Parallel()
	program, text := patchtest.Program(t, "go-amd64-", 2), patchtest.Text(1, 270_000)
	files := [][]byte{text[:len(text)/2], program, text[len(text)/2:]}
	u := Unit{Version: version.Newest, Data: slices.Concat(files...), Targets: []int{len(files[0]), len(files[1]), len(files[2])}}
	var delta bytes.Buffer
	_, err := Encode(t.Context(), &delta, u, Options{Thorough: true, Modelled: len(u.Data), Cores: 2})
	clear(u.Data)
	patchtest.Must(t, err, Decode(t.Context(), u, delta.Bytes()))
	if _, derives := tableBitsOf(delta.Bytes()[1]); !derives || delta.Bytes()[1]>>5 != 1 || !bytes.Equal(u.Data, slices.Concat(files...)) {
		t.Fatalf("a delta that starts %x does not give the targets in two lanes", delta.Bytes()[:2])
	}
}
