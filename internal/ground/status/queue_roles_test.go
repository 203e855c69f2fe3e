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
	t.Parallel()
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

func TestSharedCargoIsShownToAViewerOfAnyClusterThatItServes(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.Submit(lt.Deploy(1, "a", "b"))
	for _, hop := range [][3]contact.Node{{1, relayNode, 2}, {relayNode, 2, 2}, {relayNode, 3, 3}} {
		window := contact.Contact{From: hop[0], To: hop[1], Start: r.began, End: r.began.Add(time.Hour), Rate: 400}
		r.loads = append(r.loads, schedule.Load{Contact: window, Cargo: []schedule.Cargo{{Cluster: hop[2], App: lt.App, Bytes: 77}}})
	}
	for cluster, items := range map[string]int{"a": 1, "b": 1, "c": 0} {
		queue, _ := r.view(viewerOf(lt.App, cluster)).Queue()
		if uplink := queue[0].Cargo; len(uplink) != items || items > 0 && (uplink[0].Cluster != cluster || len(uplink[0].Also) > 0) {
			t.Errorf("a viewer of %s is shown %+v", cluster, uplink)
		}
	}
}
