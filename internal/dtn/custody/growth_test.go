package custody

import (
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/growth"
	"lodestar/internal/protocol/message"
)

// playRelease sends an intent and a patch to every cluster, has each report, and then has a new leader take over.
// Every other cluster is away, and so keeps its work waiting.
func playRelease(t *testing.T, relays, clusters int) {
	var windows []window
	for i := range contact.Node(relays) {
		windows = append(windows, window{a: ground, b: furtherRelays + i, end: 60})
	}
	for i := range contact.Node(clusters) {
		windows = append(windows, window{a: furtherRelays + i/2%contact.Node(relays), b: 10 + i, start: float64(i % 2 * 50), end: 60})
	}
	net := newNetwork(t, 1e9, windows)
	net.runUntil(1)
	patch := net.patch(1000)
	for _, cluster := range net.fleet.Clusters {
		net.ship(cluster.Node, net.job("till", message.Routine, patch))
		net.nodes[ground].Post(message.KindIntent, cluster.Node, "till", []byte("intent"))
		net.nodes[cluster.Node].Post(message.KindReport, ground, "", []byte("report"))
	}
	net.runUntil(5)
	net.nodes[ground].Activate(1, 1000)
	net.runUntil(8)
	for i, cluster := range net.fleet.Clusters {
		if inContact := i%2 == 0; net.has(cluster.Node, patch) != inContact || (net.got(cluster.Node) == "intent") != inContact {
			t.Fatalf("node %d has got %q", cluster.Node, net.got(cluster.Node))
		}
	}
}

func TestAReleaseCostsTheSameForEachSiteOfManyRelaysOrOneHub(t *testing.T) {
	t.Parallel()
	growth.Check(t, fewClusters+5, []string{".", "../fleet", "../flood", "../transfer"}, func(sites int) {
		playRelease(t, sites/4, sites/2)
		playRelease(t, 1, sites)
	})
}
