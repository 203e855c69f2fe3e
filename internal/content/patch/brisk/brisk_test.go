package brisk

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func roundTrip(t *testing.T, decoder *zstd.Decoder, data []byte) []byte {
	t.Helper()
	frame := Compress(nil, slices.Clip(data))
	if back, err := decoder.DecodeAll(frame, nil); err != nil || !bytes.Equal(back, data) || len(frame) > Bound(len(data)) {
		t.Fatalf("%d bytes took %d, and came back as %d: %v", len(data), len(frame), len(back), err)
	}
	return frame
}

func newDecoder(t testing.TB) *zstd.Decoder {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(decoder.Close)
	return decoder
}

// drawText has stretches that are each of one kind, so that blocks of every kind follow each other.
func drawText(draw *rand.Rand, size int) (text []byte) {
	upTo := func(bits int) int { return 1 + draw.IntN(1<<draw.IntN(bits+1)) }
	for len(text) < size {
		alphabet, literalBits, matchBits, offsets := upTo(10), draw.IntN(19), draw.IntN(19), make([]int, upTo(8))
		for end := len(text) + upTo(20); len(text) < min(end, size); {
			for range upTo(literalBits) - min(len(text), 1) {
				text = append(text, byte(draw.IntN(alphabet)))
			}
			offset := &offsets[draw.IntN(len(offsets))]
			if *offset == 0 || draw.IntN(4) == 0 {
				*offset = min(upTo(positionBits), len(text))
			}
			for range 3 + upTo(matchBits) {
				text = append(text, text[len(text)-*offset])
			}
		}
	}
	return text[:size]
}

func TestDrawnTextsComeBackAndAlwaysGiveOneFrame(t *testing.T) {
	decoder := newDecoder(t)
	sizes := []int{blockSize - 1, blockSize, blockSize + 1, 2 * blockSize, MaxFrame}
	for size := range 2 * margin {
		sizes = append(sizes, size, 30000*size)
	}
	for seed, size := range sizes {
		text := drawText(rand.New(rand.NewPCG(1, uint64(seed))), size)
		if !bytes.Equal(roundTrip(t, decoder, text), Compress(nil, text)) {
			t.Errorf("text %d gave another frame the second time", seed)
		}
	}
}

func TestABlockOfTheMostSequencesComesBack(t *testing.T) {
	draw, words := rand.NewChaCha8([32]byte{}), make([]byte, 4*256)
	_, _ = draw.Read(words)
	sequences := make([]sequence, blockSize/leastMatch)
	text := slices.Clone(words)
	for i := range sequences {
		offset := 4 * (1 + int(draw.Uint64()%256))
		sequences[i], text = sequence{0, leastMatch, uint32(offset) + 3}, append(text, text[len(text)-offset:][:leastMatch]...)
	}
	frame := Compress(nil, words)
	frame[frameHeader] &^= 1
	copy(frame[frameHeader-4:], []byte{byte(len(text)), byte(len(text) >> 8), byte(len(text) >> 16)})
	e := new(encoder)
	block := e.coder.append(e.appendLiterals(nil, nil), sequences)
	header := 1 | kindCompressed<<1 | len(block)<<3
	back, err := newDecoder(t).DecodeAll(slices.Concat(frame, []byte{byte(header), byte(header >> 8), byte(header >> 16)}, block), nil)
	if err != nil || !bytes.Equal(back, text) {
		t.Errorf("%d bytes came back as %d: %v", len(text), len(back), err)
	}
}

func TestAProgramTakesAboutWhatTheLibraryMakesOfIt(t *testing.T) {
	program, err := os.ReadFile(os.Args[0])
	if err != nil {
		t.Fatal(err)
	}
	library, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	if err != nil {
		t.Fatal(err)
	}
	program = program[:min(len(program), MaxFrame)]
	if got, theirs := len(roundTrip(t, newDecoder(t), program)), len(library.EncodeAll(program, nil)); got > theirs+theirs/50 {
		t.Errorf("it takes %d bytes, and the library %d", got, theirs)
	}
}

func FuzzAFrameComesBack(f *testing.F) {
	f.Add(bytes.Repeat([]byte("a frame comes back, "), 9), uint64(1), uint32(0))
	f.Add([]byte{}, uint64(2), uint32(3*blockSize))
	decoder := newDecoder(f)
	f.Fuzz(func(t *testing.T, data []byte, seed uint64, size uint32) {
		roundTrip(t, decoder, append(drawText(rand.New(rand.NewPCG(seed, 0)), int(size%(4*blockSize))), data[:min(len(data), blockSize)]...))
	})
}
