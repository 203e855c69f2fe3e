package forward

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func always() bool { return true }

// flood writes until nothing has room, and closes, as a job does that has just fitted its last bytes in.
func flood(f *Forwarder, address string) (sent int) {
	conn := must(net.Dial("tcp", address))
	defer conn.Close()
	return fill(f, conn)
}

func fill(f *Forwarder, conn net.Conn) (sent int) {
	for block := make([]byte, 1<<20); ; {
		must(0, conn.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
		size, err := conn.Write(block)
		if sent += size; err != nil && size == 0 && f.streams.isHeldUp() {
			return sent
		}
	}
}

// isHeldUp reports whether an instance has had no room for a client's bytes.
func (s *streams) isHeldUp() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for client := range s.sending {
		if len(client.pending) > 0 {
			room, _ := unix.Poll([]unix.PollFd{{Fd: int32(client.peer.fd), Events: unix.POLLOUT}}, 0)
			return room == 0
		}
	}
	return false
}

type receipt struct {
	size int64
	err  error
}

// slowly forwards to an instance that reads nothing until it is asked for its receipt.
func slowly(t *testing.T) (_ *Forwarder, address string, read func() receipt) {
	service, conns := newService(t, true), make(chan *net.TCPConn)
	service.publish(listen(t, func(conn *net.TCPConn) {
		conns <- conn
		<-t.Context().Done()
	}))
	port := must(Open(service))
	return must(Serve(port)), port.Address, func() (r receipt) {
		r.size, r.err = io.Copy(io.Discard, <-conns)
		return r
	}
}

func TestWhatWasSentBeforeTheEndReachesASlowReceiver(t *testing.T) {
	t.Parallel()
	f, address, read := slowly(t)
	sent, closed := flood(f, address), make(chan error, 1)
	go func() { closed <- f.Close(t.Context()) }()
	select {
	case err := <-closed:
		t.Fatalf("it gave up with %v", err)
	case <-time.After(lastWords + time.Second):
	}
	if got := read(); got != (receipt{size: int64(sent)}) || <-closed != nil {
		t.Errorf("got %v of %d bytes", got, sent)
	}
}

func TestAStreamThatIsGivenUpIsAnErrorAtBothEnds(t *testing.T) {
	t.Parallel()
	f, address, read := slowly(t)
	flood(f, address)
	over, cancel := context.WithCancel(t.Context())
	cancel()
	if err, got := f.Close(over), read(); err == nil || !errors.Is(got.err, syscall.ECONNRESET) {
		t.Errorf("the sender got %v, and the receiver %v", err, got)
	}
}

func TestWhatNoInstanceTookIsReportedLost(t *testing.T) {
	t.Parallel()
	for _, words := range []string{"", "stored"} {
		port := must(Open(newService(t, true)))
		f, conn := must(Serve(port)), must(net.Dial("tcp", port.Address))
		must(io.WriteString(conn, words))
		conn.Close()
		f.routes.outage()
		f.routes.mutex.Lock()
		f.routes.failing = time.Now().Add(-holdFor)
		f.routes.mutex.Unlock()
		if err := f.Close(t.Context()); (err != nil) != (words != "") {
			t.Errorf("got %v for %q", err, words)
		}
	}
}

func TestAResetThatAWriteHasSeenIsPassedOn(t *testing.T) {
	s := &streams{buffer: make([]byte, 10)}
	_, client := connected(t)
	instance, server := connected(t)
	client.peer, server.peer, client.pending = server, client, []byte("more")
	for reset(instance); !server.hasClosed(); {
		time.Sleep(time.Millisecond)
	}
	if err := errors.Join(s.pass(client), s.pass(server)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %v", err)
	}
}

func TestAnOutageThatMayHaveEndedIsWaitedOutAnew(t *testing.T) {
	for name, listed := range map[string][]string{"unlisted": nil, "listed": {"no port"}} {
		synctest.Test(t, func(t *testing.T) {
			r := &routes{service: newService(t, true)}
			r.service.publish(listed...)
			for range 2 {
				began := time.Now()
				if _, err := r.dial(always); err == nil || time.Since(began) < holdFor {
					t.Errorf("%s: got %v after %v", name, err, time.Since(began))
				}
				if time.Sleep(10 * time.Second); listed == nil { // it served meanwhile, and has gone again
					must(0, os.Chtimes(r.service.List, time.Now(), time.Now()))
				}
			}
		})
	}
}

func TestASubscriberIsAnsweredForAsLongAsItListens(t *testing.T) {
	socket := func() *net.UDPConn { return must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})) }
	port, subscriber := socket(), socket()
	defer port.Close()
	defer subscriber.Close()
	client := subscriber.LocalAddr().(*net.UDPAddr).AddrPort()
	synctest.Test(t, func(t *testing.T) {
		feed, near := net.Pipe()
		defer feed.Close()
		f := &flow{Conn: near}
		go f.answer(port, client)
		for _, gap := range []time.Duration{time.Second, flowCheck, time.Hour} {
			time.Sleep(gap)
			if _, err := feed.Write([]byte("reading")); err != nil {
				t.Fatalf("after %v: %v", gap, err)
			}
		}
		flows := map[netip.AddrPort]*flow{client: f}
		for n := 2; len(flows) < mostFlows; n++ {
			idle, _ := net.Pipe()
			flows[netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, byte(n >> 8), byte(n)}), client.Port())] = &flow{Conn: idle, used: time.Now()}
		}
		if makeRoom(flows); flows[client] == nil || len(flows) != mostFlows-1 {
			t.Error("it did not outlast the clients that have gone")
		}
	})
}

