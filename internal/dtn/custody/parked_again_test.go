package custody

import (
	"testing"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// Relay 2 cannot reach relay 3 or cluster 12, and its restart makes it forget whom it had parked.
func TestARestartedRelayWithTwoDeadLinksServesItsOtherCluster(t *testing.T) {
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
