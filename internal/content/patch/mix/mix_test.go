package mix

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

func TestSquashIsTheLogisticFunction(t *testing.T) {
	for x := -maxLogit; x <= maxLogit; x++ {
		got, want := squashed[x+maxLogit], 65536/(1+math.Exp(-float64(x)/256))
		if got < 1 || got > 65535 || math.Abs(float64(got)-want) > 1.5 {
			t.Fatalf("squash(%d) is %d, not %.1f", x, got, want)
		}
	}
}

func codeAll(c *Coder, values []int) []int {
	numbers, coded, previous := c.NewNumbers(2), make([]int, len(values)), 0
	for i, v := range values {
		coded[i] = numbers.Int(i%2, v, previous, i%3)
		previous = coded[i]
	}
	return coded
}

func TestNumbersRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var arena offheap.Arena
		defer arena.Free()
		values := rapid.SliceOf(rapid.IntRange(1-1<<36, 1<<36-1)).Draw(t, "values")
		v := version.Number(rapid.IntRange(1, 2).Draw(t, "version"))
		encoder := NewEncoder(&arena, MinTableBits).For(v)
		codeAll(encoder, values)
		decoder := NewDecoder(&arena, MinTableBits, encoder.Finish()).For(v)
		if got := codeAll(decoder, make([]int, len(values))); !slices.Equal(got, values) || decoder.Overrun() {
			t.Fatalf("got %v, overrun %v", got, decoder.Overrun())
		}
	})
}

func TestAPatternCostsAlmostNothing(t *testing.T) {
	var arena offheap.Arena
	defer arena.Free()
	encoder := NewEncoder(&arena, MinTableBits)
	codeAll(encoder, slices.Repeat([]int{70000, -3, 12, 0, 999, 5}, 2000))
	if size := len(encoder.Finish()); size > 60 {
		t.Fatalf("12,000 numbers took %d bytes", size)
	}
}
