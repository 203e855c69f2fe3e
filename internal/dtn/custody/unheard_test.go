package custody

import (
	"testing"

	"lodestar/internal/protocol/message"
)

func TestAPatchThatWasRecalledIsSentAgainToAClusterThatIsNotHeard(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{
		{a: 1, b: 2, start: 1, end: minutesADay}, {a: 2, b: 10, start: 1, end: 20}, {a: 2, b: 10, start: 30, end: minutesADay, forwardOnly: true},
	})
	first, second := net.patch(mb), net.patch(2*mb)
	net.ship(10, net.job("a", message.Routine, first))
	net.mustArrive(10, first, 15)
	net.runUntil(30)
	net.ship(10, net.job("a", message.Routine, second))
	if net.runUntil(60); net.has(10, first) {
		t.Fatal("the cluster has kept it")
	}
	net.ship(10, net.job("a", message.Urgent, first))
	net.mustArrive(10, first, 90)
}

// crossedRecall leaves a cluster unheard, with an inventory that lists a patch which it has since deleted.
func crossedRecall(t *testing.T) (*network, message.Patch) {
	net := newNetwork(t, ample, []window{
		{a: 1, b: 2, start: 1, end: minutesADay},
		{a: 2, b: 10, start: 1, end: 20, forwardOnly: true}, {a: 10, b: 2, start: 25, end: 28, forwardOnly: true}, {a: 2, b: 10, start: 30, end: minutesADay, forwardOnly: true},
	})
	first, second := net.patch(mb), net.patch(2*mb)
	net.ship(10, net.job("a", message.Routine, first))
	net.mustArrive(10, first, 15)
	net.runUntil(22)
	net.ship(10, net.job("a", message.Routine, second))
	if net.runUntil(60); net.has(10, first) {
		t.Fatal("the cluster has kept it")
	}
	return net, first
}

func TestAnInventoryFromBeforeARecallDoesNotKeepAPatchFromBeingSentAgain(t *testing.T) {
	t.Parallel()
	net, patch := crossedRecall(t)
	net.ship(10, net.job("a", message.Urgent, patch))
	net.mustArrive(10, patch, 90)
}

func TestARelayThatHasRestartedSinceARecallSendsThePatchAgain(t *testing.T) {
	t.Parallel()
	net, patch := crossedRecall(t)
	net.hosts[2].PowerOff()
	net.ship(10, net.job("a", message.Urgent, patch))
	net.hosts[2].Start()
	net.mustArrive(10, patch, 90)
}

func TestAPatchIsSentAgainThoughTheGroundAndTheRelayHaveBothForgottenItsRecall(t *testing.T) {
	t.Parallel()
	net, patch := crossedRecall(t)
	net.hosts[2].PowerOff()
	net.hosts[ground].PowerOff()
	net.hosts[ground].Start()
	net.hosts[2].Start()
	net.runUntil(65)
	net.ship(10, net.job("a", message.Urgent, patch))
	net.mustArrive(10, patch, 90)
}

func TestARecalledPatchIsSentAgainThoughItsFirstSendingWasNeverAnswered(t *testing.T) {
	t.Parallel()
	for name, windows := range map[string][]window{
		"through a relay": {{a: 1, b: 2, start: 1, end: minutesADay}, {a: 2, b: 10, start: 1, end: minutesADay, forwardOnly: true}},
		"directly":        {{a: 1, b: 10, start: 1, end: minutesADay, forwardOnly: true}},
	} {
		t.Run(name, func(t *testing.T) {
			net := newNetwork(t, ample, windows)
			first, second := net.patch(mb), net.patch(2*mb)
			net.ship(10, net.job("a", message.Routine, first))
			net.mustArrive(10, first, 15)
			net.ship(10, net.job("a", message.Routine, second))
			if net.runUntil(30); net.has(10, first) {
				t.Fatal("the cluster has kept it")
			}
			net.ship(10, net.job("a", message.Routine, first))
			net.mustArrive(10, first, 45)
		})
	}
}
