package link_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

// A computer that is short of processor drops datagrams by the hundred, the tail's status and its answer among them.
func TestATrunkMendsTheEndOfATransferWithinSeconds(t *testing.T) {
	t.Parallel()
	took := overTrunk(t, 200, 20, lossy(0.1, 30))
	if slow := took[len(took)*99/100-1]; slow > 15*time.Second {
		t.Errorf("one transfer in a hundred takes %v or more", slow)
	}
}

func TestRepeatsThatATrunkLosesInARowAreNotSpreadOverMinutes(t *testing.T) {
	t.Parallel()
	if took := overTrunk(t, 10, 400, lossy(0.3, 300)); slices.Max(took) > 30*time.Second {
		t.Errorf("the transfers take %v", took)
	}
}

// overTrunk gives the sorted times of some transfers at a gigabit, with no delay.
func overTrunk(t *testing.T, trials uint64, pieces int, weather emulator.Weather) (took []time.Duration) {
	const trunk = 125_000_000
	plan := contact.Schedule{Contacts: slices.Concat(oneWay(ground, relay, 0, time.Hour, trunk, 0), oneWay(relay, ground, 0, time.Hour, trunk, 0))}
	for seed := range trials {
		r := newRig(t, seed, plan, weather)
		from, to := r.pair()
		r.Run(30 * time.Second)
		from.send(relay, link.Routine, pieces, piece)
		began := r.Now()
		if !r.RunUntil(20*time.Minute, func() bool { return len(to.received) == pieces }) {
			t.Fatalf("seed %d: %d of %d pieces came", seed, len(to.received), pieces)
		}
		took = append(took, slices.Max(slices.Collect(maps.Values(to.received)))-began)
	}
	slices.Sort(took)
	return took
}
