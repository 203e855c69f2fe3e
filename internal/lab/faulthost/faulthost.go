// Package faulthost is a node's computer with a cable that the lab can pull and a
// clock that it can set. The node runs on it unchanged, and cannot tell.
package faulthost

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"lodestar/internal/dtn/udp"
	"lodestar/internal/node"
)

// Condition is what is wrong with the computer.
type Condition struct {
	Partitioned bool
	Skew        time.Duration
	// Rate, unless 0, is the bytes a second that new streams share, each way.
	// Those streams are beyond a partition's reach.
	Rate int64
}

// A condition is kept in a file, so that it outlasts any restart of the node.
func pathIn(dir string) string { return filepath.Join(dir, "condition.json") }

// Set sets the condition of the node in dir.
func Set(dir string, condition Condition) error {
	text, err := json.Marshal(condition)
	if err != nil {
		return err
	}
	return os.WriteFile(pathIn(dir), text, 0o644)
}

type computer struct {
	real     node.Host
	up, down lane
	mu       struct {
		sync.Mutex
		Condition
		// connected is closed unless the computer is partitioned.
		connected chan struct{}
	}
}

// Host follows the condition of the node in dir until ctx ends.
func Host(ctx context.Context, dir string) node.Host {
	c := &computer{real: node.RealHost{}}
	c.mu.connected = make(chan struct{})
	close(c.mu.connected)
	c.follow(dir)
	go func() {
		for range time.Tick(20 * time.Millisecond) {
			c.follow(dir)
			if ctx.Err() != nil {
				return
			}
		}
	}()
	return c
}

func (c *computer) follow(dir string) {
	var next Condition
	if text, err := os.ReadFile(pathIn(dir)); err != nil || json.Unmarshal(text, &next) != nil {
		return // not written yet, or being written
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

func (c *computer) ListenPacket(address string) (udp.Conn, error) {
	inner, err := c.real.ListenPacket(address)
	return packetConn{inner, c}, err
}
