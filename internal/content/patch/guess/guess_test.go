package guess_test

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/content/patch"
	"lodestar/internal/content/patch/guess"
	"lodestar/internal/content/patch/guess/makeup"
	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/protocol/wire"
)

func read(t *testing.T, chunks release.Sink, files map[string][]byte) *release.Manifest {
	t.Helper()
	if files == nil {
		return nil
	}
	dir := t.TempDir()
	for name, data := range files {
		patchtest.Must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	m, err := release.Read(t.Context(), dir, chunks)
	patchtest.Must(t, err)
	return m
}

// table is rows of measurements, which share nothing with those of another seed.
func table(seed uint64) (rows []byte) {
	for row := range slices.Chunk(patchtest.Random(seed, 150_000), 6) {
		rows = fmt.Appendf(rows, "%d.%d,%d.%d,%d.%d\n", row[0], row[1], row[2], row[3], row[4], row[5])
	}
	return rows
}

func TestAGuessIsWithinAFactorOfTwo(t *testing.T) {
	type files = map[string][]byte
	noise, text := patchtest.Random(1, 2<<20), patchtest.Text(2, 1<<20)
	holed := slices.Clone(noise)
	for at := 0; at < len(holed); at += 40_000 {
		copy(holed[at:], patchtest.Random(uint64(at+2), 4000))
	}
	for _, c := range []struct {
		name, largest, why string
		base, target       files
	}{
		{"a first install", "secret", "plain bytes", nil, files{"secret": noise, "notes": text}},
		{"changes in every chunk", "secret", "plain bytes", files{"secret": noise, "notes": text}, files{"secret": holed, "notes": text}},
		{"a file that moved and grew", "b-2", "plain bytes", files{"b-1": noise}, files{"b-2": slices.Concat(patchtest.Random(9, 100_000), noise)}},
		{"a table that was rewritten", "a.csv", "", files{"a.csv": table(1)}, files{"a.csv": table(2)}},
		{"one byte", "a", "", files{"a": {1}}, files{"a": {2}}},
	} {
		t.Run(c.name, func(t *testing.T) {
			chunks := &releasetest.Memory{}
			base, target := read(t, chunks, c.base), read(t, chunks, c.target)
			guessed, largest, err := guess.Patch(t.Context(), target, base, chunks)
			var made bytes.Buffer
			_, makeErr := patch.Make(t.Context(), &made, target, chunks, patch.MakeOptions{Base: base, Effort: patch.Fast})
			patchtest.Must(t, err, makeErr)
			if remote := guessRemotely(t, target, base, chunks); remote != guessed {
				t.Errorf("guessed %d, and %d from a sample", guessed, remote)
			}
			const slack = 100
			if size := int64(made.Len()); guessed > 2*size+slack || guessed < size/2 {
				t.Errorf("guessed %d for %d", guessed, size)
			}
			if c.why != "" && (largest[0].Path != c.largest || !strings.Contains(largest[0].Why, c.why)) {
				t.Errorf("the largest are %v", largest)
			}
		})
	}
}

func TestNothingChangedAndNothingThere(t *testing.T) {
	chunks := &releasetest.Memory{}
	m, empty := read(t, chunks, map[string][]byte{"a": patchtest.Text(1, 100_000)}), read(t, chunks, map[string][]byte{"a": {}})
	for _, pair := range [][2]*release.Manifest{{m, m}, {empty, m}, {empty, nil}} {
		if guessed, largest, err := guess.Patch(t.Context(), pair[0], pair[1], chunks); guessed > 200 || len(largest) > 0 || err != nil {
			t.Errorf("guessed %d, %v, %v", guessed, largest, err)
		}
	}
}

func guessRemotely(t *testing.T, target, base *release.Manifest, chunks release.Source) int64 {
	t.Helper()
	var lacked []uint32
	for position, chunk := range target.Chunks() {
		if base == nil || !slices.Contains(base.Chunks(), chunk) {
			lacked = append(lacked, uint32(position))
		}
	}
	taken, err := guess.Take(target, lacked, chunks)
	sample, decodeErr := wire.Decode[guess.Sample](wire.Encode(taken))
	guessed, guessErr := sample.Patch(t.Context(), target, base, chunks)
	patchtest.Must(t, err, decodeErr, guessErr)
	return guessed
}

func TestASurveyTellsKindsOfBytesApart(t *testing.T) {
	var jar bytes.Buffer
	members, rows := zip.NewWriter(&jar), table(1)
	for i := range 10 {
		member, err := members.Create(fmt.Sprint("table", i))
		patchtest.Must(t, err)
		_, err = member.Write(rows[i*40_000:][:40_000])
		patchtest.Must(t, err)
	}
	patchtest.Must(t, members.Close())
	var weights []byte
	for draw := rand.New(rand.NewPCG(1, 2)); len(weights) < 1<<18; { //nolint:gosec // The seed makes the test repeat.
		weights = binary.LittleEndian.AppendUint32(weights, math.Float32bits(float32(draw.NormFloat64()/50)))
	}
	for kind, data := range map[makeup.Kind][]byte{makeup.Plain: rows, makeup.Archives: jar.Bytes(), makeup.Floats: weights, makeup.Random: patchtest.Random(1, 1<<18)} {
		chunks := &releasetest.Memory{}
		found, err := guess.Survey(t.Context(), read(t, chunks, map[string][]byte{"file": data}), nil, chunks)
		patchtest.Must(t, err)
		if part := found.Makeup.Of(makeup.Part{Changed: 100, Guess: 100})[kind]; found.Makeup == (makeup.Shares{}) || part.Changed < 90 || part.Guess < 90 {
			t.Errorf("bytes of kind %d are taken for %v", kind, found.Makeup)
		}
		if kind == makeup.Floats && found.Bytes > int64(len(data))*9/10 {
			t.Errorf("%d bytes of weights are guessed to take %d", len(data), found.Bytes)
		}
	}
}
