package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/tcpcl"
	"lodestar/internal/platform/wait"
)

// These are wall times.
const (
	firstRetry, lastRetry = 200 * time.Millisecond, 10 * time.Second
	complaintEvery        = time.Minute
)

// lineDepth is how many bundles wait for a connection, in each direction. A hello may be one more.
const lineDepth = 4

// trunk is the connections to one gateway. Its fields belong to the loop.
type trunk struct {
	*Links
	Gateway
	lines      []*line // those that can send, oldest first
	complained time.Time
}

// line is the sending side of a session.
type line struct {
	outbox  chan handover
	waiting int
	host    string // the other end's address, without its port
	// only is the peer that the other end says it is, or 0. A site passes nothing on for another, as a gateway does.
	only contact.Node
	// newest is, for each peer, the latest creation time of its bundles that came this way.
	newest map[contact.Node]uint64
	// asked is when it last carried a request for each peer's greeting.
	asked map[contact.Node]time.Duration
}

// handover is a signed bundle. Its functions may be called from any goroutine.
type handover struct {
	data           []byte
	written, retry func()
}

func (t *trunk) start(ctx context.Context) {
	if t.Connect != "" {
		go t.persist(ctx, t.dial)
	}
	if t.Listen != "" {
		all := newCallers(len(t.Peers))
		go t.persist(ctx, func(ctx context.Context) error { return t.listen(ctx, all) })
		if t.Connect == "" || t.Simple { // a dialled TCPCL session carries both ways
			go t.awaitCalls(ctx, all)
		}
	}
}

// persist calls attempt again each time that it ends.
func (t *trunk) persist(ctx context.Context, attempt func(context.Context) error) {
	worked := time.Now()
	for pause := firstRetry; ctx.Err() == nil; pause = min(2*pause, lastRetry) {
		began := time.Now()
		err := attempt(ctx)
		t.report(ctx, err)
		if time.Since(began) > lastRetry {
			pause = firstRetry
		}
		if failed, ok := errors.AsType[*net.OpError](err); !ok || failed.Op != "dial" {
			worked = time.Now()
		} else if time.Since(worked) > unreachableAfter {
			t.post(ctx, func() { t.tellIgnored(true) })
		}
		wait.For(ctx, pause)
	}
}

// unreachableAfter is how long a gateway cannot be dialled, or does not call, before another replica may do better with it.
const unreachableAfter = time.Minute

// awaitCalls tells of a gateway that does not call while a contact is open.
func (t *trunk) awaitCalls(ctx context.Context, all *callers) {
	var uncalled time.Duration
	for wait.For(ctx, lastRetry) {
		t.post(ctx, func() {
			if all.called() {
				if uncalled > unreachableAfter {
					t.tellIgnored(false)
				}
				uncalled = 0
			} else if t.inContact() {
				uncalled += lastRetry
				if uncalled > unreachableAfter {
					t.tellIgnored(true)
				}
			}
		})
	}
}

// inContact reports whether the plan has bundles crossing a caller's connection now.
func (t *trunk) inContact() bool {
	open := func(from, to contact.Node) bool {
		c, planned := t.config.Plan.Next(from, to, t.Now())
		return planned && c.Open(t.Now())
	}
	return slices.ContainsFunc(t.Peers, func(node contact.Node) bool {
		return open(node, t.config.Self) || t.Connect == "" && open(t.config.Self, node)
	})
}

func (t *trunk) tellIgnored(ignored bool) {
	if watcher, ok := t.user.(link.Watcher); ok {
		for _, node := range t.Peers {
			watcher.Ignored(node, ignored)
		}
	}
}

// post runs f on the loop, unless the spell of activity is over by then.
func (t *trunk) post(ctx context.Context, f func()) {
	t.loop.Post(func() {
		if ctx.Err() == nil {
			f()
		}
	})
}

func (t *trunk) report(ctx context.Context, err error) { t.post(ctx, func() { t.complain(err) }) }

