package tlsnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"lodestar/internal/platform/lan"
)

// seat is held by the one session of a peer that dials this node.
type seat struct {
	taken chan struct{}
	// holders counts the sessions that have held it.
	holders atomic.Uint64
	// complained is set once a second claimant has been logged.
	complained atomic.Bool
}

func (n *Net) seatOf(peer lan.Peer) *seat {
	found, _ := n.seats.LoadOrStore(peer, &seat{taken: make(chan struct{}, 1)})
	return found.(*seat) //nolint:forcetypeassert // nothing else is stored
}

// takeSeat waits for the peer's earlier session to end, as that of a restarted
// process does within one silence. One that stays alive is another process's. If
// each replaced the other, Raft would take two logs for one replica's, and a
// controller would start one machine's instances on both computers.
func (s *session) takeSeat() error {
	n := s.net
	seat := n.seatOf(s.peer)
	holders := seat.holders.Load()
	select {
	case seat.taken <- struct{}{}:
		s.raw.silence = n.silence(s.peer) // so that a dial that was given up holds it no longer than any session
		seat.holders.Add(1)
		seat.complained.Store(false)
		context.AfterFunc(s.alive, func() { <-seat.taken })
		return nil
	case <-time.After(n.silence(s.peer) + 2*replicaSilence):
	}
	// A process dials once at a time, but a busy node may find its abandoned dials
	// queued. Only two that have both lived through the wait show a second process.
	if seat.holders.Load() != holders || s.hungUp() {
		return fmt.Errorf("%v has dialled again", s.peer)
	}
	if !seat.complained.Swap(true) {
		n.loop.Log().Error("a second computer has a node's keys, and is kept out", "peer", s.peer, "address", s.raw.RemoteAddr())
	}
	if n.config.OnCopy != nil {
		host, _, _ := net.SplitHostPort(s.raw.RemoteAddr().String()) // a TCP address always splits
		n.loop.Post(func() { n.config.OnCopy(s.peer, host) })
	}
	return fmt.Errorf("another process is %v", s.peer)
}

// hungUp reads what the peer has sent, to see whether it has closed the connection.
func (s *session) hungUp() bool {
	s.raw.silence = grace
	_, err := io.Copy(io.Discard, s.conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}
