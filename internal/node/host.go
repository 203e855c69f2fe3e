package node

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"lodestar/internal/dtn/udp"
)

// Host is the network and the clock that a node runs on.
type Host interface {
	Listen(address string) (net.Listener, error)
	ListenPacket(address string) (udp.Conn, error)
	Dial(ctx context.Context, network, address string) (net.Conn, error)
	// ClockError is added to every reading of the clock.
	ClockError() time.Duration
}

// RealHost is this computer as it is.
type RealHost struct{}

// Listen listens on TCP.
func (RealHost) Listen(address string) (net.Listener, error) {
	return net.Listen("tcp", reachable(address))
}

// ListenPacket listens on UDP.
func (RealHost) ListenPacket(address string) (udp.Conn, error) {
	return udp.Listen(reachable(address))
}

// Dial connects to another member of the site.
func (RealHost) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, address)
}

// ClockError is zero.
func (RealHost) ClockError() time.Duration { return 0 }

// reachable gives the address to listen on. Debian maps a computer's own name to
// 127.0.1.1, where no other computer would reach the node, so it listens everywhere.
func reachable(address string) string {
	host, port, _ := net.SplitHostPort(address) // Listen reports a bad one
	own, _ := os.Hostname()
	if !sameComputer(host, own) {
		return address
	}
	found, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip", host)
	if err != nil || !slices.ContainsFunc(found, netip.Addr.IsLoopback) {
		return address
	}
	return net.JoinHostPort("", port)
}

// sameComputer compares two host names, with or without their domains.
func sameComputer(a, b string) bool {
	a, _, _ = strings.Cut(a, ".")
	b, _, _ = strings.Cut(b, ".")
	return strings.EqualFold(a, b) && a != "localhost"
}
