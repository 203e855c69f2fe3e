package udp

import (
	"slices"
	"testing"

	"lodestar/internal/dtn/contact"
)

func TestAnAwaitedNeighbourIsHeardFirstAndEachInOrder(t *testing.T) {
	const neighbours, each = 100, 3 * heardInASlice / 2
	var q inbound
	places := 0
	for count := range each {
		for from := range contact.Node(neighbours) {
			if q.add(from, waiting{cost: int64(from)*each + int64(count)}) {
				places++
			}
		}
	}
	if places != mostPlaces {
		t.Fatalf("they have %d places", places)
	}
	heard := map[int64][]int64{}
	for slice := 0; slice < places; slice++ {
		some, more := q.take([]contact.Node{neighbours - 1})
		if more {
			places++
		}
		for _, w := range some {
			heard[w.cost/each] = append(heard[w.cost/each], w.cost)
		}
		if awaited := len(heard[neighbours-1]); awaited != min(each, (slice+1)*heardInASlice/2) || len(some) > heardInASlice {
			t.Fatalf("slice %d has %d arrivals, and %d of the awaited neighbour's are heard", slice, len(some), awaited)
		}
	}
	for from := range int64(neighbours) {
		if len(heard[from]) != each || !slices.IsSorted(heard[from]) {
			t.Errorf("from %d came %v", from, heard[from])
		}
	}
	if !q.add(0, waiting{}) {
		t.Error("the loop is not called again")
	}
}
