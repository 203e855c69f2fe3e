// Package bulk lies beneath TLS, and moves a long stream in few system calls.
//
// crypto/tls reads and writes one record of 16 KiB at a time. Each write is a packet of its own, and wakes the
// reader, which together cost three times the encryption. See journal/the-bytes-way.md.
package bulk

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// fullRecord is the least that TLS writes when a message has filled a record, and so is likely to go on.
	fullRecord = 16 << 10
	bufferSize = 256 << 10
	// linger is how late a message is whose last record happens to be full.
	linger = time.Millisecond
)

type buffer [bufferSize]byte

// A connection has a buffer only while a long stream passes.
var buffers = sync.Pool{New: func() any { return new(buffer) }}

// Dialer is the type of net.Dialer.DialContext.
type Dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// Dial wraps the connections that dial makes.
func Dial(dial Dialer) Dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return wrap(dial(ctx, network, address))
	}
}

// Listener wraps the connections that it accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) { return wrap(l.Listener.Accept()) }

func wrap(inner net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &conn{Conn: inner}, nil
}

// conn holds full records back until a shorter one follows. So Close may lose the end of a message,
// unless a short write comes first, as the alert with which TLS closes does.
type conn struct {
	net.Conn

	reading sync.Mutex
	// unread lies in ahead, and readErr follows it. streaming is set if the last read brought a full record.
	ahead     *buffer
	unread    []byte
	readErr   error
	streaming bool

	writing sync.Mutex
	// held is nil, or the start of a buffer.
	held []byte
	late *time.Timer
	// writeErr ends all writing, since held bytes may have been lost.
	writeErr error
}

func (c *conn) Read(p []byte) (n int, err error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.ahead == nil && !c.streaming {
		n, err = c.Conn.Read(p)
		c.streaming = n >= fullRecord
		return n, err
	}
	if c.ahead == nil {
		c.ahead = buffers.Get().(*buffer)
		n, c.readErr = c.Conn.Read(c.ahead[:])
		c.unread, c.streaming = c.ahead[:n], n >= fullRecord
	}
	n = copy(p, c.unread)
	c.unread = c.unread[n:]
	if len(c.unread) > 0 {
		return n, nil
	}
	buffers.Put(c.ahead)
	c.ahead, c.unread = nil, nil
	return n, c.readErr
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if len(c.held)+len(p) > bufferSize {
		c.flushLocked()
	}
	switch {
	case c.writeErr != nil:
	case c.held == nil && (len(p) < fullRecord || len(p) > bufferSize):
		return c.Conn.Write(p)
	case len(p) < fullRecord:
		c.held = append(c.held, p...)
		c.flushLocked()
	default:
		c.holdLocked(p)
	}
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	return len(p), nil
}

func (c *conn) holdLocked(p []byte) {
	if c.held == nil {
		c.held = buffers.Get().(*buffer)[:0]
		if c.late == nil {
			c.late = time.AfterFunc(linger, c.flush)
		}
		c.late.Reset(linger)
	}
	c.held = append(c.held, p...)
}

func (c *conn) flush() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.flushLocked()
}

func (c *conn) flushLocked() {
	if c.held == nil {
		return
	}
	c.late.Stop()
	_, c.writeErr = c.Conn.Write(c.held)
	buffers.Put((*buffer)(c.held[:bufferSize]))
	c.held = nil
}