func (t *trunk) complain(err error) {
	if err != nil && time.Since(t.complained) > complaintEvery {
		t.complained = time.Now()
		t.loop.Log().Warn("a gateway is failing", "connect", t.Connect, "listen", t.Listen, "error", err)
	}
}

func (t *trunk) dial(ctx context.Context) error {
	conn, err := t.config.Network.Dial(ctx, "tcp", t.Connect)
	if err != nil {
		return err
	}
	return t.serve(ctx, conn, true, func(standing) {})
}

func (t *trunk) listen(ctx context.Context, all *callers) error {
	listener, err := t.config.Network.Listen(t.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		c := all.admit(conn)
		go func() {
			err := t.serve(ctx, conn, false, func(shown standing) { all.heard(c, shown) })
			// A load balancer's probe hangs up without a word, and is no failure.
			if all.leave(c) || !hungUp(err) {
				t.report(ctx, err)
			}
		}()
	}
}

func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, net.ErrClosed)
}

// serve calls heard whenever the other end shows something of itself.
func (t *trunk) serve(ctx context.Context, conn net.Conn, dialled bool, heard func(standing)) (err error) {
	session := tcpcl.Simple(conn)
	if !t.Simple {
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		session, err = tcpcl.Open(conn, bundle.IPN(t.config.Self, 0).String(), dialled)
		stop()
		if err != nil {
			return err
		}
		heard(spoke)
	}
	defer context.AfterFunc(ctx, func() { session.Close() })()

	// Anyone can connect, so bundles go out that way only if there is no other.
	l := &line{outbox: make(chan handover, lineDepth+1), newest: map[contact.Node]uint64{}, asked: map[contact.Node]time.Duration{}}
	if from, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		l.host = from.IP.String()
	}
	for _, node := range t.Peers {
		if session.Claim() == bundle.IPN(node, 0).String() {
			l.only = node
		}
	}
	if dialled || t.Connect == "" {
		go t.write(ctx, session, l.outbox)
		t.post(ctx, func() {
			t.lines = append(t.lines, l)
			for _, node := range t.Peers {
				t.peers[node].owesGreeting = t.peers[node].owesGreeting || dialled
			}
			t.wakeAll()
		})
		defer t.loop.Post(func() {
			t.lines = slices.DeleteFunc(t.lines, func(other *line) bool { return other == l })
			close(l.outbox)
			t.wakeAll()
		})
	}
	return t.read(ctx, session, l, heard)
}

func (t *trunk) write(ctx context.Context, session tcpcl.Session, outbox <-chan handover) {
	for {
		select {
		case <-t.ctx.Done():
			return
		case p, open := <-outbox:
			if !open {
				return
			}
			if err := session.Send(p.data, p.retry); errors.Is(err, tcpcl.ErrTooLarge) {
				t.report(ctx, err)
			}
			p.written()
		}
	}
}

func (t *trunk) read(ctx context.Context, session tcpcl.Session, l *line, heard func(standing)) error {
	waiting := make(chan struct{}, lineDepth)
	for {
		data, err := session.Receive()
		if err != nil {
			return err
		}
		heard(spoke)
		select {
		case <-ctx.Done():
			return nil
		case waiting <- struct{}{}:
		}
		t.loop.Post(func() {
			<-waiting
			t.complain(t.receive(data, l))
			if len(l.newest) > 0 {
				heard(proven)
			}
		})
	}
}

func (t *trunk) receive(data []byte, l *line) error {
	b, err := bundle.Decode(data)
	if err != nil {
		return err
	}
	for _, node := range t.Peers {
		if uint64(node) == b.Source.Node && b.Destination.Node == uint64(t.config.Self) {
			return t.peers[node].unwrap(b, l)
		}
	}
	return fmt.Errorf("it delivered a bundle from %v to %v, which is not from one of its peers to this site", b.Source, b.Destination)
}
