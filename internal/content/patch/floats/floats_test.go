package floats

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// bell draws from about a normal distribution, in integers, so that every architecture draws alike.
func bell(random *rand.Rand) (sum int64) {
	for range 12 {
		sum += random.Int64N(1<<20) - 1<<19
	}
	return sum
}

// weights draws rows of differing sizes, each number moved by a percentage of its row's.
func weights(f format, count int, moved int64) (data []byte) {
	random, noise := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(3, 4))
	for i := range count {
		bits := math.Float32bits(float32(math.Ldexp(float64(bell(random)+bell(noise)*moved/100), -24-i/500%3)))
		switch f {
		case single32:
			data = binary.LittleEndian.AppendUint32(data, bits)
		case brain16:
			data = binary.LittleEndian.AppendUint16(data, uint16(bits>>16))
		default:
			data = binary.LittleEndian.AppendUint16(data, uint16(bits>>31<<15|uint32(max(int32(bits<<1>>14)-112<<10, 0))))
		}
	}
	return data
}

func roundTrip(t testing.TB, source, target []byte) []byte {
	t.Helper()
	code, decoded := Encode(source, target), make([]byte, len(target))
	if err := Decode(source, decoded, code); err != nil || !bytes.Equal(decoded, target) {
		t.Fatalf("%d bytes did not come back: %v", len(target), err)
	}
	return code
}

func TestWeightsCostAboutTheirEntropyWhereverTheyLie(t *testing.T) {
	const count = 100_000
	for f, most := range map[format][2]float64{brain16: {10.8, 4.3}, half16: {13.8, 7.3}, single32: {26.8, 20.3}} {
		base, tuned := weights(f, count, 0), weights(f, count, 1)
		// A longer header, and the tensors in another order.
		tuned = slices.Concat([]byte("a name\x00"), tuned[len(tuned)/2:], []byte("odd"), tuned[:len(tuned)/2])
		if !Likely(tuned) {
			t.Errorf("format %d was not recognised", f)
		}
		for i, source := range [][]byte{nil, base} {
			if each := 8 * float64(len(roundTrip(t, source, tuned))) / count; each > most[i]+0.2 {
				t.Errorf("format %d took %.2f bits a number with a source of %d bytes", f, each, len(source))
			}
		}
	}
}

func TestWidenedNumbersCostNoMoreThanNarrowOnes(t *testing.T) {
	narrow := weights(brain16, 50_000, 0)
	var wide []byte
	for pair := range slices.Chunk(narrow, 2) {
		wide = append(wide, 0, 0, pair[0], pair[1])
	}
	if got, want := len(roundTrip(t, nil, wide)), len(roundTrip(t, nil, narrow)); got > want+want/100 {
		t.Errorf("%d bytes, against %d", got, want)
	}
}

func TestOtherDataIsNotTakenForNumbers(t *testing.T) {
	noise := make([]byte, 1<<18)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, data := range [][]byte{noise, make([]byte, 1<<18), []byte(strings.Repeat("The quick brown fox jumps over the lazy dog. ", 6000))} {
		swiftTrip(t, noise, data)
		if roundTrip(t, noise, data); Likely(data) {
			t.Errorf("%q... looks like numbers", data[:8])
		}
	}
}

// The code is part of patch format 2, and the same on every architecture.
func TestTheCodeDoesNotChange(t *testing.T) {
	sum := sha256.New()
	for f := brain16; f < formats; f++ {
		sum.Write(roundTrip(t, nil, weights(f, 20_000, 0)))
		sum.Write(roundTrip(t, weights(f, 20_000, 0), weights(f, 20_000, 3)))
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "7cd6d17baafd0a70" {
		t.Errorf("its hash is %s", got)
	}
}

// FuzzRoundTrip puts any bytes, such as infinities and NaNs, among weights.
func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte{0x80, 0x7f, 0xff, 0xff, 0, 0x80, 0, 0, 1, 0}, uint8(0), uint16(1000))
	f.Add(bytes.Repeat([]byte{0xff}, 99), uint8(2), uint16(4090))
	var pairs [formats - 1][2][]byte
	for i := range pairs {
		pairs[i] = [2][]byte{weights(format(i+1), 5000, 0), weights(format(i+1), 5000, 2)}
	}
	f.Fuzz(func(t *testing.T, odd []byte, kind uint8, at uint16) {
		pair := pairs[int(kind)%len(pairs)]
		source, target := slices.Clone(pair[0]), slices.Clone(pair[1])
		copy([][]byte{source, target}[kind>>7][at%9000:], odd)
		for _, trip := range []func(testing.TB, []byte, []byte) []byte{roundTrip, swiftTrip} {
			trip(t, source, target)
			trip(t, nil, target[:at%9000+uint16(min(len(odd), 1000))])
		}
	})
}

func FuzzDecode(f *testing.F) {
	source := weights(brain16, 5000, 0)
	f.Add(Encode(source, weights(brain16, 5000, 1)))
	f.Add(Encode(nil, weights(single32, 2500, 0)))
	f.Fuzz(func(t *testing.T, code []byte) {
		first, again := make([]byte, len(source)), bytes.Repeat([]byte{0xff}, len(source))
		if Decode(source, first, code) == nil && (Decode(source, again, code) != nil || !bytes.Equal(first, again)) {
			t.Error("the result depends on what the target held")
		}
	})
}
