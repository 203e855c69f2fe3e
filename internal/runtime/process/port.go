package process

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
)

// portRange is the ports that instances are given.
type portRange struct{ lowest, count int }

var usualPorts = portRange{lowest: 20000, count: 12768}

// outsideEphemeral has no port that an outgoing connection could take before the
// app has bound it, unless the machine leaves hardly any such.
func outsideEphemeral() portRange {
	low, high := 32768, 60999
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // without it, the kernel's default holds
	_, _ = fmt.Sscan(string(text), &low, &high)
	return usualPorts.outside(low, high)
}

// outside keeps to the range if it can. The ports below it, where well-known services listen, come last.
func (r portRange) outside(low, high int) portRange {
	const firstOpen, end, enough = 1024, 1 << 16, 500
	for _, span := range [][2]int{{r.lowest, min(low, r.lowest+r.count)}, {max(high+1, r.lowest), end}, {max(low/2, firstOpen), low}} {
		if span[1]-span[0] >= enough {
			return portRange{lowest: span[0], count: span[1] - span[0]}
		}
	}
	return r
}

// draw finds a port that nothing listens on, and claims it.
func (r portRange) draw() (port int, claim io.Closer, err error) {
	const attempts = 100
	for range attempts {
		port = r.lowest + rand.IntN(r.count)
		if claim, err = claimPort(port); err != nil {
			continue
		}
		if err = probePort(port); err == nil {
			return port, claim, nil
		}
		err = errors.Join(err, claim.Close())
	}
	return 0, nil, Unfit(fmt.Errorf("no port is free: %w", err))
}

// probePort fails if a port is in use. It holds forks off, since a child would keep
// the listener open until it had started its program, and the app find its port busy.
func probePort(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", loopback(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

// claimPort keeps a port from being drawn again, since its app may bind it late
// or never. An abstract socket is seen by every runtime and agent that shares
// these ports, leaves the port itself free, and ends with the agent.
func claimPort(port int) (io.Closer, error) {
	return net.ListenPacket("unixgram", "@lodestar/port/"+strconv.Itoa(port))
}

// takePort settles the instance's port, and claims it until letGo is called.
func (in *instance) takePort() (letGo func(), err error) {
	if !in.adopted && !in.Instance.Hook {
		in.Port = in.Instance.Spec.Port
	}
	var claim io.Closer
	if !in.adopted && in.Port == 0 {
		in.Port, claim, err = in.runtime.ports().draw()
	} else {
		claim, _ = claimPort(in.Port) // it is the instance's, whoever else has claimed it
	}
	return func() {
		if claim != nil {
			claim.Close()
		}
	}, err
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
