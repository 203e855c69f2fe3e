package link_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
)

// A computer that is short of processor drops datagrams by the hundred, the tail's status and its answer among them.
func TestATrunkMendsTheEndOfATransferWithinSeconds(t *testing.T) {
	t.Parallel()
	const pieces, trunk = 20, 125_000_000
	plan := contact.Schedule{Contacts: slices.Concat(oneWay(ground, relay, 0, time.Hour, trunk, 0), oneWay(relay, ground, 0, time.Hour, trunk, 0))}
	var took []time.Duration
	for seed := range uint64(200) {
		r := newRig(t, seed, plan, lossy(0.1, 30))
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
	if slow := took[len(took)*99/100-1]; slow > 15*time.Second {
		t.Errorf("one transfer in a hundred takes %v or more", slow)
	}
}
