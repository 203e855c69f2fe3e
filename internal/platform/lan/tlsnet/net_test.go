package tlsnet

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop/looptest"
	"lodestar/internal/platform/nettest"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/spec"
)

// site runs several nodes on one loop.
type site struct {
	copies    []string
	t         *testing.T
	loop      looptest.Loop
	issuer    *keys.Issuer
	listeners []net.Listener
	addresses []string
	silent    atomic.Bool // while set, what dialling nodes write is lost
}

func issuer(node contact.Node) *keys.Issuer {
	return keys.SeededAuthority(1).Issuer(spec.Site{Node: node})
}

func newSite(t *testing.T, replicas int) *site {
	s := &site{t: t, loop: looptest.New(t, 1), issuer: issuer(1)}
	for range replicas {
		listener := nettest.Listen(t)
		s.listeners, s.addresses = append(s.listeners, listener), append(s.addresses, listener.Addr().String())
	}
	return s
}

type muffled struct {
	net.Conn
	silent *atomic.Bool
}

func (m muffled) Write(data []byte) (int, error) {
	if m.silent.Load() {
		return len(data), nil
	}
	return m.Conn.Write(data)
}

// node checks that Up, Receive and Down come in order.
type node struct {
	*Net
	t        *testing.T
	stop     func()
	up       map[lan.Peer]bool
	downs    int
	received [][]byte
}

func (n *node) Up(p lan.Peer) {
	if n.up[p] {
		n.t.Errorf("%v is up twice", p)
	}
	n.up[p] = true
}

func (n *node) Down(p lan.Peer) {
	if n.downs++; !n.up[p] {
		n.t.Errorf("%v is down twice", p)
	}
	delete(n.up, p)
}

func (n *node) Receive(p lan.Peer, message []byte) {
	if n.received = append(n.received, message); !n.up[p] {
		n.t.Errorf("a message from %v, which is down", p)
	}
}

func (s *site) start(self lan.Peer) *node { return s.startWith(self, s.issuer.Issue(self)) }

func (s *site) startWith(self lan.Peer, identity keys.Identity) *node {
	secure, err := identity.MutualTLS()
	if err != nil {
		s.t.Fatal(err)
	}
	config := Config{Self: self, Replicas: s.addresses, TLS: secure, Identify: keys.PeerOf}
	config.OnCopy = func(peer lan.Peer, host string) { s.copies = append(s.copies, peer.String()+" at "+host) }
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := nettest.Dial(ctx, network, address)
		return muffled{conn, &s.silent}, err
	}
	if !self.Machine {
		config.Listener = s.listeners[self.Index]
	}
	ctx, stop := context.WithCancel(s.t.Context())
	n := &node{Net: Start(ctx, s.loop, config), t: s.t, stop: stop, up: map[lan.Peer]bool{}}
	n.Handle(lan.Raft, n)
	return n
}

// call shakes hands with the first replica, and says nothing more.
func (s *site) call(as lan.Peer) *tls.Conn {
	secure, err := s.issuer.Issue(as).MutualTLS()
	if err != nil {
		s.t.Fatal(err)
	}
	raw, err := nettest.Dial(s.t.Context(), "tcp", s.addresses[0])
	if err != nil {
		s.t.Fatal(err)
	}
	conn := tls.Client(raw, secure)
	if err := conn.Handshake(); err != nil {
		s.t.Fatal(err)
	}
	return conn
}

func TestMessagesArriveInOrder(t *testing.T) {
	t.Parallel()
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		nodes := []*node{s.start(lan.Replica(0)), s.start(lan.Replica(1)), s.start(lan.Replica(2)), s.start(lan.Machine(7))}
		for _, n := range nodes {
			s.loop.Await(func() bool { return len(n.up) == 3 })
		}
		sent := [][]byte{{}, bytes.Repeat([]byte{1}, lan.MaxMessage)}
		for i := range 5000 {
			sent = append(sent, fmt.Append(nil, i))
		}
		for _, message := range sent {
			nodes[1].Send(lan.Machine(7), lan.Agents, []byte("nobody listens"))
			nodes[1].Send(lan.Machine(7), lan.Raft, message)
		}
		s.loop.Await(func() bool { return len(nodes[3].received) >= len(sent) })
		for i, got := range nodes[3].received {
			if !bytes.Equal(got, sent[i]) {
				t.Fatalf("message %d is %.20q", i, got)
			}
		}
		late := &node{t: t, up: map[lan.Peer]bool{}}
		nodes[3].Handle(lan.Controllers, late)
		s.loop.Await(func() bool { return len(late.up) == 3 })
	})
}

func TestANewerPeerIsToldTheVersionAndHungUpOn(t *testing.T) {
	t.Parallel()
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, 1)
		s.start(lan.Replica(0))
		conn := s.call(lan.Machine(0))
		defer conn.Close()
		if _, err := conn.Write([]byte{version + 1}); err != nil {
			t.Fatal(err)
		}
		// An accepted session would be sent a keepalive.
		if got, _ := io.ReadAll(conn); !bytes.Equal(got, []byte{version}) {
			t.Errorf("a newer peer was sent %v", got)
		}
	})
}

func TestRestartGivesDownAndUp(t *testing.T) {
	t.Parallel()
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, 1)
		controller := s.start(lan.Replica(0))
		for starts := range 3 {
			agent := s.start(lan.Machine(0))
			s.loop.Await(func() bool { return len(agent.up) == 1 && len(controller.up) == 1 && controller.downs == starts })
			agent.stop()
		}
	})
}

