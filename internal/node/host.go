package node

import (
	"context"
	"net"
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
func (RealHost) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// ListenPacket listens on UDP.
func (RealHost) ListenPacket(address string) (udp.Conn, error) {
	return udp.Listen(address)
}

// Dial connects to another member of the site.
func (RealHost) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, address)
}

// ClockError is zero.
func (RealHost) ClockError() time.Duration { return 0 }
