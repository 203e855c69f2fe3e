package emulator

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/udp"
)

// A node with no radio sends to the addresses in its charter. In the lab those are
// fronts: sockets of the emulator's, one for each node. A datagram reaches its node
// from the sender's front, or from a NAT's socket, so that answers come back this way too.

func (e *Emulator) openFronts() error {
	e.routing.Lock()
	defer e.routing.Unlock()
	for site, fronts := range e.config.Fronts {
		for i, address := range fronts {
			front, err := e.openFront(address)
			if err != nil {
				return fmt.Errorf("an address of node %d: %w", site, err)
			}
			node := udp.Plain(e.config.Sites[site][i])
			e.frontOf[node], e.behind[front] = front, []netip.AddrPort{node}
		}
	}
	return nil
}

// Front is the address that stands for a node's, which matters if its port was 0.
func (e *Emulator) Front(node netip.AddrPort) netip.AddrPort { return e.frontOf[udp.Plain(node)] }

// openFront listens at an address, and returns it with its port.
func (e *Emulator) openFront(address netip.AddrPort) (netip.AddrPort, error) {
	conn, err := udp.Listen(address.String())
	if err != nil {
		return netip.AddrPort{}, err
	}
	socket, bound := udp.NewSocket(conn), udp.Plain(conn.LocalAddr().(*net.UDPAddr).AddrPort())
	e.fronts[bound] = socket
	e.running.Go(func() {
		for {
			datagrams, from, arrived, err := socket.Read()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			for _, d := range datagrams {
				e.route(d, from, bound, e.offeredAt(arrived))
			}
		}
	})
	return bound, nil
}

func (e *Emulator) openPort(inside netip.AddrPort, nat netip.Addr) netip.AddrPort {
	outside, _ := e.openFront(netip.AddrPortFrom(cmp.Or(nat, inside.Addr()), 0)) // a NAT with no port to spare drops the datagram
	return outside
}

func (e *Emulator) closePort(outside netip.AddrPort) {
	if socket := e.fronts[outside]; socket != nil {
		delete(e.fronts, outside)
		_ = socket.Close() // nothing waits to be written
	}
}

// route takes a datagram through both sites' routers.
func (e *Emulator) route(datagram []byte, sender, to netip.AddrPort, t time.Time) {
	e.routing.Lock()
	defer e.routing.Unlock()
	route, ok := link.Route(datagram)
	front, known := e.frontOf[sender]
	w := way{Link: route}
	if id := link.BearerOf(datagram); id != 0 {
		w.bearer = e.bearers.find(route, id, to, t.Sub(e.config.Epoch))
		if w.bearer == nil {
			return
		}
		if !known && w.bearer.Node == route.From { // it has a socket of its own
			front, known, e.behind[sender] = sender, true, []netip.AddrPort{sender}
		}
	}
	if !ok || !known || e.fronts == nil || len(datagram)+link.Headers > link.MTU {
		return
	}
	from, left := w.router(route.From, e.routers).out(front, to, t.Sub(e.config.Epoch), e)
	if !left || e.fronts[from] == nil {
		return
	}
	where := landing{from: e.fronts[from]}
	if inside, admitted := w.router(route.To, e.routers).in(to, from, t.Sub(e.config.Epoch)); admitted {
		where.to = e.behind[inside]
	}
	e.flightOf(w).offer(e, airborne{data: datagram, landing: where}, t)
}
