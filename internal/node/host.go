package node

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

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
type RealHost struct {
	// Unplugged lets a node listen on an address that the computer does not have yet.
	// A site of one computer must start its apps whether or not its network is up.
	Unplugged bool
}

func (h RealHost) listening() (config net.ListenConfig) {
	if h.Unplugged {
		config.Control = func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(fd uintptr) {
				_ = unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_FREEBIND, 1) // if that fails, only a missing address does too
			})
		}
	}
	return config
}

// Listen listens on TCP.
func (h RealHost) Listen(address string) (net.Listener, error) {
	return new(h.listening()).Listen(context.Background(), "tcp", reachable(address))
}

// ListenPacket listens on UDP.
func (h RealHost) ListenPacket(address string) (udp.Conn, error) {
	return udp.ListenWith(h.listening(), reachable(address))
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
