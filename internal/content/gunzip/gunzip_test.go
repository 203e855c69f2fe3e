package gunzip

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	other "github.com/klauspost/compress/gzip"
)

func inflate(stream io.Reader) ([]byte, error) {
	r := NewReader(stream)
	defer r.Close()
	return io.ReadAll(r)
}

func packed(data []byte, level int, header gzip.Header) []byte {
	var out bytes.Buffer
	w, _ := gzip.NewWriterLevel(&out, level)
	w.Header = header
	_, _ = w.Write(data)
	_ = w.Close()
	return out.Bytes()
}

// mixed has text, noise, short patterns, copies from far back, and streams within the stream, whose blocks mislead a guess.
func mixed(seed uint64, size int) (data []byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	for len(data) < size {
		part := make([]byte, 1+random.IntN(min(size, 200_000)))
		kind := random.IntN(8)
		for i := range part {
			part[i] = byte(random.ExpFloat64() * []float64{1, 8, 4000}[kind%3])
		}
		switch kind {
		case 3:
			part = bytes.Repeat(part[:min(len(part), 1+random.IntN(12))], random.IntN(20_000))
		case 4:
			part = packed(part, gzip.BestSpeed, gzip.Header{})
		case 6:
			part = slices.Clone(data[max(0, len(data)-windowSize):])
		}
		data = append(data, part...)
	}
	return data
}

func TestItGivesWhatWasCompressed(t *testing.T) {
	data, small := mixed(1, 5<<20), []byte("a short text, with fixed codes")
	var flushed bytes.Buffer
	w := other.NewWriter(&flushed)
	for part := range slices.Chunk(data, 70_001) {
		_, _ = w.Write(part)
		_ = w.Flush()
	}
	_ = w.Close()
	zeros, quick := make([]byte, 3*outputSize), packed(data, gzip.BestSpeed, gzip.Header{})
	long := gzip.Header{Name: strings.Repeat("n", 511), Comment: strings.Repeat("c", 511), Extra: make([]byte, 0xffff)}
	for name, c := range map[string][2][]byte{
		"quick":                  {quick, data},
		"default":                {packed(data, gzip.DefaultCompression, gzip.Header{}), data},
		"stored":                 {packed(quick, gzip.NoCompression, gzip.Header{}), quick},
		"no matches":             {packed(data, gzip.HuffmanOnly, gzip.Header{}), data},
		"flushed":                {flushed.Bytes(), data},
		"empty":                  {packed(nil, 6, gzip.Header{}), nil},
		"more than outputs hold": {slices.Concat(quick, packed(zeros, 1, gzip.Header{}), quick), slices.Concat(data, zeros, data)},
		"long headers":           {bytes.Repeat(packed(small, 6, long), 20), bytes.Repeat(small, 20)},
		"many members":           {bytes.Repeat(packed(small, 6, gzip.Header{}), 25_000), bytes.Repeat(small, 25_000)},
	} {
		if got, err := inflate(bytes.NewReader(c[0])); err != nil || !bytes.Equal(got, c[1]) {
			t.Errorf("%s: %d bytes of %d: %v", name, len(got), len(c[1]), err)
		}
	}
}

func TestAGuessFindsABlockAndDecodesItsPiece(t *testing.T) {
	var text []byte
	for random := rand.New(rand.NewPCG(1, 1)); len(text) < 3<<20; {
		text = fmt.Appendln(text, "line", random.Uint32())
	}
	stream := packed(text, gzip.BestSpeed, gzip.Header{})
	p := &piece{data: stream[pieceSize:], limit: 8 * pieceSize / 2, guessed: make(chan struct{})}
	if p.makeGuess(); p.guess == nil {
		t.Fatal("it found no block")
	}
	d := &decoder{in: stream, out: newOutput()}
	if d.run(8*pieceSize + p.began); d.stage != atBlock || d.at != 8*pieceSize+p.began || p.guess.at < p.limit {
		t.Errorf("it began at %d and came to %d, and the stream is at %d", p.began, p.guess.at, d.at-8*pieceSize)
	}
}

func TestAStreamMayEndAnywhereInAPiece(t *testing.T) {
	member := func(size int) []byte { return packed(nil, 6, gzip.Header{Extra: make([]byte, size)}) }
	for _, edge := range []int{pieceSize, pieceSize + overlap} {
		for size := edge - 12; size <= edge+12; size++ {
			stream := bytes.Repeat(member(20_000), size/20_000-1)
			stream = append(stream, member(size-len(stream)-len(member(1))+1)...)
			if _, err := inflate(bytes.NewReader(stream)); err != nil || len(stream) != size {
				t.Errorf("of %d bytes: %v", len(stream), err)
			}
		}
	}
}

