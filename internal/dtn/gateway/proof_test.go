package gateway_test

import (
	"net"
	"sync/atomic"
	"testing"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/gateway"
	"lodestar/internal/dtn/tcpcl"
	"lodestar/internal/platform/loop/looptest"
)

func listen(t *testing.T, lp looptest.Loop, self contact.Node, change ...func(*gateway.Config)) *site {
	return startWith(t, lp, self, gateway.Gateway{Listen: ":4556", Peers: []contact.Node{3 - self}}, change...)
}

// addressed is a pipe that seems to come from an address.
type addressed struct {
	net.Conn
	from net.Addr
}

func (a addressed) RemoteAddr() net.Addr { return a.from }

func (s *site) call(t *testing.T) tcpcl.Session { return s.callFrom(t, nil) }

func (s *site) callFrom(t *testing.T, from net.Addr) tcpcl.Session {
	near, far := net.Pipe()
	s.calls <- addressed{far, from}
	session := must(tcpcl.Open(near, "ipn:9.0", true))
	t.Cleanup(func() { session.Close() })
	return session
}

// collected is what a session has been sent. It belongs to the loop.
type collected struct {
	first, bundle      []byte
	greetings, bundles int
	err                error
}

// collect also passes each bundle on to other sessions.
func collect(lp looptest.Loop, session tcpcl.Session, onward ...tcpcl.Session) *collected {
	got := new(collected)
	go func() {
		for {
			data, err := session.Receive()
			if err != nil {
				lp.Post(func() { got.err = err })
				return
			}
			lp.Post(func() { got.add(data) })
			for _, next := range onward {
				_ = next.Send(data, func() {}) // a failure shows in the wait
			}
		}
	}()
	return got
}

func (c *collected) add(data []byte) {
	if c.first == nil {
		c.first = data
	}
	if inner := must(bundle.Decode(must(bundle.Decode(data)).Payload)); inner.Flags&bundle.AdminRecord == 0 {
		c.bundles, c.bundle = c.bundles+1, data
	} else if signal := must(bundle.DecodeSignal(inner.Payload)); len(signal.Accepted)+len(signal.Refused) == 0 {
		c.greetings++
	}
}

func firstBundle(lp looptest.Loop, session tcpcl.Session) []byte {
	got := collect(lp, session)
	lp.Await(func() bool { return got.first != nil })
	return got.first
}

// join makes two sessions a gateway.
func join(lp looptest.Loop, a, b tcpcl.Session) {
	collect(lp, a, b)
	collect(lp, b, a)
}

// The peer has nothing to say, and the stranger has called first.
func TestACallerThatHasProvedNothingIsSentNoBundle(t *testing.T) {
	for _, peerListens := range []bool{false, true} {
		lp := looptest.New(t, 1000)
		listener := listen(t, lp, 1)
		listener.queue(20, 100)
		stranger := collect(lp, listener.call(t))
		if lp.Await(func() bool { return stranger.greetings >= 2 || stranger.bundles > 0 }); stranger.bundles > 0 {
			t.Fatal("a stranger was sent the peer's bundles")
		}
		var peer *site
		if peerListens {
			peer = listen(t, lp, 2)
			join(lp, peer.call(t), listener.call(t))
		} else {
			peer = start(t, lp, 2)
			join(lp, must(tcpcl.Open(<-peer.calls, "ipn:9.0", false)), listener.call(t))
		}
		if lp.Await(func() bool { return len(peer.received) == 20 || stranger.bundles > 0 }); stranger.bundles > 0 {
			t.Fatal("a stranger was sent the peer's bundles")
		}
	}
}

// switched sends on whichever session is current.
type switched struct {
	tcpcl.Session
	current *atomic.Pointer[tcpcl.Session]
}

func (s switched) Send(data []byte, retry func()) error { return (*s.current.Load()).Send(data, retry) }

func TestAReplayProvesNothingOnceTheGatewayHasGoneAndTheGatewayIsServedAgain(t *testing.T) {
	lp := looptest.New(t, 1000)
	listener, peer := listen(t, lp, 1), start(t, lp, 2)
	toPeer, genuine := must(tcpcl.Open(<-peer.calls, "ipn:9.0", false)), listener.call(t)
	var current atomic.Pointer[tcpcl.Session]
	current.Store(&genuine)
	fromPeer := collect(lp, toPeer, switched{current: &current})
	collect(lp, genuine)
	lp.Await(func() bool { return listener.open && fromPeer.first != nil })
	genuine.Close()
	lp.Await(func() bool { return !listener.open })

	listener.queue(5, 100)
	replayer, heard := listener.call(t), listener.Heard(2)
	stolen := collect(lp, replayer)
	go func() { _ = replayer.Send(fromPeer.first, func() {}) }() // a failure shows in the wait
	lp.Await(func() bool { return listener.Heard(2).After(heard) })
	before := stolen.greetings
	if lp.Await(func() bool { return stolen.greetings > before+1 || stolen.bundles > 0 }); stolen.bundles > 0 {
		t.Fatal("a replay was taken for a proof")
	}

	// The peer's own connection has lasted, so it speaks only because it is asked.
	again := listener.call(t)
	current.Store(&again)
	collect(lp, again, toPeer)
	lp.Await(func() bool { return len(peer.received) == 5 })
}

// The gateway brings the peer's bundles in one session, and calls again, with none, to fetch.
func TestAGatewayThatCallsAgainWithNothingToBringIsServed(t *testing.T) {
	lp := looptest.New(t, 1000)
	listener := listen(t, lp, 1)
	greeting := firstBundle(lp, must(tcpcl.Open(<-start(t, lp, 2).calls, "ipn:9.0", false)))
	bringing := listener.callFrom(t, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1})
	collect(lp, bringing)
	go func() { _ = bringing.Send(greeting, func() {}) }() // a failure shows in the wait
	lp.Await(func() bool { return listener.open })
	bringing.Close()
	lp.Await(func() bool { return !listener.open })

	listener.queue(20, 100)
	stranger := collect(lp, listener.callFrom(t, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2), Port: 1}))
	lp.Await(func() bool { return stranger.first != nil })
	fetching := collect(lp, listener.callFrom(t, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 2}))
	if lp.Await(func() bool { return fetching.bundles == 20 || stranger.bundles > 0 }); stranger.bundles > 0 {
		t.Fatal("a stranger was sent the peer's bundles")
	}
}

func TestAStrangerIsSentNoBundleOverAOneWayLink(t *testing.T) {
	lp := looptest.New(t, 1)
	listener := listen(t, lp, 1, func(c *gateway.Config) {
		c.Plan = must(contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{contact.Always(1, 2, rate, 0)}}))
	})
	listener.queue(1, 100)
	stranger := collect(lp, listener.call(t))
	lp.Await(func() bool { return stranger.first != nil })
	// The first may be the request for a proof, so wait until another caller has had its own.
	second := collect(lp, listener.call(t))
	lp.Await(func() bool { return second.first != nil || stranger.bundles > 0 })
	if stranger.bundles+second.bundles > 0 {
		t.Error("a caller that has proved nothing has the peer's bundle")
	}
}
