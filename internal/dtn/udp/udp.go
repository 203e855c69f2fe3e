// Package udp runs the link layer on a real socket.
package udp

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/loop"
)

// These are wall times, which cover a busy machine's scheduling at any speed.
const (
	lead   = 20 * time.Millisecond
	guard  = 20 * time.Millisecond
	jitter = 500 * time.Millisecond

	complaintEvery = time.Minute
)

// These bound the batches that wait between the socket and the loop.
const (
	inboundBatches  = 256
	outboundBatches = 1024
)

// Config is a node's way to its radio.
type Config struct {
	Conn net.PacketConn
	// Addresses says where to send a peer's datagrams: to the radio, or to each
	// of the peer's replicas.
	Addresses func(peer contact.Node) []netip.AddrPort
	Keys      link.Keys
}

// Links are link.Links on a socket.
type Links struct {
	*link.Layer
	loop      loop.Loop
	socket    *Socket
	codec     *link.Codec
	addresses func(contact.Node) []netip.AddrPort
	outbound  chan batch
	closed    chan struct{}

	complained time.Time
}

type batch struct {
	datagrams [][]byte
	to        []netip.AddrPort
}

// Open starts reading the socket, which it then owns. Call it on the loop, or
// before the loop runs. Addresses and Keys are called on the loop.
func Open(lp loop.Loop, node link.Config, config Config) (*Links, error) {
	socket, err := NewSocket(config.Conn)
	if err != nil {
		return nil, err
	}
	l := &Links{
		loop: lp, socket: socket, codec: link.NewCodec(node.Self, config.Keys, lp.Elapsed), addresses: config.Addresses,
		outbound: make(chan batch, outboundBatches), closed: make(chan struct{}),
	}
	l.Layer = link.New(lp, node, radio{l})
	go l.read()
	go l.write()
	return l, nil
}

// Close closes the socket. Call it once, from any goroutine.
func (l *Links) Close() error {
	close(l.closed)
	return l.socket.Close()
}

type radio struct{ *Links }

func (r radio) Timing() link.Timing {
	return link.Timing{Lead: loop.Wall(r.loop, lead), Guard: loop.Wall(r.loop, guard), Jitter: loop.Wall(r.loop, jitter)}
}

func (r radio) Transmit(run *link.Run) {
	select {
	case r.outbound <- batch{r.codec.Seal(run), r.addresses(run.To)}:
	default: // the loop must not block, and a lost datagram is repaired
	}
}

func (l *Links) write() {
	for {
		select {
		case <-l.closed:
			return
		case b := <-l.outbound:
			for _, address := range b.to {
				if err := l.socket.Write(b.datagrams, address); err != nil && !errors.Is(err, net.ErrClosed) {
					l.loop.Post(func() { l.complain(err) })
				}
			}
		}
	}
}

func (l *Links) read() {
	waiting := make(chan struct{}, inboundBatches)
	for {
		datagrams, err := l.socket.Read()
		select {
		case <-l.closed:
			return
		case waiting <- struct{}{}:
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		l.loop.Post(func() {
			<-waiting
			l.complain(err)
			l.hear(datagrams)
		})
	}
}

func (l *Links) hear(datagrams []Datagram) {
	for _, d := range datagrams {
		run, err := l.codec.Open(d.Data)
		if err == nil {
			l.Hear(run, 0, 1, loop.Wall(l.loop, max(time.Since(d.Arrived), 0)))
		} else if !errors.Is(err, link.ErrForeign) {
			l.complain(err)
		}
	}
}

func (l *Links) complain(err error) {
	if err != nil && time.Since(l.complained) > complaintEvery {
		l.complained = time.Now()
		l.loop.Log().Warn("a link is dropping datagrams", "error", err)
	}
}
