package gateway_test

import (
	"net"
	"testing"

	"lodestar/internal/dtn/gateway"
	"lodestar/internal/dtn/tcpcl"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop/looptest"
)

// wired is one replica's end of a LAN of two, on one loop.
type wired struct {
	lp       looptest.Loop
	index    int
	handlers *[2]lan.Handler
}

func (w wired) Handle(_ lan.Channel, handler lan.Handler) {
	w.handlers[w.index] = handler
	w.lp.Post(func() { handler.Up(lan.Replica(1 - w.index)) })
}

func (w wired) Send(to lan.Peer, _ lan.Channel, message []byte) {
	if handler := w.handlers[1-w.index]; handler != nil && to.Index == 1-w.index {
		w.lp.Post(func() { handler.Receive(lan.Replica(w.index), message) })
	}
}

func TestTheNextLeaderServesTheAddressThatTheLastSawProved(t *testing.T) {
	for _, startsLate := range []bool{false, true} {
		lp, handlers := looptest.New(t, 1000), new([2]lan.Handler)
		replica := func(index int) *site {
			return listen(t, lp, 1, func(c *gateway.Config) { c.LAN = wired{lp, index, handlers} })
		}
		from := func(last byte) net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, last), Port: 1} }
		var next *site
		first := replica(0)
		if !startsLate {
			next = replica(1)
		}
		greeting := firstBundle(lp, must(tcpcl.Open(<-start(t, lp, 2).calls, "ipn:9.0", false)))
		bringing := first.callFrom(t, from(1))
		collect(lp, bringing)
		go func() { _ = bringing.Send(greeting, func() {}) }() // a failure shows in the wait
		lp.Await(func() bool { return first.open })
		if first.SetActive(false); startsLate {
			next = replica(1)
		}

		next.queue(20, 100)
		stranger := collect(lp, next.callFrom(t, from(2)))
		lp.Await(func() bool { return stranger.first != nil })
		fetching := collect(lp, next.callFrom(t, from(1)))
		if lp.Await(func() bool { return fetching.bundles == 20 || stranger.bundles > 0 }); stranger.bundles > 0 {
			t.Fatal("a stranger was sent the peer's bundles")
		}
	}
}
