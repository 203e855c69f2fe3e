package forward

import (
	"errors"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	largestDatagram = 64 << 10
	// flowCheck paces the checks of whether a client's socket is still open. It can be answered for as long as that is.
	flowCheck = 30 * time.Second
	// mostFlows bounds a client that sends each datagram from a new socket.
	mostFlows = 256
)

// flow is one client's socket towards one instance.
type flow struct {
	net.Conn
	address string
	used    time.Time
	// over is set once nothing reads its answers.
	over atomic.Bool
}

// relayDatagrams keeps each client with one instance for as long as that is listed. With none, datagrams are dropped.
func (f *Forwarder) relayDatagrams() {
	flows, buffer := map[netip.AddrPort]*flow{}, make([]byte, largestDatagram)
	var answering sync.WaitGroup
	defer func() {
		for _, flow := range flows {
			flow.Close()
		}
		answering.Wait()
		close(f.relayed)
	}()
	for {
		size, client, err := f.datagrams.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		current := flows[client]
		if current != nil && (!f.routes.lists(current.address) || current.over.Load()) {
			current.Close()
			current = nil
		}
		if current == nil {
			conn, address := f.routes.try("udp")
			if conn == nil {
				continue
			}
			delete(flows, client)
			makeRoom(flows)
			current = &flow{Conn: loosen(conn, func(from netip.Addr) bool { return f.senders.mayAnswerFor(address, from) }), address: address}
			flows[client] = current
			answering.Go(func() { current.answer(f.datagrams, client) })
		}
		current.used = time.Now()
		_, _ = current.Write(buffer[:size]) // any datagram may be lost
	}
}

// makeRoom ends the oldest flow whose client has gone, or else the oldest. A subscriber's is old, since it sends only once.
func makeRoom(flows map[netip.AddrPort]*flow) {
	if len(flows) < mostFlows {
		return
	}
	clients := slices.SortedFunc(maps.Keys(flows), func(x, y netip.AddrPort) int { return flows[x].used.Compare(flows[y].used) })
	leaves := clients[max(0, slices.IndexFunc(clients, hasGone))]
	flows[leaves].Close()
	delete(flows, leaves)
}

// hasGone reports whether no socket has a client's address, which is one of this machine's.
func hasGone(client netip.AddrPort) bool {
	probe, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(client))
	if err == nil {
		probe.Close()
	}
	return err == nil
}

func (f *flow) answer(port *net.UDPConn, client netip.AddrPort) {
	defer f.Close()
	defer f.over.Store(true)
	for buffer := make([]byte, largestDatagram); ; {
		err := f.SetReadDeadline(time.Now().Add(flowCheck))
		for err == nil {
			var size int
			if size, err = f.Read(buffer); err == nil {
				_, _ = port.WriteToUDPAddrPort(buffer[:size], client) // any datagram may be lost
			}
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || hasGone(client) {
			return
		}
	}
}
