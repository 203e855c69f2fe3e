package custody

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/protocol/message"
)

// minutesADay suits a window's times.
const minutesADay = 24 * 60

// allMetered leaves a fleet with no spare copies, which would hide a booking's mistakes.
func allMetered(windows ...[]window) []window {
	all := slices.Concat(windows...)
	for k := range all {
		all[k].metered = true
	}
	return all
}

// recharter has the ground send a changed charter.
func (net *network) recharter(change func(*message.Charter)) {
	charter := net.nodes[ground].Charter()
	charter.Members = slices.Clone(charter.Members)
	charter.Version++
	change(&charter)
	net.nodes[ground].Govern(charter)
}

func without(node contact.Node) func(*message.Charter) {
	return func(c *message.Charter) {
		c.Members = slices.DeleteFunc(c.Members, func(m message.Member) bool { return m.Node == node })
	}
}

func kindOf(b bundle.Bundle) message.Kind {
	if b.Destination.Service != transfer.NoticeService {
		return 0
	}
	notice, _ := message.ParseNotice(b.Payload)
	return notice.Slot.Kind
}

func TestARouteMayEndOnAFrequentLinkDaysAhead(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, allMetered(
		[]window{{a: 1, b: 2, start: 1, end: 11}, {a: 2, b: 3, start: 3 * minutesADay, end: 3*minutesADay + 10}},
		repeated(60, 4*24, window{a: 3, b: 10, start: 20, end: 25})))
	patch := net.patch(mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 3*minutesADay+25)
}

func TestAWipedRelayIsRefilledThoughAnotherBranchHasACopy(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, allMetered(
		repeated(120, 12, window{a: 1, b: 2, start: 1, end: 11, delay: mars}, window{a: 2, b: 3, start: 20, end: 30}, window{a: 3, b: 10, start: 40, end: 50}, window{a: 4, b: 11, start: 80, end: 90}),
		repeated(120, 6, window{a: 2, b: 4, start: 660, end: 670})))
	patch := net.patch(2 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.ship(11, net.job("a", message.Routine, patch))
	net.runUntil(200)
	net.hosts[2].PowerOff()
	net.hosts[2].Disk().Wipe()
	net.hosts[2].Start()
	net.mustArrive(11, patch, 690)
}

// Relay 2 answers every notice, so no link counts as failing.
func TestAStalledJobIsTriedOnceByAMeteredRoute(t *testing.T) {
	t.Parallel()
	for _, broken := range []bool{true, false} {
		net := newNetwork(t, ample, allMetered(repeated(360, 16,
			window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 20, end: 30}, window{a: 1, b: 3, start: 40, end: 50}, window{a: 3, b: 10, start: 100, end: 110})))
		net.drop = func(_, to contact.Node, b bundle.Bundle) bool {
			return broken && to == 2 && b.Destination.Service == transfer.PieceService
		}
		patch := net.patch(5 * mb)
		net.ship(10, net.job("a", message.Routine, patch))
		net.mustArrive(10, patch, 2*minutesADay)
		net.runUntil(4 * minutesADay)
		if got := net.count(3, func(Arrived) bool { return true }); broken && got != patch.Size || !broken && got != 0 {
			t.Errorf("with the quick route broken (%v), the other carried %d bytes", broken, got)
		}
	}
}

func TestAMeteredWindowMayBeShorterThanItsDelay(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, allMetered(repeated(60, 3, window{a: 1, b: 10, start: 1, end: 1.4, delay: 28 * time.Second})))
	patch := net.patch(mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 63)
}

func TestAShipmentThatOvertakesItsCharterIsActedOn(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: 60}, {a: 2, b: 10, start: 30, end: 60}})
	whole := net.nodes[ground].Charter().Members
	net.recharter(without(10))
	net.runUntil(5)
	net.drop = func(_, _ contact.Node, b bundle.Bundle) bool {
		return kindOf(b).Charters() && net.Now() < minutes(10)
	}
	net.recharter(func(c *message.Charter) { c.Members = whole })
	patch := net.patch(mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 35)
}

func TestARelayThatAClusterDoesNotKnowBringsItTheCharter(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: 60}, {a: 2, b: 10, start: 1, end: 4}, {a: 1, b: 3, start: 1, end: 60}, {a: 3, b: 10, start: 30, end: 60}})
	whole := net.nodes[ground].Charter().Members
	net.recharter(without(3))
	net.runUntil(5)
	net.recharter(func(c *message.Charter) { c.Members = whole })
	patch := net.patch(mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 60)
}
