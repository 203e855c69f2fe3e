package status_test

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/schedule"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestTheQueueLeavesOutLinksToOtherClusters(t *testing.T) {
	r := newRelayed(t)
	toC := contact.Contact{From: 1, To: 4, Start: r.began, End: r.began.Add(time.Hour), Rate: 400}
	r.loads = []schedule.Load{{Contact: toC, Cargo: []schedule.Cargo{{Cluster: 4, App: lt.App, Bytes: 77}}}}
	for cluster, links := range map[string]int{"c": 1, "a": 0} {
		viewer := api.Caller{Grants: []api.Grant{{Role: api.Viewer, Clusters: []string{cluster}}}}
		if queue, err := r.view(viewer).Queue(); err != nil || len(queue) != links {
			t.Errorf("a viewer of %s is shown %+v: %v", cluster, queue, err)
		}
	}
}
