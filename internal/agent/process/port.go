package process

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

// portRange is the ports that instances are given.
type portRange struct{ lowest, count int }

// belowEphemeral has no port that an outgoing connection could take before the
// app has bound it.
var belowEphemeral = portRange{lowest: 20000, count: 12768}

// draw finds a port that nothing listens on, and claims it.
func (r portRange) draw() (port int, claim io.Closer, err error) {
	const attempts = 100
	for range attempts {
		port = r.lowest + rand.IntN(r.count)
		if claim, err = claimPort(port); err != nil {
			continue
		}
		var listener net.Listener
		if listener, err = net.Listen("tcp", loopback(port)); err == nil {
			if err = listener.Close(); err == nil {
				return port, claim, nil
			}
		}
		err = errors.Join(err, claim.Close())
	}
	return 0, nil, fmt.Errorf("no port is free: %w", err)
}

// claimPort keeps a port from being drawn again, since its app may bind it late
// or never. An abstract socket is seen by every runtime and agent that shares
// these ports, leaves the port itself free, and ends with the agent.
func claimPort(port int) (io.Closer, error) {
	return net.ListenPacket("unixgram", "@lodestar/port/"+strconv.Itoa(port))
}

// takePort settles the instance's port, and claims it until letGo is called.
func (in *instance) takePort() (letGo func(), err error) {
	if in.handle == nil && !in.Instance.Hook {
		in.Port = in.Instance.Spec.Port
	}
	var claim io.Closer
	if in.handle == nil && in.Port == 0 {
		in.Port, claim, err = in.runtime.ports.draw()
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
