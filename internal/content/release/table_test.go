package release

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASetAgreesWithAMap(t *testing.T) {
	random, set, naive := rand.New(rand.NewPCG(1, 1)), SetOf(), map[Chunk]bool{}
	for range 300 {
		var chunks, want []Chunk
		for range random.IntN(20) {
			chunk := Chunk{Sum: [32]byte{31: byte(random.Uint32())}, Size: random.Uint32N(10)}
			if set.Has(chunk) != naive[chunk] && !slices.Contains(chunks, chunk) {
				t.Fatalf("it is wrong about %v", chunk)
			} else if !naive[chunk] {
				naive[chunk], want = true, append(want, chunk)
			}
			chunks = append(chunks, chunk)
		}
		given := slices.Clone(chunks)
		got := AddNew(set, chunks)
		if !slices.Equal(got, want) {
			t.Fatalf("%d of %d were new, and not %d", len(got), len(chunks), len(want))
		}
		clear(got)
		if !slices.Equal(chunks, given) {
			t.Fatal("a change to the result reached the list that was given")
		}
	}
	if all := slices.Collect(set.All()); len(all) != len(naive) {
		t.Errorf("it has %d, and not %d", len(all), len(naive))
	}
}

func TestALargeFileWeighsAsMuchAsManySmallOnes(t *testing.T) {
	m, err := New([]Entry{{Path: "model", Chunks: slices.Repeat([]Chunk{{Size: MinChunk}}, 4001)}})
	if err != nil || m.Weight() != 1001 {
		t.Errorf("it weighs %d: %v", m.Weight(), err)
	}
}
