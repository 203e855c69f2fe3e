package standin

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"lodestar/internal/dtn/udp"
)

// waitingDatagrams is how many a port holds before it drops more, as a socket does.
const waitingDatagrams = 1 << 15

// errNoTrains has a udp.Socket send its datagrams singly.
var errNoTrains = errors.New("a stand-in sends no trains")

// wires carry datagrams between the stand-ins, in memory. Only the ground's
// neighbours have sockets, so a wide fleet needs few ports and files.
type wires struct {
	ports sync.Map // by netip.AddrPort
	// cut parts the relays from the ground.
	cut atomic.Bool
}

// port is one stand-in's udp.Conn.
type port struct {
	wires   *wires
	address netip.AddrPort
	// socket leads to the ground, if the site is its neighbour. trunk is set for a relay's.
	socket udp.Conn
	trunk  bool
	// received adds up the bytes that have come.
	received atomic.Int64

	mu      sync.Mutex
	changed sync.Cond
	waiting []datagram
	closed  bool
}

type datagram struct {
	data []byte
	from netip.AddrPort
}

// plug adds a port. socket may be nil.
func (w *wires) plug(address netip.AddrPort, socket udp.Conn, trunk bool) *port {
	p := &port{wires: w, address: address, socket: socket, trunk: trunk}
	p.changed.L = &p.mu
	w.ports.Store(address, p)
	if socket != nil {
		go p.listen()
	}
	return p
}

func (p *port) isCut() bool { return p.trunk && p.wires.cut.Load() }

func (p *port) listen() {
	for socket := udp.NewSocket(p.socket); ; {
		datagrams, from, _, err := socket.Read()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		for _, data := range datagrams {
			if !p.isCut() {
				p.deliver(datagram{data, from})
			}
		}
	}
}

func (p *port) deliver(d datagram) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) < waitingDatagrams {
		p.received.Add(int64(len(d.data)))
		p.waiting = append(p.waiting, d)
		p.changed.Signal()
	}
}

func (p *port) ReadMsgUDPAddrPort(data, _ []byte) (size, controlSize, flags int, from netip.AddrPort, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.waiting) == 0 && !p.closed {
		p.changed.Wait()
	}
	if p.closed {
		return 0, 0, 0, from, net.ErrClosed
	}
	d := p.waiting[0]
	p.waiting[0], p.waiting = datagram{}, p.waiting[1:]
	return copy(data, d.data), 0, 0, d.from, nil
}

// WriteMsgUDPAddrPort loses what is for a site that is out of contact, since that has no port.
func (p *port) WriteMsgUDPAddrPort(data, control []byte, to netip.AddrPort) (size, controlSize int, err error) {
	found, _ := p.wires.ports.Load(to)
	switch other, plugged := found.(*port); {
	case len(control) > 0:
		return 0, 0, errNoTrains
	case plugged:
		other.deliver(datagram{slices.Clone(data), p.address})
	case p.socket != nil && !p.isCut():
		return p.socket.WriteMsgUDPAddrPort(data, nil, to)
	}
	return len(data), 0, nil
}

func (p *port) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(p.address) }

func (p *port) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.changed.Broadcast()
	if p.socket == nil {
		return nil
	}
	return p.socket.Close()
}
