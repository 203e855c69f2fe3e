package tlsnet

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lodestar/internal/platform/lan"
)

// Inside TLS, each side sends one byte, the version, and then frames:
//
//	| length: 4 bytes, big-endian | channel: 1 byte | message |
//
// An empty frame on channel 0, which has no handler, keeps the session alive.
const (
	version     = 1
	frameHeader = 5
)

const (
	// A session ends after this much silence, and then the grace.
	replicaSilence = 1400 * time.Millisecond
	agentSilence   = 3900 * time.Millisecond
	// grace is a second look, since it may be this process that was not running.
	grace = 100 * time.Millisecond
	// keepalives is how many are sent in one silence.
	keepalives = 4

	greetingPatience = 10 * time.Second
	// wedgedAfter is how long a replica's loop may be stuck before it stops
	// looking alive, so that another takes the lead.
	wedgedAfter = 10 * time.Second

	maxQueued      = 8 * lan.MaxMessage
	maxUndelivered = 2 * lan.MaxMessage
	// frameCost stands for a queued frame's memory beyond its message.
	frameCost = 128
)

func (n *Net) silence(with lan.Peer) time.Duration {
	if with.Machine || n.config.Self.Machine {
		return agentSilence
	}
	return replicaSilence
}

type frame struct {
	channel lan.Channel
	message []byte
}

func (f frame) cost() int64 { return int64(len(f.message)) + frameCost }

// watchedConn fails a read that gets no byte in time. It lies under TLS, so a
// long message that is still arriving is not silence.
type watchedConn struct {
	net.Conn
	silence time.Duration
}

func (c *watchedConn) Read(data []byte) (n int, err error) {
	for _, wait := range []time.Duration{c.silence, grace} {
		if err := c.SetReadDeadline(time.Now().Add(wait)); err != nil {
			return 0, err
		}
		if n, err = c.Conn.Read(data); !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return n, err
}

type session struct {
	net  *Net
	peer lan.Peer
	raw  *watchedConn
	conn *tls.Conn
	// told lists the channels that have had their Up. It belongs to the loop.
	told []lan.Channel

	alive context.Context
	end   context.CancelCauseFunc
	wake  chan struct{}
	mu    struct {
		sync.Mutex
		queue []frame
		cost  int64
	}
}

// greet authenticates a connection, and closes it if that fails.
func (n *Net) greet(ctx context.Context, conn net.Conn, secure func(net.Conn) *tls.Conn, expected func(lan.Peer) bool) (*session, error) {
	s := &session{net: n, raw: &watchedConn{conn, greetingPatience}, wake: make(chan struct{}, 1)}
	s.conn = secure(s.raw)
	s.alive, s.end = context.WithCancelCause(ctx)
	context.AfterFunc(s.alive, func() { _ = conn.Close() })
	defer time.AfterFunc(greetingPatience, func() { s.end(os.ErrDeadlineExceeded) }).Stop()
	if err := s.exchangeVersions(expected); err != nil {
		s.end(err)
		return nil, err
	}
	s.raw.silence = n.silence(s.peer)
	return s, nil
}

func (s *session) exchangeVersions(expected func(lan.Peer) bool) (err error) {
	if err := s.conn.HandshakeContext(s.alive); err != nil {
		return err
	}
	if s.peer, err = s.net.config.Identify(s.conn.ConnectionState()); err != nil {
		return err
	}
	if !expected(s.peer) {
		return fmt.Errorf("%v does not belong at this end of the connection", s.peer)
	}
	if dials(s.peer, s.net.config.Self) {
		if err := s.takeSeat(); err != nil {
			return err
		}
	}
	theirs := []byte{0}
	if _, err := s.conn.Write([]byte{version}); err != nil {
		return err
	}
	if _, err := io.ReadFull(s.conn, theirs); err != nil {
		return err
	}
	if theirs[0] != version {
		return fmt.Errorf("%v speaks LAN format %d, and this program only format %d", s.peer, theirs[0], version)
	}
	return nil
}

func (s *session) recheck() {
	if _, err := s.net.config.Identify(s.conn.ConnectionState()); err != nil {
		s.end(err)
	}
}

// run returns when the session is over.
func (s *session) run(ctx context.Context) {
	l := s.net.loop
	l.Post(func() { s.net.attach(s) })
	go func() { s.end(s.write()) }()
	s.end(s.read())
	if ctx.Err() == nil {
		l.Log().Info("lost a LAN session", "peer", s.peer, "cause", context.Cause(s.alive))
	}
	l.Post(func() { s.net.detach(s) })
}

func (s *session) read() error {
	room := semaphore.NewWeighted(maxUndelivered)
	for {
		f, err := readFrame(s.conn)
		if err != nil {
			return err
		}
		if f.channel == 0 {
			continue
		}
		if err := room.Acquire(s.alive, f.cost()); err != nil {
			return err
		}
		s.net.loop.Post(func() {
			room.Release(f.cost())
			s.net.deliver(s, f)
		})
	}
}

func readFrame(r io.Reader) (frame, error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > lan.MaxMessage {
		return frame{}, fmt.Errorf("a message of %d bytes is over the limit of %d", length, lan.MaxMessage)
	}
	f := frame{lan.Channel(header[4]), make([]byte, length)}
	_, err := io.ReadFull(r, f.message)
	return f, err
}

func (s *session) enqueue(f frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.cost += f.cost()
	if s.mu.cost > maxQueued {
		s.end(errors.New("the peer is too far behind"))
		return
	}
	s.mu.queue = append(s.mu.queue, f)
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// untilKeepalive puts both ends of all a machine's sessions on one beat of the
// clock, so that an idle agent wakes once for six keepalives. Machines take
// turns. A wrong clock only loses that saving.
func (s *session) untilKeepalive() time.Duration {
	const turns = 16
	period := s.raw.silence / keepalives
	if s.raw.silence == replicaSilence {
		return period
	}
	machine := s.peer
	if !machine.Machine {
		machine = s.net.config.Self
	}
	now := time.Now().Add(period / turns * time.Duration(machine.Index%turns))
	return period - now.Sub(now.Truncate(period))
}

func (s *session) write() error {
	out := bufio.NewWriter(s.conn)
	keepalive := time.NewTimer(s.untilKeepalive())
	defer keepalive.Stop()
	var unanswered atomic.Int64 // ticks since the loop was asked if it runs
	for {
		var frames []frame
		select {
		case <-s.alive.Done():
			return nil
		case <-s.wake:
			s.mu.Lock()
			frames, s.mu.queue, s.mu.cost = s.mu.queue, nil, 0
			s.mu.Unlock()
		case <-keepalive.C:
			frames = []frame{{}}
			keepalive.Reset(s.untilKeepalive())
			if s.raw.silence != replicaSilence {
				break
			}
			if ticks := unanswered.Add(1); ticks == 1 {
				s.net.loop.Post(func() { unanswered.Store(0) })
			} else if ticks > int64(keepalives*wedgedAfter/replicaSilence) {
				return errors.New("this node's loop is stuck")
			}
		}
		for _, f := range frames {
			header := append(binary.BigEndian.AppendUint32(out.AvailableBuffer(), uint32(len(f.message))), byte(f.channel))
			_, _ = out.Write(header) // Flush returns the error
			_, _ = out.Write(f.message)
		}
		if err := out.Flush(); err != nil {
			return err
		}
	}
}