func TestSilenceEndsASessionAndIdlenessDoesNot(t *testing.T) {
	t.Parallel()
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, 2)
		s.start(lan.Replica(0))
		n := s.start(lan.Replica(1))
		s.loop.Await(func() bool { return len(n.up) == 1 })
		if s.loop.Idle(2 * replicaSilence); n.downs != 0 {
			t.Fatal("an idle session ended")
		}
		s.silent.Store(true)
		began := time.Now()
		s.loop.Await(func() bool { return n.downs == 1 })
		t.Logf("down after %v", time.Since(began))
		s.silent.Store(false)
		s.loop.Await(func() bool { return len(n.up) == 1 })
	})
}

func TestPeerThatFallsBehindLosesItsSession(t *testing.T) {
	t.Parallel()
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, 1)
		controller := s.start(lan.Replica(0))
		s.start(lan.Machine(0))
		s.loop.Await(func() bool { return len(controller.up) == 1 })
		message := make([]byte, lan.MaxMessage)
		for range 3 * maxQueued / lan.MaxMessage {
			controller.Send(lan.Machine(0), lan.Raft, message)
		}
		s.loop.Await(func() bool { return controller.downs == 1 && len(controller.up) == 1 })
	})
}

func TestWrongCertificatesGetNoSession(t *testing.T) {
	t.Parallel()
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, 2)
		controller := s.start(lan.Replica(0))
		foreign := s.startWith(lan.Machine(0), issuer(2).Issue(lan.Machine(0)))
		misplaced := s.startWith(lan.Replica(1), s.issuer.Issue(lan.Replica(2)))
		s.start(lan.Machine(1))
		s.loop.Await(func() bool { return controller.up[lan.Machine(1)] })
		s.loop.Idle(300 * time.Millisecond)
		if len(controller.up) != 1 || len(foreign.up) != 0 || misplaced.up[lan.Replica(0)] {
			t.Fatalf("sessions: %v, %v and %v", controller.up, foreign.up, misplaced.up)
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02\x01hi"))
	f.Add([]byte("\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := readFrame(bytes.NewReader(data)); err == nil && !bytes.HasPrefix(data[frameHeader:], got.message) {
			t.Fatalf("read %q from %q", got.message, data)
		}
	})
}

func TestACopyOfAReplicaIsKeptOutUntilTheFirstEnds(t *testing.T) {
	t.Parallel()
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, 2)
		first, other := s.start(lan.Replica(0)), s.start(lan.Replica(1))
		s.loop.Await(func() bool { return len(first.up) == 1 && len(other.up) == 1 })
		s.listeners[0] = nil
		second := s.start(lan.Replica(0))
		s.loop.Await(func() bool {
			s.loop.Idle(10 * time.Millisecond)
			return other.seatOf(lan.Replica(0)).complained.Load() || other.downs > 0
		})
		if other.downs != 0 || len(second.up) != 0 {
			t.Fatalf("the copy has %v, and the first lost %d sessions", second.up, other.downs)
		}
		first.stop()
		s.loop.Await(func() bool { return len(second.up) == 1 })
	})
}

func TestACopyOfAMachineIsKeptOutAndNamed(t *testing.T) {
	t.Parallel()
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, 1)
		controller, first := s.start(lan.Replica(0)), s.start(lan.Machine(4))
		s.loop.Await(func() bool { return len(first.up) == 1 && len(controller.up) == 1 })
		second := s.start(lan.Machine(4))
		s.loop.Await(func() bool { return len(s.copies) > 0 || controller.downs > 0 })
		if controller.downs != 0 || len(second.up) != 0 || s.copies[0] != "machine/4 at 127.0.0.1" {
			t.Fatalf("the copy has %v, the first lost %d sessions, and %v are named", second.up, controller.downs, s.copies)
		}
	})
}

func TestASlowLookupAndADeadAddressLeaveTimeToDial(t *testing.T) {
	t.Parallel()
	n := &Net{config: Config{
		Lookup: func(ctx context.Context, _ string) ([]string, error) {
			time.Sleep(50 * time.Millisecond)
			return []string{"dead", "alive"}, ctx.Err()
		},
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			if address == "alive:7400" {
				return new(net.TCPConn), nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}}
	if _, err := n.reach(t.Context(), "host:7400", 10*time.Millisecond); err != nil {
		t.Fatal(err)
	}
}

func TestADialThatWasGivenUpIsNotTakenForASecondComputer(t *testing.T) {
	t.Parallel()
	nettest.Test(t, func(t *testing.T) {
		s := newSite(t, 1)
		controller := s.start(lan.Replica(0))
		s.start(lan.Machine(0))
		s.loop.Await(func() bool { return controller.up[lan.Machine(0)] })
		conn := s.call(lan.Machine(0))
		defer conn.Close()
		if err := conn.CloseWrite(); err != nil {
			t.Fatal(err)
		}
		if answer, _ := io.ReadAll(conn); len(answer) > 0 { // it ends when the controller has decided
			t.Fatalf("it was let in, and told %q", answer)
		}
		drained := false
		s.loop.Post(func() { drained = true })
		if s.loop.Await(func() bool { return drained }); len(s.copies) > 0 {
			t.Errorf("named as copies: %v", s.copies)
		}
	})
}