func TestBytesThatAreDroppedAreLostUnlessTheirClientCanTell(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ floods, closes, answered, want bool }{
		{floods: true, closes: true, want: true}, {floods: true, closes: true, answered: true, want: true}, {floods: true},
		{closes: true, want: true}, {closes: true, answered: true}, {},
	} {
		far, client := connected(t)
		for must(far.Write([]byte("words"))); !client.holdsBytes() || c.floods && client.held() < backlog; time.Sleep(time.Millisecond) {
			if c.floods {
				must(0, far.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
				_, _ = far.Write(make([]byte, 16<<20)) // there is no room for it all
			}
		}
		if c.closes {
			for far.Close(); !c.floods && !client.hasClosed(); {
				time.Sleep(time.Millisecond)
			}
		}
		s := &streams{sending: map[*end]bool{client: true}}
		client.peer = &end{spoke: c.answered}
		if s.finish(client); s.abort() != c.want {
			t.Errorf("%+v: got %v", c, !c.want)
		}
	}
}

func TestOnlyAClientThatWaitedIsTakenToRetry(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, 2 * leastWait} {
		far, client := connected(t)
		began := time.Now()
		for must(far.Write([]byte("words"))); !client.holdsBytes(); {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(wait)
		for far.Close(); !client.hasClosed(); {
			time.Sleep(time.Millisecond)
		}
		s, hasStalled := &streams{}, wait == 0 && time.Since(began) > leastWait/2
		if s.noteLoss(client); s.lost != (wait == 0) && !hasStalled || s.lost == s.unanswered {
			t.Errorf("after %v, lost is %v and unanswered %v", wait, s.lost, s.unanswered)
		}
	}
}

func TestAClientThatHasOnlyShutItsSideIsTakenToRetry(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, backlog} {
		far, client := connected(t)
		must(far.Write(make([]byte, size)))
		for must(0, far.CloseWrite()); !client.hasClosed(); {
			time.Sleep(time.Millisecond)
		}
		s := &streams{}
		if s.noteLoss(client); s.lost || !s.unanswered {
			t.Errorf("for %d bytes, lost is %v and unanswered %v", size, s.lost, s.unanswered)
		}
	}
}

func TestAnUploadIsForgivenOnlyIfItWasRefusedOrStalledAndThenRepeated(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ speaks, shuts, dies, retries, whole, answers, lost bool }{
		"refused and repeated":        {speaks: true, shuts: true, dies: true, retries: true},
		"refused":                     {speaks: true, shuts: true, dies: true, lost: true},
		"cut off after a greeting":    {speaks: true, dies: true, retries: true, lost: true},
		"stalled and repeated":        {retries: true, whole: true, answers: true},
		"stalled, repeated, cut off":  {dies: true, retries: true, whole: true, answers: true},
		"stalled before a request":    {retries: true, answers: true, lost: true},
		"stalled before a new stream": {retries: true, whole: true, lost: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service, conns := newService(t, true), make(chan *net.TCPConn)
			service.publish(listen(t, func(conn *net.TCPConn) {
				conns <- conn
				<-t.Context().Done()
			}))
			port := must(Open(service))
			f := must(Serve(port))
			s := f.streams
			await := func(holds func() bool) {
				for done := false; !done; time.Sleep(time.Millisecond) {
					s.mutex.Lock()
					done = holds()
					s.mutex.Unlock()
				}
			}
			first, instance := must(net.Dial("tcp", port.Address)), <-conns
			sent := fill(f, first)
			if c.speaks {
				must(instance.Write([]byte("!")))
				must(first.Read(make([]byte, 1)))
			}
			if c.shuts {
				must(0, instance.CloseWrite())
				must(io.ReadAll(first))
			}
			if first.Close(); c.retries {
				second, taker := must(net.Dial("tcp", port.Address)), <-conns
				if !c.whole {
					sent = backlog
				}
				go func() { _, _ = second.Write(make([]byte, sent)) }() // the reader checks it
				must(io.CopyN(io.Discard, taker, int64(sent)))
				if c.answers {
					must(taker.Write([]byte("stored")))
				}
				taker.Close()
				must(io.ReadAll(second))
				second.Close()
				await(func() bool { return len(s.ends) <= 2 })
			}
			if c.dies {
				reset(instance)
				await(func() bool { return len(s.sending) == 0 })
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			s.mutex.Lock()
			for client := range s.sending {
				if client.moved = client.moved.Add(-holdFor); !client.repeated {
					cancel()
				}
			}
			s.mutex.Unlock()
			if err := f.Close(ctx); (err != nil) != c.lost {
				t.Errorf("got %v", err)
			}
		})
	}
}

// connected is a socket, and the forwarder's end of it.
func connected(t *testing.T) (*net.TCPConn, *end) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	far, near := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
	defer near.Close()
	e := &end{fd: must(duplicate(near.(*net.TCPConn)))}
	t.Cleanup(func() { far.Close(); syscall.Close(e.fd) })
	return far.(*net.TCPConn), e
}
