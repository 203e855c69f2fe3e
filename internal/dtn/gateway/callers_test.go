package gateway_test

import (
	"testing"

	"lodestar/internal/dtn/tcpcl"
	"lodestar/internal/platform/loop/looptest"
)

func TestLaterCallersDoNotTakeTheLinkFromTheGateway(t *testing.T) {
	lp := looptest.New(t, 1)
	peer, listener := start(t, lp, 1), listen(t, lp, 2)
	peer.queue(1, 100)
	fromPeer := collect(lp, must(tcpcl.Open(<-peer.calls, "ipn:9.0", false)))
	lp.Await(func() bool { return fromPeer.bundles == 1 })
	bring := func(session tcpcl.Session) *collected {
		got, want := collect(lp, session), len(listener.received)+1
		go func() { _ = session.Send(fromPeer.bundle, func() {}) }() // a failure shows in the wait
		lp.Await(func() bool { return len(listener.received) == want })
		return got
	}
	genuine := bring(listener.call(t))

	// One stranger replays the peer's bundle, and more call than there is room for.
	stolen := bring(listener.call(t))
	for range 10 {
		listener.call(t)
	}
	listener.queue(20, 100)
	listener.Wake(1)
	if lp.Await(func() bool { return genuine.bundles == 20 || stolen.bundles > 0 }); stolen.bundles > 0 {
		t.Fatal("a stranger was sent the peer's bundles")
	}
}