func TestDamageIsAnError(t *testing.T) {
	stream, random := packed(mixed(2, 3<<20), gzip.BestSpeed, gzip.Header{}), rand.New(rand.NewPCG(3, 3))
	for range 6 {
		at, flipped := 10+random.IntN(len(stream)-10), slices.Clone(stream)
		flipped[at] ^= 0xff
		for name, damaged := range map[string][]byte{"cut": stream[:at], "changed": flipped} {
			if _, err := inflate(bytes.NewReader(damaged)); err == nil {
				t.Errorf("%s at %d, it passes", name, at)
			}
		}
	}
	for name, damaged := range map[string][]byte{"empty": nil, "with no size": stream[:len(stream)-1], "with more after it": append(slices.Clone(stream), 0)} {
		if _, err := inflate(bytes.NewReader(damaged)); err == nil {
			t.Errorf("%s, it passes", name)
		}
	}
	failure := errors.New("the disk failed")
	if _, err := inflate(io.MultiReader(bytes.NewReader(stream[:len(stream)/2]), iotest.ErrReader(failure))); !errors.Is(err, failure) {
		t.Errorf("it gave %v", err)
	}
	left := NewReader(bytes.NewReader(bytes.Repeat(stream, 10)))
	if _, err := left.Read(make([]byte, 1)); err != nil || left.Close() != nil {
		t.Error(err)
	}
}

// FuzzItReadsWhatTheStandardLibraryDoes also decodes from wherever a guess would, which must not panic.
func FuzzItReadsWhatTheStandardLibraryDoes(f *testing.F) {
	for level := range 4 {
		f.Add(packed(mixed(uint64(level), 600), 3*level, gzip.Header{Name: "name"}))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		d := &decoder{in: append(slices.Clone(stream), make([]byte, overlap)...), out: newOutput()}
		if _, found := d.seek(8 * len(stream)); found {
			d.run(8 * len(stream))
		}
		outputs.Put(d.out)
		got, err := inflate(bytes.NewReader(stream))
		if err != nil && strings.Contains(err.Error(), "runtime error") {
			t.Fatal(err)
		}
		standard, refusal := gzip.NewReader(bytes.NewReader(stream))
		if refusal != nil {
			return
		}
		if want, refusal := io.ReadAll(standard); refusal == nil && (err != nil || !bytes.Equal(got, want)) {
			t.Errorf("it gave %d bytes, and not %d: %v", len(got), len(want), err)
		}
	})
}

// agree fails unless both readers refuse a stream, or both give the same.
func agree(t *testing.T, stream []byte) {
	got, err := inflate(bytes.NewReader(stream))
	var want []byte
	standard, refusal := gzip.NewReader(bytes.NewReader(stream))
	if refusal == nil {
		want, refusal = io.ReadAll(standard)
	}
	if (err == nil) != (refusal == nil) || err == nil && !bytes.Equal(got, want) || strings.Contains(fmt.Sprint(err), "runtime error") {
		t.Errorf("it gave %d bytes and %v, and the standard library %d and %v", len(got), err, len(want), refusal)
	}
}

// FuzzAcrossPieces puts the edge of a piece within a short stream, so that a guess begins there.
func FuzzAcrossPieces(f *testing.F) {
	for level := range 4 {
		var flushed bytes.Buffer
		w, _ := other.NewWriterLevel(&flushed, 3*level)
		for part := range slices.Chunk(mixed(uint64(level), 3000)[:3000], 700) {
			_, _ = w.Write(part)
			_ = w.Flush()
		}
		_ = w.Close()
		f.Add(flushed.Bytes(), uint16(100))
	}
	member := func(size int) []byte { return packed(nil, 6, gzip.Header{Extra: make([]byte, size)}) }
	const padding = 60_000
	framing, lead := len(member(1))-1, bytes.Repeat(member(padding), pieceSize/padding)
	tail := slices.Concat(member(padding), member(padding))
	f.Fuzz(func(t *testing.T, stream []byte, before uint16) {
		edge := int(before) % min(len(stream)+1, 10_000)
		agree(t, slices.Concat(lead, member(pieceSize-len(lead)-framing-edge), stream, tail))
	})
}

// FuzzLongStreams draws a stream of several pieces, and may change or cut it.
func FuzzLongStreams(f *testing.F) {
	f.Add(uint64(1), uint32(0), uint8(0))
	f.Fuzz(func(t *testing.T, seed uint64, at uint32, change uint8) {
		random := rand.New(rand.NewPCG(seed, 1))
		var stream bytes.Buffer
		for stream.Len() < 2*pieceSize+overlap {
			var w interface {
				io.WriteCloser
				Flush() error
			}
			level := random.IntN(9) - 2
			if random.IntN(2) == 0 {
				w, _ = gzip.NewWriterLevel(&stream, level)
			} else {
				w, _ = other.NewWriterLevel(&stream, level)
			}
			for part := range slices.Chunk(mixed(random.Uint64(), 1<<(10+random.IntN(12))), 1<<(10+random.IntN(14))) {
				_, _ = w.Write(part)
				_ = w.Flush()
			}
			_ = w.Close()
		}
		data := stream.Bytes()
		agree(t, data)
		data[int(at)*4099%len(data)] ^= change
		agree(t, data)
		agree(t, data[:int(at)*4099%len(data)])
	})
}
