package meddle

import (
	"io"
	"net"
)

// cable passes a stream through the computer. During a partition nothing
// crosses, not even a close, so both ends hear only silence.
func (c *computer) cable(outer net.Conn) net.Conn {
	near, far := net.Pipe()
	pump := func(to, from net.Conn) {
		_, _ = io.Copy(stalling{to, c}, from) // either way, the stream is over
		<-c.connected()
		to.Close()
	}
	go pump(outer, far)
	go pump(far, outer)
	return cabledConn{near, outer}
}

type stalling struct {
	to       io.Writer
	computer *computer
}

func (s stalling) Write(data []byte) (int, error) {
	<-s.computer.connected()
	return s.to.Write(data)
}

type cabledConn struct {
	net.Conn
	outer net.Conn
}

func (c cabledConn) LocalAddr() net.Addr  { return c.outer.LocalAddr() }
func (c cabledConn) RemoteAddr() net.Addr { return c.outer.RemoteAddr() }

type listener struct {
	net.Listener
	computer *computer
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.computer.cable(conn), nil
}

// packetConn loses every datagram during a partition.
type packetConn struct {
	net.PacketConn
	computer *computer
}

func (p packetConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		size, from, err := p.PacketConn.ReadFrom(buffer)
		if err != nil || !p.computer.condition().Partitioned {
			return size, from, err
		}
	}
}

func (p packetConn) WriteTo(data []byte, to net.Addr) (int, error) {
	if p.computer.condition().Partitioned {
		return len(data), nil
	}
	return p.PacketConn.WriteTo(data, to)
}
