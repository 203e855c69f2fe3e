package gateway_test

import (
	"fmt"
	"net"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/gateway"
	"lodestar/internal/dtn/tcpcl"
	"lodestar/internal/platform/loop/looptest"
)

func TestEachOfManySitesBehindOneAddressKeepsItsSessionAndGetsNoOthersBundles(t *testing.T) {
	lp, peers := looptest.New(t, 1000), []contact.Node{2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}
	listener := startWith(t, lp, 1, gateway.Gateway{Listen: ":4556", Peers: peers})
	call := func(as contact.Node) tcpcl.Session {
		near, far := net.Pipe()
		listener.calls <- addressed{far, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}}
		session := must(tcpcl.Open(near, fmt.Sprintf("ipn:%d.0", as), true))
		t.Cleanup(func() { session.Close() })
		return session
	}
	greeting, first := firstBundle(lp, must(tcpcl.Open(<-start(t, lp, 2).calls, "ipn:9.0", false))), call(2)
	collect(lp, first)
	go func() { _ = first.Send(greeting, func() {}) }() // a failure shows in the wait
	lp.Await(func() bool { return listener.open })
	first.Close()
	lp.Await(func() bool { return !listener.open })

	listener.queue(20, 100)
	var others []*collected
	for _, peer := range peers[1:] {
		other := collect(lp, call(peer))
		lp.Await(func() bool { return other.first != nil || other.bundles > 0 })
		others = append(others, other)
	}
	back := collect(lp, call(2))
	lp.Await(func() bool { return back.bundles == 20 || others[0].bundles > 0 })
	for i, other := range others {
		if other.bundles > 0 || other.err != nil {
			t.Errorf("site %d was sent %d bundles: %v", peers[i+1], other.bundles, other.err)
		}
	}
}
