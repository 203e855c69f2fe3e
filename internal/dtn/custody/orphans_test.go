package custody

import (
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// changeLeaderAfter sends a patch over an idle link that is always open, loses some bundles until the ground's leader changes, and gives it a few minutes more.
func changeLeaderAfter(t *testing.T, delay time.Duration, lost func(from contact.Node, b bundle.Bundle) bool) (*network, message.Patch) {
	net := newNetwork(t, ample, []window{{a: 1, b: 10, start: 1, end: minutesADay, delay: delay}})
	net.runUntil(20)
	first, patch := net.patch(mb/4), net.patch(mb)
	net.ship(10, net.job("a", message.Urgent, first)) // so that the neighbour has just sent an inventory
	net.runUntil(22)
	net.drop = func(from, _ contact.Node, b bundle.Bundle) bool { return lost(from, b) }
	net.ship(10, net.job("b", message.Urgent, patch))
	net.runUntil(22.25)
	net.drop = func(_, _ contact.Node, _ bundle.Bundle) bool { return false }
	net.nodes[ground].Activate(1, 99)
	radio := net.radios[ground]
	radio.user.Opened(10, *radio.open[10]) // as a real link tells each new leader
	radio.Wake(10)
	net.runUntil(26)
	return net, patch
}

func TestPiecesThatAreLostWithALeaderWaitForNoInventory(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 20 * time.Second} {
		net, patch := changeLeaderAfter(t, delay, func(contact.Node, bundle.Bundle) bool { return true })
		if !net.has(10, patch) {
			t.Errorf("with a delay of %v, the patch has not arrived", delay)
		}
	}
}

func TestANewLeaderRepeatsNoPieceThatHasArrived(t *testing.T) {
	t.Parallel()
	net, patch := changeLeaderAfter(t, 0, func(from contact.Node, _ bundle.Bundle) bool { return from != ground })
	if again := net.count(10, sentAgain); again > 0 || !net.has(10, patch) {
		t.Errorf("%d bytes were sent again, and whether the patch has arrived is %v", again, net.has(10, patch))
	}
}
