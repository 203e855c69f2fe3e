package deflate

import (
	"bufio"
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"testing"

	other "github.com/klauspost/compress/flate"

	"lodestar/internal/content/patch/patchtest"
)

// sample has text, bytes that will be stored, and long runs.
func sample(size int) []byte {
	return slices.Concat(patchtest.Text(1, size/2), patchtest.Random(2, size/8), make([]byte, size/8), patchtest.Text(3, size/4))
}

type flusher interface {
	io.WriteCloser
	Flush() error
}

func compress[W flusher](t testing.TB, open func(io.Writer, int) (W, error), level int, pieces ...[]byte) []byte {
	var out bytes.Buffer
	w, err := open(&out, level)
	patchtest.Must(t, err)
	for i, piece := range pieces {
		if i > 0 {
			patchtest.Must(t, w.Flush())
		}
		_, err = w.Write(piece)
		patchtest.Must(t, err)
	}
	patchtest.Must(t, w.Close())
	return out.Bytes()
}

// roundTrip returns the recipe of the stream at the start of data.
func roundTrip(t *testing.T, data, want []byte) []byte {
	t.Helper()
	var plain, recipe, again bytes.Buffer
	n, err := Unpack(&plain, &recipe, bytes.NewReader(data), 1<<30)
	if err != nil || !bytes.Equal(plain.Bytes(), want) {
		t.Fatalf("inflated %d bytes of %d: %v", plain.Len(), len(want), err)
	}
	err = Pack(&again, &plain, int64(len(want)), bufio.NewReader(bytes.NewReader(recipe.Bytes())))
	if err != nil || !bytes.Equal(again.Bytes(), data[:n]) {
		t.Fatalf("rebuilt %d bytes of %d, or different ones: %v", again.Len(), n, err)
	}
	return recipe.Bytes()
}

func TestKnownWritersCostAFewBytesABlock(t *testing.T) {
	plain := sample(100_000)
	for level := flate.HuffmanOnly; level <= flate.BestCompression; level++ {
		t.Run(fmt.Sprint("go", level), func(t *testing.T) {
			t.Parallel()
			if recipe := roundTrip(t, compress(t, flate.NewWriter, level, plain), plain); len(recipe) > 40 {
				t.Errorf("the recipe has %d bytes", len(recipe))
			}
		})
		if level < 1 {
			continue
		}
		t.Run(fmt.Sprint("gzip", level), func(t *testing.T) {
			t.Parallel()
			gzip := exec.CommandContext(t.Context(), "gzip", "-n", fmt.Sprint(-level))
			gzip.Stdin = bytes.NewReader(plain)
			file, err := gzip.Output()
			patchtest.Must(t, err)
			if recipe := roundTrip(t, file[10:], plain); len(recipe) > 60 {
				t.Errorf("the recipe has %d bytes", len(recipe))
			}
		})
	}
}

func TestSegmentsJoinInMidByte(t *testing.T) {
	plain := slices.Concat(make([]byte, segmentSize-100_000), patchtest.Text(1, 300_000))
	for _, level := range []int{1, 2, 6} {
		if recipe := roundTrip(t, compress(t, flate.NewWriter, level, plain), plain); len(recipe) > 400 {
			t.Errorf("level %d: the recipe has %d bytes", level, len(recipe))
		}
	}
}

func TestUnknownWritersAndFlushesRoundTrip(t *testing.T) {
	plain := sample(12_000)
	for _, level := range []int{1, 5, 9} {
		roundTrip(t, compress(t, other.NewWriter, level, plain), plain)
		roundTrip(t, compress(t, flate.NewWriter, level, plain[:1], nil, plain[1:9000], plain[9000:]), plain)
	}
	roundTrip(t, compress(t, flate.NewWriter, 6), nil)
}

func TestABombStopsAtTheLimit(t *testing.T) {
	bomb := compress(t, flate.NewWriter, 1, make([]byte, 1<<20))
	if _, err := Unpack(io.Discard, nil, bytes.NewReader(bomb), 1<<19); !errors.Is(err, ErrStream) {
		t.Fatalf("got %v", err)
	}
}

func FuzzWhatUnpacksPacks(f *testing.F) {
	for _, level := range []int{-2, 0, 1, 6} {
		f.Add(compress(f, flate.NewWriter, level, sample(600), []byte("abcabcabc")))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := Unpack(io.Discard, nil, bytes.NewReader(data), 1<<16); err != nil {
			return
		}
		var plain bytes.Buffer
		_, err := Unpack(&plain, nil, bytes.NewReader(data), 1<<16)
		patchtest.Must(t, err)
		// Go refuses incomplete codes, which do no harm here.
		if want, err := io.ReadAll(flate.NewReader(bytes.NewReader(data))); err == nil && !bytes.Equal(want, plain.Bytes()) {
			t.Fatal("compress/flate inflates it differently")
		}
		roundTrip(t, data, plain.Bytes())
	})
}

func FuzzPack(f *testing.F) {
	plain := sample(2000)
	for _, stream := range [][]byte{compress(f, other.NewWriter, 5, plain), compress(f, flate.NewWriter, 1, plain[:500], plain[500:])} {
		var recipe bytes.Buffer
		_, err := Unpack(io.Discard, &recipe, bytes.NewReader(stream), 1<<20)
		patchtest.Must(f, err)
		f.Add(recipe.Bytes())
	}
	f.Fuzz(func(t *testing.T, recipe []byte) {
		err := Pack(io.Discard, bytes.NewReader(plain), int64(len(plain)), bufio.NewReader(bytes.NewReader(recipe)))
		if err != nil && !errors.Is(err, ErrRecipe) {
			t.Fatal(err)
		}
	})
}
