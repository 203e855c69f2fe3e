package tunnel

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"time"
)

// Share splits a listener between its owner, who gets the TLS clients that ask for a
// server name, and tunnels, which get all others. Closing the owner's closes both.
func Share(listener net.Listener, name string) (owner, tunnels net.Listener) {
	open, end := context.WithCancel(context.Background())
	named := branch{listener, make(chan net.Conn), open, func() error { end(); return listener.Close() }}
	rest, endRest := context.WithCancel(open)
	others := branch{listener, make(chan net.Conn), rest, func() error { endRest(); return nil }}
	go func() {
		defer end()
		for open.Err() == nil {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				time.Sleep(time.Second) // such as too many open files
				continue
			}
			go func() {
				if peeked, hello := peek(conn); bytes.Contains(hello, []byte(name)) {
					named.offer(peeked)
				} else {
					others.offer(peeked)
				}
			}()
		}
	}()
	return named, others
}

// peek returns a connection's first TLS record, and leaves it to be read.
func peek(conn net.Conn) (net.Conn, []byte) {
	const headerSize, mostHello = 5, 4 << 10
	defer time.AfterFunc(dialTime, func() { _ = conn.Close() }).Stop()
	reader := bufio.NewReaderSize(conn, mostHello)
	hello, err := reader.Peek(headerSize)
	if err == nil {
		hello, _ = reader.Peek(min(headerSize+int(binary.BigEndian.Uint16(hello[3:])), mostHello)) // its reader meets the error too
	}
	return &peekedConn{conn, reader}, hello
}

type peekedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c *peekedConn) Read(data []byte) (int, error) { return c.reader.Read(data) }

// branch is one side of a shared listener.
type branch struct {
	net.Listener
	conns chan net.Conn
	open  context.Context
	close func() error
}

func (b branch) offer(conn net.Conn) {
	select {
	case b.conns <- conn:
	case <-b.open.Done():
		_ = conn.Close() // nothing was written
	}
}

func (b branch) Accept() (net.Conn, error) {
	select {
	case conn := <-b.conns:
		return conn, nil
	case <-b.open.Done():
		return nil, net.ErrClosed
	}
}

func (b branch) Close() error { return b.close() }
