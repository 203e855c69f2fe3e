package gateway_test

import (
	"net"
	"testing"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/gateway"
	"lodestar/internal/dtn/tcpcl"
	"lodestar/internal/platform/loop/looptest"
)

func TestLaterCallersDoNotTakeTheLinkFromTheGateway(t *testing.T) {
	lp := looptest.New(t, 1)
	peer, listener := start(t, lp, 1), startWith(t, lp, 2, gateway.Gateway{Listen: ":4556", Peers: []contact.Node{1}})
	call := func() tcpcl.Session {
		near, far := net.Pipe()
		listener.calls <- far
		session := must(tcpcl.Open(near, "ipn:9.0", true))
		t.Cleanup(func() { session.Close() })
		return session
	}
	peer.queue(1, 100)
	fromPeer, genuine := must(tcpcl.Open(<-peer.calls, "ipn:9.0", false)), call()
	lp.Await(func() bool { return len(peer.waiting) == 0 })
	signed, got := must(fromPeer.Receive()), 0
	bring := func(session tcpcl.Session, count func()) {
		go func() {
			for data, err := session.Receive(); err == nil; data, err = session.Receive() {
				if _, err := bundle.Decode(data); err == nil {
					lp.Post(count)
				}
			}
		}()
		want := len(listener.received) + 1
		_ = session.Send(signed, func() {}) // a failure shows in the wait
		lp.Await(func() bool { return len(listener.received) == want })
	}
	bring(genuine, func() { got++ })

	// One stranger replays the peer's bundle, and more call than there is room for.
	stolen := 0
	bring(call(), func() { stolen++ })
	for range 10 {
		call()
	}
	listener.queue(20, 100)
	listener.Wake(1)
	if lp.Await(func() bool { return got == 20 || stolen > 0 }); stolen > 0 {
		t.Fatal("a stranger was sent the peer's bundles")
	}
}
