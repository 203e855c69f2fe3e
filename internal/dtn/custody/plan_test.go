package custody

import (
	"bytes"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestARestoredGroundGetsTheNewerPlanBack(t *testing.T) {
	const relay, cluster, away contact.Node = 2, 10, 11
	often := repeated(10, 40, window{a: ground, b: relay, start: 1, end: 4}, window{a: relay, b: cluster, start: 5, end: 8})
	windows := append(often, window{a: relay, b: away, start: 150, end: 155}, window{a: relay, b: away, start: 250, end: 255})
	net := newNetwork(t, 100e6, windows)
	backup := net.nodes[ground].Charter()
	publish := func(version uint64, plan []byte) {
		charter := backup
		charter.Version, charter.Plan = version, plan
		net.nodes[ground].Post(message.KindCharter, message.Everyone, "", wire.Encode(charter))
	}
	expect := func(minute float64, version uint64, plan *contact.Plan, nodes ...contact.Node) {
		t.Helper()
		net.runUntil(minute)
		for _, node := range nodes {
			if n := net.nodes[node]; n.Charter().Version != version || !bytes.Equal(n.Plan().Encode(), plan.Encode()) {
				t.Errorf("at minute %v node %d has charter %d, and %d contacts", minute, node, n.Charter().Version, len(n.Plan().Schedule().Contacts))
			}
		}
	}
	newer := planOf(t, append(windows, window{a: ground, b: relay, start: 900, end: 910}))
	publish(2, newer.Encode())
	expect(29, 2, newer, ground, relay, cluster)

	net.hosts[ground].Kill()
	net.hosts[ground].Disk().Wipe()
	net.hosts[ground].Start()
	publish(1000, backup.InheritedPlan())
	expect(69, 1000, newer, ground, relay, cluster)

	// It outlasts restarts, and reaches a site that had missed it.
	for _, node := range []contact.Node{ground, relay, cluster} {
		net.hosts[node].Kill()
		net.hosts[node].Start()
	}
	expect(179, 1000, newer, ground, relay, cluster, away)

	publish(1001, backup.Plan) // as an operator has applied it
	expect(279, 1001, planOf(t, windows), ground, relay, cluster, away)
}
