package custody

import (
	"testing"

	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestAShipmentWithTheStampOfALostOneIsSentAgain(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ ahead, three bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		net := newNetwork(t, ample, repeated(60, 8, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 20, end: 30}))
		patch, site := net.patch(mb), net.nodes[10]
		net.ship(10, net.job("a", message.Routine, patch))
		net.runUntil(15)
		lost := message.Shipment{Jobs: []message.Job{net.job("b", message.Routine, net.patch(mb/2))}}
		if c.ahead {
			lost.Ahead = []message.Job{net.job("", message.Bulk, patch)}
		}
		// The site takes the new shipment for the one that it has, and the pieces for those of a later one.
		net.RunUntil(minutes(10), func() bool { return len(site.Shipment().Jobs) > 0 })
		site.want(site.fleet.Self, lost)
		if c.three {
			// Release 3.0 sends no sum, which the ground treats like the right one.
			site.fleet.Self.Shipment.Jobs = []message.Job{net.job("b", message.Routine, patch)}
		}
		net.runUntil(31)
		if p := site.hold.Find(patch.ID.Short()); p == nil || len(span.Whole(p.Count).Minus(p.Held)) > 0 {
			t.Fatal("the pieces have not come")
		}
		if net.runUntil(400); site.Shipment().Jobs[0].App != "a" {
			t.Errorf("%+v: the site has kept the lost shipment", c)
		}
	}
}

func TestARelaySpeaksAtOnceToAGroundThatWasRestored(t *testing.T) {
	t.Parallel()
	net := newNetworkAt(t, level.Second, ample, []window{{a: 1, b: 2, start: 1, end: 300}, {a: 2, b: 10, start: 1, end: 300}})
	net.runUntil(20)
	host := net.hosts[ground]
	host.PowerOff()
	host.Disk().Wipe()
	host.Start()
	net.runUntil(25)
	net.nodes[ground].flood.Activate(1000, 1)
	net.nodes[ground].Post(message.KindReceipt, 10, "", wire.Encode(message.Receipt{}))
	if net.runUntil(27); len(net.nodes[ground].Relays()) == 0 {
		t.Error("the ground has no inventory of the relay")
	}
}
