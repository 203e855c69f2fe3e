package lzma

import (
	"bytes"
	"io"
	"slices"
	"testing"

	other "github.com/ulikunitz/xz/lzma"

	"lodestar/internal/content/patch/patchtest"
)

func roundTrip(t testing.TB, text []byte) []byte {
	t.Helper()
	block, again := Compress(nil, text, func() {}), make([]byte, len(text))
	if !Decompress(again, block) || !bytes.Equal(again, text) {
		t.Fatalf("%d bytes did not come back", len(text))
	}
	return block
}

func TestABlockIsAStreamThatAnotherDecoderReads(t *testing.T) {
	words := patchtest.Text(1, 200_000)
	for name, text := range map[string][]byte{
		"one byte": {7},
		"zeros":    make([]byte, 100_000),
		"random":   patchtest.Random(1, 20_000),
		"text":     words,
		"edited":   slices.Concat(words, patchtest.Edit(1, words, 2000)),
		"a whole block, whose end repeats its start": slices.Concat(words, make([]byte, MaxBlock-2*len(words)), words),
	} {
		head := le.AppendUint64(le.AppendUint32([]byte{blockProps}, MaxBlock), uint64(len(text)))
		r, err := other.NewReader(bytes.NewReader(append(head, roundTrip(t, text)...)))
		patchtest.Must(t, err)
		if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, text) {
			t.Errorf("%s: it read %d bytes of %d: %v", name, len(got), len(text), err)
		}
	}
}

func TestAProgramTakesATenthLessThanWithZstd(t *testing.T) {
	program := patchtest.GoProgram(t, "amd64", 0)[:1<<20]
	if ours, zstd := len(roundTrip(t, program)), len(patchtest.Zstd(t, program)); ours > zstd*9/10 {
		t.Errorf("it took %d bytes, and zstd %d", ours, zstd)
	}
}

func TestABlockOfAnotherSizeIsRefused(t *testing.T) {
	text := patchtest.Text(1, 5000)
	block := roundTrip(t, text)
	if Decompress(text[:4000], block) || Decompress(make([]byte, 6000), block) || Decompress(text, block[:len(block)-1]) || Decompress(text, append(block, 0)) {
		t.Error("one passed")
	}
}

func FuzzBlocks(f *testing.F) {
	f.Add(patchtest.Text(1, 500), uint16(3))
	f.Add(roundTrip(f, patchtest.Text(1, 500)), uint16(500))
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		Decompress(make([]byte, size), data)
		roundTrip(t, data)
		roundTrip(t, patchtest.Edit(uint64(size), bytes.Repeat(append(data, 0), 1+int(size%16)), int(size%7)))
	})
}
