package custody

import (
	"maps"
	"slices"
	"testing"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// Relay 2 cannot reach relay 3 or cluster 12, and its restart makes it forget whom it had parked.
func TestARestartedRelayWithTwoDeadLinksServesItsOtherCluster(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 40*mb, repeated(360, 100, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 11, start: 100, end: 110},
		window{a: 2, b: 3, start: 20, end: 30}, window{a: 3, b: 10, start: 40, end: 50}, window{a: 2, b: 12, start: 60, end: 70}))
	net.drop = func(from, to contact.Node, _ bundle.Bundle) bool { return from+to == 5 || from == 12 || to == 12 }
	first, second, fix := net.patch(28*mb), net.patch(45*mb), net.patch(6*mb)
	net.ship(10, net.job("a", message.Routine, first))
	net.ship(12, net.job("a", message.Urgent, second))
	net.runUntil(2.5 * minutesADay)
	net.hosts[2].PowerOff()
	net.hosts[2].Start()
	net.ship(11, net.job("b", message.Routine, fix))
	net.mustArrive(11, fix, 4.5*minutesADay)
}

// Each of the silent clusters wants enough to fill relay 2, and has for two days when the fix is saved.
func TestSilentClustersDoNotFillARelayInTurn(t *testing.T) {
	t.Parallel()
	windows := repeated(360, 40, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 11, start: 100, end: 110},
		window{a: 2, b: 3, start: 20, end: 30}, window{a: 3, b: 10, start: 40, end: 50},
		window{a: 2, b: 12, start: 60, end: 70}, window{a: 2, b: 13, start: 60, end: 70}, window{a: 2, b: 14, start: 60, end: 70})
	wants := map[contact.Node]message.Priority{10: message.Urgent, 12: message.Routine, 13: message.Routine, 14: message.Urgent}
	for _, fault := range []string{"none", "restart", "wipe"} {
		for links, windows := range map[string][]window{"free": windows, "metered": allMetered(windows)} {
			t.Run(fault+"/"+links, func(t *testing.T) {
				const saved, returns = 2*minutesADay + 60, 3 * minutesADay
				net, patches := newNetwork(t, 40*mb, windows), map[contact.Node]message.Patch{}
				net.drop = func(from, to contact.Node, _ bundle.Bundle) bool {
					return (from+to == 5 || max(from, to) >= 12) && net.Now() < minutes(returns)
				}
				for _, cluster := range slices.Sorted(maps.Keys(wants)) {
					patches[cluster] = net.patch(int64(30+cluster) * mb)
					net.ship(cluster, net.job("a", wants[cluster], patches[cluster]))
				}
				if net.runUntil(saved); fault != "none" {
					if net.hosts[2].PowerOff(); fault == "wipe" {
						net.hosts[2].Disk().Wipe()
					}
					net.hosts[2].Start()
				}
				fix := net.patch(6 * mb)
				net.ship(11, net.job("b", message.Bulk, fix))
				net.mustArrive(11, fix, saved+2*360+60)
				for cluster, patch := range patches {
					net.mustArrive(cluster, patch, returns+4*minutesADay)
				}
			})
		}
	}
}
