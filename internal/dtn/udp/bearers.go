package udp

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/tunnel"
	"lodestar/internal/dtn/via"
)

// viaLife is how long a via is believed to stand for the same interface or address.
const viaLife = 2 * time.Second

// viaSocket is a bearer's own. Its socket is nil while the via stands for nothing.
type viaSocket struct {
	socket  *Socket
	close   context.CancelFunc
	exit    via.Exit
	checked time.Time
}

// via gives the socket that leaves by a bearer, or nil.
func (l *Links) via(name string) *Socket {
	v := l.vias[name]
	if v == nil {
		v = &viaSocket{close: func() {}}
		l.vias[name] = v
	}
	if time.Since(v.checked) < viaLife {
		return v.socket
	}
	exit, err := via.Find(name)
	v.checked = time.Now()
	if err == nil && v.socket != nil && exit == v.exit {
		return v.socket
	}
	v.close()
	var conn Conn
	v.socket, v.exit = nil, exit
	if err == nil {
		conn, err = ListenWith(exit.Listener())
	}
	l.complain(err)
	if err == nil {
		var open context.Context
		open, v.close = context.WithCancel(l.open)
		context.AfterFunc(open, func() { _ = conn.Close() }) // nothing waits to be written
		v.socket = NewSocket(conn)
		go l.read(v.socket)
	}
	return v.socket
}

func (r radio) sendByTunnel(run *link.Run, bearer contact.Bearer, datagrams [][]byte, to []netip.AddrPort) {
	hosts := r.config.Dials(run.To, run.Bearer)
	for _, address := range to {
		if !link.IsTunnel(address) {
			continue
		}
		way := tunnel.Way{Peer: run.To, Bearer: run.Bearer, Via: bearer.Via, Proxy: bearer.Proxy, Direct: r.CedesProxy(run.To, run.Bearer), To: link.Untunnel(address)}
		if i := slices.IndexFunc(hosts, func(host string) bool { return tunnelTo(host) == address }); i >= 0 {
			way.Host = hosts[i]
		}
		r.config.Tunnels.Send(way, datagrams)
	}
}

// tunnelTo stands for a tunnel that this node dials. It is in 100::/64, from which nothing can call.
func tunnelTo(host string) netip.AddrPort {
	address, sum := [16]byte{1}, sha256.Sum256([]byte(host))
	copy(address[8:], sum[:])
	return link.Tunnel(netip.AddrPortFrom(netip.AddrFrom16(address), 0))
}

type tunnelUser struct{ *Links }

func (u tunnelUser) Receive(datagrams [][]byte, from netip.AddrPort) {
	u.post(arrival{datagrams: datagrams, from: link.Tunnel(from), at: time.Now()}, nil)
}

func (u tunnelUser) Charge(way tunnel.Way, bytes int64) {
	u.loop.Post(func() { u.Layer.Charge(way.Peer, way.Bearer, bytes) })
}

func (u tunnelUser) Failed(way tunnel.Way, err error) {
	u.loop.Log().Debug("a tunnel failed", "node", way.Peer, "address", way.To, "error", err)
	if way.Proxy != "" {
		u.loop.Post(func() { u.complain(fmt.Errorf("through the proxy %s: %w", way.Proxy, err)) })
	}
}
