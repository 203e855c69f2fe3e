package forward

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	largestDatagram = 64 << 10
	// flowLife is how long a client that has fallen silent can still be answered.
	flowLife = 30 * time.Second
	// mostFlows bounds a client that sends each datagram from a new socket.
	mostFlows = 256
)

// flow is one client's socket towards one instance.
type flow struct {
	net.Conn
	address string
	used    time.Time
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
	}()
	for {
		size, client, err := f.datagrams.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		current := flows[client]
		if current != nil && (!f.routes.lists(current.address) || current.SetReadDeadline(time.Now().Add(flowLife)) != nil) {
			current.Close()
			current = nil
		}
		if current == nil {
			conn, address := f.routes.try("udp")
			if conn == nil {
				continue
			}
			makeRoom(flows)
			current = &flow{Conn: conn, address: address}
			flows[client] = current
			answering.Go(func() { f.answer(client, conn) })
		}
		current.used = time.Now()
		_, _ = current.Write(buffer[:size]) // any datagram may be lost
	}
}

func makeRoom(flows map[netip.AddrPort]*flow) {
	if len(flows) < mostFlows {
		return
	}
	var oldest netip.AddrPort
	for client, flow := range flows {
		if !oldest.IsValid() || flow.used.Before(flows[oldest].used) {
			oldest = client
		}
	}
	flows[oldest].Close()
	delete(flows, oldest)
}

func (f *Forwarder) answer(client netip.AddrPort, server net.Conn) {
	defer server.Close()
	_ = server.SetReadDeadline(time.Now().Add(flowLife)) // it fails only once that is closed
	for buffer := make([]byte, largestDatagram); ; {
		size, err := server.Read(buffer)
		if err != nil {
			return
		}
		_, _ = f.datagrams.WriteToUDPAddrPort(buffer[:size], client) // any datagram may be lost
	}
}
