package custody

import (
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

func twoRelays() []window {
	return repeated(120, 12, window{a: 1, b: 2, start: 1, end: 11, delay: mars}, window{a: 2, b: 3, start: 40, end: 50}, window{a: 3, b: 10, start: 60, end: 70})
}

func TestRelaysAreDestinationsAndShareAPatchWithTheClusterBehindThem(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, twoRelays())
	shared, own := net.patch(20*mb), net.patch(10*mb)
	net.ship(2, net.job("lodestar", message.Routine, shared))
	net.ship(3, net.job("lodestar", message.Routine, shared), net.job("lodestar", message.Routine, own))
	net.ship(10, net.job("lodestar", message.Routine, shared))
	net.mustArrive(2, shared, 34)
	net.nodes[2].SetBuilt(shared.ID, true)
	net.mustArrive(3, own, 50)
	net.mustArrive(3, shared, 50)
	net.nodes[3].SetBuilt(shared.ID, true)
	net.ship(2)
	net.ship(3)
	net.mustArrive(10, shared, 70)
	net.runUntil(600)
	if crossed := net.count(2, func(a Arrived) bool { return !a.Spare }); crossed != shared.Size+own.Size {
		t.Errorf("%d bytes crossed the trunk, for patches of %d", crossed, shared.Size+own.Size)
	}
	if near, far := net.nodes[2].hold.Pinned, net.nodes[3].hold.Pinned; near+far != 0 {
		t.Errorf("the relays still have custody of %d and %d bytes", near, far)
	}
}

func TestAWipedRelayIsSentItsOwnPatchAgain(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, twoRelays())
	patch := net.patch(10 * mb)
	net.ship(3, net.job("lodestar", message.Routine, patch))
	net.mustArrive(3, patch, 50)
	net.runUntil(300)
	net.hosts[3].PowerOff()
	net.hosts[3].Disk().Wipe()
	net.hosts[3].Start()
	net.runUntil(301)
	if net.has(3, patch) {
		t.Fatal("the wipe left the patch")
	}
	net.mustArrive(3, patch, 1000)
}

func TestAReservationWaitsForCustodyAndThenHolds(t *testing.T) {
	t.Parallel()
	const storage, reserved = 100 * mb, 50 * mb
	net := newNetwork(t, storage, chain())
	patch := net.patch(150 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.runUntil(40)
	relay := net.nodes[2]
	if pinned := relay.hold.Pinned; relay.Reserve(reserved) || relay.hold.Pinned != pinned {
		t.Fatalf("a reservation displaced custody, which went from %d to %d bytes", pinned, relay.hold.Pinned)
	}
	relay.SetStatus([]byte("well"))
	net.runUntil(110)
	if !relay.Reserve(reserved) {
		t.Fatal("there is no room, though the cluster has taken the pieces")
	}
	for minute := 110.0; !net.has(10, patch); minute++ {
		if net.runUntil(minute); relay.hold.Used > storage-reserved || minute > 1400 {
			t.Fatalf("at minute %v, pieces take %d bytes", minute, relay.hold.Used)
		}
	}
	if heard := net.nodes[ground].Relays()[0]; heard.Reserved != reserved || string(heard.Status) != "well" {
		t.Errorf("the ground has heard %+v", heard)
	}
}

func TestARelayTakesIntentsOnlyFromTheGround(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, twoRelays())
	for _, forger := range []contact.Node{2, 10} {
		for _, from := range []contact.Node{ground, forger} {
			notice := message.Notice{Slot: message.Slot{Kind: message.KindIntent, From: from, To: 3}, Body: []byte("forged")}
			if net.nodes[3].Inject(message.Sign(notice, net.nodes[forger].config.Trust)) == nil {
				t.Errorf("node %d passed off an intent as node %d's", forger, from)
			}
		}
	}
	net.nodes[ground].Post(message.KindIntent, 3, "a", []byte("true"))
	if net.runUntil(50); net.got(3) != "true" || net.got(2)+net.got(10) != "" {
		t.Errorf("the relay got %q, and the others %q", net.got(3), net.got(2)+net.got(10))
	}
}

// Each waiting upgrade is reckoned at its whole size, though the ground's quota counts shared chunks once.
func TestNoReservationStopsARelay(t *testing.T) {
	t.Parallel()
	const storage = 100 * mb
	net := newNetwork(t, storage, chain())
	net.nodes[2].Reserve(2 * storage)
	patch := net.patch(5 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 1400)
}
