package lz

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/scratch"
)

// invent records size bytes of made-up tokens in spans of every dialect. Traces with like arguments differ only by the prefix.
func invent(t testing.TB, store *scratch.Store, prefix string, size, longest int) *Trace {
	r, random := NewRecorder(store, 1<<30), rand.New(rand.NewPCG(1, 2))
	_, err := r.Write([]byte(prefix))
	patchtest.Must(t, err)
	r.Forget()
	for span := 0; r.Reach() < size; span++ {
		d := Dialect(span % int(dialects))
		if d == Stored {
			r.Literals(patchtest.Text(uint64(span), 100))
		}
		repeats, afterLiteral := FirstRepeats(d), false
		for end := r.Size() + size/15; d != Stored && r.Size() < end; {
			if random.IntN(3) == 0 {
				r.Literal(byte(random.Uint32()))
				afterLiteral = true
				continue
			}
			length, distance, repeat := 3+random.IntN(longest), uint32(1+random.IntN(r.Reach())), uint8(random.IntN(4))
			if d == LZMA {
				length = min(length, 273)
			}
			if offered := repeats.Offered(d, afterLiteral); repeat > 0 && offered[repeat-1] > 0 {
				distance = offered[repeat-1]
			} else {
				repeat = 0
			}
			if !r.Copy(length, distance, repeat) {
				t.Fatal("a match was refused")
			}
			repeats.Use(d, afterLiteral, distance, repeat)
			afterLiteral = false
		}
		patchtest.Must(t, r.EndSpan(d, 1<<20, d != Stored))
	}
	trace, err := r.Trace()
	patchtest.Must(t, err)
	return trace
}

func matchesOf(trace *Trace) []Match {
	var r matchReader
	r.seek(trace, 0)
	return r.appendBefore(nil, int(trace.Text.Size()))
}

func decode(t testing.TB, store *scratch.Store, code []byte, text scratch.Blob, base *Trace) (*Trace, error) {
	return Decode(t.Context(), store, bufio.NewReader(bytes.NewReader(code)), text, Options{Base: base})
}

func roundTrip(t testing.TB, store *scratch.Store, trace *Trace, o Options) []byte {
	t.Helper()
	var code bytes.Buffer
	_, err := Encode(t.Context(), &code, trace, o)
	patchtest.Must(t, err)
	again, err := decode(t, store, code.Bytes(), trace.Text, o.Base)
	if patchtest.Must(t, err); !slices.Equal(again.Spans, trace.Spans) || !slices.Equal(matchesOf(again), matchesOf(trace)) {
		t.Fatal("other tokens came back")
	}
	return code.Bytes()
}

// The model is part of the patch format. If the sums change, or differ between architectures, patches on their way no longer apply.
func TestTokensComeBackFromTheSameCodeEverywhere(t *testing.T) {
	store := scratch.New("", 1<<30)
	defer store.Close()
	for _, c := range []struct {
		size, longest int
		sum           string
	}{{30_000, 12, "f9442dafae268585"}, {roundSize + segmentSize + 1000, 4000, "b7283241832dbd1b"}} {
		base, trace, sum := invent(t, store, "old", c.size, c.longest), invent(t, store, "longer", c.size, c.longest), sha256.New()
		alone := roundTrip(t, store, trace, Options{Depth: Thorough})
		sum.Write(alone)
		for _, depth := range []Depth{NoFinder, Shallow, Thorough} {
			guided := roundTrip(t, store, trace, Options{Base: base, Depth: depth})
			if sum.Write(guided); len(guided) > len(alone)/2 {
				t.Errorf("at depth %d, %d bytes with a base and %d without", depth, len(guided), len(alone))
			}
		}
		if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != c.sum {
			t.Errorf("the code for %d bytes has the sum %s", c.size, got)
		}
	}
}

func FuzzDecode(f *testing.F) {
	shared := scratch.New("", 1<<20)
	base, trace := invent(f, shared, "old", 3000, 12), invent(f, shared, "longer", 3000, 12)
	for _, depth := range []Depth{NoFinder, Thorough} {
		code := roundTrip(f, shared, trace, Options{Base: base, Depth: depth})
		f.Add(code)
		spans := 1 + int(code[0])
		f.Add(slices.Concat(code[:spans+1+int(code[spans])], binary.AppendUvarint(nil, 2000), patchtest.Random(1, 2000)))
	}
	f.Fuzz(func(t *testing.T, code []byte) {
		got, err := decode(t, scratch.New("", 1<<20), code, trace.Text, base)
		if errors.Is(err, ErrRecipe) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return
		}
		patchtest.Must(t, err)
		for _, m := range matchesOf(got) {
			if span := got.Spans[spanAt(got.Spans, m.At)]; m.End() > span.End || m.At-int(m.Distance) < span.Floor {
				t.Fatalf("%+v is not within %+v", m, span)
			}
		}
	})
}
