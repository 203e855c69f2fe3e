package keys_test

import (
	"testing"
	"time"

	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/wire"
)

// A four-minute window at 22 kbit/s.
const window, windowBytes = 4 * time.Minute, 22_000 / 8 * 240

// helloBytes is what a node spends on hellos in a full window in which it hears nothing, as over a link that works one way.
func helloBytes(n *node, peer *node) (bytes int) {
	var now time.Duration
	greeter, datagrams := link.NewGreeter(n, func() time.Duration { return now }), windowBytes/link.MTU
	for range datagrams {
		hello := greeter.Due(peer.private.Node, 1)
		bytes, now = bytes+len(hello)+(len(hello)+link.MTU-49)/(link.MTU-48)*(link.Headers+16), now+window/time.Duration(datagrams)
	}
	return bytes
}

func TestKeysCostUnderAHundredthOfASlowWindow(t *testing.T) {
	t.Parallel()
	h := &history{world: newWorld(1, true)}
	h.join(h.tickets[0])
	measure := func(when string, most int) {
		ground, member := leader(h.replicas), leader(h.members)
		up, down := helloBytes(ground, member), helloBytes(member, ground)
		t.Logf("%s: a hello has %d bytes up and %d down; a deaf window %d and %d; the site's entry %d, and its news %d", when,
			len(ground.Hello(siteNode)), len(member.Hello(groundNode)), up, down, len(wire.Encode(h.ledger.charter.Members[1].Statements)), len(wire.Encode(member.Untold())))
		if max(up, down) > most {
			t.Errorf("%s, hellos take %d bytes of a window, and may take %d", when, max(up, down), most)
		}
		h.meet()
		h.meet()
	}
	confer(h.members)
	measure("with three members and the first keys", 0)
	h.sign(siteNode, h.roll(siteNode).Rotate(), nil)
	measure("after a rotation", windowBytes/100)
	h.revoke(siteNode, h.members[2].holder())
	h.members = h.members[:2]
	measure("after a revocation too", windowBytes/100)
	h.sign(groundNode, h.roll(groundNode).Rotate(), nil)
	measure("after the ground's rotation too", windowBytes/100)
}

func TestAJoinChangesNoCharter(t *testing.T) {
	t.Parallel()
	w := newWorld(1, true)
	before := w.ledger.charter.Version
	w.join(w.tickets[0])
	w.down(w.members[2])
	if roll := w.roll(siteNode); w.ledger.charter.Version != before || !roll.IsMember(w.members[2].holder()) {
		t.Errorf("the charter went from version %d to %d, and the ground lists %v", before, w.ledger.charter.Version, roll.Entries)
	}
}
