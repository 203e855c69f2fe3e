// Package meddle is a node's computer with a cable that the lab can pull and a
// clock that it can set. The node runs on it unchanged, and cannot tell.
package meddle

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"lodestar/internal/node"
)

// Condition is what is wrong with the computer. The lab writes one line of it
// to the node's standard input at the start, and at each change.
type Condition struct {
	Partitioned bool
	Skew        time.Duration
}

type computer struct {
	real node.Host
	mu   struct {
		sync.Mutex
		Condition
		// connected is closed unless the computer is partitioned.
		connected chan struct{}
	}
}

// Host reads the first condition, and follows the rest in the background.
func Host(conditions io.Reader) (node.Host, error) {
	c := &computer{real: node.RealHost{}}
	c.mu.Partitioned, c.mu.connected = true, make(chan struct{})
	decoder := json.NewDecoder(conditions)
	if err := c.follow(decoder); err != nil {
		return nil, fmt.Errorf("reading the lab's first condition: %w", err)
	}
	go func() {
		for c.follow(decoder) == nil {
		}
	}()
	return c, nil
}

func (c *computer) follow(decoder *json.Decoder) error {
	var next Condition
	if err := decoder.Decode(&next); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case next.Partitioned && !c.mu.Partitioned:
		c.mu.connected = make(chan struct{})
	case !next.Partitioned && c.mu.Partitioned:
		close(c.mu.connected)
	}
	c.mu.Condition = next
	return nil
}

func (c *computer) condition() Condition {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.Condition
}

func (c *computer) connected() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.connected
}

func (c *computer) ClockError() time.Duration { return c.condition().Skew }

func (c *computer) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-c.connected():
	}
	conn, err := c.real.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return c.cable(conn), nil
}

func (c *computer) Listen(address string) (net.Listener, error) {
	inner, err := c.real.Listen(address)
	return listener{inner, c}, err
}

func (c *computer) ListenPacket(address string) (net.PacketConn, error) {
	inner, err := c.real.ListenPacket(address)
	return packetConn{inner, c}, err
}
