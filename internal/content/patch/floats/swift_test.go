package floats

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
)

func swiftTrip(t testing.TB, source, target []byte) []byte {
	t.Helper()
	code, decoded := EncodeSwiftly(source, target), make([]byte, len(target))
	if err := DecodeSwift(source, decoded, code); err != nil || !bytes.Equal(decoded, target) {
		t.Fatalf("%d bytes did not come back: %v", len(target), err)
	}
	return code
}

func TestTheSwiftCodeIsAtMostFivePercentLarger(t *testing.T) {
	const count = 400_000
	for f := brain16; f < formats; f++ {
		for _, moved := range []int64{1, 20} {
			tuned := weights(f, count, moved)
			tuned = slices.Concat([]byte("a name\x00"), tuned[len(tuned)/2:], []byte("odd"), tuned[:len(tuned)/2])
			for _, source := range [][]byte{nil, weights(f, count, 0)} {
				more := float64(len(swiftTrip(t, source, tuned)))/float64(len(Encode(source, tuned))) - 1
				if t.Logf("format %d, moved by %d%%, source of %d: %.1f%% more", f, moved, len(source), 100*more); more > 0.05 {
					t.Fail()
				}
			}
		}
	}
}

// The code is part of patch format 3, and the same on every architecture.
func TestTheSwiftCodeDoesNotChange(t *testing.T) {
	sum := sha256.New()
	for f := brain16; f < formats; f++ {
		sum.Write(swiftTrip(t, nil, weights(f, 20_000, 0)))
		sum.Write(swiftTrip(t, weights(f, 20_000, 0), weights(f, 20_000, 3)))
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "fac665c3a8861df8" {
		t.Errorf("its hash is %s", got)
	}
}

func FuzzDecodeSwift(f *testing.F) {
	source := weights(brain16, 5000, 0)
	f.Add(EncodeSwiftly(source, weights(brain16, 5000, 1)))
	f.Add(EncodeSwiftly(nil, weights(single32, 2500, 0)))
	f.Fuzz(func(t *testing.T, code []byte) {
		first, again := make([]byte, len(source)), bytes.Repeat([]byte{0xff}, len(source))
		if DecodeSwift(source, first, code) == nil && (DecodeSwift(source, again, code) != nil || !bytes.Equal(first, again)) {
			t.Error("the result depends on what the target held")
		}
	})
}

func BenchmarkCoders(b *testing.B) {
	const count = 4 << 20
	tuned := weights(brain16, count, 1)
	for name, source := range map[string][]byte{"install": nil, "tuned": weights(brain16, count, 0)} {
		out, code, swift := make([]byte, len(tuned)), Encode(source, tuned), EncodeSwiftly(source, tuned)
		for work, run := range map[string]func(){
			"encode": func() { Encode(source, tuned) }, "decode": func() { _ = Decode(source, out, code) },
			"encode swiftly": func() { EncodeSwiftly(source, tuned) }, "decode swift": func() { _ = DecodeSwift(source, out, swift) },
		} {
			b.Run(name+"/"+work, func(b *testing.B) {
				for b.SetBytes(int64(len(tuned))); b.Loop(); {
					run()
				}
			})
		}
	}
}
