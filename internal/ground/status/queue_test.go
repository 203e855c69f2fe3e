package status_test

import (
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/schedule"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestTheQueueDatesAnOpenSecondHopByItsCargo(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	load := schedule.Load{
		Contact: contact.Contact{From: relayNode, To: 2, Start: r.began, End: r.began.Add(1000 * time.Hour), Rate: 400},
		Cargo:   []schedule.Cargo{{Cluster: 2, App: lt.App, Bytes: 77}}, Leaves: r.began.Add(500 * time.Hour), Left: r.began.Add(600 * time.Hour),
	}
	r.loads = []schedule.Load{load}
	if queue, err := r.view(lt.Admin).Queue(); err != nil || !queue[0].Next.Equal(load.Leaves) || !queue[0].Clear.Equal(load.Left) {
		t.Errorf("got %+v, and %v", queue, err)
	}
}
