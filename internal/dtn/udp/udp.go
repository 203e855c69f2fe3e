// Package udp runs the link layer on a real socket. It only moves datagrams:
// what to send, and when, is for package link, which the simulator runs too.
package udp

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/platform/loop"
)

// These are wall times, which cover a busy machine's scheduling at any speed.
const (
	lead   = 20 * time.Millisecond
	guard  = 20 * time.Millisecond
	jitter = 500 * time.Millisecond

	complaintEvery = time.Minute
)

const (
	// inboundBytes may wait for the loop. It is more than a short link leaves
	// unacknowledged, so a node that is slower than the plan loses nothing.
	inboundBytes = 128 << 20
	// datagramCost stands for a waiting datagram's memory beyond its bytes.
	datagramCost = 128
	// The link layer holds back while this much waits for the socket.
	outboundBytes = 4 << 20
	outboundRuns  = 1024
)

// Config is a node's way to its radio.
type Config struct {
	Conn Conn
	// Addresses says where to send a peer's datagrams: to the radio, or to each
	// of the peer's replicas.
	Addresses func(peer contact.Node) []netip.AddrPort
	// Siblings, unless nil, gives the site's other replicas, for a node with no radio to pass datagrams on to.
	Siblings func() []netip.AddrPort
	Keys     link.Keys
	link.Introductions
}

// Links are link.Links on a socket.
type Links struct {
	*link.Layer
	loop      loop.Loop
	socket    *Socket
	codec     *link.Codec
	addresses func(contact.Node) []netip.AddrPort
	siblings  func() []netip.AddrPort
	outbound  chan batch
	queued    atomic.Int64 // bytes in outbound
	open      context.Context
	end       context.CancelFunc

	complained time.Time
}

type batch struct {
	datagrams [][]byte
	to        []netip.AddrPort
	bytes     int64
}

// Open starts reading the socket, which it then owns. Call it on the loop, or
// before the loop runs. Addresses, Siblings and Keys are called on the loop.
func Open(lp loop.Loop, node link.Config, config Config) *Links {
	l := &Links{
		loop: lp, socket: NewSocket(config.Conn), codec: link.NewCodec(node.Self, config.Keys, lp.Elapsed), addresses: config.Addresses,
		siblings: config.Siblings, outbound: make(chan batch, 2*outboundRuns),
	}
	l.codec.Use(config.Introductions)
	if err := shortBuffer(config.Conn); err != nil {
		lp.Log().Warn("the socket's buffer is small, so a fast link will lose datagrams", "error", err)
	}
	l.open, l.end = context.WithCancel(context.Background())
	node.Slept = func() time.Duration { return loop.Wall(lp, slept()) }
	l.Layer = link.New(lp, node, radio{l})
	go l.read()
	go l.write()
	return l
}

// slept is how long the machine has been suspended since it booted.
func slept() time.Duration {
	var withSleep, without unix.Timespec
	if errors.Join(unix.ClockGettime(unix.CLOCK_MONOTONIC, &without), unix.ClockGettime(unix.CLOCK_BOOTTIME, &withSleep)) != nil {
		return 0
	}
	return time.Duration(withSleep.Nano() - without.Nano())
}

// Close closes the socket. Call it once, from any goroutine.
func (l *Links) Close() error {
	l.end()
	return l.socket.Close()
}

type radio struct{ *Links }

func (r radio) Timing() link.Timing {
	return link.Timing{Lead: loop.Wall(r.loop, lead), Guard: loop.Wall(r.loop, guard), Jitter: loop.Wall(r.loop, jitter)}
}

func (r radio) Behind() bool {
	return r.queued.Load() > outboundBytes || len(r.outbound) > outboundRuns
}

func (r radio) Addresses(peer contact.Node) []netip.AddrPort { return r.addresses(peer) }

func (r radio) Transmit(run *link.Run, to []netip.AddrPort) {
	r.send(batch{append(r.codec.Introduce(r.Layer, run), r.codec.Seal(run)...), to, run.Bytes(run.Count)})
}

func (l *Links) send(b batch) {
	select {
	case l.outbound <- b:
		l.queued.Add(b.bytes)
	default: // the loop must not block, and a lost datagram is repaired
	}
}

func (l *Links) write() {
	for {
		select {
		case <-l.open.Done():
			return
		case b := <-l.outbound:
			if err := l.socket.Write(b.datagrams, b.to); err != nil && !errors.Is(err, net.ErrClosed) {
				l.loop.Post(func() { l.complain(err) })
			}
			l.queued.Add(-b.bytes)
		}
	}
}

func (l *Links) read() {
	room := semaphore.NewWeighted(inboundBytes)
	for {
		datagrams, from, arrived, err := l.socket.Read()
		cost := int64(datagramCost)
		for _, d := range datagrams {
			cost += int64(len(d)) + datagramCost
		}
		if errors.Is(err, net.ErrClosed) || room.Acquire(l.open, cost) != nil {
			return
		}
		l.loop.Post(func() {
			room.Release(cost)
			l.complain(err)
			l.hear(datagrams, from, arrived)
		})
	}
}

func (l *Links) hear(datagrams [][]byte, from netip.AddrPort, arrived time.Time) {
	news := batch{datagrams: datagrams[:0]}
	for _, d := range datagrams {
		fresh, err := l.codec.Hear(l.Layer, d, link.Arrival{From: from, Waited: loop.Wall(l.loop, max(time.Since(arrived), 0))})
		if fresh {
			news.datagrams = append(news.datagrams, d)
		} else if !errors.Is(err, link.ErrForeign) {
			l.complain(err)
		}
	}
	// Siblings fetch what they miss, so passing on gives way to this node's own datagrams.
	if len(news.datagrams) > 0 && l.siblings != nil && l.PassesOn() && len(l.outbound) < outboundRuns/2 {
		if news.to = l.siblings(); len(news.to) > 0 {
			l.send(news)
		}
	}
}

func (l *Links) complain(err error) {
	if err != nil && time.Since(l.complained) > complaintEvery {
		l.complained = time.Now()
		l.loop.Log().Warn("a link is dropping datagrams", "error", err)
	}
}
